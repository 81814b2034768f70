package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;

/** Finds the workspaces of one replica that are scanned so often that an index soon repays its build. Thread-safe. */
final class FrequentScans {
    private static final int MIN_SCAN_COUNT = 100;
    private static final long WINDOW_MILLIS = 4000;

    private final Int2IntOpenHashMap countsByKeyHash = new Int2IntOpenHashMap();
    private long windowEndMillis = Long.MIN_VALUE;

    /** Counts a scan, and returns true once in each window in which the workspace has {@link #MIN_SCAN_COUNT}. */
    synchronized boolean countScan(ByteString workspaceKey, long nowMillis) {
        if (nowMillis >= windowEndMillis) {
            countsByKeyHash.clear();
            windowEndMillis = nowMillis + WINDOW_MILLIS;
        }
        return countsByKeyHash.addTo(workspaceKey.hashCode(), 1) + 1 == MIN_SCAN_COUNT;
    }
}
