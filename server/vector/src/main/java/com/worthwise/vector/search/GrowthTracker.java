package com.worthwise.vector.search;

/** Tells whether one index is receiving an import, from its recent entry counts. Not thread-safe. */
final class GrowthTracker {
    /**
     * A codebook that is trained during an import is sized for this many times the entries. It then lasts until they have grown
     * eightfold, so the import does not outgrow it during its rebuild, which would need a second training after the import.
     */
    private static final int IMPORT_GROWTH_FACTOR = 4;

    private static final long WINDOW_MILLIS = 30_000;

    /** The least growth within one or two windows, as a divisor of the entry count. */
    private static final int MIN_GROWTH_DIVISOR = 16;

    private long windowEndMillis = Long.MIN_VALUE;
    private long windowStartCount;
    private long previousWindowStartCount;
    private long entryCount;

    /** Returns the growth factor of a workspace without a codebook. One that has only just become essential is probably being imported. */
    static int estimateFirstGrowthFactor(long chunkCount) {
        return chunkCount / CachedWorkspace.ESSENTIAL_CHUNK_COUNT == 1 ? IMPORT_GROWTH_FACTOR : 1;
    }

    void recordEntryCount(long count, long nowMillis) {
        if (nowMillis >= windowEndMillis) {
            previousWindowStartCount = nowMillis < windowEndMillis + WINDOW_MILLIS ? windowStartCount : count;
            windowStartCount = count;
            windowEndMillis = nowMillis + WINDOW_MILLIS;
        }
        entryCount = count;
    }

    /** Returns the factor by which a codebook that is trained now should exceed the size of the index. */
    int getGrowthFactor() {
        return entryCount - previousWindowStartCount > entryCount / MIN_GROWTH_DIVISOR ? IMPORT_GROWTH_FACTOR : 1;
    }
}
