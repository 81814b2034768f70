package com.worthwise.cli.document;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.Document;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Print a document.")
public final class GetCommand extends WorkspaceCommand {
    @Parameters(paramLabel = "DOCUMENT_ID", description = "Document ID.")
    private String documentId = "";

    @Option(names = "--raw", description = "Print only the text, byte for byte, control characters included.")
    private boolean raw;

    @Override
    protected int runWithClient(WorthwiseClient client) {
        Document document = client.getDocument(workspaceId, documentId)
                .orElseThrow(() -> new CommandException(
                        "workspace \"" + workspaceId + "\" has no document \"" + documentId + "\""));
        if (raw) {
            getOutput().print(document.text());
        } else {
            printResult(
                    document,
                    () -> TerminalText.formatTable(List.of(
                                    List.of("title:", document.title()),
                                    List.of("version:", Long.toString(document.version())),
                                    List.of("readers:", TerminalText.formatJson(document.readers())),
                                    List.of("attributes:", TerminalText.formatJson(document.attributes()))))
                            + "\n\n" + document.text().stripTrailing());
        }
        return 0;
    }
}
