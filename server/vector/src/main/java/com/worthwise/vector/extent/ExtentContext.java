package com.worthwise.vector.extent;

import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.vector.metrics.VectorMetrics;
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
import java.util.function.LongSupplier;
import org.slf4j.LoggerFactory;

/** What the extents of all replicas of one node share. Thread-safe. */
public final class ExtentContext {
    private static final int MAX_QUEUED_LOAD_COUNT = 64;
    private static final int LOAD_PART_BYTES = 448 << 10;
    private static final long MIN_LONG_MERGE_BYTES = 256 << 20;

    /** A load costs a read that no search needs, so it requires four times the search rate of a section just read. */
    private static final double LOAD_MARGIN = 2;

    final Disk disk;
    final VectorCodec codec;
    final SectionCache cache;
    final VectorMetrics metrics;
    final Executor backgroundExecutor;
    final long maxBufferBytes;
    final Queue<ByteBuffer> idleLogBlocks;

    /** The vector count from which a workspace gets an index. */
    final int indexThreshold;

    /** The heap bytes of all {@link EntryBuffer}s. */
    final AtomicLong bufferBytes = new AtomicLong();

    final List<LayerSet> replicaLayers = new CopyOnWriteArrayList<>();

    /** One replica at a time rewrites all its segments, which bounds the temporary disk space and the write rate. */
    final Semaphore collectionPermit = new Semaphore(1);

    // A merge holds several MiB of heap. Short ones never wait for long ones, during which segments accumulate.
    private final Semaphore shortMergePermits = new Semaphore(2, true);
    private final Semaphore longMergePermits = new Semaphore(2, true);

    private final ReadBuffers readBuffers = new ReadBuffers();
    private final Executor loadExecutor;
    private final Set<SectionCache.Key> loadingKeys = ConcurrentHashMap.newKeySet();

    /** {@code cacheBytes} is off the heap, includes the directories, and may change. {@code maxBufferBytes} is on the heap. */
    public ExtentContext(
            Disk disk,
            Executor backgroundExecutor,
            Executor loadExecutor,
            VectorCodec codec,
            LongSupplier cacheBytes,
            long maxBufferBytes,
            int indexThreshold,
            VectorMetrics metrics) {
        this.disk = disk;
        disk.getSpace().addUnflushedByteCounter(bufferBytes::get);
        this.codec = codec;
        cache = new SectionCache(() -> Math.max(0, cacheBytes.getAsLong() - metrics.directoryBytes.get()), metrics);
        this.metrics = metrics;
        this.backgroundExecutor = backgroundExecutor;
        this.loadExecutor = loadExecutor;
        this.maxBufferBytes = maxBufferBytes;
        this.indexThreshold = indexThreshold;
        idleLogBlocks = EntryLog.createBlockPool(maxBufferBytes);
    }

    /** Call it after {@code cacheBytes} has decreased. */
    public void evictExcessSections() {
        cache.evictExcess();
    }

    /** Call it after a replica's segments have changed. */
    synchronized void recountDirectoryBytes() {
        metrics.directoryBytes.set(replicaLayers.stream()
                .flatMap(layers -> layers.getSegments().stream())
                .mapToLong(segment -> segment.directory.getSizeBytes())
                .sum());
    }

    Semaphore getMergePermits(long inputBytes) {
        return inputBytes < MIN_LONG_MERGE_BYTES ? shortMergePermits : longMergePermits;
    }

    /** Loads a section in the background if saving each search {@code savedCost} justifies its memory. */
    void proposeLoad(Extent extent, Extent.Section section, double savedCost, double logRate) {
        SectionCache.Key key = new SectionCache.Key(extent, section);
        if (loadingKeys.size() >= MAX_QUEUED_LOAD_COUNT
                || !cache.isAdmissible(extent.getSizeBytes(section), savedCost, logRate - LOAD_MARGIN)
                || !cache.mayPrefetchSection(extent.getSizeBytes(section), logRate)
                || !loadingKeys.add(key)) {
            return;
        }
        extent.file().addReference();
        loadExecutor.execute(() -> {
            try {
                if (cache.isAdmissible(extent.getSizeBytes(section), savedCost, logRate - LOAD_MARGIN)
                        && cache.mayPrefetchSection(extent.getSizeBytes(section), logRate)) {
                    cache.offerSection(
                            key,
                            extent.getSizeBytes(section),
                            target -> loadSection(extent, section, target),
                            savedCost,
                            logRate);
                }
            } catch (DiskException e) {
                // The search, merge or scrub that needs these bytes reports the failure to the replica.
                LoggerFactory.getLogger(ExtentContext.class).debug("cannot load a section: {}", e.getMessage());
            } finally {
                loadingKeys.remove(key);
                extent.file().releaseReference();
            }
        });
    }

    /** Reads records in parts, because an array for all of them would be a humongous object for the collector. */
    private void loadSection(Extent extent, Extent.Section section, MemorySegment target) {
        int sizeBytes = extent.getSizeBytes(section);
        metrics.cacheLoadBytes.increment(sizeBytes);
        int partBytes = section == Extent.Section.RECORDS
                ? LOAD_PART_BYTES / extent.recordBytes() * extent.recordBytes()
                : sizeBytes;
        for (int offset = 0; offset < sizeBytes; offset += partBytes) {
            try (ReadBuffers.Allocator buffers = createAllocator()) {
                BlockRead read = new BlockRead(
                        extent,
                        extent.getOffset(section) + offset,
                        buffers.allocateBuffer(Math.min(partBytes, sizeBytes - offset)));
                readBlocks(List.of(read));
                target.asSlice(offset).copyFrom(read.getBytes());
            }
        }
    }

    ReadBuffers.Allocator createAllocator() {
        return readBuffers.new Allocator();
    }

    /** Performs {@code reads} as one batch, and verifies their checksums. */
    void readBlocks(List<BlockRead> reads) {
        if (reads.isEmpty()) {
            return;
        }
        List<FileRead> fileReads = new ArrayList<>(reads.size());
        long byteCount = 0;
        for (BlockRead read : reads) {
            fileReads.add(new FileRead(
                    read.extent.file().diskFile,
                    read.offset,
                    ByteBuffer.wrap(read.array, read.arrayOffset, read.sizeBytes)));
            byteCount += read.sizeBytes;
        }
        disk.readBatch(fileReads);
        metrics.extentReads.increment(reads.size());
        metrics.extentReadBytes.increment((double) byteCount);
        for (int index = 0; index < reads.size(); index++) {
            BlockRead read = reads.get(index);
            if (fileReads.get(index).target().hasRemaining()) {
                throw read.extent.file().createCorruption("a segment file is truncated", read.offset);
            }
            read.extent.verifyBlocks(read.offset, read.array, read.arrayOffset, read.sizeBytes);
        }
    }

    /** A read of whole blocks of one extent, into a buffer of {@link ReadBuffers.Allocator}. */
    static final class BlockRead {
        final Extent extent;
        final long offset;
        final int sizeBytes;
        private final byte[] array;
        private final int arrayOffset;

        @SuppressWarnings("ByteBufferBackingArray") // The allocator wraps whole arrays.
        BlockRead(Extent extent, long offset, ByteBuffer buffer) {
            this.extent = extent;
            this.offset = offset;
            sizeBytes = buffer.remaining();
            array = buffer.array();
            arrayOffset = buffer.position();
        }

        MemorySegment getBytes() {
            return MemorySegment.ofArray(array).asSlice(arrayOffset, sizeBytes);
        }
    }
}
