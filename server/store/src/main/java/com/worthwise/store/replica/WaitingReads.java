package com.worthwise.store.replica;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The reads that wait for one replica to reach a version or an epoch. Thread-safe. */
final class WaitingReads {
    private final Set<Read> reads = new LinkedHashSet<>();

    /** One waiting read. Its methods are called on any thread. */
    interface Read {
        /** Starts or refuses the read if it need not wait any longer. Only the first call that does so has an effect. */
        void tryResume();

        boolean isWaitingForFeed();
    }

    synchronized void addRead(Read read) {
        reads.add(read);
    }

    synchronized void removeRead(Read read) {
        reads.remove(read);
    }

    void resumeReads() {
        for (Read read : listReads()) {
            read.tryResume();
        }
    }

    boolean isAnyWaitingForFeed() {
        for (Read read : listReads()) {
            if (read.isWaitingForFeed()) {
                return true;
            }
        }
        return false;
    }

    private synchronized List<Read> listReads() {
        return reads.isEmpty() ? List.of() : new ArrayList<>(reads);
    }
}
