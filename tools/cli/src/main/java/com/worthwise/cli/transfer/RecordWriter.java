package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.cli.transfer.ImportRecord.Origin;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.RestoreOperation;
import com.worthwise.client.model.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Restores records until each has an outcome in the report. Thread-safe.
 *
 * <p>An attempt without a response can apply at any later time. So every restore has {@code if_unchanged_since}, and keeps
 * that value after an unknown outcome: at most one attempt applies, and none after a later line or another client's edit.
 */
final class RecordWriter {
    /** Of the attempts that another client's edit of the document overtakes. */
    private static final int MAX_MISMATCH_COUNT = 100;

    private static final String WORKSPACE_REOPENED = "workspace_reopened";
    private static final String QUOTA_EXCEEDED = "quota_exceeded";

    /** Refusals of a record's content, after which its readers can still be written. */
    private static final Set<Integer> CONTENT_REFUSALS = Set.of(400, 409, 413, 429);

    private static final Problem LATER_DELETION = new Problem(
            412,
            "version_mismatch",
            "the workspace has been deleted and reopened, and the export can be older than that deletion;"
                    + " --overwrite restores the document",
            false,
            null);

    private final WorthwiseClient client;
    private final ImportReport report;
    private final ImportOptions options;
    private final PageProbe pageProbe;
    private final RefusedReaders refusedReaders;
    private final VersionSet importedVersions = new VersionSet();
    private final VersionSet appliedVersions = new VersionSet();
    private final ImportedWorkspaces workspaces;
    private final UnappliedReaders unappliedReaders = new UnappliedReaders();
    private final ExpectedDeletions expectedDeletions = new ExpectedDeletions();
    /** Statuses that every later record would get too. */
    private final Set<Integer> fatalStatuses;

    RecordWriter(WorthwiseClient client, ImportReport report, ImportOptions options) {
        this.client = client;
        this.report = report;
        this.options = options;
        workspaces = new ImportedWorkspaces(client, report, options.overwrite(), options.retryTimeout());
        pageProbe = new PageProbe(client, workspaces, report, options);
        refusedReaders = new RefusedReaders(client, workspaces, report, options);
        fatalStatuses = options.singleWorkspace() ? Set.of(401, 403, 404, 410) : Set.of(401, 404);
    }

    /** Writes {@code records}, whose order does not matter. Throws {@link CommandException} if the import must stop. */
    void writeRecords(List<ImportRecord> records) throws InterruptedException {
        List<PendingRecord> documents = new ArrayList<>();
        List<PendingRecord> invalidLines = new ArrayList<>();
        for (ImportRecord record : records) {
            switch (record) {
                case ImportRecord.OfDocument document
                when document.origin() == Origin.INVALID_LINE -> invalidLines.add(new PendingRecord(document));
                case ImportRecord.OfDocument document
                when document.origin() == Origin.INVALID_EXPORT -> {
                    if (options.overwrite()) {
                        invalidLines.add(new PendingRecord(document));
                    }
                }
                case ImportRecord.OfDocument document -> {
                    try {
                        unappliedReaders.checkRecord(document);
                        documents.add(new PendingRecord(document));
                    } catch (IllegalArgumentException e) {
                        report.recordFailure(document.location(), String.valueOf(e.getMessage()));
                    }
                }
                case ImportRecord.OfWorkspace workspace -> {
                    try {
                        workspaces.writeWorkspace(workspace);
                        if (workspace.deleted()) {
                            expectedDeletions.unpinVersion(workspace.workspaceId());
                        }
                    } catch (WorthwiseException e) {
                        recordProblem(workspace, e.getProblem(), false);
                    } catch (IllegalArgumentException e) {
                        report.recordFailure(workspace.location(), String.valueOf(e.getMessage()));
                    }
                }
            }
        }
        refusedReaders.restrictReaders(invalidLines);
        writeDocuments(documents);
    }

    void waitUntilSearchable() throws InterruptedException {
        for (Map.Entry<String, Long> imported :
                report.getVersionsByWorkspaceId().entrySet()) {
            Workspace workspace = workspaces.readWorkspace(imported.getKey());
            while (workspace.freshness().searchableVersion() < imported.getValue()) {
                report.showProgress(", waiting for the embedder");
                Thread.sleep(Duration.ofMillis(200));
                workspace = workspaces.readWorkspace(imported.getKey());
            }
            reportRejectedChunks(imported.getKey(), workspace);
        }
    }

