package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import org.apache.lucene.util.ArrayUtil;

/** Decodes what {@link BitWriter} wrote. The last bit must be followed by eight readable bytes. */
final class BitReader {
    /** With these, a Rice code of 31 low bits fits into one load. */
    private static final int MAX_ZERO_COUNT = 24;

    byte[] bytes = {};
    int bitOffset;

    /** Returns {@link #bytes}, with at least {@code sizeBytes} of arbitrary content. */
    byte[] reserveBytes(int sizeBytes) {
        bytes = ArrayUtil.growNoCopy(bytes, sizeBytes);
        return bytes;
    }

    long readBits(int bitCount) {
        long value = Bytes.getBits(bytes, bitOffset) & ((1L << bitCount) - 1);
        bitOffset += bitCount;
        return value;
    }

    /** Sets the elements of {@code values} from 1 up to {@code count}, from the Rice codes of the numbers that each skips. */
    void readAscendingValues(long[] values, int count, int lowBitCount) {
        int offset = bitOffset;
        long value = values[0];
        for (int index = 1; index < count; ) {
            long bits = Bytes.getBits(bytes, offset);
            int zeroCount = Long.numberOfTrailingZeros(bits);
            if (zeroCount < MAX_ZERO_COUNT) {
                value += 1 + ((long) zeroCount << lowBitCount | (bits >>> (zeroCount + 1) & ((1L << lowBitCount) - 1)));
                values[index++] = value;
                offset += zeroCount + 1 + lowBitCount;
            } else {
                value += (long) MAX_ZERO_COUNT << lowBitCount;
                offset += MAX_ZERO_COUNT;
            }
        }
        bitOffset = offset;
    }

    int readGamma() {
        long bits = Bytes.getBits(bytes, bitOffset);
        int lowBitCount = Long.numberOfTrailingZeros(bits);
        bitOffset += 2 * lowBitCount + 1;
        return 1 << lowBitCount | ((int) (bits >>> (lowBitCount + 1)) & ((1 << lowBitCount) - 1));
    }
}
