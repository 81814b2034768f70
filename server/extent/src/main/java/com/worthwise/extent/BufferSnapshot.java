package com.worthwise.extent;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A selection of an {@link EntryBuffer} as a layer. Most readers need a small part, so it sorts on demand, by partitioning
 * only the ranges around the positions that they read. Thread-safe.
 */
final class BufferSnapshot implements Layer {
    private static final int MAX_SORTED_RANGE_SIZE = 64;

    private final EntryBuffer.Selection selection;
    private final int[] slotIndexes;

    /** The positions whose slot is final. All lower keys precede such a position, and all higher ones follow it. */
    private final BitSet finalPositions = new BitSet();

    BufferSnapshot(EntryBuffer.Selection selection) {
        this.selection = selection;
        slotIndexes = IntStream.range(0, selection.getSlotCount()).toArray();
        finalPositions.set(slotIndexes.length);
    }

    int getEntryCount() {
        return slotIndexes.length;
    }

    byte[] copyKey(int position) {
        return selection.log().copyKey(selection.getField(getSlotIndex(position), EntryBuffer.KEY_ADDRESS));
    }

    @Override
    public boolean deletesWorkspace(byte[] workspaceKey) {
        int position = findPosition(workspaceKey);
        return position < slotIndexes.length && Arrays.equals(copyKey(position), workspaceKey);
    }

    @Override
    public EntryCursor openCursor() {
        return openCursor(BufferedDocuments::copyItem);
    }

    EntryCursor openCursor(BiFunction<BufferedDocuments, Integer, byte[]> readItem) {
        return new EntryCursor() {
            private int position;
            private byte @Nullable [] key;

            @Override
            public void seek(byte[] targetKey) {
                moveToPosition(findPosition(targetKey));
            }

            @Override
            public byte @Nullable [] getKey() {
                return key;
            }

            @Override
            public DocumentEntry takeEntry() {
                moveToPosition(position + 1);
                return new BufferedDocuments(selection.selectOneSlot(getSlotIndex(position - 1)))
                        .decodeEntry(0, readItem);
            }

            private void moveToPosition(int newPosition) {
                position = newPosition;
                key = position < slotIndexes.length ? copyKey(position) : null;
            }
        };
    }

    /** Returns the position of the first key that is not below {@code key}. It bisects at final positions. */
    private synchronized int findPosition(byte[] key) {
        int start = 0;
        for (int end = slotIndexes.length; start < end; ) {
            int pivot = finalPositions.nextSetBit((start + end) >>> 1);
            pivot = pivot < end ? pivot : finalPositions.previousSetBit(end - 1);
            if (pivot < start) {
                pivot = partitionRange(start, end);
                finalPositions.set(pivot);
            }
            if (Arrays.compareUnsigned(copyKey(pivot), key) < 0) {
                start = pivot + 1;
            } else {
                end = pivot;
            }
        }
        return start;
    }

    private synchronized int getSlotIndex(int position) {
        while (!finalPositions.get(position)) {
            int start = finalPositions.previousSetBit(position) + 1;
            int end = finalPositions.nextSetBit(position);
            if (end - start <= MAX_SORTED_RANGE_SIZE) {
                IntArrays.quickSort(slotIndexes, start, end, selection::compareSlots);
                finalPositions.set(start, end);
            } else {
                finalPositions.set(partitionRange(start, end));
            }
        }
        return slotIndexes[position];
    }

    /** Returns the final position of the range's middle slot. */
    private int partitionRange(int start, int end) {
        IntArrays.swap(slotIndexes, (start + end) >>> 1, end - 1);
        int lowerEnd = start;
        for (int position = start; position < end - 1; position++) {
            if (selection.compareSlots(slotIndexes[position], slotIndexes[end - 1]) < 0) {
                IntArrays.swap(slotIndexes, position, lowerEnd++);
            }
        }
        IntArrays.swap(slotIndexes, lowerEnd, end - 1);
        return lowerEnd;
    }
}
