package com.worthwise.log.write;

import com.worthwise.routing.queue.CounterHistory;
import java.util.HashMap;
import java.util.Map;

/**
 * The vectors that the replicas of one shard have yet to pull from its best one. Owned by the group's event loop.
 *
 * <p>A saturated owner can embed faster than it serves pulls. Its follower and the targets of its split would then fall behind for as
 * long as an import lasts, although their feeds are current.
 */
final class PullWindow {
    private static final long WINDOW_CHUNK_COUNT = 65_536;
    private static final long RATE_INTERVAL_MILLIS = 8000;

    /** A replica that has obtained fewer vectors in the rate interval is faulty rather than overloaded, and paces nothing. */
    private static final long MIN_OBTAINED_COUNT = 8000;

    private final Map<Long, Progress> replicasById = new HashMap<>();

    private static final class Progress {
        final CounterHistory obtainedCounts;
        long missingCount;

        Progress(long obtainedCount) {
            obtainedCounts = new CounterHistory(RATE_INTERVAL_MILLIS, obtainedCount);
        }
    }

    /** Records that a replica lacks {@code missingCount} of the {@code embeddedCount} vectors, which may count from any origin. */
    void recordProgress(long replicaId, long embeddedCount, long missingCount, long nowMillis) {
        long obtainedCount = embeddedCount - missingCount;
        Progress replica = replicasById.computeIfAbsent(replicaId, _ -> new Progress(obtainedCount));
        replica.obtainedCounts.recordValue(obtainedCount, nowMillis);
        replica.missingCount = missingCount;
    }

    /** Returns how many windows the missing vectors of the slowest working replica fill. */
    double computeFilledWindowCount(long nowMillis) {
        long maxMissingCount = 0;
        for (Progress replica : replicasById.values()) {
            if (replica.obtainedCounts.getValue() - replica.obtainedCounts.getEarlierValue(nowMillis)
                    >= MIN_OBTAINED_COUNT) {
                maxMissingCount = Math.max(maxMissingCount, replica.missingCount);
            }
        }
        return (double) maxMissingCount / WINDOW_CHUNK_COUNT;
    }

    void removeReplica(long replicaId) {
        replicasById.remove(replicaId);
    }
}
