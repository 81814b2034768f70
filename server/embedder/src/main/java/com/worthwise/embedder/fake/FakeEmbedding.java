package com.worthwise.embedder.fake;

import java.nio.charset.StandardCharsets;

/**
 * The fake model: each token's hash expands to one value of +1 or -1 for each dimension, and a text's vector is the
 * normalized sum over its tokens. Texts that share words therefore get similar vectors. Pure and thread-safe.
 */
public final class FakeEmbedding {
    private static final long GOLDEN_GAMMA = 0x9E3779B97F4A7C15L;
    private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;
    private static final int MAX_BYTE_COUNTER = 255;

    private FakeEmbedding() {}

    public static float[] embedText(String text, int dimensions) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        return embedText(bytes, 0, bytes.length, dimensions);
    }

    /** Returns the unit vector of {@code length} bytes of UTF-8 at {@code offset}. Every input has one. */
    public static float[] embedText(byte[] text, int offset, int length, int dimensions) {
        TokenHashes tokens = TokenHashes.tokenizeText(text, offset, length);
        int[] sums = new int[Math.ceilDiv(dimensions, Long.SIZE) * Long.SIZE];
        for (int start = 0; start < tokens.getCount(); start += MAX_BYTE_COUNTER) {
            int end = Math.min(tokens.getCount(), start + MAX_BYTE_COUNTER);
            for (int firstDimension = 0; firstDimension < dimensions; firstDimension += Long.SIZE) {
                addSigns(tokens.getHashes(), start, end, sums, firstDimension);
            }
        }
        long squaredNorm = 0;
        for (int i = 0; i < dimensions; i++) {
            squaredNorm += (long) sums[i] * sums[i];
        }
        float[] vector = new float[dimensions];
        if (squaredNorm == 0) {
            // With very few dimensions, the tokens can cancel out.
            vector[0] = 1;
            return vector;
        }
        float scale = (float) (1 / Math.sqrt((double) squaredNorm));
        for (int i = 0; i < dimensions; i++) {
            vector[i] = sums[i] * scale;
        }
        return vector;
    }

    /** Adds the signs of at most 255 tokens to 64 dimensions, counting set bits in 64 one-byte counters. */
    private static void addSigns(long[] hashes, int start, int end, int[] sums, int firstDimension) {
        long increment = (firstDimension + 1) * GOLDEN_GAMMA;
        long counters0 = 0;
        long counters1 = 0;
        long counters2 = 0;
        long counters3 = 0;
        long counters4 = 0;
        long counters5 = 0;
        long counters6 = 0;
        long counters7 = 0;
        for (int i = start; i < end; i++) {
            long signs = mixBits(hashes[i] + increment);
            counters0 += signs & LOW_BIT_OF_EACH_BYTE;
            counters1 += (signs >>> 1) & LOW_BIT_OF_EACH_BYTE;
            counters2 += (signs >>> 2) & LOW_BIT_OF_EACH_BYTE;
            counters3 += (signs >>> 3) & LOW_BIT_OF_EACH_BYTE;
            counters4 += (signs >>> 4) & LOW_BIT_OF_EACH_BYTE;
            counters5 += (signs >>> 5) & LOW_BIT_OF_EACH_BYTE;
            counters6 += (signs >>> 6) & LOW_BIT_OF_EACH_BYTE;
            counters7 += (signs >>> 7) & LOW_BIT_OF_EACH_BYTE;
        }
        int tokenCount = end - start;
        addCounters(counters0, tokenCount, sums, firstDimension);
        addCounters(counters1, tokenCount, sums, firstDimension + 8);
        addCounters(counters2, tokenCount, sums, firstDimension + 16);
        addCounters(counters3, tokenCount, sums, firstDimension + 24);
        addCounters(counters4, tokenCount, sums, firstDimension + 32);
        addCounters(counters5, tokenCount, sums, firstDimension + 40);
        addCounters(counters6, tokenCount, sums, firstDimension + 48);
        addCounters(counters7, tokenCount, sums, firstDimension + 56);
    }

    private static void addCounters(long counters, int tokenCount, int[] sums, int firstDimension) {
        for (int i = 0; i < Long.BYTES; i++) {
            sums[firstDimension + i] += 2 * ((int) (counters >>> (8 * i)) & 0xFF) - tokenCount;
        }
    }

    /** The SplitMix64 finalizer. */
    public static long mixBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
