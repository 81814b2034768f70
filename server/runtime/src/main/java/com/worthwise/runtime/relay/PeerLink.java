package com.worthwise.runtime.relay;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** The route to one peer, and which of its connections have carried messages without a response. Masks have one bit for each block. */
final class PeerLink {
    final String address;

    /** Empty while the route is direct. */
    volatile String relayAddress = "";

    // Confined to the monitor's event loop.
    int probedMask;
    int failedMask;
    int failedSearchCount;
    boolean searching;
    long nextSearchMillis = Long.MIN_VALUE;
    long lastUseMillis;

    private final AtomicInteger usedMask = new AtomicInteger();
    private final AtomicInteger answeredMask = new AtomicInteger();

    PeerLink(String address) {
        this.address = address;
    }

    /** Returns true for the first use of {@code block} in this interval. Thread-safe. */
    boolean recordUse(int block) {
        int bit = 1 << block;
        return (usedMask.get() & bit) == 0 && (usedMask.getAndUpdate(mask -> mask | bit) & bit) == 0;
    }

    /** Only the first call of an interval is followed, so that the others cost one read. Thread-safe. */
    void recordCall(int block, CompletableFuture<?> response) {
        if (recordUse(block)) {
            response.thenRun(() -> answeredMask.updateAndGet(mask -> mask | (1 << block)));
        }
    }

    /** Returns the blocks that were used in the interval that this call ends. */
    int takeUsedMask() {
        return usedMask.getAndSet(0);
    }

    /** Returns the blocks with a response in the interval that this call ends. */
    int takeAnsweredMask() {
        return answeredMask.getAndSet(0);
    }
}
