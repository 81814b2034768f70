package com.worthwise.cli.admin;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.TopWorkspaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "top", description = "List the workspaces that use the most.")
public final class TopCommand extends ClientCommand {
    @Option(
            names = "--by",
            paramLabel = "MEASURE",
            description =
                    "chunks, cpu (cores), or searches, writes or refusals per second. Rates are of the last minute. Default: cpu.")
    private String measure = "cpu";

    @Option(names = "--limit", paramLabel = "N", description = "How many workspaces to list. Default: 10.")
    private int limit = 10;

    @Override
    protected int runWithClient(WorthwiseClient client) {
        TopWorkspaces top = client.getAdmin().listTopWorkspaces(measure, limit);
        if (top.partial()) {
            printWarning("A node did not answer, so the values omit its part.");
        }
        List<List<String>> rows = new ArrayList<>(List.of(List.of("WORKSPACE", measure.toUpperCase(Locale.ROOT))));
        top.workspaces()
                .forEach(entry ->
                        rows.add(List.of(entry.workspaceId(), entry.value().toPlainString())));
        printResult(top, () -> TerminalText.formatTable(rows));
        return 0;
    }
}
