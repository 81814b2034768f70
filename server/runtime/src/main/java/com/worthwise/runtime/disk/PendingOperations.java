package com.worthwise.runtime.disk;

import java.util.concurrent.atomic.LongAdder;

/**
 * Finds a disk operation that does not end, without reading a clock for each. Operations join the newer of two generations, and a check
 * swaps the generations once the older one is empty. Thread-safe.
 */
public final class PendingOperations {
    /** The operations that began between two swaps. */
    public static final class Generation {
        private final LongAdder operationCount = new LongAdder();

        /** Call it once for each {@link #beginOperation}, on any thread. */
        public void endOperation() {
            operationCount.decrement();
        }
    }

    private volatile Generation newer = new Generation();
    private Generation older = new Generation();
    private int blockedCheckCount;

    /** Call it only for an operation that a working disk finishes in milliseconds. */
    public Generation beginOperation() {
        Generation generation = newer;
        generation.operationCount.increment();
        return generation;
    }

    /** Call it at a fixed interval. Returns a lower bound of the oldest operation's age, in such intervals. */
    public synchronized int checkOldestAge() {
        if (older.operationCount.sum() > 0) {
            return ++blockedCheckCount;
        }
        Generation emptied = older;
        older = newer;
        newer = emptied;
        blockedCheckCount = 0;
        return 0;
    }
}
