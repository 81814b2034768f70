package com.worthwise.cli.document;

import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.client.model.WriteResult;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete a document, or a workspace.")
public final class DeleteCommand extends WorkspaceCommand {
    @Parameters(arity = "0..1", paramLabel = "DOCUMENT_ID", description = "Document ID.")
    private @Nullable String documentId;

    @Option(names = "--entire-workspace", description = "Delete the workspace and all of its documents.")
    private boolean entireWorkspace;

    @Option(names = "--if-version", paramLabel = "N", description = "Fail unless the document is at this version.")
    private @Nullable Long ifVersion;

    @Option(names = "--source-version", paramLabel = "N", description = "Your own counter for the document.")
    private @Nullable Long sourceVersion;

    @Override
    protected int runWithClient(WorthwiseClient client) {
        if (entireWorkspace == (documentId != null)) {
            throw createUsageError("give either DOCUMENT_ID or --entire-workspace");
        }
        if (entireWorkspace && (ifVersion != null || sourceVersion != null)) {
            throw createUsageError("--if-version and --source-version apply to a document, not to --entire-workspace");
        }
        WriteResult result = documentId == null
                ? client.deleteWorkspace(workspaceId)
                : client.writeDocument(new WriteOperation(
                        "delete",
                        workspaceId,
                        documentId,
                        ifVersion,
                        new DocumentWrite(null, null, null, null, sourceVersion)));
        printResult(
                Map.of("version", result.version()),
                () -> "Deleted " + (documentId == null ? "workspace " + workspaceId : documentId) + " at version "
                        + result.version() + ".");
        return 0;
    }
}
