package com.worthwise.vector.extent;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Lends each scan an array with one element for each vector. It retains at most 1/256 of the heap. Thread-safe. */
final class DistanceArrays {
    private static final int MIN_LENGTH = 1 << 12;

    private final long maxIdleLength = Math.min(Runtime.getRuntime().maxMemory() / 256, 16 << 20) / Integer.BYTES;
    /** The most recently used array comes first, because it is most likely in the processor's cache. */
    private final Deque<int[]> idleArrays = new ArrayDeque<>();

    private long idleLength;

    /** Returns an array of at least {@code minLength} arbitrary elements. */
    int[] takeArray(int minLength) {
        int[] array = pollArray();
        return array != null && array.length >= minLength
                ? array
                : new int[Math.max(MIN_LENGTH, HashCommon.nextPowerOfTwo(minLength))];
    }

    synchronized void returnArray(int[] array) {
        if (idleLength + array.length <= maxIdleLength) {
            idleLength += array.length;
            idleArrays.addFirst(array);
        }
    }

    private synchronized int @Nullable [] pollArray() {
        int[] array = idleArrays.pollFirst();
        idleLength -= array == null ? 0 : array.length;
        return array;
    }
}
