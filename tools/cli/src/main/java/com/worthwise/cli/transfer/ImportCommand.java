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
                "Import a directory or zip archive of .md and .txt files, or a JSON Lines file. Exits with 1 if any failed.",
        footer = """

                Page files:
                - The ID is --id-prefix and the relative path, whose middle becomes a hash above 256 bytes. A
                  path in another Unicode normal form, as from macOS, is the same page.
                - The title is that of the front matter, a leading heading, or else the file's name.
                - A stored page keeps its readers and attributes, unless --overwrite is given. Readers without *
                  change a public page only with --overwrite.
                - If the workspace has a restricted page or tombstone, --reader is required to add a page or
                  change a public one. To know that of a workspace from an earlier release, the import reads its
                  records, which needs the scope read. Otherwise the scope write suffices without --wait.
                - Hidden files and directories, such as .trash and __MACOSX, and links to directories are
                  skipped.
                - A single .jsonl.txt file, or one that starts with a JSON object, is read as JSON Lines. Any
                  other page with JSON records outside Markdown code is refused, because it would lose their
                  readers.
                - Names in an archive are UTF-8, or else in --encoding or code page 437. Inner archives share
                  their IDs. Two texts with one path, and damaged names, are reported.
                - Undecodable bytes are an error.

                JSON Lines:
                - The last line of a document ID wins.
                - A line that is invalid, refused or waiting still restricts the stored readers, unless it is
                  from an export and could be older. After a 409, readers without * are also set if their source
                  version is higher and they cannot see a text that the line replaces.
                - Until the readers of a failed line are superseded, later lines of its document without readers
                  are refused.
                - A pipe is first copied into TMPDIR, because a later line can delete the workspace of earlier
                  ones. If the input exceeds half of the free space there, lines with workspace_id are refused.

                Exports:
                - A line without the export's start and end lines, as from earlier releases, counts as exported
                  if it has exactly an export's fields, order and spacing.
                - Without --overwrite, nothing changes in a reopened workspace, unless a "reopened" line shows
                  that the export followed its deletion.
                - A "reopened" line leaves a live workspace unchanged if that has had this deletion or a later
                  one. A workspace that has missed it is reported, and --overwrite DELETES AND REOPENS it, so
                  import the parts of a divided export in order.
                - Even with --overwrite, the workspace is only reported if its documents may be newer: if
                  clients wrote to it and it has no deletion with a time, or if neither deletion has a time.

                Failures:
                - The import waits after a 429. A line above the workspace's max_chunks is reported, and a later
                  import can write it.
                - A write with an unknown outcome is resent, and applies at most once. Another client's change
                  in between stays, and is reported.
                - The import stops if the key is refused, the workspace is deleted, or the cluster is
                  unavailable for five retry timeouts.""")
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
