package com.worthwise.cli.admin;

import com.worthwise.cli.cluster.AdministratorKeyCommand;
import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ApiKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "key",
        description = "Create, list and revoke API keys.",
        synopsisSubcommandLabel = "COMMAND",
        subcommands = {
            KeyCommand.Create.class,
            KeyCommand.ListKeys.class,
            KeyCommand.Revoke.class,
            AdministratorKeyCommand.class
        })
public final class KeyCommand {
    @Command(name = "create", description = "Create a key and print it. It cannot be shown again.")
    static final class Create extends ClientCommand {
        /** Each check is a request, and a longer list comes from a program. */
        private static final int MAX_CHECKED_WORKSPACE_COUNT = 20;

        @Parameters(paramLabel = "NAME", description = "What the key is for.")
        private String name = "";

        @Option(
                names = "--scopes",
                required = true,
                split = ",",
                paramLabel = "SCOPE",
                description = "Any of read, write and admin.")
        private List<String> scopes = new ArrayList<>();

        @Option(
                names = {"-w", "--workspace"},
                paramLabel = "ID",
                description = "Limit the key to this workspace. Repeatable.")
        private List<String> workspaceIds = new ArrayList<>();

        @Override
        protected int runWithClient(WorthwiseClient client) {
            workspaceIds.stream()
                    .filter(id -> id.contains(",") && isWorkspaceAbsent(client, id))
                    .findFirst()
                    .ifPresent(id -> {
                        throw createUsageError(
                                "workspace \"" + id + "\" does not exist: repeat --workspace for each ID,"
                                        + " or first create the one whose ID has a comma");
                    });
            ApiKey key = client.getAdmin().createKey(name, scopes, workspaceIds);
            printWarning("Created key " + key.keyId() + ". Store it now: the cluster keeps only its hash.");
            printResult(key, () -> String.valueOf(key.key()));
            workspaceIds.stream().limit(MAX_CHECKED_WORKSPACE_COUNT).forEach(id -> warnIfWorkspaceAbsent(client, id));
            return 0;
        }
    }

    @Command(name = "list", description = "List the keys.")
    static final class ListKeys extends ClientCommand {
        @Override
        protected int runWithClient(WorthwiseClient client) {
            List<ApiKey> keys = client.getAdmin().listKeys();
            List<List<String>> rows =
                    new ArrayList<>(List.of(List.of("KEY_ID", "NAME", "SCOPES", "STATE", "WORKSPACES")));
            for (ApiKey key : keys) {
                rows.add(List.of(
                        key.keyId(),
                        key.name(),
                        String.join(",", key.scopes()),
                        key.revoked() ? "revoked" : "active",
                        key.workspaceIds().isEmpty() ? "(all)" : String.join(",", key.workspaceIds())));
            }
            printResult(Map.of("keys", keys), () -> TerminalText.formatTable(rows));
            return 0;
        }
    }

    @Command(name = "revoke", description = "Revoke a key.")
    static final class Revoke extends ClientCommand {
        @Parameters(paramLabel = "KEY_ID", description = "The ID that key list shows.")
        private String keyId = "";

        @Override
        protected int runWithClient(WorthwiseClient client) {
            client.getAdmin().revokeKey(keyId);
            printResult(Map.of("key_id", keyId), () -> "Revoked key " + keyId + ".");
            return 0;
        }
    }
}
