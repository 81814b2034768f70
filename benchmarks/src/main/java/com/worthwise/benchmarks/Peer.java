package com.worthwise.benchmarks;

import com.worthwise.testkit.bench.ResourceUsage;
import com.worthwise.testkit.workload.PageId;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult.Hit;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** A running, initially empty cluster of another system. Thread-safe, and every method blocks. */
interface Peer {
    /** Builds the indexes and the second and third copy, which the bulk load omits. */
    void finishLoad() throws IOException, SQLException;

    /** Returns the most changes that one call of {@link #writeChanges} should get outside the bulk load. */
    int getMaxBatchSize();

    /** On return after {@link #finishLoad}, {@code changes} are on the disks of two copies at least. */
    void writeChanges(List<PageChange> changes) throws IOException, SQLException;

    /** Returns at most {@code top_k} hits, in any order. */
    List<Hit> searchChunks(Search search, float[] query) throws IOException, SQLException;

    boolean containsPage(PageId id) throws IOException, SQLException;

    /** Returns whether a write is searchable as soon as it is acked. */
    boolean isAlwaysCurrent();

    /** Makes every acked write searchable. */
    void refreshIndexes() throws IOException;

    /** Returns a line about vacuums or merges since the start, which shows whether a run paid for them. */
    String describeMaintenance() throws IOException, SQLException;

    /** The disk bytes exclude the write-ahead logs, whose size is a setting and does not grow with the corpus. */
    ResourceUsage readUsage(long embeddedChunkCount) throws IOException;
}
