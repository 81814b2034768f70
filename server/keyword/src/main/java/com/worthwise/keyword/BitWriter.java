package com.worthwise.keyword;

import com.worthwise.keyword.analysis.Bytes;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.lucene.util.BitUtil;
import org.jspecify.annotations.Nullable;

/** Builds one page or root of a {@link TermRun} as a little-endian stream of bits, which {@link BitReader} decodes. */
final class BitWriter {
    private static final int MAX_WRITE_BITS = 56;

    private byte[] bytes = new byte[256];
    private int sizeBytes;
    /** The bits of the incomplete byte at {@link #sizeBytes}. */
    private long pendingBits;

    private int pendingBitCount;

    void clearBits() {
        sizeBytes = 0;
        pendingBits = 0;
        pendingBitCount = 0;
    }

    int getSizeBits() {
        return sizeBytes * Byte.SIZE + pendingBitCount;
    }

    /** {@code value} must fit into {@code bitCount} bits, which are at most 56. */
    void writeBits(long value, int bitCount) {
        reserveBytes(0);
        long bits = pendingBits | value << pendingBitCount;
        int totalBitCount = pendingBitCount + bitCount;
        BitUtil.VH_LE_LONG.set(bytes, sizeBytes, bits);
        sizeBytes += totalBitCount >>> 3;
        pendingBits = bits >>> (totalBitCount & ~7);
        pendingBitCount = totalBitCount & 7;
    }

    /** Writes {@link PackedPostings} of one term, at least one, in the {@link PostingCode}. {@code context} is that of the first. */
    void writePostings(long[] postings, int start, int end, int context, byte @Nullable [] norms) {
        reserveBytes((end - start) * Long.BYTES);
        byte[] target = bytes;
        int offset = sizeBytes;
        long bits = pendingBits;
        int bitCount = pendingBitCount;
        int nextContext = context;
        int nextOrdinal = 0;
        int index = start;
        do {
            int ordinal = PackedPostings.getOrdinal(postings[index]);
            long code = PostingCode.encodePosting(
                    nextContext, ordinal - nextOrdinal, PackedPostings.getFrequency(postings[index]));
            bits |= code >>> Byte.SIZE << bitCount;
            bitCount += (int) code & 0xFF;
            if (norms != null) {
                bits |= (norms[ordinal] & 0xFFL) << bitCount;
                bitCount += Byte.SIZE;
            }
            BitUtil.VH_LE_LONG.set(target, offset, bits);
            offset += bitCount >>> 3;
            bits >>>= bitCount & ~7;
            bitCount &= 7;
            nextOrdinal = ordinal + 1;
            nextContext |= PostingCode.LATER_CONTEXT;
        } while (++index != end);
        sizeBytes = offset;
        pendingBits = bits;
        pendingBitCount = bitCount;
    }

    /** Fills a field of zeros at {@code bitOffset} with {@code value}. At least a byte must have been written after the field. */
    void setBits(int bitOffset, int value) {
        long bits = (long) BitUtil.VH_LE_LONG.get(bytes, bitOffset >>> 3);
        BitUtil.VH_LE_LONG.set(bytes, bitOffset >>> 3, bits | (long) value << (bitOffset & 7));
    }

    /** Appends the content of {@code source}, and empties that. Both are padded to a byte first. */
    void moveBytesFrom(BitWriter source) {
        alignToByte();
        source.alignToByte();
        reserveBytes(source.sizeBytes);
        System.arraycopy(source.bytes, 0, bytes, sizeBytes, source.sizeBytes);
        sizeBytes += source.sizeBytes;
        source.sizeBytes = 0;
    }

    private void reserveBytes(int count) {
        if (sizeBytes + count + Long.BYTES > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (sizeBytes + count + Long.BYTES));
        }
    }

    void writeInt(int value) {
        writeBits(Integer.toUnsignedLong(value), Integer.SIZE);
    }

    void writeLong(long value) {
        writeInt((int) value);
        writeInt((int) (value >>> Integer.SIZE));
    }

    /** Writes the Rice code of {@code value}: its high bits in unary, as zeros and a one, and then {@code lowBitCount} low bits. */
    void writeRice(long value, int lowBitCount) {
        int zeroCount = (int) (value >>> lowBitCount);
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
