package com.worthwise.cli.document;

import com.worthwise.cli.terminal.JsonObjects;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "list", description = "List the documents of a workspace, whatever their readers.")
public final class ListCommand extends WorkspaceCommand {
    private static final int PAGE_SIZE = 1000;

    @Option(names = "--filter", paramLabel = "JSON", description = "Conditions on attributes, as for a search.")
    private String filter = "{}";

    @Option(names = "--limit", paramLabel = "N", description = "The most documents to list. Default: no limit.")
    private int limit = Integer.MAX_VALUE;

    @Override
    protected int runWithClient(WorthwiseClient client) {
        Map<String, Object> conditions = JsonObjects.parseObject("--filter", filter);
        if (limit < 1) {
            throw new IllegalArgumentException("--limit must be at least 1, but is " + limit);
        }
        List<DocumentPage.Entry> documents = new ArrayList<>();
        String cursor = null;
        do {
            DocumentPage page = client.listDocuments(
                    workspaceId, conditions, Math.min(PAGE_SIZE, limit - documents.size()), cursor);
            documents.addAll(page.documents());
            cursor = page.nextCursor();
        } while (cursor != null && documents.size() < limit);
        printResult(Map.of("documents", documents), () -> {
            List<List<String>> rows = new ArrayList<>(List.of(List.of("DOCUMENT", "VERSION", "SOURCE VERSION")));
            for (DocumentPage.Entry entry : documents) {
                rows.add(List.of(
                        entry.documentId(),
                        Long.toString(entry.version()),
                        Objects.toString(entry.sourceVersion(), "-")));
            }
            return TerminalText.formatTable(rows);
        });
        return 0;
    }
}
