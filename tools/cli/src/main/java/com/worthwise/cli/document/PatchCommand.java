package com.worthwise.cli.document;

import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "patch", description = "Change a document's title, readers or attributes.")
public final class PatchCommand extends WorkspaceCommand {
    @Parameters(paramLabel = "DOCUMENT_ID", description = "Document ID.")
    private String documentId = "";

    @Mixin
    private HeaderOptions header = new HeaderOptions();

    @Mixin
    private VersionOptions versions = new VersionOptions();

    @Override
    protected boolean isConditionalWrite() {
        return versions.hasOnlyIfVersion();
    }

    @Override
    protected int runWithClient(WorthwiseClient client) {
        DocumentWrite fields = header.createFields(null);
        if (fields.equals(DocumentWrite.EMPTY)) {
            throw createUsageError("give at least one of --title, --reader and --attributes");
        }
        long version = client.writeDocument(
                        versions.addConditions(WriteOperation.patch(workspaceId, documentId, fields)))
                .version();
        printResult(Map.of("version", version), () -> "Saved " + documentId + " at version " + version + ".");
        return 0;
    }
}
