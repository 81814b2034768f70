package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import java.util.function.Supplier;

/** One read of a store of class {@code S}, with a response of class {@code R}. */
public interface ReadOperation<S extends Store, R> {
    /** Returns false if a replica with {@code range} must answer MOVED. Called on any thread. */
    boolean isWithinRange(KeyRange range);

    /** Returns a workspace or document key to whose workspace the read's time is attributed, or an empty key. */
    default ByteString getFirstKey() {
        return ByteString.EMPTY;
    }

    /**
     * Returns false if the read should go on waiting although the replica's freshness has reached {@code minVersion}.
     * Called on any thread, and only for a read that may wait.
     */
    default boolean reflectsVersion(S store, long minVersion) {
        return true;
    }

    /** Called on any thread. */
    default ReadCost estimateCost(S store) {
        return ReadCost.LOOKUP;
    }

    /** Returns the filter that the read holds in memory until it has run. */
    default DocumentFilter getFilter() {
        return DocumentFilter.getDefaultInstance();
    }

    /** Returns the size that the caller allows the response to have, or 0 if the request sets none. */
    default long getMaxResponseBytes() {
        return 0;
    }

    /** Reads on a worker thread. {@code freshness} was read just before the call. */
    R readRows(S store, Freshness freshness);

    /**
     * Replaces {@link #readRows} at the cost {@link ReadCost#LONG_SCAN}. It does the work in memory, and returns the rest, which
     * may wait for the disk on another thread.
     */
    default Supplier<R> startRead(S store, Freshness freshness) {
        R response = readRows(store, freshness);
        return () -> response;
    }
}
