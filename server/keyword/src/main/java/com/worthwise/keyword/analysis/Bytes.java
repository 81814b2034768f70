package com.worthwise.keyword.analysis;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.lucene.util.BitUtil;

/** Reads little-endian numbers at absolute offsets, whatever the byte order of the buffer. A VarHandle is up to twice as slow once it has seen both heap and direct buffers. */
public final class Bytes {

    private Bytes() {}

    public static long getLong(ByteBuffer bytes, int offset) {
        long value = bytes.getLong(offset);
        return bytes.order() == ByteOrder.LITTLE_ENDIAN ? value : Long.reverseBytes(value);
    }

    public static int getInt(ByteBuffer bytes, int offset) {
        int value = bytes.getInt(offset);
        return bytes.order() == ByteOrder.LITTLE_ENDIAN ? value : Integer.reverseBytes(value);
    }

    public static char getChar(ByteBuffer bytes, int offset) {
        char value = bytes.getChar(offset);
        return bytes.order() == ByteOrder.LITTLE_ENDIAN ? value : Character.reverseBytes(value);
    }

    /** Returns a value whose low 57 bits are those from {@code bitOffset} on. Eight bytes must follow that offset. */
    public static long getBits(ByteBuffer bytes, int bitOffset) {
        return getLong(bytes, bitOffset >>> 3) >>> (bitOffset & 7);
    }

    public static long getBits(byte[] bytes, int bitOffset) {
        return (long) BitUtil.VH_LE_LONG.get(bytes, bitOffset >>> 3) >>> (bitOffset & 7);
    }

    /** Returns the eight bytes from {@code offset} on, with zeros for those after the end of {@code bytes}. */
    static long loadPadded(byte[] bytes, int offset) {
        return offset + Long.BYTES <= bytes.length
                ? (long) BitUtil.VH_LE_LONG.get(bytes, offset)
                : packBytes(bytes, offset);
    }

    private static long packBytes(byte[] bytes, int offset) {
        long packed = 0;
        for (int index = bytes.length - 1; index >= offset; index--) {
            packed = packed << Byte.SIZE | (bytes[index] & 0xFF);
        }
        return packed;
    }

    /** Returns the number of bits that {@code maxValue} needs. */
    public static int countBits(long maxValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    }
}
