package com.worthwise.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Shortens the codes of {@link VectorCodec} without loss, on one thread. They must have three planes or more.
 *
 * <pre>packed code = [signs | second plane of {@link PlaneEstimator}] | the code after its third plane | bits</pre>
 *
 * The second plane determines planes two and three of each coordinate below a quarter of the largest, which is most of
 * them. The bits hold plane two of the others, and plane three of those above half of the largest. The first part can
 * be left out if it is stored in planes.
 */
public final class CodePacker {
    private static final ValueLayout.OfLong LONG = ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

    private final int wordCount;
    private final int planeBytes;
    private final byte[] bits;
    private int bitCount;

    public CodePacker(VectorCodec codec) {
        wordCount = codec.getWordsPerPlane();
        planeBytes = wordCount * Long.BYTES;
        bits = new byte[2 * planeBytes + 2 * Long.BYTES];
    }

    /** Returns by how many bytes packing shortens the code at {@code offset}. It is negative for rare codes. */
    public int countSavedBytes(byte[] code, int offset, boolean withPlanes) {
        int count = 0;
        for (int index = offset; index < offset + planeBytes; index += Long.BYTES) {
            long signs = readWord(code, index);
            long belowHalf = signs ^ readWord(code, index + planeBytes);
            long belowQuarter = belowHalf & (signs ^ readWord(code, index + 2 * planeBytes));
            count += Long.bitCount(~belowQuarter) + Long.bitCount(~belowHalf);
        }
        return (withPlanes ? 1 : 3) * planeBytes - Math.ceilDiv(count, Byte.SIZE);
    }

    /** Packs {@code code}, from {@code offset} to its end, into {@code packed} from that offset on. Zeros follow it. */
    public void packCode(byte[] code, int offset, boolean withPlanes, byte[] packed) {
        Arrays.fill(bits, (byte) 0);
        bitCount = 0;
        for (int index = offset; index < offset + planeBytes; index += Long.BYTES) {
            long signs = readWord(code, index);
            long belowHalf = signs ^ readWord(code, index + planeBytes);
            long third = signs ^ readWord(code, index + 2 * planeBytes);
            appendBits(belowHalf, ~(belowHalf & third));
            appendBits(third, ~belowHalf);
            if (withPlanes) {
                writeWord(packed, index, signs);
                writeWord(packed, index + planeBytes, signs ^ (belowHalf & third));
            }
        }
        int tailStart = offset + (withPlanes ? 2 * planeBytes : 0);
        int tailBytes = code.length - offset - 3 * planeBytes;
        System.arraycopy(code, code.length - tailBytes, packed, tailStart, tailBytes);
        Arrays.fill(packed, tailStart + tailBytes, packed.length, (byte) 0);
        System.arraycopy(bits, 0, packed, tailStart + tailBytes, Math.ceilDiv(bitCount, Byte.SIZE));
    }

    /** Writes the first part of a packed code to {@code offset} of {@code code}, from {@code position} of both planes. */
    public void copyPlanes(MemorySegment signPlane, MemorySegment secondPlane, int position, byte[] code, int offset) {
        long firstWord = Kernels.getWordOffset(position, wordCount);
        for (int index = 0; index < wordCount; index++) {
            writeWord(
                    code,
                    offset + index * Long.BYTES,
                    signPlane.getAtIndex(LONG, firstWord + (long) index * Kernels.GROUP_SIZE));
        }
        MemorySegment.copy(
                secondPlane,
                ValueLayout.JAVA_BYTE,
                position * ((long) planeBytes + Float.BYTES),
                code,
                offset + planeBytes,
                planeBytes);
    }

    /** Reverses {@link #packCode}. Unless {@code withPlanes} is set, {@link #copyPlanes} must have prepared {@code code}. */
    public void unpackCode(byte[] packed, int offset, boolean withPlanes, byte[] code) {
        int tailStart = offset + (withPlanes ? 2 * planeBytes : 0);
        int tailBytes = code.length - offset - 3 * planeBytes;
        System.arraycopy(packed, offset, code, offset, tailStart - offset);
        System.arraycopy(packed, tailStart, code, code.length - tailBytes, tailBytes);
        System.arraycopy(
                packed, tailStart + tailBytes, bits, 0, Math.min(bits.length, packed.length - tailStart - tailBytes));
        bitCount = 0;
        for (int index = offset; index < offset + planeBytes; index += Long.BYTES) {
            long signs = readWord(code, index);
            long belowQuarter = signs ^ readWord(code, index + planeBytes);
            long belowHalf = belowQuarter | takeBits(~belowQuarter);
            writeWord(code, index + planeBytes, signs ^ belowHalf);
            writeWord(code, index + 2 * planeBytes, signs ^ (belowQuarter | takeBits(~belowHalf)));
        }
    }

    private void appendBits(long word, long mask) {
        long value = Long.compress(word, mask);
        int index = bitCount / Long.SIZE * Long.BYTES;
        // Shift distances are taken modulo 64, so the second word needs two shifts.
        writeWord(bits, index, readWord(bits, index) | (value << bitCount));
        writeWord(bits, index + Long.BYTES, (value >>> 1) >>> ~bitCount);
        bitCount += Long.bitCount(mask);
    }

    private long takeBits(long mask) {
        int index = bitCount / Long.SIZE * Long.BYTES;
        long value = (readWord(bits, index) >>> bitCount) | ((readWord(bits, index + Long.BYTES) << 1) << ~bitCount);
        bitCount += Long.bitCount(mask);
        return Long.expand(value, mask);
    }

    private static long readWord(byte[] bytes, int index) {
        return (long) BitPlanes.LONG_VIEW.get(bytes, index);
    }

    private static void writeWord(byte[] bytes, int index, long word) {
        BitPlanes.LONG_VIEW.set(bytes, index, word);
    }
}
