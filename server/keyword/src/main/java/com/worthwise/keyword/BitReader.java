package com.worthwise.keyword;

import java.nio.ByteBuffer;

/** Decodes what {@link BitWriter} wrote. The last bit must be followed by eight readable bytes. */
final class BitReader {
    private static final int MAX_ZERO_COUNT = 24;
    private static final int MAX_FREQUENCY_BITS = BitWriter.countGammaBits(ChunkTerms.MAX_FREQUENCY);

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

    /** Decodes {@code postings.count} postings of a {@link TermPage}. All three codes of one usually take a single load. */
    void readPostings(Postings postings, int lowBitCount, int normBits) {
        int[] ordinals = postings.ordinals;
        char[] impacts = postings.impacts;
        int maxZeroCount = Bytes.LOADED_BITS - 1 - lowBitCount - MAX_FREQUENCY_BITS - normBits;
        int offset = bitOffset;
        for (int index = 0, count = postings.count, ordinal = -1; index < count; index++) {
            long bits = Bytes.getBits(bytes, offset);
            int zeroCount = Long.numberOfTrailingZeros(bits);
            if (zeroCount <= maxZeroCount) {
                ordinal +=
                        1 + (zeroCount << lowBitCount | ((int) (bits >>> (zeroCount + 1)) & ((1 << lowBitCount) - 1)));
                bits >>>= zeroCount + 1 + lowBitCount;
                offset += zeroCount + 1 + lowBitCount;
            } else {
                bitOffset = offset;
                ordinal += 1 + readRice(lowBitCount);
                offset = bitOffset;
                bits = Bytes.getBits(bytes, offset);
            }
            int frequency = decodeGamma(bits);
            int frequencyBits = 2 * Long.numberOfTrailingZeros(bits) + 1;
            ordinals[index] = ordinal;
            impacts[index] = Postings.createImpact(frequency, (int) (bits >>> frequencyBits) & ((1 << normBits) - 1));
            offset += frequencyBits + normBits;
        }
        bitOffset = offset;
    }

    int readGamma() {
        long bits = Bytes.getBits(bytes, bitOffset);
        bitOffset += 2 * Long.numberOfTrailingZeros(bits) + 1;
        return decodeGamma(bits);
    }

    private static int decodeGamma(long bits) {
        int lowBitCount = Long.numberOfTrailingZeros(bits);
        return 1 << lowBitCount | ((int) (bits >>> (lowBitCount + 1)) & ((1 << lowBitCount) - 1));
    }
}
