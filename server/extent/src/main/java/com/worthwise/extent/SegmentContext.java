package com.worthwise.extent;

import com.worthwise.extent.file.BlockRead;
import com.worthwise.extent.file.ExtentMetrics;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.ReadBuffers;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.FileRead;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.LoggerFactory;

/** What the segments of all replicas of one store on one node share. Thread-safe. */
public class SegmentContext {
    private static final int MAX_QUEUED_LOAD_COUNT = 64;
    private static final int LOAD_PART_BYTES = 448 << 10;
    private static final long MIN_LONG_MERGE_BYTES = 256 << 20;

    private static final long MIN_LARGE_SUMMARY_ITEM_BYTES = 256 << 10;

    /** A load costs a read that no search needs, so it requires four times the search rate of a section just read. */
    private static final double LOAD_MARGIN = 2;

    public final Disk disk;
    public final ExtentFormat format;
    public final SectionCache cache;
    public final ExtentMetrics metrics;
    public final Executor backgroundExecutor;
    public final long maxBufferBytes;
    final Queue<ByteBuffer> idleLogBlocks;

    /** The heap bytes of all {@link EntryBuffer}s. */
    public final AtomicLong bufferBytes;

    final List<LayerSet> replicaLayers;

    /** One replica at a time rewrites all its segments, which bounds the temporary disk space and the write rate. */
    final Semaphore collectionPermit;

    // A merge holds several MiB of heap. Short ones never wait for long ones, during which segments accumulate.
    private final Semaphore shortMergePermits;
    private final Semaphore longMergePermits;

    private final Semaphore largeSummaryPermit = new Semaphore(1);

    private final Executor loadExecutor;
    private final Set<SectionCache.Key> loadingKeys;

    /** Several stores can share {@code cache}. {@code maxBufferBytes} is on the heap. */
    public SegmentContext(
            Disk disk,
            Executor backgroundExecutor,
            Executor loadExecutor,
            ExtentFormat format,
            SectionCache cache,
            long maxBufferBytes,
            ExtentMetrics metrics) {
        bufferBytes = new AtomicLong();
        replicaLayers = new CopyOnWriteArrayList<>();
        collectionPermit = new Semaphore(1);
        shortMergePermits = new Semaphore(2, true);
        longMergePermits = new Semaphore(2, true);
        loadingKeys = ConcurrentHashMap.newKeySet();
        this.disk = disk;
        disk.getSpace().addUnflushedByteCounter(bufferBytes::get);
        this.format = format;
        this.cache = cache;
        cache.addDirectoryBytes(metrics.directoryBytes);
        this.metrics = metrics;
        this.backgroundExecutor = backgroundExecutor;
        this.loadExecutor = loadExecutor;
        this.maxBufferBytes = maxBufferBytes;

        idleLogBlocks = EntryLog.createBlockPool(maxBufferBytes);
    }

    /** Creates a context for segments of another {@code format}, with the memory and the permits of {@code shared}. */
    protected SegmentContext(SegmentContext shared, ExtentFormat format) {
        this.format = format;
        disk = shared.disk;
        cache = shared.cache;
        metrics = shared.metrics;
        backgroundExecutor = shared.backgroundExecutor;
        maxBufferBytes = shared.maxBufferBytes;
        idleLogBlocks = shared.idleLogBlocks;
        bufferBytes = shared.bufferBytes;
        replicaLayers = shared.replicaLayers;
        collectionPermit = shared.collectionPermit;
        shortMergePermits = shared.shortMergePermits;
        longMergePermits = shared.longMergePermits;
        loadExecutor = shared.loadExecutor;
        loadingKeys = shared.loadingKeys;
    }

    /** Call it after the capacity of the cache has decreased. */
    public void evictExcessSections() {
        cache.evictExcess();
    }

    /** Returns what to throw for {@code damage} in a segment of the database at {@code path}. */
    protected DiskException reportDamage(String path, DiskException damage) {
        return damage;
    }

    /** Runs after a replica has opened or installed {@code segment}. It must not block. */
    protected void handleNewSegment(Segment segment) {}

