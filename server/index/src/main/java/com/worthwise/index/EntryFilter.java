package com.worthwise.index;

/** Selects the entries that a search may return. */
@FunctionalInterface
public interface EntryFilter {
    boolean matchesEntry(int entryId);

    /**
     * Returns any value that {@link #matchesEntry} will read for {@code entryId}. A search calls it for several entries
     * in a loop without branches, so that their cache misses overlap.
     */
    default int prefetchEntry(int entryId) {
        return 0;
    }
}
