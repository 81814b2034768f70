package com.worthwise.gateway.http;

import com.fasterxml.jackson.core.util.BufferRecycler;
import com.google.protobuf.ByteString;
import java.io.OutputStream;
import java.util.Arrays;

/** The output of one thread's JSON generators. It is reused, because writing to new memory misses the CPU's caches. */
final class JsonBuffer extends OutputStream implements BufferRecycler.Gettable {
    private static final int MAX_REUSED_BYTES = 256 << 10;
    private static final byte[] EMPTY = {};

    private final BufferRecycler recycler = new BufferRecycler();
    private byte[] bytes = EMPTY;
    private byte[] unescaped = EMPTY;
    private int length;

    @Override
    public BufferRecycler bufferRecycler() {
        return recycler;
    }

    @Override
    public void write(int value) {
        reserveBytes(1);
        bytes[length++] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int count) {
        reserveBytes(count);
        System.arraycopy(source, offset, bytes, length, count);
        length += count;
    }

    /** Appends {@code utf8} as a JSON string, with its quotes. */
    void appendString(ByteString utf8) {
        int end = utf8.size();
        if (unescaped.length < end) {
            unescaped = new byte[Math.max(end, 2 * unescaped.length)];
        }
        utf8.copyTo(unescaped, 0);
        write('"');
        for (int start = 0; start < end; ) {
            int offset = JsonStrings.findSpecialByte(unescaped, start, end);
            write(unescaped, start, offset - start);
            if (offset < end) {
                reserveBytes(JsonStrings.UNICODE_ESCAPE_BYTES);
                length = JsonStrings.encodeEscape(unescaped[offset], bytes, length);
            }
            start = offset + 1;
        }
        write('"');
    }

    byte[] copyBytes() {
        return Arrays.copyOf(bytes, length);
    }

    void clear() {
        length = 0;
        if (bytes.length > MAX_REUSED_BYTES) {
            bytes = EMPTY;
            unescaped = EMPTY;
        }
    }

    private void reserveBytes(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(length + count, 2 * bytes.length));
        }
    }
}
