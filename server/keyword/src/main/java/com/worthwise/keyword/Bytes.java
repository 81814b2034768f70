package com.worthwise.keyword;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads little-endian numbers at absolute offsets, whatever the byte order and the class of the buffer. */
final class Bytes {
    /** The valid bits of {@link #getBits}. */
    static final int LOADED_BITS = 57;

    private static final VarHandle LONGS = MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteBufferViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteBufferViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private Bytes() {}

    static long getLong(ByteBuffer bytes, int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    static int getInt(ByteBuffer bytes, int offset) {
        return (int) INTS.get(bytes, offset);
    }

    static char getChar(ByteBuffer bytes, int offset) {
        return (char) CHARS.get(bytes, offset);
    }

    /** Returns a value whose low 57 bits are those from {@code bitOffset} on. Eight bytes must follow that offset. */
    static long getBits(ByteBuffer bytes, int bitOffset) {
        return getLong(bytes, bitOffset >>> 3) >>> (bitOffset & 7);
    }

    /** Returns the number of bits that {@code maxValue} needs. */
    static int countBits(long maxValue) {
        return Long.SIZE - Long.numberOfLeadingZeros(maxValue);
    }
}
