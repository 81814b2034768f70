package com.worthwise.keyword;

import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;

/** Builds one page or root of a {@link TermRun} as a little-endian stream of bits, which {@link BitReader} decodes. */
final class BitWriter {
    private static final int MAX_WRITE_BITS = 56;

    private byte[] bytes = new byte[1024];
    private int sizeBytes;
    /** The bits of the incomplete byte at {@link #sizeBytes}. */
    private long pendingBits;

    private int pendingBitCount;

    int getSizeBits() {
        return sizeBytes * Byte.SIZE + pendingBitCount;
    }

    /** {@code value} must fit into {@code bitCount} bits, which are at most 56. */
    void writeBits(long value, int bitCount) {
        if (sizeBytes + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * bytes.length);
        }
        long bits = pendingBits | value << pendingBitCount;
        int totalBitCount = pendingBitCount + bitCount;
        BitUtil.VH_LE_LONG.set(bytes, sizeBytes, bits);
        sizeBytes += totalBitCount >>> 3;
        pendingBits = bits >>> (totalBitCount & ~7);
        pendingBitCount = totalBitCount & 7;
    }

    void writeInt(int value) {
        writeBits(Integer.toUnsignedLong(value), Integer.SIZE);
    }

    void writeLong(long value) {
        writeInt((int) value);
        writeInt((int) (value >>> Integer.SIZE));
    }

    /** Writes the Rice code of {@code value}: its high bits in unary, as zeros and a one, and then {@code lowBitCount} low bits. */
    void writeRice(int value, int lowBitCount) {
        int zeroCount = value >>> lowBitCount;
        while (zeroCount + 1 + lowBitCount > MAX_WRITE_BITS) {
            int skippedCount = Math.min(zeroCount, MAX_WRITE_BITS);
            writeBits(0, skippedCount);
            zeroCount -= skippedCount;
        }
        writeBits(((value & ((1L << lowBitCount) - 1)) << 1 | 1) << zeroCount, zeroCount + 1 + lowBitCount);
    }

    /** Writes the Elias gamma code of {@code value}, which is from 1 to 2^28 - 1. */
    void writeGamma(int value) {
        int lowBitCount = Bytes.countBits(value) - 1;
        writeBits(((value ^ (1L << lowBitCount)) << 1 | 1) << lowBitCount, 2 * lowBitCount + 1);
    }

    static int countGammaBits(int value) {
        return 2 * Bytes.countBits(value) - 1;
    }

    void alignToByte() {
        writeBits(0, -pendingBitCount & 7);
    }

    /** Appends the content and its CRC-32C to {@code output}, and starts anew. Returns the number of bytes appended. */
    int flushWithChecksum(RunOutput output) {
        alignToByte();
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, sizeBytes);
        writeInt((int) checksum.getValue());
        int flushedBytes = sizeBytes;
        output.appendBytes(bytes, 0, flushedBytes);
        sizeBytes = 0;
        return flushedBytes;
    }
}
