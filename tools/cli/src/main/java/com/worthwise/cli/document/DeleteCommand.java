package com.worthwise.cli.document;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.SearchMode;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.client.model.WriteResult;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete a document, or a workspace.")
public final class DeleteCommand extends WorkspaceCommand {
    @Parameters(arity = "0..1", paramLabel = "DOCUMENT_ID", description = "Document ID.")
    private @Nullable String documentId;

    @Option(names = "--entire-workspace", description = "Delete the workspace and all of its documents.")
    private boolean entireWorkspace;

    @Mixin
    private VersionOptions versions = new VersionOptions();

    @Override
    protected boolean isConditionalWrite() {
        return versions.hasOnlyIfVersion();
    }

    @Override
    protected int runWithClient(WorthwiseClient client) {
        if (entireWorkspace == (documentId != null)) {
            throw createUsageError("give either DOCUMENT_ID or --entire-workspace");
        }
        if (entireWorkspace && versions.hasCondition()) {
            throw createUsageError("--if-version and --source-version apply to a document, not to --entire-workspace");
        }
        if (entireWorkspace && isWorkspaceAbsent(client, workspaceId)) {
            throw new CommandException("workspace \"" + workspaceId + "\" does not exist, so nothing was deleted");
        }
        // A source version asks for a tombstone that precedes its put, and --if-version fails by itself.
        if (documentId != null && !versions.hasCondition() && isNeverWritten(client, documentId)) {
            throw new CommandException("document \"" + documentId + "\" does not exist in workspace \"" + workspaceId
                    + "\", so nothing was deleted");
        }
        WriteResult result = documentId == null
                ? client.deleteWorkspace(workspaceId)
                : client.writeDocument(versions.addConditions(WriteOperation.delete(workspaceId, documentId)));
        printResult(
                Map.of("version", result.version()),
                () -> "Deleted " + (documentId == null ? "workspace " + workspaceId : documentId) + " at version "
                        + result.version() + ".");
        return 0;
    }

    /** Returns false for a deleted document, so that the command can be repeated, and if a read fails. */
    private boolean isNeverWritten(WorthwiseClient client, String id) {
        try {
            if (client.getDocument(workspaceId, id).isPresent()) {
                return false;
            }
            SearchResponse.Explanation explanation = client.searchWorkspace(
                            workspaceId,
                            SearchRequest.ofQuery("any")
                                    .withMode(SearchMode.KEYWORD)
                                    .withDocumentIds(List.of())
                                    .withExplainDocumentId(id))
                    .explanation();
            return explanation != null && explanation.reason().equals("absent") && explanation.deletedVersion() == null;
        } catch (WorthwiseException _) {
            return false;
        }
    }
}
