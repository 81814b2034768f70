package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.Decision;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.routing.queue.CounterHistory;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Paces bulk and large puts and renames to the slowest store replica of their key. A replica applies changes in log order, so
 * its backlog delays every workspace of its shard. Owned by the group's event loop.
 *
 * <p>The window is always in force, because an import can commit many seconds of work before any lag is observed. It is
 * the work that the replica does in a given time at its recent rate. Work is measured in bytes of the whole partition.
 */
final class BulkWindow {
    private static final long MIN_WINDOW_BYTES = 512 << 10;
    private static final long WINDOW_PERCENT = 75;
    private static final long RATE_INTERVAL_MILLIS = 1000;
    /** The work of a chunk beyond its compressed text. */
    private static final long CHUNK_BYTES = 256;
    /** A single put above this size is always paced. A workspace with less in each rate interval gets twice the window. */
    private static final long LIGHT_BYTES = 256 << 10;
    /** A smaller single put is an edit, and exempt, if the chunks that it adds are at most this much work. */
    private static final long MAX_EDIT_BYTES = 16 << 10;
    /** A replica that has applied none of its backlog for this long is down, and paces nothing. */
    private static final long PROGRESS_TIMEOUT_MILLIS = 3000;
    /** A replica that is further behind is recovering from an outage, and paces nothing. */
    private static final long HISTORY_MILLIS = 10_000;

    /** A replica reports nothing while it applies one large change, so both timeouts grow by that change's time at this rate. */
    private static final long MIN_BYTES_PER_MILLI = 200;

    private static final long MAX_CHANGE_MILLIS = 30_000;

    private final long windowMillis;
    private final NavigableMap<Long, Long> largeChangeBytesByVersion = new TreeMap<>();
    private final NavigableMap<Long, Sample> samplesByVersion = new TreeMap<>();
    private final Map<Long, ReplicaProgress> replicasById = new HashMap<>();
    private Map<ByteString, Long> recentBytesByWorkspace = new HashMap<>();
    private long intervalEndMillis = Long.MIN_VALUE;
    private long totalBytes;

    /** The work up to one version, and when the log applied that version. */
    private record Sample(long totalBytes, long appliedMillis) {}

    private static final class ReplicaProgress {
        final KeyRange range;
        final CounterHistory appliedBytes;
        long appliedVersion;
        long lastProgressMillis = Long.MIN_VALUE;

        /** The longest time that the replica recently took for one step, and when that ended. */
        long longestStepMillis;

        long longestStepEndMillis = Long.MIN_VALUE;

        ReplicaProgress(KeyRange range, long initialBytes) {
            this.range = range;
            appliedBytes = new CounterHistory(RATE_INTERVAL_MILLIS, initialBytes);
        }
    }

    BulkWindow(long appliedVersion, Duration maxStoreLag) {
        windowMillis = maxStoreLag.toMillis() * WINDOW_PERCENT / 100;
        samplesByVersion.put(appliedVersion, new Sample(0, Long.MIN_VALUE));
    }

    /** Returns the work of {@code operation} if the window applies to it, and otherwise 0. */
    static long estimatePacedBytes(WriteOperation operation, Decision decision) {
        if (decision instanceof Decision.DocumentChange change && isPacedRename(operation, change)) {
            DocumentHeader header = change.row().getHeader();
            return HeapSizes.estimateBytes(operation) + estimateChunkBytes(header) + estimateRenameBytes(header);
        }
        if (!operation.hasPut()) {
            return 0;
        }
        long workBytes = HeapSizes.estimateBytes(operation)
                + estimateChunkBytes(operation.getPut().getHeader());
        return operation.getBulk() || workBytes > LIGHT_BYTES || !isEdit(operation, decision, workBytes)
                ? workBytes
                : 0;
    }

