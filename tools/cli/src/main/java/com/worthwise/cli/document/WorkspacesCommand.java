package com.worthwise.cli.document;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.WorkspaceListing;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

@Command(name = "workspaces", description = "List the workspaces that the key may read, deleted ones too.")
public final class WorkspacesCommand extends ClientCommand {
    private static final int LISTING_LIMIT = 1000;

    /** Returns all workspaces, which it requests as the stream is consumed. */
    public static Stream<WorkspaceListing.Entry> streamWorkspaces(WorthwiseClient client) {
        return Stream.iterate(
                        Optional.of(client.listWorkspaces(LISTING_LIMIT, null)),
                        Optional::isPresent,
                        listing -> listing.map(WorkspaceListing::nextCursor)
                                .map(cursor -> client.listWorkspaces(LISTING_LIMIT, cursor)))
                .flatMap(listing -> listing.orElseThrow().workspaces().stream());
    }

    @Override
    protected int runWithClient(WorthwiseClient client) {
        List<WorkspaceListing.Entry> workspaces = streamWorkspaces(client).toList();
        printResult(Map.of("workspaces", workspaces), () -> {
            List<List<String>> rows = new ArrayList<>(List.of(List.of("WORKSPACE", "STATE", "DOCUMENTS", "CHUNKS")));
            for (WorkspaceListing.Entry entry : workspaces) {
                rows.add(List.of(
                        entry.workspaceId(),
                        entry.state(),
                        Long.toString(entry.documentCount()),
                        Long.toString(entry.chunkCount())));
            }
            return TerminalText.formatTable(rows);
        });
        return 0;
    }
}
