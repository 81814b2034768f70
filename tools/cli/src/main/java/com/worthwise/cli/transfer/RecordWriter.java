package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.RestoreOperation;
import com.worthwise.client.model.WriteOperation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    private static final String STALE_SOURCE_VERSION = "stale_source_version";

    private final WorthwiseClient client;
    private final ImportReport report;
    private final boolean overwrite;
    private final Duration retryTimeout;
    private final ImportedWorkspaces workspaces;
    private final UnappliedReaders unappliedReaders = new UnappliedReaders();
    private final ExpectedDeletions expectedDeletions = new ExpectedDeletions();
    /** Statuses that every later record would get too. */
    private final Set<Integer> fatalStatuses;

    private static final class PendingRecord {
        final ImportRecord.OfDocument record;
        DocumentRecord document;
        boolean probed;
        boolean mayHaveApplied;
        long ifUnchangedSince;
        long ifDeletedVersion;
        int mismatchCount;

        /** Of the latest restore, or of a probe that failed. */
        @Nullable
        BatchResult result;

        /** The 409 of the restore. Once it is set, the attempts and {@code result} are those of the write of the readers. */
        @Nullable
        Problem restoreConflict;

        PendingRecord(ImportRecord.OfDocument record) {
            this.record = record;
            document = record.document().withWorkspaceId(record.workspaceId());
        }

        BatchResult getResult() {
            return Objects.requireNonNull(result);
        }
    }

    RecordWriter(
            WorthwiseClient client,
            ImportReport report,
            boolean overwrite,
            boolean singleWorkspace,
            Duration retryTimeout) {
        this.client = client;
        this.report = report;
        this.overwrite = overwrite;
        this.retryTimeout = retryTimeout;
        workspaces = new ImportedWorkspaces(client, report, overwrite, retryTimeout);
        fatalStatuses = singleWorkspace ? Set.of(401, 403, 404, 410) : Set.of(401, 404);
    }

    /** Writes {@code records}, whose order does not matter. Throws {@link CommandException} if the import must stop. */
    void writeRecords(List<ImportRecord> records) throws InterruptedException {
        List<PendingRecord> documents = new ArrayList<>();
        for (ImportRecord record : records) {
            switch (record) {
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
        writeDocuments(documents);
    }

    void waitUntilSearchable() throws InterruptedException {
        for (Map.Entry<String, Long> imported :
                report.getVersionsByWorkspaceId().entrySet()) {
            while (workspaces.readSearchableVersion(imported.getKey()) < imported.getValue()) {
                report.showProgress(", waiting for the embedder");
                Thread.sleep(Duration.ofMillis(200));
            }
        }
    }

    private void writeDocuments(List<PendingRecord> records) throws InterruptedException {
        OutageTimer outage = new OutageTimer(retryTimeout);
        for (List<PendingRecord> pending = records; !pending.isEmpty(); ) {
            probeVersions(pending.stream().filter(entry -> !entry.probed).toList());
            sendRestores(pending.stream()
                    .filter(entry -> entry.probed && entry.restoreConflict == null)
                    .toList());
            pending.stream()
                    .filter(entry -> entry.restoreConflict != null)
                    .collect(Collectors.groupingBy(entry -> entry.ifDeletedVersion))
                    .forEach(this::patchReaders);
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
                        report.recordSuccess(entry.record, result.version(), result.unchanged());
                    } else {
                        reportRefusal(
                                entry.record,
                                entry.restoreConflict,
                                entry.mayHaveApplied,
                                "; its readers were sent in an ordinary write, which replaces only older fields");
                    }
                } else if (prepareResend(entry, mayWait)) {
                    resends.add(entry);
                    report.showProgress(", waiting: " + result.code());
                } else if (entry.restoreConflict != null) {
                    recordFailedPatch(entry, entry.restoreConflict);
                } else if (result.status() == 409 && hasRestrictedReaders(entry.document)) {
                    entry.restoreConflict = result.toProblem();
                    entry.result = null;
                    resends.add(entry);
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

    private static boolean hasRestrictedReaders(DocumentRecord document) {
        return document.readers() != null && !document.readers().contains("*");
    }

    /**
     * A restore applies whole or not at all, so the readers of one that got 409 are sent in an ordinary write. Its source version
     * makes it idempotent, and keeps it from replacing newer fields.
     */
    private void patchReaders(long ifDeletedVersion, List<PendingRecord> entries) {
        List<PendingRecord> writes = new ArrayList<>();
        List<PendingRecord> patches = new ArrayList<>();
        entries.forEach(entry -> (equalsOnePut(entry.document) ? writes : patches).add(entry));
        List<BatchResult> probeResults = client.writeBatch(
                patches.stream().map(RecordWriter::createTextProbe).toList(), ifDeletedVersion);
        for (int index = 0; index < patches.size(); index++) {
            BatchResult result = probeResults.get(index);
            PendingRecord entry = patches.get(index);
            // After a conflict, a field differs at an equal source version, so either value can be the replaced one.
            if (STALE_SOURCE_VERSION.equals(result.code())
                    && Objects.requireNonNull(entry.restoreConflict).code().equals(STALE_SOURCE_VERSION)) {
                writes.add(entry);
            } else if (result.status() == 409 || result.isAcknowledged()) {
                entry.result = BatchResult.ofProblem(new Problem(
                        412, "version_mismatch", "a stored field can be older than the record's", false, null));
            } else {
                recordResult(entry, result);
            }
        }
        List<BatchResult> results = client.writeBatch(
                writes.stream().map(RecordWriter::createReadersPatch).toList(), ifDeletedVersion);
        for (int index = 0; index < writes.size(); index++) {
            recordResult(writes.get(index), results.get(index));
        }
    }

    private static boolean equalsOnePut(DocumentRecord document) {
        return !document.deleted() && document.fieldSources() == null;
    }

    /**
     * Returns a put whose condition fails. It gets {@code stale_source_version} only if the stored text, and so the title and the
     * attributes, are at least as new as all three of the record. Otherwise a patch could show replaced content to new readers.
     */
    private static WriteOperation createTextProbe(PendingRecord entry) {
        long contentSourceVersion = Stream.of("text", "title", "attributes")
                .mapToLong(fieldName -> getFieldSourceVersion(entry.document, fieldName))
                .max()
                .orElseThrow();
        // The digest must be unique, because the repeat of a stored write that was undone is also stale.
        DocumentWrite probe = DocumentWrite.ofText("").withTitle("probe " + UUID.randomUUID());
        return WriteOperation.put(entry.record.workspaceId(), entry.document.documentId(), probe)
                .withSourceVersion(Math.max(0, contentSourceVersion - 1))
                .withIfVersion(ImportedWorkspaces.UNREACHABLE_VERSION);
    }

    /**
     * A put is replayed whole. Unlike a patch, it replaces an older text together with its readers, sets the readers of a tombstone,
     * and does not conflict with a later delivery of itself.
     */
    private static WriteOperation createReadersPatch(PendingRecord entry) {
        DocumentRecord document = entry.document;
        long sourceVersion = getFieldSourceVersion(document, "readers");
        if (equalsOnePut(document)) {
            return WriteOperation.put(
                    entry.record.workspaceId(),
                    document.documentId(),
                    new DocumentWrite(
                            document.text(),
                            document.title(),
                            document.readers(),
                            document.attributes(),
                            sourceVersion));
        }
        return WriteOperation.patch(
                entry.record.workspaceId(),
                document.documentId(),
                DocumentWrite.EMPTY
                        .withReaders(Objects.requireNonNull(document.readers()))
                        .withSourceVersion(sourceVersion));
    }

    /** The gateway has validated {@code field_sources}. An entry is {@code VERSION:DIGEST}, or a word if there is no version. */
    private static long getFieldSourceVersion(DocumentRecord document, String fieldName) {
        String source =
                document.fieldSources() == null ? null : document.fieldSources().get(fieldName);
        if (source == null) {
            return Objects.requireNonNullElse(document.sourceVersion(), 0L);
        }
        int colonIndex = source.indexOf(':');
        return colonIndex < 0 ? 0 : Long.parseLong(source.substring(0, colonIndex));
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

    /** Learns the version of each new workspace, and the ID under which each page is stored. */
    private void probeVersions(List<PendingRecord> entries) {
        List<List<WriteOperation>> probesByEntry =
                entries.stream().map(entry -> listProbes(entry.record)).toList();
        List<WriteOperation> probes =
                probesByEntry.stream().flatMap(List::stream).distinct().toList();
        List<BatchResult> results = client.writeBatch(probes);
        Map<WriteOperation, BatchResult> resultsByProbe = new HashMap<>();
        for (int index = 0; index < probes.size(); index++) {
            resultsByProbe.put(probes.get(index), results.get(index));
        }
        for (int index = 0; index < entries.size(); index++) {
            applyProbes(entries.get(index), probesByEntry.get(index), resultsByProbe);
        }
    }

    private List<WriteOperation> listProbes(ImportRecord.OfDocument record) {
        Stream<String> documentIds;
        if (record.equivalentIds().isEmpty()) {
            documentIds = workspaces.hasVersion(record.workspaceId()) ? Stream.empty() : Stream.of("-");
        } else {
            documentIds = Stream.concat(Stream.of(record.document().documentId()), record.equivalentIds().stream());
        }
        return documentIds
                .map(id -> ImportedWorkspaces.createProbe(record.workspaceId(), id))
                .toList();
    }

    private void applyProbes(
            PendingRecord entry, List<WriteOperation> probes, Map<WriteOperation, BatchResult> resultsByProbe) {
        List<String> liveIds = new ArrayList<>();
        List<String> restrictedIds = new ArrayList<>();
        for (WriteOperation probe : probes) {
            BatchResult result = Objects.requireNonNull(resultsByProbe.get(probe));
            Long committedVersion = result.committedVersion();
            if (committedVersion == null) {
                ImportedWorkspaces.requireProbeSupport(result);
                entry.result = result;
                return;
            }
            workspaces.recordVersion(probe.workspaceId(), committedVersion);
            if (Objects.requireNonNullElse(result.liveVersion(), 0L) != 0) {
                liveIds.add(probe.documentId());
            } else if (result.retainsReaders()) {
                restrictedIds.add(probe.documentId());
            }
        }
        entry.probed = true;
        if (!entry.record.equivalentIds().isEmpty() && !liveIds.isEmpty()) {
            entry.document = entry.document.withDocumentId(liveIds.removeFirst());
            liveIds.forEach(id -> report.recordFailure(
                    entry.record.location(),
                    "a second document has this name in another Unicode normal form, and is not updated; delete \"" + id
                            + "\""));
        } else if (!entry.record.equivalentIds().isEmpty() && !restrictedIds.isEmpty()) {
            entry.document = entry.document.withDocumentId(restrictedIds.getFirst());
        }
    }

    private void sendRestores(List<PendingRecord> entries) {
        List<RestoreOperation> operations = new ArrayList<>();
        for (PendingRecord entry : entries) {
            if (!entry.mayHaveApplied) {
                entry.ifUnchangedSince = workspaces.getVersion(entry.record.workspaceId());
            }
            entry.ifDeletedVersion = expectedDeletions.getVersion(entry.record.workspaceId());
            operations.add(
                    new RestoreOperation(entry.document, overwrite, entry.ifUnchangedSince, entry.ifDeletedVersion));
        }
        List<BatchResult> results = client.restoreRecords(operations);
        for (int index = 0; index < entries.size(); index++) {
            PendingRecord entry = entries.get(index);
            BatchResult result = results.get(index);
            entry.mayHaveApplied |= result.toProblem().isOutcomeUnknown();
            recordResult(entry, result);
        }
    }

    private void recordResult(PendingRecord entry, BatchResult result) {
        entry.result = result;
        long version = Objects.requireNonNullElse(result.committedVersion(), result.version());
        if (version != 0) {
            workspaces.recordVersion(entry.record.workspaceId(), version);
        }
    }

    /** Returns whether to send {@code entry} again, after reopening its workspace if that is needed. */
    private boolean prepareResend(PendingRecord entry, boolean mayWait) throws InterruptedException {
        BatchResult result = entry.getResult();
        if (entry.restoreConflict != null && (result.deletedVersion() != null || result.committedVersion() != null)) {
            return false;
        }
        if (result.committedVersion() != null) {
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
        if (isUnavailable(problem) || fatalStatuses.contains(status)) {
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
