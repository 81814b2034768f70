package com.worthwise.extent;

import com.worthwise.extent.file.BlockRead;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.ReadBuffers;
import com.worthwise.extent.file.SectionCache;
import it.unimi.dsi.fastutil.doubles.DoubleArrayList;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Provides sections to one search, from the cache or in batches of reads. Their bytes are valid until it is closed. */
public final class SectionReader implements AutoCloseable {
    private final SegmentContext context;
    private final double logRate;
    private final List<SectionCache.CachedSection> pinnedSections = new ArrayList<>();
    private final List<BlockRead> pendingReads = new ArrayList<>();
    private final DoubleArrayList pendingLogRates = new DoubleArrayList();
    private long uncachedBytes;
    private final ReadBuffers buffers;

    /** {@code logRate} is a result of {@link SectionCache#recordSearch}. */
    public SectionReader(SegmentContext context, double logRate) {
        this.context = context;
        this.logRate = logRate;
        buffers = new ReadBuffers();
    }

    /** Returns memory that holds {@code section} after {@link #readRequestedSections}. */
    public MemorySegment requestSection(FileSection section) {
        return requestSection(section, 1);
    }

    /** The same for a section that only the share {@code searchShare} of its workspace's searches is expected to need. */
    public MemorySegment requestSection(FileSection section, double searchShare) {
        double sectionLogRate = logRate + Math.min(0, Math.getExponent(searchShare));
        MemorySegment cached = findCachedSection(section, sectionLogRate);
        if (cached != null) {
            return cached;
        }
        uncachedBytes += section.sizeBytes();
        pendingLogRates.add(sectionLogRate);
        pendingReads.add(new BlockRead(section, buffers));
        return pendingReads.getLast().getBytes();
    }

    public @Nullable MemorySegment findCachedSection(FileSection section) {
        return findCachedSection(section, logRate);
    }

    private @Nullable MemorySegment findCachedSection(FileSection section, double sectionLogRate) {
        SectionCache.CachedSection cached = context.cache.pinSection(section.createCacheKey(), sectionLogRate);
        if (cached == null) {
            return null;
        }
        pinnedSections.add(cached);
        return cached.bytes;
    }

    /** Returns the heap that the requested sections take. */
    public long getUncachedBytes() {
        return uncachedBytes;
    }

    /** Reads the requested sections that are not cached in one batch, and offers them to the cache. */
    public void readRequestedSections() {
        context.readBlocks(pendingReads);
        for (int index = 0; index < pendingReads.size(); index++) {
            BlockRead read = pendingReads.get(index);
            int sizeBytes = read.section.sizeBytes();
            context.cache.offerSection(
                    read.section.createCacheKey(),
                    sizeBytes,
                    target -> target.copyFrom(read.getBytes()),
                    SectionCache.READ_COST_BYTES + sizeBytes,
                    pendingLogRates.getDouble(index));
        }
        pendingReads.clear();
        pendingLogRates.clear();
    }

    @Override
    public void close() {
        pinnedSections.forEach(SectionCache.CachedSection::unpin);
        buffers.close();
    }
}
