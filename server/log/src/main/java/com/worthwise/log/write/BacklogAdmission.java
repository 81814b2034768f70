package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.state.Changes;
import com.worthwise.log.state.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.state.WorkspaceDeletions;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before an entry is proposed, which of its puts the backlog bounds refuse. Owned by the group's event loop.
 *
 * <p>Far from every bound a put costs one addition. Near one, the put is compared with the stored document and with the
 * unapplied operations, so that exactly the puts that add a chunk count and are refused.
 */
final class BacklogAdmission {
    /** The headroom below which chunks are counted exactly. */
    private static final long EXACT_HEADROOM_CHUNK_COUNT = 65_536;
    /**
     * A workspace may hold this multiple of the partition's unused capacity. As the partition fills, the limit falls to
     * zero and reaches the heaviest workspace first.
     */
    private static final long UNUSED_CAPACITY_FACTOR = 4;

    /** A congested store shard may have this share of the allowed lag waiting. */
    private static final long WINDOW_PERCENT = 80;
    /** Smaller, so that an import leaves room for edits. */
    private static final long BULK_WINDOW_PERCENT = 60;

    private final WriteLimits limits;
    private final PartitionState state;
    private final BacklogTracker tracker;
    private final Deque<Reservation> reservations = new ArrayDeque<>();
    /** At least the version of the latest bulk put. */
    private long lastBulkVersion;

    BacklogAdmission(WriteLimits limits, PartitionState state, BacklogTracker tracker) {
        this.limits = limits;
        this.state = state;
        this.tracker = tracker;
    }

    /** Starts the admission of one entry. Release the result when the entry has applied or failed. */
    Reservation openReservation(long nowMillis, long hintVersion) {
        long partitionChunkCount = tracker.getChunkCount();
        long version = state.getApplied().getAppliedVersion();
        long pacedBytes = 0;
        for (Reservation reservation : reservations) {
            pacedBytes += reservation.pacedBytes;
            partitionChunkCount += reservation.chunkCount;
            version += reservation.operationCount;
        }
        long minVersion = state.getApplied().getAppliedVersion() - limits.maxStoreLagVersions() + 1;
        Reservation reservation = new Reservation(
                partitionChunkCount,
                version,
                pacedBytes,
                tracker.listLaggingRanges(minVersion),
                nowMillis,
                hintVersion);
        reservations.addLast(reservation);
        return reservation;
    }

    /** Returns true if a leader without backlog reports could soon admit a put beyond a bound. */
    boolean isNearBound() {
        long chunkCount = tracker.getChunkCount();
        return computeWorkspaceLimit(chunkCount) - chunkCount <= EXACT_HEADROOM_CHUNK_COUNT;
    }

    private long computeWorkspaceLimit(long partitionChunkCount) {
        return Math.min(
                limits.maxWorkspaceChunkCount(),
                UNUSED_CAPACITY_FACTOR * (limits.maxPartitionChunkCount() - partitionChunkCount));
    }

    /** Returns true if {@code put} cannot change the text after {@code earlier}, an unapplied operation on its document. */
    private static boolean preventsPut(
            WriteOperation earlier, WriteOperation put, long storedVersion, WorkspaceRow workspace) {
        if (earlier.hasRestore()
                || (earlier.hasIfDeletedVersion()
                        && earlier.getIfDeletedVersion() != WorkspaceDeletions.getPublicVersion(workspace))
                || (earlier.hasMaxDeletedVersion() && earlier.getMaxDeletedVersion() < workspace.getDeletedVersion())) {
            return false;
        }
        if (earlier.hasSourceVersion()) {
            return !earlier.hasPatch()
                    && !earlier.hasIfVersion()
                    && put.hasSourceVersion()
                    && put.getSourceVersion() <= earlier.getSourceVersion();
        }
        return put.hasIfVersion()
                && put.getIfVersion() == storedVersion
                && (!earlier.hasIfVersion() || earlier.getIfVersion() == storedVersion);
    }

    /** The chunks that the admitted puts of one unapplied entry can add. */
    final class Reservation {
        private final long earlierChunkCount;
        private final long earlierVersion;
        private final long earlierPacedBytes;
        private final List<KeyRange> laggingRanges;
        private final long nowMillis;
        private final long hintVersion;
        private final List<ShardBacklog> congestedShards;
        private final Map<ByteString, Long> chunkCountsByWorkspace = new HashMap<>();
        private final Map<ByteString, ByteString> chunkListsByDocument = new HashMap<>();
        private final Map<ByteString, WriteOperation> lastOperationsByDocument = new HashMap<>();
        private long chunkCount;
        private long pacedBytes;
        private int operationCount;

        private Reservation(
                long earlierChunkCount,
                long earlierVersion,
                long earlierPacedBytes,
                List<KeyRange> laggingRanges,
                long nowMillis,
                long hintVersion) {
            this.hintVersion = hintVersion;
            this.earlierVersion = earlierVersion;
            this.earlierPacedBytes = earlierPacedBytes;
            this.nowMillis = nowMillis;
            congestedShards = tracker.updateCongestion(lastBulkVersion, nowMillis);
            this.earlierChunkCount = earlierChunkCount;
            this.laggingRanges = laggingRanges;
        }

