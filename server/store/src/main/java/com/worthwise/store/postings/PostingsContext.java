package com.worthwise.store.postings;

import com.worthwise.extent.Segment;
import com.worthwise.extent.SegmentContext;
import com.worthwise.extent.file.ExtentMetrics;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.keyword.SearchBuffers;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import io.micrometer.core.instrument.Counter;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** What the postings of all text replicas of one node share. Thread-safe. */
public final class PostingsContext extends SegmentContext {
    /** Several merges can run, each with a few ordinal maps of this many elements. */
    private static final int BUDGET_BYTES_PER_RUN_CHUNK = 32;

    private static final int MAX_RUN_CHUNK_COUNT = 4 << 20;
    private static final double BUFFER_SHARE = 0.75;

    final EndedChunkCache endedChunks;
    final SearchBuffers.Pool searchBuffers;
    final AccessIndexes accessIndexes;
    final Counter discardedPostings;

    /** The databases that must discard their postings when they next open. */
    private final Set<String> damagedPaths = ConcurrentHashMap.newKeySet();

    /** {@code heapBytes} is for the buffers of writes and searches, and for the liveness of recently searched workspaces. {@code accessIndexBytes} is on the heap too. */
    public PostingsContext(
            Disk disk,
            Executor backgroundExecutor,
            SectionCache cache,
            long heapBytes,
            long accessIndexBytes,
            ExtentMetrics metrics) {
        super(
                disk,
                backgroundExecutor,
                backgroundExecutor,
                new PostingsFormat(Math.clamp(heapBytes / BUDGET_BYTES_PER_RUN_CHUNK, 1, MAX_RUN_CHUNK_COUNT)),
                cache,
                (long) (BUFFER_SHARE * (double) heapBytes),
                metrics);
        endedChunks = new EndedChunkCache((heapBytes - maxBufferBytes) / 2);
        searchBuffers = new SearchBuffers.Pool((heapBytes - maxBufferBytes) / 2);
        accessIndexes = new AccessIndexes(this, accessIndexBytes);
        discardedPostings = metrics.registerCounter("discarded.indexes", "Times that damaged postings were deleted");
    }

    @Override
    protected void handleNewSegment(Segment segment) {
        accessIndexes.indexLongRuns(segment);
    }

    /** The rows are intact, so the replica must reopen and not be copied again. */
    @Override
    protected DiskException reportDamage(String path, DiskException damage) {
        damagedPaths.add(path);
        return new DiskException(
                DiskException.Kind.IO_ERROR, "the keyword postings are damaged: " + damage.getMessage(), null);
    }

    /** Returns true if damage was reported for {@code path} since the last call. */
    boolean takeDamageReport(String path) {
        return damagedPaths.remove(path);
    }
}
