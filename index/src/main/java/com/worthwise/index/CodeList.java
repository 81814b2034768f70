package com.worthwise.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Sign codes with their entry IDs, in no particular order, interleaved as {@link Kernels} reads them. */
final class CodeList {
    private final int wordCount;
    private long[] codes = {};
    private int[] entryIds = {};
    private int size;

    CodeList(int wordCount) {
        this.wordCount = wordCount;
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
        writeCode(size++, signCode);
    }

    void writeCode(int position, long[] signCode) {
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

    List<long[]> readCodes() {
        List<long[]> signCodes = new ArrayList<>(size);
        for (int position = 0; position < size; position++) {
            signCodes.add(readCode(position));
        }
        return signCodes;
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
        entryIds[position] = entryIds[size];
        writeCode(position, readCode(size));
        if (entryIds.length > size + size / 4 + 4 * Kernels.GROUP_SIZE) {
            resizeArrays();
        }
    }

    private void resizeArrays() {
        int capacity = Kernels.roundUpToGroup(size + size / 8 + Kernels.GROUP_SIZE);
        entryIds = Arrays.copyOf(entryIds, capacity);
        codes = Arrays.copyOf(codes, capacity * wordCount);
    }
}