    /** A patch of readers can revoke access, so it is never delayed. */
    private static boolean isPacedRename(WriteOperation operation, Decision.DocumentChange change) {
        DocumentHeader header = change.row().getHeader();
        return change.previous().hasHeader()
                && change.row().hasHeader()
                && !operation.getPatch().hasReaders()
                && !change.previous().getHeader().getTitle().equals(header.getTitle())
                && (operation.getBulk() || estimateRenameBytes(header) > MAX_EDIT_BYTES);
    }

    private static boolean isEdit(WriteOperation put, Decision decision, long workBytes) {
        if (workBytes <= MAX_EDIT_BYTES || !(decision instanceof Decision.DocumentChange change)) {
            return true;
        }
        ByteString chunkList = put.getPut().getHeader().getChunkList();
        int addedCount =
                BacklogTracker.countAddedChunks(change.previous().getHeader().getChunkList(), chunkList);
        return workBytes * addedCount <= MAX_EDIT_BYTES * ChunkList.countChunks(chunkList);
    }

    /** Returns true, and counts {@code put}, if it fits behind the applied changes and {@code unappliedBytes}. */
    boolean admitPut(WriteOperation put, long putBytes, long unappliedBytes, long nowMillis) {
        if (nowMillis >= intervalEndMillis) {
            intervalEndMillis = nowMillis + RATE_INTERVAL_MILLIS;
            recentBytesByWorkspace = new HashMap<>();
        }
        // A slice would keep the whole request in memory.
        ByteString workspaceKey =
                ByteString.copyFrom(Keys.getWorkspaceKey(put.getKey()).asReadOnlyByteBuffer());
        long workspaceBytes = recentBytesByWorkspace.getOrDefault(workspaceKey, 0L) + putBytes;
        double windowCount = computeWindowCount(put, putBytes, workspaceBytes);
        for (ReplicaProgress replica : replicasById.values()) {
            long waitingBytes = totalBytes + unappliedBytes - replica.appliedBytes.getValue();
            if (waitingBytes >= windowCount * computeWindowBytes(replica, nowMillis)
                    && KeyRanges.containsKey(replica.range, put.getKey())
                    && isFollowing(replica, nowMillis)) {
                return false;
            }
        }
        recentBytesByWorkspace.put(workspaceKey, workspaceBytes);
        return true;
    }

    /** Records the {@code changes} of one applied entry, which must not be empty. */
    void recordWrites(List<Change> changes, long nowMillis) {
        for (Change change : changes) {
            long changeBytes = HeapSizes.estimateBytes(change)
                    + estimateChunkBytes(change.getHeader())
                    + (change.getPrevious().hasReplacedTitle() ? estimateRenameBytes(change.getHeader()) : 0);
            totalBytes += changeBytes;
            if (changeBytes > LIGHT_BYTES) {
                largeChangeBytesByVersion.put(change.getVersion(), changeBytes);
            }
        }
        samplesByVersion.put(changes.getLast().getVersion(), new Sample(totalBytes, nowMillis));
        // The first sample is the position of a replica that lacks only recent changes.
        while (samplesByVersion
                        .higherEntry(samplesByVersion.firstKey())
                        .getValue()
                        .appliedMillis()
                < nowMillis - HISTORY_MILLIS - MAX_CHANGE_MILLIS) {
            samplesByVersion.pollFirstEntry();
        }
        largeChangeBytesByVersion.headMap(samplesByVersion.firstKey(), true).clear();
    }

    void recordProgress(long replicaId, KeyRange range, long appliedVersion, long nowMillis) {
        long appliedBytes = interpolateBytes(appliedVersion);
        ReplicaProgress replica =
                replicasById.computeIfAbsent(replicaId, _ -> new ReplicaProgress(range, appliedBytes));
        if (appliedVersion > replica.appliedVersion) {
            Map.Entry<Long, Sample> next = samplesByVersion.higherEntry(replica.appliedVersion);
            long stepMillis = next == null || estimateChangeMillis(replica) == 0
                    ? 0
                    : nowMillis
                            - Math.max(
                                    replica.lastProgressMillis, next.getValue().appliedMillis());
            if (stepMillis >= getLongestStepMillis(replica, nowMillis)) {
                replica.longestStepMillis = stepMillis;
                replica.longestStepEndMillis = nowMillis;
            }
            replica.appliedVersion = appliedVersion;
            replica.lastProgressMillis = nowMillis;
        }
        replica.appliedBytes.recordValue(appliedBytes, nowMillis);
    }

