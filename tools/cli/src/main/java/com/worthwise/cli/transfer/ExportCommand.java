package com.worthwise.cli.transfer;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.worthwise.cli.document.WorkspacesCommand;
import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.RecordListing;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "export", description = "Print one workspace or all as JSON Lines, which import reads.", footer = """

                The output has these lines:
                - {"export":"start"} is the first, and {"export":"end","line_count":N} is the last.
                - Each document and tombstone is a record, as GET /v1/workspaces/ID/records returns it.
                - With --all-workspaces, a workspace that is deleted, empty or "reopened" has a line with
                  workspace_id, deleted, deleted_version and deleted_time_ms, so that a restored cluster refuses
                  the same late writes.

                An export is not a snapshot. If a workspace is deleted meanwhile, an import skips its earlier
                lines. API keys are not included. A document without an intact copy is named and left out, and
                the exit code is 1.""")
public final class ExportCommand extends ClientCommand {
    private static final int LISTING_LIMIT = 1000;
    /** Workspaces that are read at a time. */
    private static final int CONCURRENCY = 8;

    @Option(
            names = {"-w", "--workspace"},
            paramLabel = "ID",
            description = "Workspace ID.")
    private @Nullable String workspaceId;

    @Option(names = "--all-workspaces", description = "Every workspace that the key may read, deleted ones too.")
    private boolean allWorkspaces;

    private final AtomicLong damagedCount = new AtomicLong();
    private final AtomicLong printedLineCount = new AtomicLong();

    /** A workspace that is deleted, has been reopened or has no record. */
    record WorkspaceLine(
            String workspaceId,
            boolean deleted,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean reopened,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long deletedVersion,
            @JsonInclude(JsonInclude.Include.NON_DEFAULT) long deletedTimeMs) {}

    @Override
    protected int runWithClient(WorthwiseClient client) {
        if (allWorkspaces == (workspaceId != null)) {
            throw createUsageError("give either --workspace ID or --all-workspaces");
        }
        if (workspaceId == null) {
            WorkspacesCommand.streamWorkspaces(client)
                    .takeWhile(_ -> !getOutput().checkError())
                    .gather(Gatherers.mapConcurrent(CONCURRENCY, entry -> exportWorkspace(client, entry.workspaceId())))
                    .forEachOrdered(line -> line.ifPresent(this::printLine));
        } else if (client.getWorkspace(workspaceId).isPresent()) {
            printRecords(client, workspaceId);
        } else {
            throw new CommandException("workspace \"" + workspaceId + "\" does not exist");
        }
        if (!getOutput().checkError()) {
            printLine(new ExportMarkers.EndLine(printedLineCount.get(), damagedCount.get()));
        }
        return damagedCount.get() == 0 ? 0 : 1;
    }

    /** Prints the records, and returns the line of the workspace itself if it needs one. */
    private Optional<WorkspaceLine> exportWorkspace(WorthwiseClient client, String id) {
        try {
            return printRecords(client, id) > 0
                    ? Optional.empty()
                    : Optional.of(new WorkspaceLine(id, false, false, 0, 0));
        } catch (WorthwiseException e) {
            if (e.getStatus() != 410) {
                throw e;
            }
            return Optional.of(new WorkspaceLine(
                    id,
                    true,
                    false,
                    Objects.requireNonNullElse(e.getProblem().deletedVersion(), 0L),
                    Objects.requireNonNullElse(e.getProblem().deletedTimeMs(), 0L)));
        }
    }

    /** Returns the number of lines. Those of a reopened workspace start with one that says so. */
    private long printRecords(WorthwiseClient client, String id) {
        RecordListing listing = client.listIntactRecords(id, LISTING_LIMIT, null);
        long deletedVersion = listing.deletedVersion();
        long lineCount = 0;
        if (allWorkspaces && deletedVersion != 0) {
            printLine(new WorkspaceLine(id, false, true, deletedVersion, listing.deletedTimeMs()));
            lineCount++;
        }
        while (listing.deletedVersion() == deletedVersion) {
            listing.records().forEach(record -> printLine(allWorkspaces ? record.withWorkspaceId(id) : record));
            listing.damagedDocumentIds().forEach(documentId -> reportDamage(id, documentId));
            lineCount += listing.records().size();
            if (listing.nextCursor() == null || getOutput().checkError()) {
                return lineCount;
            }
            listing = client.listIntactRecords(id, LISTING_LIMIT, listing.nextCursor());
        }
        if (!allWorkspaces) {
            throw new CommandException(
                    "workspace \"" + id + "\" was deleted and reopened during the export; export it again");
        }
        printLine(new WorkspaceLine(id, true, true, 0, 0));
        return lineCount + 1 + printRecords(client, id);
    }

    private void reportDamage(String id, String documentId) {
        damagedCount.incrementAndGet();
        getErrors()
                .println(TerminalText.escapeLine("document \"" + documentId + "\" of workspace \"" + id
                        + "\" is not exported: every stored copy is damaged"));
    }

    private synchronized void printLine(Object value) {
        if (printedLineCount.getAndIncrement() == 0) {
            getOutput().println(TerminalText.formatJson(ExportMarkers.START_LINE));
        }
        getOutput().println(TerminalText.formatJson(value));
    }
}
