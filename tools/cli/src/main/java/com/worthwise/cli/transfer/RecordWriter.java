package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.Workspace;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Restores records until each has an outcome in the report. A resend has the effect of importing again. Thread-safe. */
final class RecordWriter {
    /** For an unavailable cluster or an unknown outcome. Each attempt includes the client's own retries. */
    private static final int MAX_ATTEMPT_COUNT = 5;

    private static final Duration RESEND_DELAY = Duration.ofSeconds(1);

    private final WorthwiseClient client;
    private final ImportReport report;
    private final boolean overwrite;
    /** Statuses that every later record would get too. */
    private final Set<Integer> fatalStatuses;
    /** The version of the deletion at which this import reopened each workspace. */
    private final Map<String, Long> reopenedVersions = new HashMap<>();

    RecordWriter(WorthwiseClient client, ImportReport report, boolean overwrite, boolean singleWorkspace) {
        this.client = client;
        this.report = report;
        this.overwrite = overwrite;
        fatalStatuses = singleWorkspace ? Set.of(401, 403, 404, 410, 503) : Set.of(401, 404, 503);
    }

    /** Writes {@code records}, whose order does not matter. Throws {@link CommandException} if the import must stop. */
    void writeRecords(List<ImportRecord> records) throws InterruptedException {
        List<ImportRecord.OfDocument> documents = new ArrayList<>();
        for (ImportRecord record : records) {
            switch (record) {
                case ImportRecord.OfDocument document -> documents.add(document);
                case ImportRecord.OfWorkspace workspace -> {
                    try {
                        writeWorkspace(workspace);
                    } catch (WorthwiseException e) {
                        recordProblem(workspace, e.getProblem());
                    } catch (IllegalArgumentException e) {
                        report.recordFailure(workspace.location(), String.valueOf(e.getMessage()));
                    }
                }
            }
        }
        writeDocuments(documents);
    }

    private void writeDocuments(List<ImportRecord.OfDocument> records) throws InterruptedException {
        int attemptCount = 1;
        for (List<ImportRecord.OfDocument> pending = records; !pending.isEmpty(); ) {
            List<BatchResult> results = client.restoreRecords(
                    pending.stream()
                            .map(record -> record.document().withWorkspaceId(record.workspaceId()))
                            .toList(),
                    overwrite);
            List<ImportRecord.OfDocument> resends = new ArrayList<>();
            // One malformed record can invalidate a whole request, so records with one common error are sent alone.
            boolean sharedError = results.size() > 1
                    && results.stream().distinct().count() == 1
                    && results.getFirst().status() == 400;
            for (int index = 0; index < results.size(); index++) {
                BatchResult result = results.get(index);
                ImportRecord.OfDocument record = pending.get(index);
                if (sharedError) {
                    writeDocuments(List.of(record));
                } else if (result.isAcknowledged()) {
                    report.recordSuccess(record, result.version(), result.unchanged());
                } else if (result.status() == 429
                        || (result.status() >= 500 && attemptCount < MAX_ATTEMPT_COUNT)
                        || (overwrite
                                && result.deletedVersion() != null
                                && tryReopen(record.workspaceId(), result.deletedVersion()))) {
                    resends.add(record);
                    report.showProgress(", waiting: " + result.code());
                } else {
                    recordProblem(record, result.toProblem());
                }
            }
            // A full backlog drains by itself, so 429 is retried without a limit.
            attemptCount = results.stream().anyMatch(result -> result.status() >= 500) ? attemptCount + 1 : 1;
            pending = resends;
            if (!pending.isEmpty()) {
                Thread.sleep(RESEND_DELAY);
            }
        }
    }

    /** Returns false if the deletion has removed documents of this import, which it therefore must not undo. */
    private synchronized boolean tryReopen(String workspaceId, long deletedVersion) {
        if (!reopenedVersions.containsKey(workspaceId) && !report.hasImportedDocument(workspaceId)) {
            client.reopenWorkspace(workspaceId, deletedVersion);
            reopenedVersions.put(workspaceId, deletedVersion);
        }
        return reopenedVersions.getOrDefault(workspaceId, 0L) == deletedVersion;
    }

    private void writeWorkspace(ImportRecord.OfWorkspace record) {
        String workspaceId = record.workspaceId();
        Optional<Workspace> stored;
        try {
            stored = client.getWorkspace(workspaceId);
        } catch (WorthwiseException e) {
            Long deletedVersion = e.getProblem().deletedVersion();
            if (deletedVersion == null || !(record.deleted() || overwrite)) {
                throw e;
            }
            long version = record.deleted()
                    ? deletedVersion
                    : client.reopenWorkspace(workspaceId, deletedVersion).version();
            report.recordSuccess(record, version, record.deleted());
            return;
        }
        if (!record.deleted()) {
            report.recordSuccess(record, client.createWorkspace(workspaceId).version(), stored.isPresent());
        } else if (stored.isEmpty() || overwrite) {
            report.recordSuccess(record, client.deleteWorkspace(workspaceId).version(), false);
        } else {
            report.recordRefusal(record, "workspace \"" + workspaceId + "\" is live; --overwrite deletes it");
        }
    }

    private void recordProblem(ImportRecord record, Problem problem) {
        String reason = problem.detail() + " (" + problem.status() + " " + problem.code() + ")";
        if (fatalStatuses.contains(problem.status())) {
            throw new CommandException(reason);
        }
        if (problem.isOutcomeUnknown()) {
            report.recordFailure(record.location(), reason);
        } else {
            report.recordRefusal(
                    record, problem.status() == 409 ? reason + "; --overwrite replaces the stored document" : reason);
        }
    }
}
