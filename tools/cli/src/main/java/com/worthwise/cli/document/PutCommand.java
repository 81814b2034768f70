package com.worthwise.cli.document;

import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.cli.terminal.WorkspaceCommand;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.client.model.WriteResult;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "put", description = "Create or replace a document.", footer = """

                A byte order mark at the start of a file or of standard input selects the encoding, and is not
                part of the text. Numbers in --attributes stay as written.""")
public final class PutCommand extends WorkspaceCommand {
    @Parameters(paramLabel = "DOCUMENT_ID", description = "Document ID.")
    private String documentId = "";

    @Option(names = "--text", paramLabel = "TEXT", description = "The text. Default: --file, or else standard input.")
    private @Nullable String text;

    @Option(names = "--file", paramLabel = "FILE", description = "A UTF-8 file with the text.")
    private @Nullable Path file;

    @Mixin
    private HeaderOptions header = new HeaderOptions();

    @Mixin
    private VersionOptions versions = new VersionOptions();

    @Override
    protected boolean isConditionalWrite() {
        return versions.hasOnlyIfVersion();
    }

    @Override
    protected int runWithClient(WorthwiseClient client) throws IOException {
        WriteOperation put =
                versions.addConditions(WriteOperation.put(workspaceId, documentId, header.createFields(readText())));
        WriteResult result = client.writeDocument(put);
        printResult(result, () -> describeResult(client, put.fields(), result));
        return 0;
    }

    /** A put with readers is acknowledged even if a higher source version has superseded its text. */
    private String describeResult(WorthwiseClient client, DocumentWrite fields, WriteResult result) {
        String subject = documentId + " at version " + result.version();
        if (fields.sourceVersion() != null && fields.readers() != null) {
            try {
                if (client.getDocument(workspaceId, documentId)
                        .filter(stored -> stored.text().equals(fields.text()))
                        .isEmpty()) {
                    return "Acknowledged " + subject + ", but its text is not stored: a later write has superseded it.";
                }
            } catch (WorthwiseException _) {
                // The key may lack the scope "read".
                return "Acknowledged " + subject
                        + ". Its text is stored unless a higher source version has superseded it.";
            }
        }
        return "Saved " + subject + " (" + TerminalText.formatCount(result.chunkCount(), "chunk") + ").";
    }

    private String readText() throws IOException {
        if (text != null && file != null) {
            throw createUsageError("give either --text or --file, not both");
        }
        if (text != null) {
            return text;
        }
        try (InputStream input = file == null ? System.in : Files.newInputStream(file)) {
            return TextInput.readPage(input, StandardCharsets.UTF_8);
        }
    }
}
