package com.worthwise.index;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memory of the lists of one index. A search reads thousands of short ranges, and in the small pages of {@code malloc} each
 * would start with a TLB miss. So a large index takes regions of huge pages, and divides them itself. Thread-safe.
 *
 * <p>A block comes from the oldest region in which it fits. Lists move whenever they grow or shrink, so the newest regions
 * become empty when the index shrinks, and are then returned to the operating system.
 */
final class ListAllocator {
    static final int REGION_BYTES = 4 << 20;
    private static final int MAX_BLOCK_BYTES = REGION_BYTES / 4;

    /** A smaller index stays with {@code malloc}, where it wastes no part of a region. */
    private static final long DEFAULT_MIN_INDEX_BYTES = 16L * REGION_BYTES;

    /** Growing lists leave about a fourteenth of the regions free, and a rebuild a sixth. */
    private static final int MAX_FREE_DIVISOR = 12;

    /** Above what the last region of a packed index can leave free. */
    private static final long MIN_FRAGMENTED_BYTES = 4L * REGION_BYTES;

    private final long minIndexBytes;

    /** The oldest first. */
    private final List<Region> regions = new ArrayList<>();

    /** The size of the largest free extent of each of {@link #regions}. */
    private final IntArrayList maxFreeSizes = new IntArrayList();

    private final Long2ObjectSortedMap<Region> regionsByAddress = new Long2ObjectAVLTreeMap<>();
    private volatile long liveBytes;
    private volatile long nativeBytes;

    ListAllocator() {
        this(NativeMemory.HAS_HUGE_PAGES ? DEFAULT_MIN_INDEX_BYTES : Long.MAX_VALUE);
    }

    ListAllocator(long minIndexBytes) {
        this.minIndexBytes = minIndexBytes;
    }

    /** Returns the bytes that it holds, the free extents of its regions included. */
    long getNativeBytes() {
        return nativeBytes;
    }

    /** Returns true if moving every block to new regions would free much memory. */
    boolean isFragmented() {
        return nativeBytes - liveBytes > Math.max(MIN_FRAGMENTED_BYTES, liveBytes / MAX_FREE_DIVISOR);
    }

    /** Takes no further block from the present regions. The caller then replaces all blocks in the order of their addresses. */
    synchronized void sealRegions() {
        regions.forEach(region -> region.sealed = true);
        Arrays.fill(maxFreeSizes.elements(), 0);
    }

    /** Returns uninitialized memory that has {@code sizeBytes}, a multiple of 64, after its first cache line boundary. */
    synchronized MemorySegment allocateBlock(long sizeBytes) {
        MemorySegment block =
                liveBytes >= minIndexBytes && sizeBytes <= MAX_BLOCK_BYTES ? allocateInRegion((int) sizeBytes) : null;
        if (block == null) {
            block = NativeMemory.allocateBytes(sizeBytes + Prefetcher.LINE_BYTES);
            if (block == null) {
                throw new OutOfMemoryError("cannot allocate a list with sizeBytes=" + sizeBytes);
            }
            nativeBytes = nativeBytes + block.byteSize();
        }
        liveBytes = liveBytes + block.byteSize();
        return block;
    }

    /** {@code block} must be a result of {@link #allocateBlock}, or empty. */
    synchronized void freeBlock(MemorySegment block) {
        liveBytes = liveBytes - block.byteSize();
        Long2ObjectSortedMap<Region> lowerRegions = regionsByAddress.headMap(block.address() + 1);
        Region region = lowerRegions.isEmpty() ? null : regionsByAddress.get(lowerRegions.lastLongKey());
        if (region == null || block.address() >= region.address + REGION_BYTES) {
            nativeBytes = nativeBytes - block.byteSize();
            NativeMemory.freeBytes(block);
            return;
        }
        int index = regions.indexOf(region);
        int freeBytes = region.freeExtent((int) (block.address() - region.address), (int) block.byteSize());
        maxFreeSizes.set(index, region.sealed ? 0 : Math.max(freeBytes, maxFreeSizes.getInt(index)));
        if (freeBytes == REGION_BYTES) {
            regions.remove(index);
            maxFreeSizes.removeInt(index);
            regionsByAddress.remove(region.address);
            NativeMemory.unmapPages(region.mapping);
            nativeBytes = nativeBytes - REGION_BYTES;
        }
    }

    private synchronized @Nullable MemorySegment allocateInRegion(int sizeBytes) {
        int index = 0;
        while (index < regions.size() && maxFreeSizes.getInt(index) < sizeBytes) {
            index++;
        }
        if (index == regions.size()) {
            // The part beside the aligned region is never touched, so it takes no memory.
            MemorySegment mapping = NativeMemory.mapHugePages(REGION_BYTES + NativeMemory.HUGE_PAGE_BYTES);
            if (mapping == null) {
                return null;
            }
            regions.add(new Region(mapping));
            maxFreeSizes.add(REGION_BYTES);
            regionsByAddress.put(regions.getLast().address, regions.getLast());
            nativeBytes = nativeBytes + REGION_BYTES;
        }
        Region region = regions.get(index);
        int offset = region.takeExtent(sizeBytes);
        maxFreeSizes.set(index, region.freeSizes.intStream().max().orElse(0));
        return NativeMemory.ALL.asSlice(region.address + offset, sizeBytes);
    }

    /** Huge pages and their free extents, which are in ascending order and never adjacent. */
    private static final class Region {
        final MemorySegment mapping;
        final long address;
        final IntArrayList freeOffsets = IntArrayList.of(0);
        final IntArrayList freeSizes = IntArrayList.of(REGION_BYTES);
        boolean sealed;

        Region(MemorySegment mapping) {
            this.mapping = mapping;
            address = (mapping.address() + NativeMemory.HUGE_PAGE_BYTES - 1) & -NativeMemory.HUGE_PAGE_BYTES;
        }

        /** Returns the offset of {@code sizeBytes} from the smallest free extent that has them. There must be one. */
        int takeExtent(int sizeBytes) {
            int best = -1;
            for (int index = 0; index < freeSizes.size(); index++) {
                int size = freeSizes.getInt(index);
                best = size >= sizeBytes && (best < 0 || size < freeSizes.getInt(best)) ? index : best;
            }
            int offset = freeOffsets.getInt(best);
            freeOffsets.set(best, offset + sizeBytes);
            if (freeSizes.set(best, freeSizes.getInt(best) - sizeBytes) == sizeBytes) {
                freeOffsets.removeInt(best);
                freeSizes.removeInt(best);
            }
            return offset;
        }

        /** Returns the size of the free extent that then contains this one. */
        int freeExtent(int offset, int sizeBytes) {
            int index = -1 - Arrays.binarySearch(freeOffsets.elements(), 0, freeOffsets.size(), offset);
            int start = offset;
            int end = offset + sizeBytes;
            if (index < freeOffsets.size() && freeOffsets.getInt(index) == end) {
                freeOffsets.removeInt(index);
                end += freeSizes.removeInt(index);
            }
            if (index > 0 && freeOffsets.getInt(index - 1) + freeSizes.getInt(index - 1) == start) {
                start = freeOffsets.removeInt(--index);
                freeSizes.removeInt(index);
            }
            freeOffsets.add(index, start);
            freeSizes.add(index, end - start);
            return end - start;
        }
    }
}
