package com.worthwise.gateway.http;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.core.util.BufferRecycler;
import com.google.protobuf.ByteString;
import com.worthwise.runtime.http.JsonStrings;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The output of one thread's JSON generators. Its first segment is reused, because writing to new memory misses the CPU's
 * caches. Further segments are charged to the request before they are allocated.
 */
public final class JsonBuffer extends OutputStream implements BufferRecycler.Gettable {
    private static final int SEGMENT_BYTES = 128 << 10;
    private static final int UNESCAPED_BYTES = 4 << 10;

    private static final int MAX_NUMBER_BYTES = 20;
    private static final int HEX_DIGIT_BITS = 4;

    private final BufferRecycler recycler = new BufferRecycler();
    private final byte[] bytes = new byte[SEGMENT_BYTES];
    private final byte[] unescaped = new byte[UNESCAPED_BYTES];
    private final List<byte[]> fullSegments = new ArrayList<>();
    private @Nullable Admission admission;
    private int length;

    JsonBuffer() {}

    @Override
    public BufferRecycler bufferRecycler() {
        return recycler;
    }

    @Override
    public void write(int value) {
        ensureSpace(1);
        bytes[length++] = (byte) value;
    }

    @Override
    public void write(byte[] source, int offset, int count) {
        for (int copied = 0; copied < count; ) {
            ensureSpace(1);
            int partBytes = Math.min(count - copied, SEGMENT_BYTES - length);
            System.arraycopy(source, offset + copied, bytes, length, partBytes);
            length += partBytes;
            copied += partBytes;
        }
    }

    /** Sets the request that is charged until {@link #clear}. Without one, the output cannot be refused. */
    void setAdmission(@Nullable Admission admission) {
        this.admission = admission;
    }

    /** Appends {@code json} as it is. */
    public JsonBuffer append(byte[] json) {
        write(json, 0, json.length);
        return this;
    }

    public void appendNumber(long value) {
        ensureSpace(MAX_NUMBER_BYTES);
        length = NumberOutput.outputLong(value, bytes, length);
    }

    /** Appends the 16 hexadecimal digits of {@code value}, without quotes. */
    public JsonBuffer appendHex(long value) {
        ensureSpace(2 * Long.BYTES);
        for (int shift = Long.SIZE - HEX_DIGIT_BITS; shift >= 0; shift -= HEX_DIGIT_BITS) {
            bytes[length++] = (byte) HexFormat.of().toLowHexDigit((int) (value >>> shift));
        }
        return this;
    }

    /** Appends {@code utf8} as a JSON string, with its quotes. */
    public void appendString(ByteString utf8) {
        write('"');
        for (int start = 0; start < utf8.size(); start += UNESCAPED_BYTES) {
            appendEscaped(
                    utf8.size() <= UNESCAPED_BYTES
                            ? utf8
                            : utf8.substring(start, Math.min(utf8.size(), start + UNESCAPED_BYTES)));
        }
        write('"');
    }

    /** Returns the output in arrays that this buffer does not reuse. */
    List<byte[]> listSegments() {
        List<byte[]> segments = new ArrayList<>(fullSegments.size() + 1);
        segments.addAll(fullSegments);
        segments.add(Arrays.copyOf(bytes, length));
        return segments;
    }

    void clear() {
        length = 0;
        admission = null;
        fullSegments.clear();
    }

    private void appendEscaped(ByteString utf8) {
        int end = utf8.size();
        utf8.copyTo(unescaped, 0);
        ensureSpace(JsonStrings.UNICODE_ESCAPE_BYTES * end);
        length = JsonStrings.writeEscaped(unescaped, end, bytes, length);
    }

    private void ensureSpace(int byteCount) {
        if (length + byteCount > SEGMENT_BYTES) {
            int segmentBytes = length;
            length = 0;
            if (admission != null) {
                admission.reserveBytes(segmentBytes);
            }
            fullSegments.add(Arrays.copyOf(bytes, segmentBytes));
        }
    }
}
