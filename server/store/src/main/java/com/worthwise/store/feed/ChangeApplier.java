package com.worthwise.store.feed;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ApplyBudget;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.Store;
import com.worthwise.store.shared.StoreMetrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Applies feed batches to one replica, on its loop, under the start-position, range and version guards. */
final class ChangeApplier {
    /** The heap, besides the document key, that the removal of one chunk can take. */
    private static final int REMOVED_CHUNK_BYTES = 128;

    private static final int MAX_REPLACED_WORKSPACE_COUNT = 1024;

    private final ReplicaDatabase database;
    private final KeyRange range;
    private final Store store;
    private final WorkspaceDeleter deleter;
    private final ApplyBudget budget;
    private final StoreMetrics metrics;
    private long appliedChangeCount;

    /** The workspace deletions above the applied version that have already taken effect. */
    private final Map<ByteString, Long> earlyDeletionVersions = new HashMap<>();

    /** Consecutive changes of a batch, and the heap that applying them can take. */
    private record Part(List<Change> changes, long heapBytes) {}

    /** The last change of one document in a batch, and the first one. */
    private record ChangeSpan(Change first, Change last) {
        /** A change can omit the text that it keeps, and then takes it from the change that it replaces. */
        ChangeSpan appendChange(Change next) {
            return new ChangeSpan(first, TextDeltas.inheritText(next, last));
        }

        /** Describes the document that the whole span replaces. */
        PreviousDocument getPrevious() {
            String firstTitle = first.getHeader().getTitle();
            return !first.getPrevious().getKeepsTitle()
                            || firstTitle.equals(last.getHeader().getTitle())
                    ? first.getPrevious()
                    : first.getPrevious().toBuilder()
                            .clearKeepsTitle()
                            .setReplacedTitle(firstTitle)
                            .build();
        }
    }

    ChangeApplier(
            ReplicaDatabase database,
            KeyRange range,
            Store store,
            WorkspaceDeleter deleter,
            ApplyBudget budget,
            StoreMetrics metrics) {
        this.database = database;
        this.range = range;
        this.store = store;
        this.deleter = deleter;
        this.budget = budget;
        this.metrics = metrics;
    }

    long getAppliedChangeCount() {
        return appliedChangeCount;
    }

    /**
     * Has no effect unless {@code batch} starts at the applied version and has this range. Otherwise it applies the batch in
     * atomic parts, each of which replaces a bounded amount of data.
     */
    void applyBatch(FetchChangesResponse batch) {
        ReplicaCheckpoint previous = database.getCheckpoint();
        if (batch.getAfterVersion() != previous.getAppliedVersion()
                || batch.getThroughVersion() < batch.getAfterVersion()
                || !batch.getRange().equals(range)) {
            metrics.fencedBatches.increment();
            return;
        }
        if (batch.getChangesCount() == 0) {
            database.updateCheckpoint(advanceCheckpoint(previous, batch).build());
        }
        for (int startIndex = 0; startIndex < batch.getChangesCount(); ) {
            startIndex = applyPart(batch, startIndex);
        }
        earlyDeletionVersions.values().removeIf(version -> version <= batch.getThroughVersion());
    }

    /**
     * Applies only the workspace deletions of {@code batch}, which may start above the applied version. As after a copy, the rows
     * are then newer than that version, up to the barrier. It updates {@code replacedWorkspaceKeys}, the workspaces in which
     * a skipped change replaces a stored row. If that set is full, it gets the empty key, which no deletion removes.
     */
    void applyDeletionsEarly(FetchChangesResponse batch, Set<ByteString> replacedWorkspaceKeys) {
        Map<ByteString, Long> deletionVersions = new LinkedHashMap<>();
        Collection<ChangeSpan> spans = collapseChanges(batch.getChangesList(), deletionVersions);
        deletionVersions.entrySet().removeIf(deletion -> isDeletedEarly(deletion.getKey(), deletion.getValue()));
        if (!deletionVersions.isEmpty()) {
            ReplicaCheckpoint previous = database.getCheckpoint();
            commitChanges(
                    List.copyOf(deletionVersions.keySet()),
                    List.of(),
                    previous.toBuilder()
                            .clearCompleteVersion()
                            .setBarrierVersion(
                                    Math.max(previous.getBarrierVersion(), Collections.max(deletionVersions.values()))),
                    true);
            earlyDeletionVersions.putAll(deletionVersions);
        }
        replacedWorkspaceKeys.removeAll(deletionVersions.keySet());
        for (ChangeSpan span : spans) {
            ByteString key = span.last().getKey();
            if (database.getDatabase().getValue(database.getDocumentTable(), key.toByteArray()) != null) {
                ByteString workspaceKey =
                        ByteString.copyFrom(Keys.getWorkspaceKey(key).toByteArray());
                boolean hasCapacity = replacedWorkspaceKeys.size() < MAX_REPLACED_WORKSPACE_COUNT
                        || replacedWorkspaceKeys.contains(workspaceKey);
                replacedWorkspaceKeys.add(hasCapacity ? workspaceKey : ByteString.EMPTY);
            }
        }
    }

