package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.launcher.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "certificates",
        description = "Create TLS certificates for nodes, and on first use the authority that signs them.",
        footer = """

                It prints the three tls.* settings of each host. A later run with the same DIR adds or renews
                certificates with the same authority.""")
public final class CertificatesCommand extends PrintingCommand {
    @Option(
            names = "--output-dir",
            required = true,
            paramLabel = "DIR",
            description = "Directory of the authority and the certificates.")
    private Path outputDirectory = Path.of("");

    @Parameters(
            arity = "1..*",
            paramLabel = "HOSTS",
            description = "One argument for each certificate: its DNS names and IP addresses, separated by commas.")
    private List<String> hostLists = new ArrayList<>();

    @Option(
            names = "--days",
            paramLabel = "N",
            description = "Validity of the node certificates. Default: ${DEFAULT-VALUE}.")
    private int validityDays = 825;

    @Override
    public Integer call() throws IOException {
        if (validityDays < 1) {
            throw createUsageError("invalid --days " + validityDays + ": expected at least 1");
        }
        List<List<String>> hostGroups =
                hostLists.stream().map(hosts -> List.of(hosts.split(",", -1))).toList();
        hostGroups.forEach(hosts -> hosts.forEach(CertificateAuthority::validateHost));
        CertificateAuthority authority = CertificateAuthority.loadOrCreate(outputDirectory.toAbsolutePath());
        Map<String, Map<String, String>> settingsByHost = new LinkedHashMap<>();
        for (List<String> hosts : hostGroups) {
            settingsByHost.put(hosts.getFirst(), authority.issueCertificate(hosts, Duration.ofDays(validityDays)));
        }
        printResult(settingsByHost, () -> {
            StringBuilder text = new StringBuilder();
            settingsByHost.forEach((host, settings) -> {
                text.append("# Settings for ").append(host).append('\n');
                settings.forEach((key, value) ->
                        text.append(key).append(" = ").append(value).append('\n'));
            });
            return text.append("# Keep ca-key.pem off the nodes. It is needed only to issue more certificates.")
                    .toString();
        });
        return 0;
    }
}