    /** Reports the documents of this import that {@code workspace} lists as rejected, and the rejected chunks that it does not list. */
    private void reportRejectedChunks(String workspaceId, Workspace workspace) throws InterruptedException {
        String location = "workspace \"" + workspaceId + "\"";
        long unlistedCount = workspace.freshness().rejectedChunkCount();
        List<Workspace.RejectedDocument> documents =
                Objects.requireNonNullElse(workspace.rejectedDocuments(), List.of());
        for (Workspace.RejectedDocument document : documents) {
            unlistedCount -= document.chunkCount();
            if (importedVersions.containsVersion(
                    workspaceId, workspaces.readDocumentVersion(workspaceId, document.documentId()))) {
                report.recordFailure(
                        "document \"" + document.documentId() + "\" of " + location,
                        describeRejection(document.chunkCount()));
            }
        }
        if (unlistedCount > 0) {
            report.recordFailure(location, describeRejection(unlistedCount) + ", in documents that it does not list");
        }
    }

    private static String describeRejection(long chunkCount) {
        return "the embedder rejected " + TerminalText.formatCount(chunkCount, "chunk")
                + ", which vector searches cannot find";
    }

    private void writeDocuments(List<PendingRecord> records) throws InterruptedException {
        OutageTimer outage = new OutageTimer(options.retryTimeout());
        for (List<PendingRecord> pending = records; !pending.isEmpty(); ) {
            pageProbe.probeVersions(
                    pending.stream().filter(entry -> !entry.probed).toList());
            sendRestores(pending.stream()
                    .filter(entry -> entry.probed && entry.restoreConflict == null)
                    .toList());
            pending.stream()
                    .filter(entry -> entry.restoreConflict != null)
                    .collect(Collectors.groupingBy(entry -> entry.ifDeletedVersion))
                    .forEach(refusedReaders::patchReaders);
            List<PendingRecord> refused =
                    pending.stream().filter(this::needsRestriction).toList();
            for (PendingRecord entry : refused) {
                entry.restrictionSent = true;
                entry.restrictedWhileWaiting = entry.getResult().status() == 429;
            }
            refusedReaders.restrictReaders(refused);
            refusedReaders.repeatRestrictions(
                    pending.stream().filter(this::needsExportedRestrictions).toList());
            boolean mayWait = outage.recordAttempt(pending.stream()
                            .noneMatch(entry -> entry.getResult().isAcknowledged())
                    && pending.stream()
                            .anyMatch(entry -> isUnavailable(entry.getResult().toProblem())));
            List<PendingRecord> resends = new ArrayList<>();
            for (PendingRecord entry : pending) {
                BatchResult result = entry.getResult();
                if (result.isAcknowledged()
                        && !expectedDeletions.tryPinVersion(entry.record.workspaceId(), entry.ifDeletedVersion)) {
                    recordProblem(
                            entry.record,
                            new Problem(
                                    412,
                                    WORKSPACE_REOPENED,
                                    "the workspace was deleted and reopened during the import",
                                    false,
                                    null),
                            false);
                } else if (result.isAcknowledged()) {
                    unappliedReaders.recordAcceptedLine(entry.record);
                    if (entry.restoreConflict == null) {
                        recordSuccess(entry, result);
                    } else {
                        reportRefusal(
                                entry.record,
                                entry.restoreConflict,
                                entry.mayHaveApplied,
                                "; its readers were sent in an ordinary write, which replaces only older fields");
                    }
                } else if (conflictsWithEarlierLine(entry)) {
                    entry.replacesEarlierLine = true;
                    entry.ifUnchangedSince = Objects.requireNonNull(result.storedVersion());
                    entry.result = null;
                    resends.add(entry);
                } else if (prepareResend(entry, mayWait)) {
                    resends.add(entry);
                    report.showProgress(", waiting: " + result.code());
                } else if (entry.restoreConflict != null) {
                    recordFailedPatch(entry, entry.restoreConflict);
                } else if (result.status() == 409 && hasRestrictedReaders(entry.document) && !isUnorderedCopy(entry)) {
                    entry.restoreConflict = result.toProblem();
                    entry.result = null;
                    resends.add(entry);
                } else if (result.status() == 409 && hasRestrictedReaders(entry.document)) {
                    // The stored readers can be a later change, which only --overwrite may undo.
                    unappliedReaders.addFailedRecord(entry.record);
                    reportRefusal(
                            entry.record,
                            result.toProblem(),
                            entry.mayHaveApplied,
                            "; its readers were not applied, so the stored page can be public");
                } else {
                    recordProblem(entry.record, result.toProblem(), entry.mayHaveApplied);
                }
            }
            pending = resends;
            if (pending.stream().anyMatch(entry -> entry.result != null && entry.result.committedVersion() == null)) {
                Thread.sleep(OutageTimer.RESEND_DELAY);
            }
        }
    }

