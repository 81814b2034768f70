package com.worthwise.index;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Sign codes with their entry IDs, in no particular order, interleaved as {@link Kernels} reads them. */
final class CodeList {
    private static final int MAX_BYTE_COUNT = 255;

    private final int wordCount;
    private long[] codes = {};
    private int[] entryIds = {};
    private int size;

    CodeList(int wordCount) {
        this.wordCount = wordCount;
    }

    CodeList(int wordCount, int capacity) {
        this(wordCount);
        resizeArrays(capacity);
    }

    int getSize() {
        return size;
    }

    long[] getCodes() {
        return codes;
    }

    int getEntryId(int position) {
        return entryIds[position];
    }

    /** Reads where a scan begins, and returns an arbitrary value. */
    long prefetchStart() {
        return size == 0 ? 0 : codes[0] + codes[Kernels.getWordOffset(size / 2, wordCount)] + entryIds[0];
    }

    void addEntry(int entryId, long[] signCode) {
        if (size == entryIds.length) {
            resizeArrays(size + size / 12 + 1);
        }
        entryIds[size] = entryId;
        writeCode(size++, signCode);
    }

    private void writeCode(int position, long[] signCode) {
        int offset = Kernels.getWordOffset(position, wordCount);
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            codes[offset + wordIndex * Kernels.GROUP_SIZE] = signCode[wordIndex];
        }
    }

    long[] readCode(int position) {
        long[] signCode = new long[wordCount];
        int offset = Kernels.getWordOffset(position, wordCount);
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            signCode[wordIndex] = codes[offset + wordIndex * Kernels.GROUP_SIZE];
        }
        return signCode;
    }

    /** Hashes the first and the last word of the code at {@code position}. Only near-duplicates agree in both. */
    long hashSignCode(int position) {
        int offset = Kernels.getWordOffset(position, wordCount);
        return HashCommon.mix(2 * codes[offset] + codes[offset + (wordCount - 1) * Kernels.GROUP_SIZE]);
    }

    CodeList copyRange(int startPosition, int endPosition) {
        return copyEntries(endPosition - startPosition, index -> startPosition + index);
    }

    /** Returns a list of {@code count} entries. {@code getPosition} maps each of its positions to one of this list. */
    CodeList copyEntries(int count, IntUnaryOperator getPosition) {
        CodeList copy = new CodeList(wordCount, count);
        copy.size = count;
        for (int index = 0; index < count; index++) {
            copy.copyEntry(this, getPosition.applyAsInt(index), index);
        }
        return copy;
    }

    /** Returns, for each coordinate, the sum of the entries' signs as +1 or -1. */
    float[] sumSigns() {
        float[] sums = new float[wordCount * Long.SIZE];
        long[] words = new long[Math.min(size, MAX_BYTE_COUNT)];
        for (int start = 0; start < size; start += words.length) {
            int count = Math.min(size - start, words.length);
            for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
                for (int index = 0; index < count; index++) {
                    words[index] =
                            codes[Kernels.getWordOffset(start + index, wordCount) + wordIndex * Kernels.GROUP_SIZE];
                }
                addSigns(words, count, sums, wordIndex * Long.SIZE);
            }
        }
        return sums;
    }

    /** Moves the last entry to the position of {@code entryId}, which must be in this list. It searches from the end. */
    void removeEntry(int entryId) {
        int position = size - 1;
        while (entryIds[position] != entryId) {
            position--;
        }
        size--;
        copyEntry(this, size, position);
        if (entryIds.length > size + size / 8 + 2 * Kernels.GROUP_SIZE) {
            resizeArrays(size + size / 12 + 1);
        }
    }

    private static void addSigns(long[] words, int count, float[] sums, int offset) {
        for (int shift = 0; shift < Byte.SIZE; shift++) {
            // Eight one-byte counters of set bits, in coordinate order.
            long counters = 0;
            for (int index = 0; index < count; index++) {
                counters += (words[index] >>> shift) & BitPlanes.LOWEST_BIT_OF_EACH_BYTE;
            }
            for (int byteIndex = 0; byteIndex < Long.BYTES; byteIndex++) {
                int setCount = (int) (counters >>> (byteIndex * Byte.SIZE)) & 0xFF;
                sums[offset + shift * Long.BYTES + byteIndex] += (float) (2 * setCount - count);
            }
        }
    }

    private void copyEntry(CodeList source, int sourcePosition, int position) {
        entryIds[position] = source.entryIds[sourcePosition];
        int sourceOffset = Kernels.getWordOffset(sourcePosition, wordCount);
        int offset = Kernels.getWordOffset(position, wordCount);
        for (int index = 0; index < wordCount * Kernels.GROUP_SIZE; index += Kernels.GROUP_SIZE) {
            codes[offset + index] = source.codes[sourceOffset + index];
        }
    }

    private void resizeArrays(int minCapacity) {
        int capacity = Kernels.roundUpToGroup(minCapacity);
        entryIds = Arrays.copyOf(entryIds, capacity);
        codes = Arrays.copyOf(codes, capacity * wordCount);
    }
}
