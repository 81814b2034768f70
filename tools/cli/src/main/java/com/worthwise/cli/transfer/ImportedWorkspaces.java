package com.worthwise.cli.transfer;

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

    /** Gives {@code record} an outcome in the report, or throws {@link WorthwiseException}. */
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
        if (record.deleted() && mayChangeState(workspaceId)) {
            recordSuccess(
                    record,
                    deleteWorkspace(workspaceId, overwrite ? committedVersion : getVersion(workspaceId), overwrite),
                    false);
        } else if (record.deleted()) {
            report.recordRefusal(record, "workspace \"" + workspaceId + "\" is live; --overwrite deletes it");
        } else if (record.reopened()
                && callWithRetries(() -> client.listIntactRecords(workspaceId, 1, null))
                                .deletedVersion()
                        == 0) {
            report.recordRefusal(
                    record,
                    "workspace \"" + workspaceId
                            + "\" was deleted and reopened before the export, but never here, so it accepts"
                            + " writes from before that deletion; delete it, and import with --overwrite");
        } else {
            report.recordSuccess(record, committedVersion, true);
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
