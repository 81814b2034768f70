package com.worthwise.log.write;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.routing.queue.CounterHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * How far each store replica of a partition has followed the log, by its reports. Owned by the group's event loop.
 *
 * <p>The backlog of a replica that trails by {@link #MAX_LAG_MILLIS} may not grow, although its peer is current. One that is silent,
 * or applies less than half of the offered writes, is faulty rather than overloaded, and limits nothing.
 */
final class ReplicaLags {
    private static final long MAX_LAG_MILLIS = 20_000;
    private static final long MIN_LATE_MILLIS = 2000;
    private static final long RATE_INTERVAL_MILLIS = 4000;

    /** A busy replica flushes at least this often, and a crash returns it to its last flush. */
    private static final long FLUSH_INTERVAL_MILLIS = 45_000;

    private final CounterHistory logVersions;
    private final CounterHistory recentLogVersions = new CounterHistory(MIN_LATE_MILLIS, 0);
    private final CounterHistory offeredWrites = new CounterHistory(RATE_INTERVAL_MILLIS, 0);
    private Map<Long, Progress> replicasById = new LinkedHashMap<>();

    private static final class Progress {
        final KeyRange range;
        final CounterHistory versions;
        final CounterHistory flushedVersions;
        long neededVersion;
        long reportMillis = Long.MIN_VALUE;
        long maxWaitingCount = Long.MAX_VALUE;

        Progress(KeyRange range, long assumedVersion) {
            this.range = range;
            versions = new CounterHistory(RATE_INTERVAL_MILLIS, 0);
            flushedVersions = new CounterHistory(FLUSH_INTERVAL_MILLIS, assumedVersion);
            neededVersion = assumedVersion;
        }
    }

    /** Until it reports, a replica of {@code shards} counts as needing the changes above {@code historyVersion}. */
    ReplicaLags(List<ShardDescriptor> shards, long appliedVersion, long historyVersion) {
        logVersions = new CounterHistory(MAX_LAG_MILLIS, 0);
        updateReplicas(shards, Math.min(appliedVersion, historyVersion));
    }

    /** Follows the shard table. A new replica counts as having applied {@code assumedVersion}. */
    void updateReplicas(List<ShardDescriptor> shards, long assumedVersion) {
        Map<Long, Progress> previous = replicasById;
        replicasById = new LinkedHashMap<>();
        for (ShardDescriptor shard : shards) {
            // A backfill replica never reports.
            for (Replica replica : shard.getBackfill() ? List.<Replica>of() : shard.getReplicasList()) {
                replicasById.put(
                        replica.getReplicaId(),
                        previous.getOrDefault(replica.getReplicaId(), new Progress(shard.getRange(), assumedVersion)));
            }
        }
    }

    void recordLogVersion(long version, long nowMillis) {
        logVersions.recordValue(version, nowMillis);
        recentLogVersions.recordValue(version, nowMillis);
    }

    /** Counts one write, whether it is admitted or not. */
    void recordOfferedWrite(long nowMillis) {
        offeredWrites.recordValue(offeredWrites.getValue() + 1, nowMillis);
    }

    void recordProgress(long replicaId, long appliedVersion, long nowMillis) {
        Progress replica = replicasById.get(replicaId);
        if (replica == null) {
            return;
        }
        replica.flushedVersions.recordValue(appliedVersion, nowMillis);
        replica.neededVersion = Math.min(appliedVersion, replica.flushedVersions.getEarlierValue(nowMillis));
        replica.reportMillis = nowMillis;
        replica.versions.recordValue(appliedVersion, nowMillis);
        long recentCount = appliedVersion - replica.versions.getEarlierValue(nowMillis);
        boolean overloaded = appliedVersion < logVersions.getEarlierValue(nowMillis)
                && recentCount > 0
                && 2 * recentCount >= offeredWrites.getValue() - offeredWrites.getEarlierValue(nowMillis);
        // The margin covers the intervals between batches and between reports.
        replica.maxWaitingCount = overloaded
                ? Math.min(replica.maxWaitingCount, logVersions.getValue() - appliedVersion + recentCount / 2)
                : Long.MAX_VALUE;
    }

    /** Returns the ranges of the late replicas whose backlog would grow with a write after {@code version}. */
    List<KeyRange> listOverloadedRanges(long version, long nowMillis) {
        List<KeyRange> ranges = new ArrayList<>();
        for (Progress replica : replicasById.values()) {
            if (replica.reportMillis > nowMillis - RATE_INTERVAL_MILLIS / 2
                    && version - replica.versions.getValue() >= replica.maxWaitingCount) {
                ranges.add(replica.range);
            }
        }
        return ranges;
    }

    /** Returns true if a replica, silent or not, is not known to have the changes that this leader applied {@link #MIN_LATE_MILLIS} ago. */
    boolean hasLateReplica(long nowMillis) {
        long version = recentLogVersions.getEarlierValue(nowMillis);
        for (Progress replica : replicasById.values()) {
            if (Math.max(replica.neededVersion, replica.versions.getValue()) < version) {
                return true;
            }
        }
        return false;
    }

    /** Returns the version above which a replica can need the changes, or 0 without replicas. */
    long getMinNeededVersion() {
        long minVersion = replicasById.isEmpty() ? 0 : Long.MAX_VALUE;
        for (Progress replica : replicasById.values()) {
            minVersion = Math.min(minVersion, replica.neededVersion);
        }
        return minVersion;
    }
}
