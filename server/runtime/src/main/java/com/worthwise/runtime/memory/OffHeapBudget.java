package com.worthwise.runtime.memory;

/** A use of {@code storage.memory}, which a node divides by weight among the budgets that its roles need. */
public enum OffHeapBudget {
    /** Memtables, and the row, chunk and block caches. */
    STORAGE_ENGINE(33),
    /** Vector indexes, and the cached sections of vector and keyword segments. */
    VECTOR_CODES(64),
    /** The workspace rows of the log replicas. */
    VERSION_MAP(3);

    final int weight;

    OffHeapBudget(int weight) {
        this.weight = weight;
    }
}
