package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.Workspace;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** Tracks the versions of the workspaces of one import, and creates, deletes and reopens them. Thread-safe. */
final class ImportedWorkspaces {
    private final WorthwiseClient client;
    private final ImportReport report;
    private final boolean overwrite;
    private final Duration retryTimeout;
    private final Map<String, Long> committedVersions = new ConcurrentHashMap<>();
    /** Workspaces that did not exist before this import, which may therefore delete and reopen them. */
    private final Set<String> createdIds = ConcurrentHashMap.newKeySet();
    /** The version of the deletion at which this import reopened each workspace. */
    private final Map<String, Long> reopenedVersions = new HashMap<>();
    /** Lines of live workspaces whose stored deletion may be an earlier one than the line's. */
    private final Map<String, UncheckedReopening> uncheckedReopenings = new ConcurrentHashMap<>();

    /** {@code documentCount} counts the live documents that follow {@code record} in the input. */
    private record UncheckedReopening(ImportRecord.OfWorkspace record, AtomicLong documentCount) {}

    ImportedWorkspaces(WorthwiseClient client, ImportReport report, boolean overwrite, Duration retryTimeout) {
        this.client = client;
        this.report = report;
        this.overwrite = overwrite;
        this.retryTimeout = retryTimeout;
    }

    boolean hasVersion(String workspaceId) {
        return committedVersions.containsKey(workspaceId);
    }

    /** Returns the highest version that the workspace is known to have reached. */
    long getVersion(String workspaceId) {
        return committedVersions.getOrDefault(workspaceId, 0L);
    }

    /** {@code version} is 0 for a workspace that does not exist. */
    void recordVersion(String workspaceId, long version) {
        if (version == 0) {
            createdIds.add(workspaceId);
        }
        committedVersions.merge(workspaceId, version, Math::max);
    }

    /** Returns false if the deletion has removed documents of this import, which it therefore must not undo. */
    synchronized boolean tryReopen(String workspaceId, long deletedVersion) throws InterruptedException {
        if (overwrite && !reopenedVersions.containsKey(workspaceId) && !report.hasImportedDocument(workspaceId)) {
            recordVersion(workspaceId, reopenWorkspace(workspaceId, deletedVersion));
            reopenedVersions.put(workspaceId, deletedVersion);
        }
        return reopenedVersions.getOrDefault(workspaceId, 0L) == deletedVersion;
    }

    /** Gives {@code record} an outcome in the report, at the latest in {@link #checkReopenings}, or throws {@link WorthwiseException}. */
    void writeWorkspace(ImportRecord.OfWorkspace record) throws InterruptedException {
        String workspaceId = record.workspaceId();
        Optional<Workspace> stored;
        try {
            stored = callWithRetries(() -> client.getWorkspace(workspaceId));
        } catch (WorthwiseException e) {
            Long deletedVersion = e.getProblem().deletedVersion();
            if (deletedVersion == null || !(record.deleted() || mayChangeState(workspaceId))) {
                throw e;
            }
            recordSuccess(
                    record,
                    record.deleted() ? deletedVersion : reopenWorkspace(workspaceId, deletedVersion),
                    record.deleted());
            return;
        }
        if (stored.isPresent()) {
            writeLiveWorkspace(record, stored.get().freshness().committedVersion());
            return;
        }
        recordVersion(workspaceId, 0);
        if (record.deleted() || record.reopened()) {
            long deletedVersion = deleteWorkspace(workspaceId, 0, record.deleted() && overwrite);
            recordSuccess(
                    record, record.deleted() ? deletedVersion : reopenWorkspace(workspaceId, deletedVersion), false);
        } else {
            recordSuccess(
                    record,
                    callWithRetries(() -> client.createWorkspace(workspaceId)).version(),
                    false);
        }
    }

    private void writeLiveWorkspace(ImportRecord.OfWorkspace record, long committedVersion)
            throws InterruptedException {
        String workspaceId = record.workspaceId();
        if (record.deleted() && record.reopened() && !createdIds.contains(workspaceId)) {
            report.recordRefusal(
                    record,
                    "workspace \"" + workspaceId
                            + "\" was deleted and reopened during the export, and its lines before this one have restored deleted documents;"
                            + " delete it, and import with --overwrite from a file, not a pipe");
        } else if (record.deleted() && mayChangeState(workspaceId)) {
            recordSuccess(
                    record,
                    deleteWorkspace(workspaceId, overwrite ? committedVersion : getVersion(workspaceId), overwrite),
                    false);
        } else if (record.deleted()) {
            report.recordRefusal(record, "workspace \"" + workspaceId + "\" is live; --overwrite deletes it");
        } else if (record.reopened()) {
            compareDeletions(record, committedVersion);
        } else {
            report.recordSuccess(record, committedVersion, true);
        }
    }

