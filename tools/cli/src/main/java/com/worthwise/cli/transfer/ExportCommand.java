package com.worthwise.cli.transfer;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentPage;
import com.worthwise.client.model.DocumentWrite;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;

@Command(name = "export", description = "Print a workspace as JSON Lines, which import reads.")
public final class ExportCommand extends WorkspaceCommand {
    private static final int PAGE_SIZE = 1000;
    private static final int CONCURRENCY = 16;

    record Line(String documentId, @JsonUnwrapped DocumentWrite fields) {}

    @Override
    protected int runWithClient(WorthwiseClient client) {
        if (client.getWorkspace(workspaceId).isEmpty()) {
            throw new CommandException("workspace \"" + workspaceId + "\" does not exist");
        }
        String cursor = null;
        do {
            DocumentPage page = client.listDocuments(workspaceId, PAGE_SIZE, cursor);
            // A document that was deleted since the listing is absent.
            page.documents().stream()
                    .gather(Gatherers.mapConcurrent(
                            CONCURRENCY,
                            entry -> client.getDocument(workspaceId, entry.documentId())
                                    .map(ExportCommand::formatLine)))
                    .forEachOrdered(line -> line.ifPresent(getOutput()::println));
            cursor = page.nextCursor();
        } while (cursor != null && !getOutput().checkError());
        return 0;
    }

    private static String formatLine(Document document) {
        return TerminalText.formatJson(new Line(
                document.documentId(),
                new DocumentWrite(
                        document.text(),
                        document.title(),
                        document.readers(),
                        document.attributes(),
                        document.sourceVersion())));
    }
}
