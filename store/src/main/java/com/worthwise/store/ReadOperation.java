package com.worthwise.store;

import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;

/** One read of a store of class {@code S}, with a response of class {@code R}. */
public interface ReadOperation<S extends Store, R> {
    /** Returns false if a replica with {@code range} must answer MOVED. Called on any thread. */
    boolean isWithinRange(KeyRange range);

    /**
     * Returns false if the read should go on waiting although the replica's freshness has reached {@code minVersion}.
     * Called on any thread, and only for a read that may wait.
     */
    default boolean reflectsVersion(S store, long minVersion) {
        return true;
    }

    /**
     * Returns how long the read may wait for a thread of the scan pool before it is refused as OVERLOADED, or 0 if it
     * is a short read for the worker pool.
     */
    default long getMaxScanQueueMillis() {
        return 0;
    }

    /** Reads on a worker thread. {@code freshness} was read just before the call. */
    R readRows(S store, Freshness freshness);
}
