package com.worthwise.index;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/** Sign codes with their entry IDs, in no particular order, interleaved for a scan or contiguous for random access. */
final class CodeList {
    private static final int MAX_BYTE_COUNT = 255;

    private final int wordCount;

    /** The distance between two words of one code, which is also the number of codes in a group. */
    private final int wordStride;

    private long[] codes = {};
    private int[] entryIds = {};
    private int size;

    /** Creates a list that is interleaved in groups of {@link Kernels#GROUP_SIZE}. */
    CodeList(int wordCount) {
        this(wordCount, Kernels.GROUP_SIZE);
    }

    private CodeList(int wordCount, int wordStride) {
        this.wordCount = wordCount;
        this.wordStride = wordStride;
    }

    static CodeList createContiguous(int wordCount) {
        return new CodeList(wordCount, 1);
    }

    int getWordCount() {
        return wordCount;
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

    void addEntry(int entryId, long[] signCode) {
        if (size == entryIds.length) {
            resizeArrays();
        }
        entryIds[size] = entryId;
        int offset = getOffset(size++);
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            codes[offset + wordIndex * wordStride] = signCode[wordIndex];
        }
    }

    long getWord(int position, int wordIndex) {
        return codes[getOffset(position) + wordIndex * wordStride];
    }

    long[] readCode(int position) {
        long[] signCode = new long[wordCount];
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            signCode[wordIndex] = getWord(position, wordIndex);
        }
        return signCode;
    }

    CodeList copyList() {
        CodeList copy = new CodeList(wordCount, wordStride);
        copy.codes = codes.clone();
        copy.entryIds = entryIds.clone();
        copy.size = size;
        return copy;
    }

    CodeList copyRange(int startPosition, int endPosition) {
        return copyEntries(endPosition - startPosition, index -> startPosition + index);
    }

    /** Returns an interleaved list of {@code count} entries. {@code getPosition} maps each of its positions to one of this list. */
    CodeList copyEntries(int count, IntUnaryOperator getPosition) {
        CodeList copy = new CodeList(wordCount);
        copy.size = count;
        copy.resizeArrays();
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

    /** Returns the position of {@code entryId}, which must be in this list. */
    int findEntry(int entryId) {
        int position = size - 1;
        while (entryIds[position] != entryId) {
            position--;
        }
        return position;
    }

    /** Moves the last entry to {@code position}. */
    void removeEntry(int position) {
        size--;
        copyEntry(this, size, position);
        if (entryIds.length > size + size / 8 + 2 * Kernels.GROUP_SIZE) {
            resizeArrays();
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
        int offset = getOffset(position);
        for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
            codes[offset + wordIndex * wordStride] = source.getWord(sourcePosition, wordIndex);
        }
    }

    private int getOffset(int position) {
        return wordStride == 1 ? position * wordCount : Kernels.getWordOffset(position, wordCount);
    }

    private void resizeArrays() {
        int capacity = Kernels.roundUpToGroup(size + size / 12 + 1);
        entryIds = Arrays.copyOf(entryIds, capacity);
        codes = Arrays.copyOf(codes, capacity * wordCount);
    }
}
