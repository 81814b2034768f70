package com.worthwise.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The planes of the {@link ResidualCode}s of one list that follow the signs, outside the heap. Each plane is an allocation
 * of its own, so that dropping one copies nothing.
 *
 * <pre>plane = for each position of the list: words, little-endian | weights (4 bytes, 0 until the words are written)</pre>
 */
final class ResidualPlanes {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT = ValueLayout.JAVA_INT_UNALIGNED;

    private final int wordCount;
    private final int capacity;
    private long[] addresses = {};

    ResidualPlanes(int wordCount, int capacity) {
        this.wordCount = wordCount;
        this.capacity = capacity;
    }

    static int getRecordBytes(int wordCount) {
        return wordCount * Long.BYTES + Integer.BYTES;
    }

    long getNativeBytes() {
        return (long) addresses.length * capacity * getRecordBytes(wordCount);
    }

    /** Writes the {@code planeCount} planes of {@code code} after its first. */
    void writePlanes(int position, ResidualCode code, int planeCount) {
        allocatePlanes(planeCount);
        for (int plane = 0; plane < planeCount; plane++) {
            MemorySegment.copy(
                    code.words(),
                    (plane + 1) * wordCount,
                    NativeMemory.ALL,
                    LONG,
                    getAddress(plane, position),
                    wordCount);
            long weights =
                    Posting.packWeights(0, code.centroidWeights()[plane + 1], code.residualWeights()[plane + 1], 0);
            NativeMemory.ALL.set(INT, getWeightAddress(plane, position), (int) (weights >>> Short.SIZE));
        }
    }

    /** Copies the written planes of {@code position} to {@code code}, after its first plane. Returns their number. */
    int readPlanes(int position, byte[] code) {
        int planeBytes = wordCount * Long.BYTES;
        int plane = 0;
        for (; plane < addresses.length && getWeights(plane, position) != 0; plane++) {
            MemorySegment.copy(
                    NativeMemory.ALL,
                    ValueLayout.JAVA_BYTE,
                    getAddress(plane, position),
                    code,
                    (plane + 1) * planeBytes,
                    planeBytes);
        }
        return plane;
    }

    /** Copies the record of {@code position} in the first plane to {@code offset} of {@code target}. */
    void copyFirstRecord(int position, ByteBuffer target, int offset) {
        MemorySegment.copy(
                NativeMemory.ALL,
                ValueLayout.JAVA_BYTE,
                getAddress(0, position),
                target.array(),
                target.arrayOffset() + offset,
                getRecordBytes(wordCount));
    }

    /** The reverse of {@link #copyFirstRecord}. */
    void writeFirstRecord(int position, ByteBuffer source, int offset) {
        allocatePlanes(1);
        MemorySegment.copy(
                source.array(),
                source.arrayOffset() + offset,
                NativeMemory.ALL,
                ValueLayout.JAVA_BYTE,
                getAddress(0, position),
                getRecordBytes(wordCount));
    }

    /** Returns the weights of the centroid and of the residual, packed as in a {@link Posting}. */
    long getWeights(int plane, int position) {
        return Integer.toUnsignedLong(NativeMemory.ALL.get(INT, getWeightAddress(plane, position))) << Short.SIZE;
    }

    void prefetchPosition(int position, Prefetcher prefetcher) {
        for (int plane = 0; plane < addresses.length; plane++) {
            prefetcher.queueBytes(getAddress(plane, position), getAddress(plane, position + 1));
        }
    }

    void copyPosition(int position, ResidualPlanes target, int targetPosition) {
        target.allocatePlanes(addresses.length);
        for (int plane = 0; plane < addresses.length; plane++) {
            MemorySegment.copy(
                    NativeMemory.ALL,
                    getAddress(plane, position),
                    NativeMemory.ALL,
                    target.getAddress(plane, targetPosition),
                    getRecordBytes(wordCount));
        }
    }

    /** Frees all but the first {@code planeCount} planes. */
    void truncatePlanes(int planeCount) {
        if (planeCount < addresses.length) {
            Arrays.stream(addresses, planeCount, addresses.length)
                    .forEach(address -> NativeMemory.freeBytes(MemorySegment.ofAddress(address)));
            addresses = Arrays.copyOf(addresses, planeCount);
        }
    }

    private void allocatePlanes(int planeCount) {
        while (addresses.length < planeCount) {
            MemorySegment plane = NativeMemory.allocateBytes((long) capacity * getRecordBytes(wordCount));
            if (plane == null) {
                throw new OutOfMemoryError("cannot allocate a residual plane with capacity=" + capacity);
            }
            addresses = Arrays.copyOf(addresses, addresses.length + 1);
            addresses[addresses.length - 1] = plane.fill((byte) 0).address();
        }
    }

    private long getAddress(int plane, int position) {
        return addresses[plane] + (long) position * getRecordBytes(wordCount);
    }

    private long getWeightAddress(int plane, int position) {
        return getAddress(plane, position + 1) - Integer.BYTES;
    }
}
