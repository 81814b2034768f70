package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** What recent searches have shown about the load of their workspaces. Thread-safe. */
final class SearchHistory {
    private static final int MAX_ENTRY_COUNT = 1024;

    /** An estimate that refuses every search is never replaced, so it must expire. */
    private static final long ESTIMATE_LIFETIME_MILLIS = 30_000;

    private final SequencedMap<ByteString, Long> refusalMillisByWorkspace = new LinkedHashMap<>();
    private final SequencedMap<ByteString, Long> largeIndexMillisByWorkspace = new LinkedHashMap<>();
    private final SequencedMap<SearchKind, Estimate> estimatesByKind = new LinkedHashMap<>();

    /** Searches that are expected to need the same memory. */
    record SearchKind(ByteString workspaceKey, int topK) {}

    private record Estimate(long byteCount, long expiryMillis) {}

    /** Records that a store refused a read of the workspace with OVERLOADED. */
    synchronized void recordRefusal(ByteString workspaceKey, long nowMillis) {
        putEntry(refusalMillisByWorkspace, workspaceKey, nowMillis);
    }

    synchronized boolean hasRefusalSince(ByteString workspaceKey, long startMillis) {
        return refusalMillisByWorkspace.getOrDefault(workspaceKey, Long.MIN_VALUE) >= startMillis;
    }

    /** Records that the index of a large workspace has answered a search. */
    synchronized void recordLargeIndex(ByteString workspaceKey, long nowMillis) {
        putEntry(largeIndexMillisByWorkspace, workspaceKey, nowMillis);
    }

    synchronized boolean hasLargeIndex(ByteString workspaceKey, long nowMillis) {
        return largeIndexMillisByWorkspace.getOrDefault(workspaceKey, Long.MIN_VALUE)
                > nowMillis - ESTIMATE_LIFETIME_MILLIS;
    }

    /** Records what a complete search was charged, with its response. */
    synchronized void recordMemory(SearchKind kind, long byteCount, long nowMillis) {
        putEntry(estimatesByKind, kind, new Estimate(byteCount, nowMillis + ESTIMATE_LIFETIME_MILLIS));
    }

    /** Returns 0 without a recent search of {@code kind}. */
    synchronized long estimateMemoryBytes(SearchKind kind, long nowMillis) {
        Estimate estimate = estimatesByKind.get(kind);
        return estimate == null || nowMillis >= estimate.expiryMillis() ? 0 : estimate.byteCount();
    }

    private static <K, V> void putEntry(SequencedMap<K, V> entries, K key, V value) {
        entries.putLast(key, value);
        if (entries.size() > MAX_ENTRY_COUNT) {
            entries.pollFirstEntry();
        }
    }
}
