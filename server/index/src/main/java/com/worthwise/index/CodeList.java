package com.worthwise.index;

import com.worthwise.index.terms.DocumentSet;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The postings of one centroid, outside the heap. They are sorted into bands by their cosine to the centroid, the
 * outliers last. Later additions follow unsorted, and a removal leaves a tombstone, until the next reallocation.
 *
 * <pre>
 * memory = groups | tails | document IDs (4 bytes each) | chunk tags (4 bytes each)
 * group  = word 0 of the signs of 8 postings | ... | the last word of their heads | their weights
 * tail   = the remaining words of the signs of one posting
 * </pre>
 */
final class CodeList {
    static final int BAND_COUNT = 8;

    /** The document ID of a tombstone. */
    static final int NO_DOCUMENT = 0;

    /** The distance in bytes between the words of one posting, which is one cache line. */
    static final long WORD_STRIDE = Kernels.GROUP_SIZE * Long.BYTES;

    private static final int MIN_HEAD_WORD_COUNT = 4;
    private static final int GROWTH_DIVISOR = 12;
    private static final int MAX_TOMBSTONE_DIVISOR = 8;
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED;
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;

    /** The centroid of a primary list, or {@link InvertedFile#NO_CENTROID}. */
    final int centroidId;

    private final ListAllocator allocator;
    private final int wordCount;
    private final int headWordCount;

    /** One signed byte for each band. */
    private long bandCosines;

    /** The first multiple of {@link #WORD_STRIDE} in {@link #memory}. */
    private long address;

    private MemorySegment memory = MemorySegment.NULL;
    private @Nullable ResidualPlanes residualPlanes;
    private int capacity;
    private int size;
    private int sortedCount;
    private int tombstoneCount;

    CodeList(ListAllocator allocator, int wordCount, int centroidId) {
        this.allocator = allocator;
        this.centroidId = centroidId;
        this.wordCount = wordCount;
        headWordCount = getHeadWordCount(wordCount);
    }

    /** A search reads the head of each sign code, and the tail only if the head leaves the posting a chance. */
    static int getHeadWordCount(int wordCount) {
        return wordCount < 2 * MIN_HEAD_WORD_COUNT ? wordCount : wordCount / 2;
    }

    static int getPostingBytes(int wordCount) {
        return (wordCount + 2) * Long.BYTES;
    }

    int getSize() {
        return size;
    }

    /** Returns the start of the unsorted postings and the {@code bandCount} outermost bands, or the size for no band. */
    int getSuffixStart(int bandCount) {
        int roundedStart = sortedCount * (BAND_COUNT - bandCount) / BAND_COUNT + Kernels.GROUP_SIZE / 4;
        return bandCount == 0 ? size : Math.min(sortedCount, roundedStart) & -Kernels.GROUP_SIZE;
    }

    /** Returns the start of a group from which on the list has its unsorted postings and all with a cosine below {@code maxCosine}. */
    int findSuffixStart(float maxCosine) {
        int start = sortedCount & -Kernels.GROUP_SIZE;
        while (start > 0 && Posting.getCosine(getWeights(start - 1)) < maxCosine) {
            start -= Kernels.GROUP_SIZE;
        }
        return start;
    }

    float getBandCosine(int band) {
        return (float) (byte) (bandCosines >> (Byte.SIZE * band)) / Byte.MAX_VALUE;
    }

    int getDocumentId(int position) {
        return NativeMemory.ALL.get(INT, getDocumentAddress(position));
    }

    int getChunkTag(int position) {
        return NativeMemory.ALL.get(INT, getDocumentAddress(capacity + position));
    }

    /** Returns one bit for each of the {@code count} postings from {@code start} on, which is set if {@code documents} has its document. */
    int computeMatchMask(int start, int count, DocumentSet documents) {
        long firstAddress = getDocumentAddress(start);
        int mask = 0;
        for (int index = 0; index < count; index++) {
            mask |= documents.getBit(NativeMemory.ALL.get(INT, firstAddress + (long) index * Integer.BYTES)) << index;
        }
        return mask;
    }

