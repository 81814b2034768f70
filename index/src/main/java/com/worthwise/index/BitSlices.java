package com.worthwise.index;

/**
 * The sign codes of a {@link CodeList} transposed: one row for each coordinate, with one bit for each position. A search
 * can thus read only the coordinates that matter most to its query. Immutable.
 *
 * @param words the rows, in the order of the bits of a sign code, and padding for the widest load
 */
record BitSlices(long[] words, int wordsPerRow) {
    static BitSlices transposeList(CodeList list) {
        int wordsPerRow = Math.ceilDiv(list.getSize(), Long.SIZE);
        long[] words = new long[list.getWordCount() * Long.SIZE * wordsPerRow + Kernels.GROUP_SIZE];
        long[] block = new long[Long.SIZE];
        for (int column = 0; column < wordsPerRow; column++) {
            for (int wordIndex = 0; wordIndex < list.getWordCount(); wordIndex++) {
                for (int index = 0; index < Long.SIZE; index++) {
                    int position = column * Long.SIZE + index;
                    block[index] = position < list.getSize() ? list.getWord(position, wordIndex) : 0;
                }
                transposeBlock(block);
                for (int index = 0; index < Long.SIZE; index++) {
                    words[(wordIndex * Long.SIZE + index) * wordsPerRow + column] = block[index];
                }
            }
        }
        return new BitSlices(words, wordsPerRow);
    }

    /** Transposes a matrix of 64 by 64 bits, by swapping the off-diagonal quarters of ever smaller blocks. */
    private static void transposeBlock(long[] block) {
        long mask = 0xFFFFFFFFL;
        for (int width = Long.SIZE / 2; width > 0; width /= 2, mask ^= mask << width) {
            for (int index = 0; index < Long.SIZE; index = (index + width + 1) & ~width) {
                long difference = ((block[index] >>> width) ^ block[index + width]) & mask;
                block[index] ^= difference << width;
                block[index + width] ^= difference;
            }
        }
    }
}
