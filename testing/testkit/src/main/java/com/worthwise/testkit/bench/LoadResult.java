package com.worthwise.testkit.bench;

/**
 * A bulk load. Both durations count from its start.
 *
 * @param serverCpuSeconds the CPU time of the whole cluster until the load was searchable
 */
public record LoadResult(
        long pageCount,
        long chunkCount,
        long textBytes,
        long resentPageCount,
        double ackedSeconds,
        double searchableSeconds,
        double serverCpuSeconds,
        long diskBytes) {
    /** Combines the results of two workers that loaded at the same time. */
    LoadResult mergeWith(LoadResult other) {
        return new LoadResult(
                pageCount + other.pageCount,
                chunkCount + other.chunkCount,
                textBytes + other.textBytes,
                resentPageCount + other.resentPageCount,
                Math.max(ackedSeconds, other.ackedSeconds),
                Math.max(searchableSeconds, other.searchableSeconds),
                Math.max(serverCpuSeconds, other.serverCpuSeconds),
                Math.max(diskBytes, other.diskBytes));
    }
}
