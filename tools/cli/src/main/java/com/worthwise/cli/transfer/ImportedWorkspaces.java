package com.worthwise.cli.transfer;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.Problem;
import com.worthwise.client.model.RecordListing;
import com.worthwise.client.model.Workspace;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.client.model.WriteResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Tracks the versions of the workspaces of one import, and creates, deletes and reopens them. Thread-safe. */
final class ImportedWorkspaces {
    /** No document reaches this version. */
    static final long UNREACHABLE_VERSION = (1L << 53) - 1;

    private static final int LISTING_LIMIT = 1000;

    private final WorthwiseClient client;
    private final ImportReport report;
    private final boolean overwrite;
    private final Duration retryTimeout;
    private final Map<String, Long> committedVersions = new ConcurrentHashMap<>();
    private final Map<String, Boolean> restrictedByWorkspaceId = new HashMap<>();
    /** Workspaces that did not exist before this import, which may therefore delete and reopen them. */
    private final Set<String> createdIds = ConcurrentHashMap.newKeySet();
    /** The version of the deletion at which this import reopened each workspace. */
    private final Map<String, Long> reopenedVersions = new HashMap<>();
    /** The {@code deleted_version} of each workspace's {@code reopened} line. */
    private final Map<String, Long> exportedDeletedVersions = new ConcurrentHashMap<>();
    /** Workspaces that a line of the input has reopened, or whose latest deletion precedes that of the input. */
    private final Set<String> reopenedByInputIds = ConcurrentHashMap.newKeySet();

    ImportedWorkspaces(WorthwiseClient client, ImportReport report, boolean overwrite, Duration retryTimeout) {
        this.client = client;
        this.report = report;
        this.overwrite = overwrite;
        this.retryTimeout = retryTimeout;
    }

    /** Returns an empty patch whose condition fails. Unlike a read, it needs only the scope {@code write}, and one request takes many. */
    static WriteOperation createProbe(String workspaceId, String documentId) {
        return WriteOperation.patch(workspaceId, documentId, DocumentWrite.EMPTY)
                .withIfVersion(UNREACHABLE_VERSION);
    }