    private void compareDeletions(ImportRecord.OfWorkspace record, long committedVersion) throws InterruptedException {
        String workspaceId = record.workspaceId();
        long deletedVersion = callWithRetries(() -> client.listIntactRecords(workspaceId, 1, null))
                .deletedVersion();
        if (deletedVersion == 0) {
            report.recordRefusal(
                    record,
                    "workspace \"" + workspaceId
                            + "\" was deleted and reopened before the export, but never here, so it accepts"
                            + " writes from before that deletion; delete it, and import with --overwrite");
        } else if (deletedVersion == record.deletedVersion() || uncheckedReopenings.containsKey(workspaceId)) {
            report.recordSuccess(record, committedVersion, true);
        } else {
            uncheckedReopenings.put(workspaceId, new UncheckedReopening(record, new AtomicLong()));
        }
    }

    void countDocument(ImportRecord.OfDocument record) {
        UncheckedReopening reopening = uncheckedReopenings.get(record.workspaceId());
        if (reopening != null && !record.document().deleted()) {
            reopening.documentCount().incrementAndGet();
        }
    }

    /** Refuses each unchecked line whose workspace has more documents than the input, once those are written. */
    void checkReopenings() throws InterruptedException {
        for (UncheckedReopening reopening : uncheckedReopenings.values()) {
            ImportRecord.OfWorkspace record = reopening.record();
            try {
                Workspace stored = callWithRetries(() -> client.getWorkspace(record.workspaceId()))
                        .orElseThrow();
                long extraCount =
                        stored.documentCount() - reopening.documentCount().get();
                if (extraCount > 0) {
                    report.recordRefusal(
                            record,
                            "workspace \"" + record.workspaceId()
                                    + "\" was deleted and reopened before the export, and has "
                                    + TerminalText.formatCount(extraCount, "document")
                                    + " here that the input lacks and that may predate that deletion;"
                                    + " to remove them, delete it, and import with --overwrite");
                } else {
                    report.recordSuccess(record, stored.freshness().committedVersion(), true);
                }
            } catch (WorthwiseException e) {
                report.recordFailure(record.location(), String.valueOf(e.getMessage()));
            }
        }
    }

    private boolean mayChangeState(String workspaceId) {
        return overwrite || createdIds.contains(workspaceId);
    }

    private void recordSuccess(ImportRecord.OfWorkspace record, long version, boolean unchanged) {
        recordVersion(record.workspaceId(), version);
        report.recordSuccess(record, version, unchanged);
    }

    /** With {@code forced}, a workspace that has changed is deleted without a condition, and so without a resend. */
    private long deleteWorkspace(String workspaceId, long ifUnchangedSince, boolean forced)
            throws InterruptedException {
        try {
            return callWithRetries(() -> client.deleteWorkspace(workspaceId, ifUnchangedSince))
                    .version();
        } catch (WorthwiseException e) {
            if (!forced || e.getStatus() != 412) {
                throw e;
            }
            return client.deleteWorkspace(workspaceId).version();
        }
    }

    private long reopenWorkspace(String workspaceId, long deletedVersion) throws InterruptedException {
        return callWithRetries(() -> client.reopenWorkspace(workspaceId, deletedVersion))
                .version();
    }

    /** {@code request} must be safe to resend. After an unknown outcome, that is the failure whatever a resend gets. */
    private <T> T callWithRetries(Supplier<T> request) throws InterruptedException {
        OutageTimer outage = new OutageTimer(retryTimeout);
        WorthwiseException unknownOutcome = null;
        while (true) {
            try {
                return request.get();
            } catch (WorthwiseException e) {
                Problem problem = e.getProblem();
                unknownOutcome = problem.isOutcomeUnknown() ? e : unknownOutcome;
                if (!(problem.isRefusal() || problem.isOutcomeUnknown())
                        || !outage.recordAttempt(problem.status() != 429)) {
                    throw unknownOutcome == null ? e : unknownOutcome;
                }
            }
            Thread.sleep(OutageTimer.RESEND_DELAY);
        }
    }
}
