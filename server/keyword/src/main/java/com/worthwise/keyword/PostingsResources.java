package com.worthwise.keyword;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.memory.HeapBudget;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.NRTCachingDirectory;
import org.jspecify.annotations.Nullable;

/** The threads and the memory that all {@link PostingsIndex}es of a node share. Thread-safe. */
public final class PostingsResources {
    public static final double INDEXING_CORE_SHARE = 0.25;

    private static final double MERGE_CORE_SHARE = 0.125;
    private static final double SEARCH_CORE_SHARE = 0.75;
    private static final double MIB = 1 << 20;
    private static final long MAX_BUFFERED_SEGMENT_BYTES = 2 << 20;
    private static final long MAX_SHORT_MERGE_BYTES = 8 << 20;

    final Disk disk;
    final EventLoop timer;
    /** Helps with the segments of a large search, whose own thread takes those that no other has started. */
    final Executor searchExecutor;

    final BlockFile.@Nullable CachedBlock[] blockCache;

    /** The budget has four equal parts: write buffers, merges, the block cache, and small segments until their commit. */
    private final long partBytes;

    private final Executor indexingExecutor;
    private final Executor mergeExecutor;
    private final Set<NRTCachingDirectory> segmentBuffers = ConcurrentHashMap.newKeySet();

    public PostingsResources(NodeEnvironment environment) {
        disk = environment.getDisk();
        timer = environment.getTimer();
        partBytes = environment.getMemoryPlan().getBytes(HeapBudget.KEYWORD_POSTINGS) / 4;
        blockCache = new BlockFile.CachedBlock[(int) (partBytes / BlockFile.BLOCK_BYTES)];
        searchExecutor = environment.createWorkerPool(SEARCH_CORE_SHARE);
        indexingExecutor = environment.createWorkerPool(INDEXING_CORE_SHARE);
        mergeExecutor = environment.createWorkerPool(MERGE_CORE_SHARE);
    }

    /** A task that writes to an index must run here and end with a refresh, which bounds the number of write buffers. */
    public Executor getIndexingExecutor() {
        return indexingExecutor;
    }

    /** Short merges must not wait behind long ones, or the segments would multiply. */
    Executor getMergeExecutor(long mergeBytes) {
        return mergeBytes <= MAX_SHORT_MERGE_BYTES ? indexingExecutor : mergeExecutor;
    }

    double getWriteBufferMib() {
        return partBytes
                / MIB
                / Math.max(2, INDEXING_CORE_SHARE * Runtime.getRuntime().availableProcessors());
    }

    /** A merge builds the index of its term dictionary on the heap. */
    double getMaxSegmentMib() {
        return 32 * partBytes / MIB;
    }

    /** Returns a directory that keeps small new segments in memory. Pass it to {@link #releaseSegmentBuffer} after use. */
    NRTCachingDirectory createSegmentBuffer(Directory files) {
        NRTCachingDirectory buffer = new NRTCachingDirectory(files, MAX_BUFFERED_SEGMENT_BYTES / MIB, partBytes / MIB) {
            @Override
            protected boolean doCacheWrite(String name, IOContext context) {
                return super.doCacheWrite(name, context)
                        && segmentBuffers.stream()
                                        .mapToLong(NRTCachingDirectory::ramBytesUsed)
                                        .sum()
                                < partBytes;
            }
        };
        segmentBuffers.add(buffer);
        return buffer;
    }

    void releaseSegmentBuffer(NRTCachingDirectory buffer) {
        segmentBuffers.remove(buffer);
    }
}
