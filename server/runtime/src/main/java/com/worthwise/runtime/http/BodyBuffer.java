package com.worthwise.runtime.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects the parts of one body in an array, which grows with what has arrived and not with what was declared. */
final class BodyBuffer {
    private static final byte[] EMPTY = {};

    private final int declaredLength;
    private byte[] bytes = EMPTY;
    private int length;

    /** {@code declaredLength} is 0 if it is unknown. */
    BodyBuffer(int declaredLength) {
        this.declaredLength = declaredLength;
    }

    int getLength() {
        return length;
    }

    /** Returns by how many bytes the array grows if {@code byteCount} are appended. */
    int computeGrowth(int byteCount) {
        int neededLength = length + byteCount;
        int maxLength = declaredLength > 0 ? declaredLength : Integer.MAX_VALUE;
        if (neededLength <= HttpHandler.MAX_BODY_BYTES) {
            maxLength = Math.min(maxLength, HttpHandler.MAX_BODY_BYTES);
        }
        if (neededLength <= bytes.length) {
            return 0;
        }
        // Only the new array is charged while the old one is copied, so that one has at most half of its length.
        int newLength = Math.max(neededLength, maxLength);
        while (newLength / 2 >= neededLength) {
            newLength /= 2;
        }
        return newLength - bytes.length;
    }

    void appendContent(ByteBuf content) {
        int count = content.readableBytes();
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, bytes.length + computeGrowth(count));
        }
        content.readBytes(bytes, length, count);
        length += count;
    }

    byte[] toArray() {
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }
}