    /** Forgets the replicas that {@code shards} do not list. */
    void retainReplicas(List<ShardDescriptor> shards) {
        Set<Long> replicaIds = new HashSet<>();
        shards.forEach(shard -> shard.getReplicasList().forEach(replica -> replicaIds.add(replica.getReplicaId())));
        replicasById.keySet().retainAll(replicaIds);
    }

    /** An import by single puts yields to light workspaces, but not to the batches of its own or another import. */
    private static double computeWindowCount(WriteOperation put, long putBytes, long workspaceBytes) {
        if (put.getBulk()) {
            return workspaceBytes > LIGHT_BYTES ? 1 : 2;
        }
        if (workspaceBytes - putBytes > LIGHT_BYTES) {
            return 1.5;
        }
        return putBytes > LIGHT_BYTES ? 2 : Double.POSITIVE_INFINITY;
    }

    private static long estimateChunkBytes(DocumentHeader header) {
        return CHUNK_BYTES * ChunkList.countChunks(header.getChunkList());
    }

    private double computeWindowBytes(ReplicaProgress replica, long nowMillis) {
        long recentBytes = replica.appliedBytes.getValue() - replica.appliedBytes.getEarlierValue(nowMillis);
        return Math.max(
                MIN_WINDOW_BYTES,
                (double) recentBytes
                        * windowMillis
                        / Math.max(RATE_INTERVAL_MILLIS, getLongestStepMillis(replica, nowMillis)));
    }

    private static long getLongestStepMillis(ReplicaProgress replica, long nowMillis) {
        return replica.longestStepEndMillis > nowMillis - 2 * RATE_INTERVAL_MILLIS ? replica.longestStepMillis : 0;
    }

    /** A new title can make a text replica analyze the whole page, whose compressed size is about half of its text. */
    private static long estimateRenameBytes(DocumentHeader header) {
        return new ChunkList(header.getChunkList()).getEndByte() / 2;
    }

    /** Returns the time that {@code replica} may take for the largest change that it has yet to apply, or 0 if all are small. */
    private long estimateChangeMillis(ReplicaProgress replica) {
        long maxBytes = 0;
        for (long changeBytes :
                largeChangeBytesByVersion.tailMap(replica.appliedVersion, false).values()) {
            maxBytes = Math.max(maxBytes, changeBytes);
        }
        return Math.min(MAX_CHANGE_MILLIS, maxBytes / MIN_BYTES_PER_MILLI);
    }

    private boolean isFollowing(ReplicaProgress replica, long nowMillis) {
        Map.Entry<Long, Sample> next = samplesByVersion.higherEntry(replica.appliedVersion);
        if (next == null) {
            return true;
        }
        long waitingSinceMillis = next.getValue().appliedMillis();
        long adjustedNowMillis = nowMillis - estimateChangeMillis(replica);
        return replica.appliedVersion >= samplesByVersion.firstKey()
                && waitingSinceMillis >= adjustedNowMillis - HISTORY_MILLIS
                && Math.max(replica.lastProgressMillis, waitingSinceMillis)
                        > adjustedNowMillis - PROGRESS_TIMEOUT_MILLIS;
    }

    private long interpolateBytes(long version) {
        Map.Entry<Long, Sample> lower = samplesByVersion.floorEntry(version);
        Map.Entry<Long, Sample> upper = samplesByVersion.higherEntry(version);
        if (lower == null || upper == null) {
            return upper == null ? totalBytes : upper.getValue().totalBytes();
        }
        long lowerBytes = lower.getValue().totalBytes();
        double share = (double) (version - lower.getKey()) / (upper.getKey() - lower.getKey());
        return lowerBytes + (long) (share * (upper.getValue().totalBytes() - lowerBytes));
    }
}