        /** Returns the refusal of {@code operation}, or null after counting it. It is {@code deferrable} if the gateway can send it again by itself. */
        @Nullable
        Outcome admitOperation(WriteOperation operation, RowHint hint, boolean deferrable) {
            if (operation.hasPut() && !fitsCongestionWindows(operation)) {
                return Outcome.STORE_LAGGING;
            }
            long operationBytes = BulkWindow.estimatePacedBytes(operation, hint);
            if (operationBytes > 0
                    && deferrable
                    && !tracker.getBulkWindow()
                            .admitPut(operation, operationBytes, earlierPacedBytes + pacedBytes, nowMillis)) {
                return Outcome.STORE_LAGGING;
            }
            if (!reserveChunks(operation, hint)) {
                return Outcome.BACKLOG_FULL;
            }
            operationCount++;
            pacedBytes += operationBytes;
            if (operation.hasPut() && operation.getBulk()) {
                lastBulkVersion = earlierVersion + operationCount;
            }
            return null;
        }

        List<KeyRange> listCongestedRanges() {
            return congestedShards.stream()
                    .map(shard -> shard.getShard().getRange())
                    .distinct()
                    .toList();
        }

        private boolean fitsCongestionWindows(WriteOperation put) {
            for (ShardBacklog shard : congestedShards) {
                long windowMillis =
                        limits.maxStoreLag().toMillis() * (put.getBulk() ? BULK_WINDOW_PERCENT : WINDOW_PERCENT) / 100;
                if (KeyRanges.containsKey(shard.getShard().getRange(), put.getKey())
                        && !shard.admitPut(earlierVersion + operationCount, put.getBulk(), windowMillis, nowMillis)) {
                    return false;
                }
            }
            return true;
        }

        /** Returns false if {@code operation} is a put that adds a chunk to a full backlog. */
        private boolean reserveChunks(WriteOperation operation, RowHint hint) {
            if (!operation.hasPut() && !operation.hasDelete() && !operation.hasPatch()) {
                return true;
            }
            ByteString chunkList = operation.getPut().getHeader().getChunkList();
            long partitionChunkCount = earlierChunkCount + chunkCount;
            long workspaceLimit = computeWorkspaceLimit(partitionChunkCount);
            if (workspaceLimit - partitionChunkCount > EXACT_HEADROOM_CHUNK_COUNT && laggingRanges.isEmpty()) {
                chunkCount += ChunkList.countChunks(chunkList);
                return true;
            }
            ByteString key = operation.getKey();
            if (operation.hasPatch()) {
                lastOperationsByDocument.put(key, operation);
                return true;
            }
            ByteString workspaceKey = Keys.getWorkspaceKey(key);
            long headroom = isLagging(key) ? 0 : workspaceLimit - countWorkspaceChunks(workspaceKey);
            long addedCount = ChunkList.countChunks(chunkList);
            boolean conditional = operation.hasIfVersion() || operation.hasSourceVersion();
            if ((addedCount > 0 || conditional) && headroom <= EXACT_HEADROOM_CHUNK_COUNT) {
                addedCount = countAddedChunks(operation, hint, workspaceKey);
                if (addedCount < 0) {
                    return true;
                }
                if (addedCount > 0 && headroom <= 0) {
                    return false;
                }
            }
            chunkCount += addedCount;
            chunkCountsByWorkspace.merge(workspaceKey, addedCount, Long::sum);
            chunkListsByDocument.put(key, chunkList);
            lastOperationsByDocument.put(key, operation);
            return true;
        }

        void release() {
            reservations.remove(this);
        }

        private boolean isLagging(ByteString key) {
            return laggingRanges.stream().anyMatch(range -> KeyRanges.containsKey(range, key));
        }

        private long countWorkspaceChunks(ByteString workspaceKey) {
            long count = tracker.getChunkCount(workspaceKey);
            for (Reservation reservation : reservations) {
                count += reservation.chunkCountsByWorkspace.getOrDefault(workspaceKey, 0L);
            }
            return count;
        }

        /** Returns the chunks that {@code put} adds, or -1 if the state machine will leave the document unchanged. */
        private int countAddedChunks(WriteOperation put, RowHint hint, ByteString workspaceKey) {
            ByteString chunkList = put.getPut().getHeader().getChunkList();
            WorkspaceRow workspace =
                    LogTables.parseMessage(WorkspaceRow.parser(), state.readStoredWorkspace(workspaceKey));
            DocumentRow stored = Changes.hideIfDeleted(
                    LogTables.decodeDocument(state.resolveHint(put.getKey(), hint, hintVersion)), workspace);
            boolean superseded = put.hasSourceVersion()
                    && stored.hasSource()
                    && put.getSourceVersion() <= stored.getSource().getSourceVersion();
            boolean mismatched = put.hasIfVersion() && put.getIfVersion() < stored.getVersion();
            if (superseded || mismatched || Changes.isDeleted(workspace)) {
                return -1;
            }
            for (Reservation reservation : reservations.reversed()) {
                WriteOperation earlier = reservation.lastOperationsByDocument.get(put.getKey());
                if (earlier != null && preventsPut(earlier, put, stored.getVersion(), workspace)) {
                    return -1;
                }
                ByteString unapplied = reservation.chunkListsByDocument.get(put.getKey());
                if (unapplied != null) {
                    return BacklogTracker.countAddedChunks(unapplied, chunkList);
                }
            }
            return BacklogTracker.countAddedChunks(stored.getHeader().getChunkList(), chunkList);
        }
    }
}
