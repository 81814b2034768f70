package com.worthwise.keyword;

import java.nio.ByteBuffer;

/** Decodes what {@link BitWriter} wrote. The last bit must be followed by eight readable bytes. */
final class BitReader {
    private static final int MAX_ZERO_COUNT = 24;

    private final ByteBuffer bytes;
    int bitOffset;

    BitReader(ByteBuffer bytes) {
        this.bytes = bytes;
    }

    long readBits(int bitCount) {
        long value = Bytes.getBits(bytes, bitOffset) & ((1L << bitCount) - 1);
        bitOffset += bitCount;
        return value;
    }

    int readRice(int lowBitCount) {
        int skippedCount = 0;
        long bits = Bytes.getBits(bytes, bitOffset);
        while ((bits & ((1L << MAX_ZERO_COUNT) - 1)) == 0) {
            skippedCount += MAX_ZERO_COUNT;
            bitOffset += MAX_ZERO_COUNT;
            bits = Bytes.getBits(bytes, bitOffset);
        }
        int zeroCount = Long.numberOfTrailingZeros(bits);
        bitOffset += zeroCount + 1 + lowBitCount;
        return (skippedCount + zeroCount) << lowBitCount | (int) (bits >>> (zeroCount + 1) & ((1L << lowBitCount) - 1));
    }

    int readGamma() {
        long bits = Bytes.getBits(bytes, bitOffset);
        int lowBitCount = Long.numberOfTrailingZeros(bits);
        bitOffset += 2 * lowBitCount + 1;
        return 1 << lowBitCount | ((int) (bits >>> (lowBitCount + 1)) & ((1 << lowBitCount) - 1));
    }
}