    private boolean isDeletedEarly(ByteString key, long version) {
        return !earlyDeletionVersions.isEmpty()
                && version <= earlyDeletionVersions.getOrDefault(Keys.getWorkspaceKey(key), 0L);
    }

    /** Applies changes from {@code startIndex} on, and returns the index after the last. */
    private int applyPart(FetchChangesResponse batch, int startIndex) {
        ReplicaCheckpoint previous = database.getCheckpoint();
        Map<ByteString, Long> deletionVersions = new LinkedHashMap<>();
        // Behind the barrier, an earlier batch may have omitted the version that a change of this one replaces.
        boolean catchingUp = batch.getMayHaveSkipped() || previous.getAppliedVersion() < previous.getBarrierVersion();
        Map<ByteString, byte @Nullable []> previousRows = new HashMap<>();
        Part selected = readPreviousRows(batch, startIndex, catchingUp, previousRows);
        List<Change> part = selected.changes;
        int endIndex = startIndex + part.size();
        ReplicaCheckpoint.Builder next = advanceCheckpoint(
                previous,
                endIndex == batch.getChangesCount()
                        ? batch
                        : batch.toBuilder()
                                .setThroughVersion(part.getLast().getVersion())
                                .setThroughLogTimeMillis(part.getLast().getLogTimeMillis())
                                .build());
        List<DocumentChange> changes =
                selectChanges(collapseChanges(part, deletionVersions), deletionVersions, previousRows);
        budget.runPart(
                selected.heapBytes,
                () -> commitChanges(List.copyOf(deletionVersions.keySet()), changes, next, catchingUp));
        return endIndex;
    }

    private void commitChanges(
            List<ByteString> deletedWorkspaceKeys,
            List<DocumentChange> changes,
            ReplicaCheckpoint.Builder next,
            boolean catchingUp) {
        ReplicaCheckpoint previous = database.getCheckpoint();
        WriteBatch mutations = new WriteBatch();
        Runnable afterDeletion = deleter.deleteWorkspaces(deletedWorkspaceKeys, mutations, next);
        next.setChunkCount(next.getChunkCount() + countAddedChunks(changes));
        Runnable onCommit = store.applyChanges(
                new ChangeBatch(deletedWorkspaceKeys, changes, previous.getFreshness(), catchingUp), mutations);
        database.commitBatch(mutations, next.build(), onCommit);
        afterDeletion.run();
        int changeCount = changes.size() + deletedWorkspaceKeys.size();
        appliedChangeCount += changeCount;
        metrics.appliedChanges.increment(changeCount);
        metrics.appliedBatches.increment();
    }

    /**
     * Returns as many changes from {@code startIndex} on as fit a part, and at least one. A tombstone has a few hundred bytes, but can
     * replace a row of 1 MB or thousands of chunks. It adds each stored row that the feed does not describe to {@code previousRows},
     * as null if it is absent.
     */
    private Part readPreviousRows(
            FetchChangesResponse batch,
            int startIndex,
            boolean catchingUp,
            Map<ByteString, byte @Nullable []> previousRows) {
        List<Change> changes = batch.getChangesList().subList(startIndex, batch.getChangesCount());
        // Only the last change of a document is applied, and it can be far larger than the first.
        Map<ByteString, Long> derivedBytesByKey = new HashMap<>();
        int changeCount = 0;
        long partBytes = 0;
        for (; changeCount < changes.size() && partBytes < budget.getMaxPartBytes(); changeCount++) {
            Change change = changes.get(changeCount);
            if (change.getKind() == Change.Kind.WORKSPACE_DELETION) {
                continue;
            }
            long derivedBytes = store.estimateDerivedBytes(change);
            Long supersededBytes = derivedBytesByKey.put(change.getKey(), derivedBytes);
            long addedBytes = derivedBytes - Objects.requireNonNullElse(supersededBytes, 0L);
            if (partBytes > 0 && partBytes + addedBytes > budget.getMaxPartBytes()) {
                break;
            }
            partBytes += addedBytes;
            if (supersededBytes == null) {
                partBytes += readPreviousRow(change, batch.getAfterVersion(), catchingUp, previousRows);
            }
        }
        metrics.previousRowReads.increment(previousRows.size());
        return new Part(changes.subList(0, changeCount), partBytes);
    }

