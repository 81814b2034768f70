package com.worthwise.vector.extent;

import java.util.ArrayDeque;
import java.util.Deque;

/** The arrays in which the vectors of one merge travel from its readers to its encoder. For one thread. */
final class ValueArrays {
    private final Deque<byte[]> idleArrays = new ArrayDeque<>();

    /** Returns a copy of {@code source} from {@code start} up to {@code end}. */
    byte[] copyValue(byte[] source, int start, int end) {
        byte[] idle = idleArrays.pollLast();
        byte[] value = idle != null && idle.length == end - start ? idle : new byte[end - start];
        System.arraycopy(source, start, value, 0, value.length);
        return value;
    }

    /** Lets {@link #copyValue} overwrite one of its results. */
    void returnArray(byte[] value) {
        idleArrays.addLast(value);
    }
}