    /** {@code result} is that of a probe, and has no {@code committed_version}. */
    static void requireProbeSupport(BatchResult result) {
        if (result.isAcknowledged() || "version_mismatch".equals(result.code())) {
            throw new CommandException(
                    "the gateway's response has no committed_version; upgrade the cluster to this command's release");
        }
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

    void recordResult(PendingRecord entry, BatchResult result) {
        entry.result = result;
        long version = Objects.requireNonNullElse(result.committedVersion(), result.version());
        if (version != 0) {
            recordVersion(entry.record.workspaceId(), version);
        }
    }

    /** Reads the records of a workspace for which the cluster has no count, once. Returns true if the key may not read them. */
    synchronized boolean mayHaveRestrictedPage(String workspaceId) throws InterruptedException {
        Boolean restricted = restrictedByWorkspaceId.get(workspaceId);
        if (restricted == null) {
            restricted = scanForRestrictedPage(workspaceId);
            restrictedByWorkspaceId.put(workspaceId, restricted);
        }
        return restricted;
    }

    private boolean scanForRestrictedPage(String workspaceId) throws InterruptedException {
        try {
            RecordListing listing = callWithRetries(() -> client.listIntactRecords(workspaceId, LISTING_LIMIT, null));
            while (listing.damagedDocumentIds().isEmpty()
                    && listing.records().stream()
                            .allMatch(record ->
                                    Objects.requireNonNull(record.readers()).contains("*"))) {
                String cursor = listing.nextCursor();
                if (cursor == null) {
                    return false;
                }
                listing = callWithRetries(() -> client.listIntactRecords(workspaceId, LISTING_LIMIT, cursor));
            }
        } catch (WorthwiseException e) {
            if (e.getStatus() != 403) {
                throw e;
            }
        }
        return true;
    }

    /** Returns true if the input shows that its records are newer than the stored deletion at {@code deletedVersion}, or that is 0. */
    boolean isInputAfterDeletion(String workspaceId, long deletedVersion) {
        return deletedVersion == 0
                || reopenedByInputIds.contains(workspaceId)
                || exportedDeletedVersions.getOrDefault(workspaceId, 0L) == deletedVersion;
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
        BatchResult state = callWithRetries(() -> probeWorkspace(workspaceId));
        Long committedVersion = state.committedVersion();
        if (committedVersion == null) {
            if (!record.deleted() && !mayChangeState(workspaceId)) {
                throw new WorthwiseException(state.toProblem(), null);
            }
        } else if (committedVersion == 0) {
            recordVersion(workspaceId, 0);
        } else {
            writeLiveWorkspace(record, committedVersion);
            return;
        }
        long storedDeletedVersion = Objects.requireNonNullElse(state.deletedVersion(), 0L);
        long deletedVersion = record.deleted() || record.reopened()
                ? deleteWorkspace(record, 0, record.deleted() && overwrite)
                : storedDeletedVersion;
        if (record.deleted()) {
            boolean keepsStoredDeletion =
                    storedDeletedVersion != 0 && record.deletion().version() == 0;
            recordDeletion(record, deletedVersion, keepsStoredDeletion || deletedVersion == storedDeletedVersion);
        } else if (deletedVersion != 0) {
            recordSuccess(record, reopenWorkspace(workspaceId, deletedVersion), false);
            reopenedByInputIds.add(workspaceId);
        } else {
            recordSuccess(
                    record,
                    callWithRetries(() -> client.createWorkspace(workspaceId)).version(),
                    false);
        }
    }

    /** Returns a result with the workspace's {@code committed_version}, or its {@code deleted_version} if it is deleted. */
    private BatchResult probeWorkspace(String workspaceId) {
        BatchResult result =
                client.writeBatch(List.of(createProbe(workspaceId, "-"))).getFirst();
        if (result.committedVersion() == null && (result.status() != 410 || result.deletedVersion() == null)) {
            requireProbeSupport(result);
            throw new WorthwiseException(result.toProblem(), null);
        }
        return result;
    }

    private void writeLiveWorkspace(ImportRecord.OfWorkspace record, long committedVersion)
            throws InterruptedException {
        String workspaceId = record.workspaceId();
        if (record.deleted() && record.reopened() && !createdIds.contains(workspaceId)) {
            report.recordRefusal(
                    record,
                    "workspace \"" + workspaceId
                            + "\" was deleted and reopened during the export, and its lines before this one have restored deleted documents;"
                            + " delete it, and import with --overwrite from a file, not a pipe, or give TMPDIR space for twice the input");
        } else if (record.deleted() && mayChangeState(workspaceId)) {
            recordDeletion(
                    record,
                    deleteWorkspace(record, overwrite ? committedVersion : getVersion(workspaceId), overwrite),
                    false);
        } else if (record.deleted()) {
            report.recordRefusal(record, "workspace \"" + workspaceId + "\" is live; --overwrite deletes it");
        } else if (record.reopened()) {
            applyMissedReopening(record);
        } else {
            report.recordSuccess(record, committedVersion, true);
        }
    }

    private void applyMissedReopening(ImportRecord.OfWorkspace record) throws InterruptedException {
        if (tryRestoreReopening(record, false)) {
            exportedDeletedVersions.put(record.workspaceId(), record.deletion().version());
            return;
        }
        reopenedByInputIds.add(record.workspaceId());
        String cause = "workspace \"" + record.workspaceId() + "\" was deleted and reopened before the export";
        if (report.hasImportedDocument(record.workspaceId())) {
            report.recordRefusal(
                    record,
                    cause
                            + ", but this line follows its documents; import the lines in the export's order, with --overwrite");
        } else if (overwrite && tryRestoreReopening(record, true)) {
            report.printNotice(record, cause + ", so the documents that it had here are deleted");
        } else {
            report.recordRefusal(
                    record,
                    cause + ", but not here, so it keeps documents and accepts writes from before that deletion; "
                            + (overwrite
                                    ? "they may also be newer; if not, delete it, and import with --overwrite"
                                    : "--overwrite empties it first"));
        }
    }

    /** Returns false if the workspace has missed the deletion, and is unchanged. */
    private boolean tryRestoreReopening(ImportRecord.OfWorkspace record, boolean emptiesWorkspace)
            throws InterruptedException {
        Optional<WriteResult> result = callWithRetries(() -> {
            try {
                return Optional.of(client.restoreReopening(record.workspaceId(), record.deletion(), emptiesWorkspace));
            } catch (WorthwiseException e) {
                if (e.getStatus() != 412) {
                    throw e;
                }
                return Optional.empty();
            }
        });
        result.ifPresent(acknowledged -> recordSuccess(record, acknowledged.version(), !emptiesWorkspace));
        return result.isPresent();
    }

    Workspace readWorkspace(String workspaceId) throws InterruptedException {
        return callWithRetries(() -> client.getWorkspace(workspaceId))
                .orElseThrow(() -> new CommandException("workspace \"" + workspaceId + "\" does not exist"));
    }

    /** Returns 0 if the document is absent. */
    long readDocumentVersion(String workspaceId, String documentId) throws InterruptedException {
        return callWithRetries(() -> client.getDocument(workspaceId, documentId))
                .map(Document::version)
                .orElse(0L);
    }

    private boolean mayChangeState(String workspaceId) {
        return overwrite || createdIds.contains(workspaceId);
    }

    private void recordSuccess(ImportRecord.OfWorkspace record, long version, boolean unchanged) {
        recordVersion(record.workspaceId(), version);
        report.recordSuccess(record, version, unchanged);
    }

    /** {@code deletedVersion} can be a version of another cluster, so no condition of a later restore may use it. */
    private void recordDeletion(ImportRecord.OfWorkspace record, long deletedVersion, boolean unchanged) {
        report.recordSuccess(record, unchanged || record.deletion().version() != 0 ? 0 : deletedVersion, unchanged);
    }

    /** With {@code forced}, a workspace that has changed is deleted without a condition, and so without a resend. */
    private long deleteWorkspace(ImportRecord.OfWorkspace record, long ifUnchangedSince, boolean forced)
            throws InterruptedException {
        try {
            return callWithRetries(
                            () -> client.restoreDeletion(record.workspaceId(), record.deletion(), ifUnchangedSince))
                    .version();
        } catch (WorthwiseException e) {
            if (!forced || e.getStatus() != 412) {
                throw e;
            }
            return client.restoreDeletion(record.workspaceId(), record.deletion(), null)
                    .version();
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