    private void recordSuccess(PendingRecord entry, BatchResult result) {
        report.recordSuccess(entry.record, result.version(), result.unchanged());
        importedVersions.addVersion(entry.record.workspaceId(), result.version());
        if (!result.unchanged()) {
            appliedVersions.addVersion(entry.record.workspaceId(), result.version());
        }
        if (entry.record.origin() == Origin.FILE && result.replaced() != null) {
            report.recordReplacement(entry.document.documentId(), result.replaced());
        }
    }

    /** Returns true if nothing orders {@code entry} against the stored document, which can therefore be newer. */
    private boolean isUnorderedCopy(PendingRecord entry) {
        return entry.record.origin() == Origin.EXPORT && !options.overwrite() && entry.document.sourceVersion() == null;
    }

    private boolean conflictsWithEarlierLine(PendingRecord entry) {
        Long storedVersion = entry.getResult().storedVersion();
        return isUnorderedCopy(entry)
                && storedVersion != null
                && appliedVersions.containsVersion(entry.record.workspaceId(), storedVersion);
    }

    private boolean needsRestriction(PendingRecord entry) {
        return (!entry.restrictionSent
                        || (entry.restrictedWhileWaiting && entry.getResult().status() != 429))
                && (CONTENT_REFUSALS.contains(entry.getResult().status())
                        || QUOTA_EXCEEDED.equals(entry.getResult().code()))
                && entry.record.document().readers() != null
                && !isUnorderedCopy(entry)
                && !precedesDeletion(entry);
    }

    /** Each has its own source version, so a repeat changes nothing. */
    private boolean needsExportedRestrictions(PendingRecord entry) {
        BatchResult result = entry.getResult();
        return !options.overwrite()
                && !precedesDeletion(entry)
                && (result.status() == 409 || QUOTA_EXCEEDED.equals(result.code()));
    }

    /** The source versions of such a record have no order with the stored ones, so not even its readers may apply. */
    private static boolean precedesDeletion(PendingRecord entry) {
        return LATER_DELETION.equals(entry.changeRefusal);
    }

    private static boolean hasRestrictedReaders(DocumentRecord document) {
        return document.readers() != null && !document.readers().contains("*");
    }

    private void recordFailedPatch(PendingRecord entry, Problem restoreConflict) {
        Problem problem = entry.getResult().toProblem();
        // A tombstone takes no patch, a conflict can be with a write that set no readers, and a mismatch is that of the
        // probe.
        boolean mayHaveOlderReaders = problem.status() == 404
                || problem.code().equals("source_version_conflict")
                || problem.code().equals("version_mismatch");
        if (mayHaveOlderReaders) {
            unappliedReaders.addFailedRecord(entry.record);
            reportRefusal(entry.record, restoreConflict, entry.mayHaveApplied, "; its readers were not applied");
        } else {
            recordProblem(entry.record, problem.status() == 409 ? restoreConflict : problem, entry.mayHaveApplied);
        }
    }

