package com.worthwise.cli.admin;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.client.WorthwiseClient;
import java.util.Map;
import picocli.CommandLine.Command;

@Command(
        name = "upgrade",
        description = "Complete a rolling upgrade.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = UpgradeCommand.FinalizeUpgrade.class)
public final class UpgradeCommand {
    @Command(
            name = "finalize",
            description = "Raise the cluster version. Afterwards, no node can go back to the previous release.")
    static final class FinalizeUpgrade extends ClientCommand {
        @Override
        protected int runWithClient(WorthwiseClient client) {
            int version = client.getAdmin().finalizeUpgrade();
            printResult(Map.of("cluster_version", version), () -> "Every node uses cluster version " + version + ".");
            return 0;
        }
    }
}
