package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.Decision;
import com.worthwise.log.state.PartitionState;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult.Outcome;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.BackgroundBudget;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides, before an entry is proposed, which of its puts the backlog bounds refuse. Owned by the group's event loop.
 *
 * <p>Far from every bound a put costs one addition. Near one, the put is compared with the row that it
 * replaces, so that exactly the puts that add a chunk count and are refused.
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
    private final BackgroundBudget backgroundBudget;
    private final PartitionState state;
    private final BacklogTracker tracker;
    private final Deque<Reservation> reservations = new ArrayDeque<>();
    /** At least the version of the latest bulk put. */
    private long lastBulkVersion;

    BacklogAdmission(
            WriteLimits limits, BackgroundBudget backgroundBudget, PartitionState state, BacklogTracker tracker) {
        this.limits = limits;
        this.backgroundBudget = backgroundBudget;
        this.state = state;
        this.tracker = tracker;
    }

    /** Starts the admission of one entry. Release the result when the entry has applied or failed. */
    Reservation openReservation(long nowMillis) {
        long partitionChunkCount = tracker.getChunkCount();
        long version = state.getApplied().getAppliedVersion();
        long pacedBytes = 0;
        for (Reservation reservation : reservations) {
            pacedBytes += reservation.pacedBytes;
            partitionChunkCount += reservation.chunkCount;
            version += reservation.operationCount;
        }
        long minVersion = state.getApplied().getAppliedVersion() - limits.maxStoreLagVersions() + 1;
        List<KeyRange> laggingRanges = tracker.getReplicaLags().listOverloadedRanges(version, nowMillis);
        laggingRanges.addAll(tracker.listLaggingRanges(minVersion));
        Reservation reservation = new Reservation(partitionChunkCount, version, pacedBytes, laggingRanges, nowMillis);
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

    /** The chunks that the admitted puts of one unapplied entry can add. */
    final class Reservation {
        private final long earlierChunkCount;
        private final long earlierVersion;
        private final long earlierPacedBytes;
        private final List<KeyRange> laggingRanges;
        private final long nowMillis;
        private final List<ShardBacklog> congestedShards;
        private final Map<ByteString, Long> chunkCountsByWorkspace = new HashMap<>();
        private long chunkCount;
        private long pacedBytes;
        private int operationCount;

        private Reservation(
                long earlierChunkCount,
                long earlierVersion,
                long earlierPacedBytes,
                List<KeyRange> laggingRanges,
                long nowMillis) {
            this.earlierVersion = earlierVersion;
            this.earlierPacedBytes = earlierPacedBytes;
            this.nowMillis = nowMillis;
            congestedShards = tracker.updateCongestion(lastBulkVersion, nowMillis);
            this.earlierChunkCount = earlierChunkCount;
            this.laggingRanges = laggingRanges;
        }

        /** Returns the refusal of {@code operation}, or null after counting it. It is {@code deferrable} if the gateway can send it again by itself. */
        @Nullable
        Outcome admitOperation(WriteOperation operation, Decision decision, boolean deferrable) {
            tracker.getReplicaLags().recordOfferedWrite(nowMillis);
            if (operation.hasPut() && (backgroundBudget.refusesPut() || !fitsCongestionWindows(operation))) {
                return Outcome.STORE_LAGGING;
            }
            long operationBytes = BulkWindow.estimatePacedBytes(operation, decision);
            if (operationBytes > 0
                    && deferrable
                    && !tracker.getBulkWindow()
                            .admitPut(operation, operationBytes, earlierPacedBytes + pacedBytes, nowMillis)) {
                return Outcome.STORE_LAGGING;
            }
            if (operation.hasPut() && decision instanceof Decision.DocumentChange change && !reserveChunks(change)) {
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

        /** Returns false if {@code change} adds a chunk to a full backlog. */
        private boolean reserveChunks(Decision.DocumentChange change) {
            ByteString chunkList = change.row().getHeader().getChunkList();
            long partitionChunkCount = earlierChunkCount + chunkCount;
            long workspaceLimit = computeWorkspaceLimit(partitionChunkCount);
            if (workspaceLimit - partitionChunkCount > EXACT_HEADROOM_CHUNK_COUNT && laggingRanges.isEmpty()) {
                chunkCount += ChunkList.countChunks(chunkList);
                return true;
            }
            ByteString workspaceKey = Keys.getWorkspaceKey(change.key());
            long headroom = isLagging(change.key()) ? 0 : workspaceLimit - countWorkspaceChunks(workspaceKey);
            long addedCount = headroom > EXACT_HEADROOM_CHUNK_COUNT
                    ? ChunkList.countChunks(chunkList)
                    : BacklogTracker.countAddedChunks(
                            change.previous().getHeader().getChunkList(), chunkList);
            if (addedCount > 0 && headroom <= 0) {
                return false;
            }
            chunkCount += addedCount;
            chunkCountsByWorkspace.merge(workspaceKey, addedCount, Long::sum);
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
    }
}