    /** Returns true if {@code file} holds a current segment of an open replica. */
    public boolean isFileInUse(SegmentFile file) {
        return replicaLayers.stream()
                .flatMap(layers -> layers.getSegments().stream())
                .anyMatch(segment -> segment.file.equals(file));
    }

    /** Call it after a replica's segments have changed. */
    synchronized void recountDirectoryBytes() {
        metrics.directoryBytes.set(replicaLayers.stream()
                .flatMap(layers -> layers.getSegments().stream())
                .mapToLong(segment -> segment.directory.getSizeBytes())
                .sum());
    }

    /**
     * Summarizing takes more heap than the items do, and every concurrent search would do it. So it returns false if the items
     * exceed the budget of all buffers, or if they are large and another search is summarizing large ones.
     */
    boolean trySummarize(BufferedDocuments documents) {
        long itemBytes = documents.sumItemBytes();
        boolean large = itemBytes >= MIN_LARGE_SUMMARY_ITEM_BYTES;
        if (large && (itemBytes > maxBufferBytes || !largeSummaryPermit.tryAcquire())) {
            return false;
        }
        try {
            documents.summarizeItems(format);
            return true;
        } finally {
            largeSummaryPermit.release(large ? 1 : 0);
        }
    }

    Semaphore getMergePermits(long inputBytes) {
        return inputBytes < MIN_LONG_MERGE_BYTES ? shortMergePermits : longMergePermits;
    }

    /** Loads a section in the background if saving each search {@code savedCost} justifies its memory. */
    public void proposeLoad(FileSection section, double savedCost, double logRate) {
        SectionCache.Key key = section.createCacheKey();
        if (loadingKeys.size() >= MAX_QUEUED_LOAD_COUNT
                || !isWorthLoading(section, savedCost, logRate)
                || !loadingKeys.add(key)) {
            return;
        }
        SegmentFile file = section.layout().file();
        file.addReference();
        loadExecutor.execute(() -> {
            try {
                if (isWorthLoading(section, savedCost, logRate)) {
                    cache.offerSection(
                            key, section.sizeBytes(), target -> loadSection(section, target), savedCost, logRate);
                }
            } catch (DiskException e) {
                // The search, merge or scrub that needs these bytes reports the failure to the replica.
                LoggerFactory.getLogger(SegmentContext.class).debug("cannot load a section: {}", e.getMessage());
            } finally {
                loadingKeys.remove(key);
                file.releaseReference();
            }
        });
    }

    private boolean isWorthLoading(FileSection section, double savedCost, double logRate) {
        return cache.isAdmissible(section.sizeBytes(), savedCost, logRate - LOAD_MARGIN)
                && cache.mayPrefetchSection(section.sizeBytes(), logRate);
    }

    /** Reads in parts, because a whole section can exceed the read buffers. */
    private void loadSection(FileSection section, MemorySegment target) {
        metrics.cacheLoadBytes.increment(section.sizeBytes());
        for (int start = 0, end = 0; start < section.sizeBytes(); start = end) {
            while (end < section.sizeBytes() && end - start < LOAD_PART_BYTES) {
                end += section.layout().getBlockBytes(section.offset() + end);
            }
            try (ReadBuffers buffers = new ReadBuffers()) {
                BlockRead read = new BlockRead(
                        new FileSection(section.layout(), section.offset() + start, end - start), buffers);
                readBlocks(List.of(read));
                target.asSlice(start).copyFrom(read.getBytes());
            }
        }
    }

    /** Performs {@code reads} as one batch, and verifies their checksums. */
    public void readBlocks(List<BlockRead> reads) {
        if (reads.isEmpty()) {
            return;
        }
        List<FileRead> fileReads = new ArrayList<>(reads.size());
        long byteCount = 0;
        for (BlockRead read : reads) {
            fileReads.add(read.fileRead);
            byteCount += read.section.sizeBytes();
        }
        disk.readBatch(fileReads);
        metrics.extentReads.increment(reads.size());
        metrics.extentReadBytes.increment((double) byteCount);
        for (BlockRead read : reads) {
            if (read.fileRead.target().hasRemaining()) {
                throw read.section
                        .layout()
                        .file()
                        .createCorruption("a segment file is truncated", read.section.offset());
            }
            read.section.verifyBlocks(read.fileRead.target());
        }
    }
}
