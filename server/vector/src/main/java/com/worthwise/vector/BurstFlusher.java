package com.worthwise.vector;

import com.worthwise.runtime.Clock;
import com.worthwise.store.ReplicaHandle;
import java.time.Duration;

/**
 * Flushes a replica soon after a burst of vectors has ended, such as that of an import, because they would be embedded again if every
 * replica were killed before the regular flush. Confined to the replica's loop.
 */
final class BurstFlusher {
    /** A burst ends with this long a pause. */
    private static final long PAUSE_MILLIS = 2000;

    /** Each flush adds a file to every table, so occasional edits cause none, and bursts no more than a busy replica has. */
    private static final int MIN_VECTOR_COUNT = 64;

    private static final long MIN_INTERVAL_MILLIS = 30_000;

    private final ReplicaHandle replica;
    private final Clock clock;
    private long burstVectorCount;
    private long lastVectorMillis;
    private long nextFlushMillis = Long.MIN_VALUE;
    private boolean scheduled;

    BurstFlusher(ReplicaHandle replica, Clock clock) {
        this.replica = replica;
        this.clock = clock;
    }

    void recordVectors(int vectorCount) {
        long nowMillis = clock.getMonotonicMillis();
        burstVectorCount = vectorCount + (nowMillis - lastVectorMillis < PAUSE_MILLIS ? burstVectorCount : 0);
        lastVectorMillis = nowMillis;
        if (burstVectorCount >= MIN_VECTOR_COUNT && !scheduled) {
            scheduled = true;
            flushWhenDue();
        }
    }

    private void flushWhenDue() {
        long nowMillis = clock.getMonotonicMillis();
        long dueMillis = Math.max(lastVectorMillis + PAUSE_MILLIS, nextFlushMillis);
        if (nowMillis < dueMillis) {
            replica.getLoop().schedule(Duration.ofMillis(dueMillis - nowMillis), this::flushWhenDue);
            return;
        }
        scheduled = false;
        nextFlushMillis = nowMillis + MIN_INTERVAL_MILLIS;
        replica.startFlush();
    }
}