    /** The fields that a scan reads can lie in two cache lines. */
    void prefetchFields(Prefetcher prefetcher) {
        prefetcher.consumeValue(bandCosines + address + size + sortedCount + headWordCount);
    }

    void prefetchPosting(int position, Prefetcher prefetcher) {
        if (residualPlanes != null) {
            prefetcher.queueBytes(getHeadAddress(position, 0), getHeadAddress(position, headWordCount) + Long.BYTES);
            prefetcher.queueBytes(getTailAddress(position), getTailAddress(position + 1));
            residualPlanes.prefetchPosition(position, prefetcher);
        }
    }

    /** Copies the signs of a posting to the start of {@code code}. */
    void copySigns(int position, byte[] code) {
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            BitPlanes.LONG_VIEW.set(
                    code, wordIndex * Long.BYTES, NativeMemory.readLong(getWordAddress(position, wordIndex)));
        }
    }

    @Nullable
    ResidualPlanes getResidualPlanes() {
        return residualPlanes;
    }

    /** Returns the bytes that it allocated. */
    long writeResidualPlanes(int position, ResidualCode code, int planeCount) {
        ResidualPlanes planes = createResidualPlanes();
        long previousBytes = planes.getNativeBytes();
        planes.writePlanes(position, code, planeCount);
        return planes.getNativeBytes() - previousBytes;
    }

    /** Returns the existing planes if there are any. */
    ResidualPlanes createResidualPlanes() {
        if (residualPlanes == null) {
            residualPlanes = new ResidualPlanes(wordCount, capacity);
        }
        return residualPlanes;
    }

    long getSignWord(int position, int wordIndex) {
        return NativeMemory.readLong(getWordAddress(position, wordIndex));
    }

    /** Lets {@code addedCount} further postings fit, and leaves half of the usual free capacity beyond them. */
    void reserveCapacity(int addedCount) {
        if (size + addedCount > capacity) {
            reallocateMemory(addedCount + (size + addedCount) / (2 * GROWTH_DIVISOR));
        }
    }

    /** Moves the postings to new memory, with half of the usual free capacity. */
    void relocatePostings() {
        if (size > 0) {
            reallocateMemory((size - tombstoneCount) / (2 * GROWTH_DIVISOR));
        }
    }

    /** Forms the bands after postings were added in the order of another list. It sorts them only if many are out of order. */
    void restoreBands() {
        int count = Math.min(1, size);
        while (count < size && Posting.getCosine(getWeights(count)) <= Posting.getCosine(getWeights(count - 1))) {
            count++;
        }
        if (size - count > Kernels.GROUP_SIZE + size / GROWTH_DIVISOR) {
            reallocateMemory(size / (2 * GROWTH_DIVISOR));
        } else {
            formBands(count);
        }
    }

    void truncateResidualPlanes(int planeCount) {
        if (residualPlanes != null) {
            residualPlanes.truncatePlanes(planeCount);
            residualPlanes = planeCount == 0 ? null : residualPlanes;
        }
    }

    void addPosting(int documentId, int chunkTag, long[] signs, long weights) {
        if (size == capacity) {
            reallocateMemory();
        }
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            NativeMemory.ALL.set(LONG, getWordAddress(size, wordIndex), signs[wordIndex]);
        }
        NativeMemory.ALL.set(LONG, getHeadAddress(size, headWordCount), weights);
        NativeMemory.ALL.set(INT, getDocumentAddress(size), documentId);
        NativeMemory.ALL.set(INT, getDocumentAddress(capacity + size), chunkTag);
        size++;
    }

    /** Gives a posting to {@code newDocumentId}, or removes it if that is {@link #NO_DOCUMENT}. Returns its weights. */
    long reassignPosting(int documentId, int chunkTag, int newDocumentId) {
        int position = findPosting(documentId, chunkTag);
        long weights = getWeights(position);
        NativeMemory.ALL.set(INT, getDocumentAddress(position), newDocumentId);
        if (newDocumentId == NO_DOCUMENT && ++tombstoneCount == size) {
            freeMemory();
        } else if (tombstoneCount > Kernels.GROUP_SIZE + size / MAX_TOMBSTONE_DIVISOR) {
            reallocateMemory();
        }
        return weights;
    }

    /** Empties the list. */
    void freeMemory() {
        truncateResidualPlanes(0);
        allocator.freeBlock(memory);
        memory = MemorySegment.NULL;
        capacity = 0;
        size = 0;
        sortedCount = 0;
        tombstoneCount = 0;
    }

    int findPosting(int documentId, int chunkTag) {
        for (int position = size - 1; position >= 0; position--) {
            if (getDocumentId(position) == documentId && getChunkTag(position) == chunkTag) {
                return position;
            }
        }
        throw new IllegalStateException("no posting has documentId=" + documentId + " chunkTag=" + chunkTag);
    }

    private void reallocateMemory() {
        reallocateMemory((size - tombstoneCount) / GROWTH_DIVISOR);
    }

    /** Sorts the live postings into new memory, with capacity for over {@code freeCount} more. */
    private void reallocateMemory(int freeCount) {
        long[] order = new long[size - tombstoneCount];
        for (int position = 0, count = 0; position < size; position++) {
            if (getDocumentId(position) != NO_DOCUMENT) {
                order[count++] = Ranking.packRanked(-Posting.getCosine(getWeights(position)), position);
            }
        }
        Arrays.sort(order);
        CodeList sorted = new CodeList(allocator, wordCount, centroidId);
        sorted.capacity = Kernels.roundUpToGroup(order.length + freeCount + 1);
        MemorySegment allocated = allocator.allocateBlock((long) sorted.capacity * getPostingBytes(wordCount));
        sorted.address = (allocated.address() + WORD_STRIDE - 1) & -WORD_STRIDE;
        long[] signs = new long[wordCount];
        for (long ranked : order) {
            int position = (int) ranked;
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                signs[wordIndex] = NativeMemory.ALL.get(LONG, getWordAddress(position, wordIndex));
            }
            sorted.addPosting(getDocumentId(position), getChunkTag(position), signs, getWeights(position));
        }
        if (residualPlanes != null) {
            sorted.residualPlanes = new ResidualPlanes(wordCount, sorted.capacity);
            for (int position = 0; position < order.length; position++) {
                residualPlanes.copyPosition((int) order[position], sorted.residualPlanes, position);
            }
        }
        freeMemory();
        residualPlanes = sorted.residualPlanes;
        memory = allocated;
        address = sorted.address;
        capacity = sorted.capacity;
        size = order.length;
        formBands(size);
    }

    /** The first {@code count} postings must be sorted. */
    private void formBands(int count) {
        sortedCount = count;
        bandCosines = 0;
        for (int band = 0; count > 0 && band < BAND_COUNT; band++) {
            float cosine = Posting.getCosine(getWeights((int) ((BAND_COUNT - band - 0.5) * count / BAND_COUNT)));
            bandCosines |= (Math.round(Math.clamp(cosine, -1, 1) * Byte.MAX_VALUE) & 0xFFL) << (Byte.SIZE * band);
        }
    }

    long getWeights(int position) {
        return NativeMemory.readLong(getHeadAddress(position, headWordCount));
    }

    long getTailAddress(int position) {
        return getHeadAddress(capacity, 0) + (long) position * (wordCount - headWordCount) * Long.BYTES;
    }

    private long getWordAddress(int position, int wordIndex) {
        return wordIndex < headWordCount
                ? getHeadAddress(position, wordIndex)
                : getTailAddress(position) + (long) (wordIndex - headWordCount) * Long.BYTES;
    }

    long getGroupBytes() {
        return (headWordCount + 1) * WORD_STRIDE;
    }

    long getHeadAddress(int position, int wordIndex) {
        return address
                + ((long) (position / Kernels.GROUP_SIZE) * (headWordCount + 1) + wordIndex) * WORD_STRIDE
                + (long) (position % Kernels.GROUP_SIZE) * Long.BYTES;
    }

    long getDocumentAddress(int position) {
        return getTailAddress(capacity) + (long) position * Integer.BYTES;
    }
}
