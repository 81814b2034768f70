package com.worthwise.cli.admin;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.AdminClient;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.WorkspaceLimits;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "limits",
        description = "Show and set the limits of a workspace.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {LimitsCommand.GetLimits.class, LimitsCommand.SetLimits.class})
public final class LimitsCommand {
    @Command(name = "get", description = "Show the limits that are in effect.")
    static class GetLimits extends ClientCommand {
        @Option(
                names = {"-w", "--workspace"},
                required = true,
                paramLabel = "ID",
                description = "The workspace.")
        private String workspaceId = "";

        @Override
        protected final int runWithClient(WorthwiseClient client) {
            WorkspaceLimits limits = sendRequest(client.getAdmin(), workspaceId);
            printResult(
                    limits,
                    () -> TerminalText.formatTable(List.of(
                            createRow("searches_per_second", limits.searchesPerSecond()),
                            createRow("writes_per_second", limits.writesPerSecond()),
                            createRow("max_chunks", limits.maxChunks()))));
            warnIfWorkspaceAbsent(client, workspaceId);
            return 0;
        }

        WorkspaceLimits sendRequest(AdminClient admin, String id) {
            return admin.getLimits(id);
        }

        private static List<String> createRow(String name, @Nullable Long value) {
            return List.of(name, Objects.toString(value, "unlimited"));
        }
    }

    @Command(name = "set", description = "Replace all limits. An omitted one gets the value of its setting.")
    static final class SetLimits extends GetLimits {
        @Option(names = "--searches-per-second", paramLabel = "N", description = "Searches above this rate get 429.")
        private @Nullable Long searchesPerSecond;

        @Option(
                names = "--writes-per-second",
                paramLabel = "N",
                description = "Puts and patches above this rate get 429.")
        private @Nullable Long writesPerSecond;

        @Option(
                names = "--max-chunks",
                paramLabel = "N",
                description = "Puts that add chunks above this count get 403.")
        private @Nullable Long maxChunks;

        @Override
        WorkspaceLimits sendRequest(AdminClient admin, String id) {
            return admin.putLimits(id, new WorkspaceLimits(searchesPerSecond, writesPerSecond, maxChunks));
        }
    }
}