    /** Returns the heap that replacing the stored document takes. {@code first} is the document's first change in a part. */
    private long readPreviousRow(
            Change first, long appliedVersion, boolean catchingUp, Map<ByteString, byte @Nullable []> previousRows) {
        long chunkBytes = (long) first.getKey().size() + REMOVED_CHUNK_BYTES;
        if (!catchingUp && describesStoredRow(first, appliedVersion) && !store.needsPreviousRow(first)) {
            return chunkBytes * first.getPrevious().getChunkCount();
        }
        byte[] row = database.getDatabase()
                .getValue(database.getDocumentTable(), first.getKey().toByteArray());
        previousRows.put(first.getKey(), row);
        return row == null ? 0 : row.length + chunkBytes * DocumentRows.getChunkCount(row);
    }

    static ReplicaCheckpoint.Builder advanceCheckpoint(ReplicaCheckpoint previous, FetchChangesResponse batch) {
        ReplicaCheckpoint.Builder next = previous.toBuilder().setAppliedVersion(batch.getThroughVersion());
        if (batch.getMayHaveSkipped()) {
            next.setBarrierVersion(Math.max(previous.getBarrierVersion(), batch.getSourceAppliedVersion()));
        }
        if (next.getAppliedVersion() >= next.getBarrierVersion()) {
            next.setCompleteVersion(next.getAppliedVersion());
            next.setFreshness(Freshness.newBuilder()
                    .setVersion(next.getAppliedVersion())
                    .setLogTimeMillis(
                            Math.max(previous.getFreshness().getLogTimeMillis(), batch.getThroughLogTimeMillis())));
        }
        return next;
    }

    /** Returns one span for each document in the order of their last changes, and fills {@code deletionVersions}. */
    private Collection<ChangeSpan> collapseChanges(List<Change> changes, Map<ByteString, Long> deletionVersions) {
        Map<ByteString, ChangeSpan> spans = LinkedHashMap.newLinkedHashMap(changes.size());
        for (Change change : changes) {
            boolean workspaceDeletion = change.getKind() == Change.Kind.WORKSPACE_DELETION;
            if (workspaceDeletion
                    ? !KeyRanges.isOverlapping(range, Keys.getPrefixRange(change.getKey()))
                    : !KeyRanges.containsKey(range, change.getKey())) {
                throw new IllegalStateException("the feed sent key " + KeyRanges.formatKey(change.getKey())
                        + " for range " + KeyRanges.formatRange(range));
            }
            if (workspaceDeletion) {
                deletionVersions.put(change.getKey(), change.getVersion());
            } else {
                ChangeSpan earlier = spans.remove(change.getKey());
                spans.put(
                        change.getKey(),
                        earlier == null ? new ChangeSpan(change, change) : earlier.appendChange(change));
            }
        }
        return spans.values();
    }

    /** Returns the changes that are newer than the stored rows and than a deletion. */
    private List<DocumentChange> selectChanges(
            Collection<ChangeSpan> spans,
            Map<ByteString, Long> deletionVersions,
            Map<ByteString, byte @Nullable []> previousRows) {
        List<DocumentChange> changes = new ArrayList<>(spans.size());
        for (ChangeSpan span : spans) {
            Change change = span.last();
            if (isDeletedEarly(change.getKey(), change.getVersion())) {
                continue;
            }
            byte[] row = previousRows.get(change.getKey());
            PreviousDocument previous = previousRows.containsKey(change.getKey()) ? null : span.getPrevious();
            Long deletionVersion =
                    deletionVersions.isEmpty() ? null : deletionVersions.get(Keys.getWorkspaceKey(change.getKey()));
            if (deletionVersion != null) {
                if (change.getVersion() <= deletionVersion) {
                    continue;
                }
                row = null;
                previous = null;
            }
            DocumentChange selected = new DocumentChange(
                    change,
                    change.getKey().toByteArray(),
                    row,
                    previous,
                    span.first().getVersion(),
                    span.first().getLogTimeMillis());
            if (row != null && change.getVersion() <= DocumentRows.getVersion(row)) {
                metrics.fencedChanges.increment();
            } else if (selected.replacesDocument() || !selected.isTombstone()) {
                changes.add(selected);
            }
        }
        return changes;
    }

    /** At or above the barrier, the rows are those of the log at the applied version, which {@code first} must directly follow. */
    private static boolean describesStoredRow(Change first, long appliedVersion) {
        return first.hasPrevious()
                && first.getPrevious().getVersion() <= appliedVersion
                && first.getPrevious().getTombstoneVersion() <= appliedVersion
                && appliedVersion < first.getVersion();
    }

    private static long countAddedChunks(List<DocumentChange> changes) {
        long addedCount = 0;
        for (DocumentChange change : changes) {
            addedCount +=
                    ChunkList.countChunks(change.change().getHeader().getChunkList()) - change.getPreviousChunkCount();
        }
        return addedCount;
    }
}
