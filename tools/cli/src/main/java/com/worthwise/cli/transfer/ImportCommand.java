package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.ProgressBar;
import com.worthwise.cli.terminal.TextInput;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "import",
        description =
                "Import a directory or zip archive of .md and .txt files, or a JSON Lines file. Exits with 1 if any failed.")
public final class ImportCommand extends ClientCommand {
    private static final int MAX_CONCURRENCY = 64;

    @Parameters(
            paramLabel = "PATH",
            description =
                    "A directory, a zip archive, one .md or .txt file, a JSON Lines file, or - for JSON Lines on standard input.")
    private Path path = Path.of("");

    @Option(
            names = {"-w", "--workspace"},
            paramLabel = "ID",
            description = "Workspace ID. Default: the workspace_id of each line.")
    private @Nullable String workspaceId;

    @Option(
            names = "--overwrite",
            description = "Make each document and workspace as the input has it, which undoes later changes.")
    private boolean overwrite;

    @Option(
            names = "--reader",
            paramLabel = "PRINCIPAL",
            description =
                    "A reader of the files that are new, or with --overwrite of all. Repeatable. Required in a workspace with restricted pages. Default: *.")
    private @Nullable List<String> readers;

    @Option(names = "--id-prefix", paramLabel = "TEXT", description = "Precedes the path in the ID of each file.")
    private String idPrefix = "";

    @Option(names = "--partial", description = "Accept a part of an export, or empty input.")
    private boolean partial;

    @Option(
            names = "--encoding",
            paramLabel = "NAME",
            description = "Encoding of files that have no byte order mark. Default: UTF-8.")
    private Charset encoding = StandardCharsets.UTF_8;

    @Option(names = "--concurrency", paramLabel = "N", description = "Batches in flight. Default: ${DEFAULT-VALUE}.")
    private int concurrency = 4;

    @Option(
            names = "--wait",
            description =
                    "Return only when the documents are searchable, and report those with chunks that the embedder rejects.")
    private boolean waitUntilSearchable;

    @Override
    protected int runWithClient(WorthwiseClient client) throws IOException, InterruptedException {
        if (concurrency < 1 || concurrency > MAX_CONCURRENCY) {
            throw createUsageError("invalid --concurrency " + concurrency + ": expected 1 to " + MAX_CONCURRENCY);
        }
        ImportSource source = selectSource();
        ImportReport report;
        try (ProgressBar progress = new ProgressBar(getErrors())) {
            report = new ImportReport(progress, source.measureInput());
            RecordWriter writer = new RecordWriter(
                    client, report, new ImportOptions(overwrite, workspaceId != null, readers, getRetryTimeout()));
            try (Uploader uploader = new Uploader(writer, concurrency, report)) {
                source.readRecords(uploader::submitRecord, report);
                uploader.waitUntilWritten();
            }
            if (waitUntilSearchable) {
                try {
                    writer.waitUntilSearchable();
                } catch (WorthwiseException e) {
                    printResult(report.getSummary(), report::formatSummary);
                    throw new CommandException(
                            "cannot wait until the imported documents are searchable: " + e.getMessage());
                }
            }
        }
        ImportReport.Summary summary = report.getSummary();
        printResult(summary, report::formatSummary);
        if (summary.importedCount() == 0 && summary.skippedCount() > 0) {
            throw new CommandException(path + " has no .md or .txt file that could be imported");
        }
        return summary.failedCount() == 0 ? 0 : 1;
    }

    private ImportSource selectSource() throws IOException {
        if (path.toString().isEmpty()) {
            throw createUsageError("PATH is empty");
        }
        boolean pages = Files.isDirectory(path) || (PageFiles.hasPageExtension(path.toString()) && !isJsonLinesFile());
        boolean archive = Files.isRegularFile(path) && startsWithZipSignature();
        if (!pages && !archive) {
            if (readers != null || !idPrefix.isEmpty()) {
                throw createUsageError(
                        "--reader and --id-prefix apply to page files, but " + path + " is read as JSON Lines");
            }
            return new JsonLinesSource(path, encoding, workspaceId, partial);
        }
        if (workspaceId == null) {
            throw createUsageError("give --workspace ID to import " + path);
        }
        return archive
                ? new ZipSource(path, encoding, workspaceId, idPrefix)
                : new DirectorySource(path, encoding, workspaceId, idPrefix);
    }

    private boolean startsWithZipSignature() throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            byte[] signature = input.readNBytes(4);
            return ZipArchiveInputStream.matches(signature, signature.length);
        }
    }

    private boolean isJsonLinesFile() throws IOException {
        try (InputStream input = Files.newInputStream(path)) {
            return RecordFiles.isJsonLines(path.toString(), TextInput.openReader(input, encoding));
        }
    }
}
