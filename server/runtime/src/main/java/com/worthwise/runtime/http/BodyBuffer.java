package com.worthwise.runtime.http;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects the parts of one body in an array, with a single copy if the length is known. */
final class BodyBuffer {
    private byte[] bytes;
    private int length;

    BodyBuffer(int expectedLength) {
        bytes = new byte[expectedLength];
    }

    int getLength() {
        return length;
    }

    void appendContent(ByteBuf content) {
        int count = content.readableBytes();
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * bytes.length));
        }
        content.readBytes(bytes, length, count);
        length += count;
    }

    byte[] toArray() {
        return length == bytes.length ? bytes : Arrays.copyOf(bytes, length);
    }
}