    private void sendRestores(List<PendingRecord> entries) {
        List<RestoreOperation> operations = new ArrayList<>();
        for (PendingRecord entry : entries) {
            Origin origin = entry.record.origin();
            // The readers of a file, and the replacement of an earlier line, were decided at a particular version.
            if (!entry.mayHaveApplied && origin != Origin.FILE && !entry.replacesEarlierLine) {
                entry.ifUnchangedSince = workspaces.getVersion(entry.record.workspaceId());
            }
            entry.ifDeletedVersion = expectedDeletions.getVersion(entry.record.workspaceId());
            if (origin == Origin.EXPORT && !options.overwrite()) {
                entry.changeRefusal =
                        workspaces.isInputAfterDeletion(entry.record.workspaceId(), entry.ifDeletedVersion)
                                ? null
                                : LATER_DELETION;
            }
            operations.add(new RestoreOperation(
                    entry.document,
                    options.overwrite(),
                    entry.changeRefusal == null ? entry.ifUnchangedSince : 0L,
                    entry.ifDeletedVersion,
                    !options.overwrite() && origin == Origin.EXPORT && !entry.replacesEarlierLine,
                    !options.overwrite() && origin == Origin.FILE));
        }
        List<BatchResult> results = client.restoreRecords(operations);
        for (int index = 0; index < entries.size(); index++) {
            PendingRecord entry = entries.get(index);
            BatchResult result = results.get(index);
            workspaces.recordResult(entry, result);
            if (entry.changeRefusal == null) {
                entry.mayHaveApplied |= result.toProblem().isOutcomeUnknown();
            } else if (result.committedVersion() != null || (result.status() == 409 && precedesDeletion(entry))) {
                entry.result = BatchResult.ofProblem(entry.changeRefusal);
            }
        }
    }

    /** Returns whether to send {@code entry} again, after reopening its workspace if that is needed. */
    private boolean prepareResend(PendingRecord entry, boolean mayWait) throws InterruptedException {
        BatchResult result = entry.getResult();
        if (entry.restoreConflict != null && (result.deletedVersion() != null || result.committedVersion() != null)) {
            return false;
        }
        if (result.committedVersion() != null) {
            entry.probed = entry.record.origin() != Origin.FILE;
            return !entry.mayHaveApplied && ++entry.mismatchCount < MAX_MISMATCH_COUNT;
        }
        if (result.status() == 410 && result.deletedVersion() != null) {
            return !entry.mayHaveApplied && workspaces.tryReopen(entry.record.workspaceId(), result.deletedVersion());
        }
        if (WORKSPACE_REOPENED.equals(result.code()) && result.deletedVersion() != null) {
            return expectedDeletions.tryCorrectVersion(
                    entry.record.workspaceId(), entry.ifDeletedVersion, result.deletedVersion());
        }
        // A full backlog drains by itself, so 429 is retried without a limit.
        return result.status() == 429 || (mayWait && isUnavailable(result.toProblem()));
    }

    private static boolean isUnavailable(Problem problem) {
        return problem.status() == 503 || problem.isOutcomeUnknown();
    }

    private void recordProblem(ImportRecord record, Problem problem, boolean mayHaveApplied) {
        // A reopening implies a deletion.
        int status = problem.code().equals(WORKSPACE_REOPENED) ? 410 : problem.status();
        // A quota admits the later deletions and restrictions of the input.
        if (isUnavailable(problem)
                || (fatalStatuses.contains(status) && !problem.code().equals(QUOTA_EXCEEDED))) {
            throw new CommandException(describeProblem(problem));
        }
        // After a 409, recordFailedPatch has decided that, or the readers include "*".
        if (record instanceof ImportRecord.OfDocument refused
                && refused.document().readers() != null
                && problem.status() != 409) {
            unappliedReaders.addFailedRecord(refused);
        }
        reportRefusal(record, problem, mayHaveApplied, "");
    }

    private static String describeProblem(Problem problem) {
        return problem.detail() + " (" + problem.status() + " " + problem.code() + ")";
    }

    private void reportRefusal(ImportRecord record, Problem problem, boolean mayHaveApplied, String reasonSuffix) {
        String reason = describeProblem(problem) + reasonSuffix;
        if (mayHaveApplied) {
            report.recordFailure(
                    record.location(),
                    "an attempt without a response may have taken effect, and its resend was refused: " + reason);
        } else {
            report.recordRefusal(
                    record, problem.status() == 409 ? reason + "; --overwrite replaces the stored document" : reason);
        }
    }
}
