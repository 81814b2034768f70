package com.worthwise.storage.cache;

import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest mutation of each row, for all tables of a database. Not thread-safe. Its blocks are outside the heap, and its
 * index is reused, because rows stay here for seconds and the garbage collector would promote them.
 *
 * <pre>
 * record = key length (4 bytes) | value length, or -1 if deleted (4 bytes) | inserted (1 byte) | table index (1 byte) |
 *          key | value
 * </pre>
 */
final class WriteBuffer {
    private static final int VALUE_LENGTH_OFFSET = Integer.BYTES;
    private static final int INSERTED_OFFSET = VALUE_LENGTH_OFFSET + Integer.BYTES;
    private static final int TABLE_OFFSET = INSERTED_OFFSET + 1;
    private static final int KEY_OFFSET = TABLE_OFFSET + 1;
    private static final int INDEX_BYTES_PER_ROW = 3 * Long.BYTES;
    private static final int BLOCK_BITS = 14;
    static final int BLOCK_BYTES = 1 << BLOCK_BITS;
    private static final int MIN_SLOT_COUNT = 64;
    private static final int PREFIX_HASH_BITS = 15;
    private static final long HASH_MASK = -1L << Integer.SIZE;
    private static final int DIGIT_BYTES = 4;
    /** A sort entry holds a digit, the number of key bytes that remain (3 bits), and a row index in these bits. */
    private static final int ROW_INDEX_BITS = 28;

    /** A position is a block number, from 1, and an offset. A larger record has a block of its own. */
    private final List<ByteBuffer> blocks = new ArrayList<>();

    private final List<ByteBuffer> pooledBlocks = new ArrayList<>();

    /** Has the bit {@link #hashPrefix} of every key. */
    private final BitSet prefixes = new BitSet();
    /** A hash table with linear probing. A slot holds a hash in its high half and a position in its low half, or 0. */
    private long[] slots = new long[MIN_SLOT_COUNT];

    private int rowCount;
    private long sizeBytes;

    private final BufferPool blockPool;

    WriteBuffer(BufferPool blockPool) {
        this.blockPool = blockPool;
    }

    /** Removes all rows, and returns the blocks to the pool. It keeps the index unless that was mostly empty. */
    void clearRows() {
        pooledBlocks.forEach(blockPool::releaseBuffer);
        pooledBlocks.clear();
        blocks.clear();
        prefixes.clear();
        if (slots.length > Math.max(MIN_SLOT_COUNT, 16 * rowCount)) {
            slots = new long[Math.max(MIN_SLOT_COUNT, 4 * Integer.highestOneBit(rowCount))];
        } else if (rowCount > 0) {
            Arrays.fill(slots, 0);
        }
        rowCount = 0;
        sizeBytes = 0;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    boolean mayContainPrefix(byte[] keyPrefix) {
        return keyPrefix.length < Long.BYTES || prefixes.get(hashPrefix(keyPrefix));
    }

    /** Returns a copy of the value, {@link RowCache#ABSENT} for a deleted row, or null if the row is not buffered. */
    byte @Nullable [] findValue(int tableIndex, RowKey key) {
        int position = (int) slots[findSlot(tableIndex, key)];
        return position == 0 ? null : copyValue(position);
    }

    /**
     * Stores {@code value}, or a deletion if it is {@link RowCache#ABSENT}.
     *
     * @param inserted true if the row is known to be absent until now
     */
    void putRow(int tableIndex, RowKey key, byte[] value, boolean inserted) {
        int slotIndex = findSlot(tableIndex, key);
        int position = (int) slots[slotIndex];
        if (position == 0) {
            position = appendRecord(tableIndex, key.bytes, value.length, inserted);
            rowCount++;
            sizeBytes += INDEX_BYTES_PER_ROW;
        } else if (value.length > Math.max(0, readInt(position, VALUE_LENGTH_OFFSET))) {
            position = appendRecord(tableIndex, key.bytes, value.length, isInserted(position));
        }
        int offset = getOffset(position);
        getBlock(position)
                .putInt(offset + VALUE_LENGTH_OFFSET, RowCache.isAbsent(value) ? -1 : value.length)
                .put(offset + KEY_OFFSET + key.bytes.length, value);
        slots[slotIndex] = computeHash(tableIndex, key) | Integer.toUnsignedLong(position);
        if (2 * rowCount > slots.length) {
            growSlots();
        }
    }

    /** Returns the mutations in table and key order, without the rows that were inserted and then deleted. */
    WriteBatch createSortedBatch(List<Table> tables) {
        int[] positions = new int[rowCount];
        for (int slotIndex = 0, rowIndex = 0; rowIndex < rowCount; slotIndex++) {
            if (slots[slotIndex] != 0) {
                positions[rowIndex++] = (int) slots[slotIndex];
            }
        }
        long[] entries = new long[positions.length];
        Arrays.setAll(entries, index -> index);
        sortEntries(positions, entries, 0, entries.length, 0);
        WriteBatch batch = new WriteBatch();
        for (long entry : entries) {
            int position = positions[getRowIndex(entry)];
            Table table = tables.get(readTableIndex(position));
            byte[] key = copyKey(position);
            byte[] value = copyValue(position);
            if (!RowCache.isAbsent(value) && isInserted(position)) {
                batch.insert(table, key, value);
            } else if (!RowCache.isAbsent(value)) {
                batch.put(table, key, value);
            } else if (!isInserted(position)) {
                batch.delete(table, key);
            }
        }
        return batch;
    }

    /** A most-significant-digit sort by table index and key, whose first {@code depth} bytes are equal in the range. */
    private void sortEntries(int[] positions, long[] entries, int startIndex, int endIndex, int depth) {
        for (int index = startIndex; index < endIndex; index++) {
            int rowIndex = getRowIndex(entries[index]);
            entries[index] = (readDigit(positions[rowIndex], depth) << ROW_INDEX_BITS) | rowIndex;
        }
        Arrays.sort(entries, startIndex, endIndex);
        int runStart = startIndex;
        for (int index = startIndex + 1; index <= endIndex; index++) {
            if (index == endIndex || (entries[index] ^ entries[runStart]) >> ROW_INDEX_BITS != 0) {
                if (index - runStart > 1) {
                    sortEntries(positions, entries, runStart, index, depth + DIGIT_BYTES);
                }
                runStart = index;
            }
        }
    }

    /** Returns the zero-padded bytes at {@code depth} and their count, so that a key sorts before its extensions. */
    private long readDigit(int position, int depth) {
        ByteBuffer block = getBlock(position);
        int start = getOffset(position) + TABLE_OFFSET + depth;
        int byteCount = Math.min(DIGIT_BYTES, 1 + readInt(position, 0) - depth);
        long digit = 0;
        for (int index = 0; index < DIGIT_BYTES; index++) {
            digit = (digit << Byte.SIZE) | (index < byteCount ? block.get(start + index) & 0xFF : 0);
        }
        return (digit << 3) | byteCount;
    }

    /** Returns the index of the row's slot, or of the empty one where it belongs. */
    private int findSlot(int tableIndex, RowKey key) {
        long hash = computeHash(tableIndex, key);
        int index = getFirstSlotIndex(hash);
        while (slots[index] != 0
                && ((slots[index] & HASH_MASK) != hash || !matchesKey((int) slots[index], tableIndex, key.bytes))) {
            index = (index + 1) & (slots.length - 1);
        }
        return index;
    }

    private boolean matchesKey(int position, int tableIndex, byte[] key) {
        return readTableIndex(position) == tableIndex && Arrays.equals(copyKey(position), key);
    }

    private void growSlots() {
        long[] previousSlots = slots;
        slots = new long[2 * previousSlots.length];
        for (long slot : previousSlots) {
            if (slot != 0) {
                int index = getFirstSlotIndex(slot);
                while (slots[index] != 0) {
                    index = (index + 1) & (slots.length - 1);
                }
                slots[index] = slot;
            }
        }
    }

    private int appendRecord(int tableIndex, byte[] key, int valueLength, boolean inserted) {
        int recordBytes = KEY_OFFSET + key.length + valueLength;
        if (blocks.isEmpty() || blocks.getLast().remaining() < recordBytes) {
            ByteBuffer pooledBlock = recordBytes > BLOCK_BYTES ? null : blockPool.tryAcquireBuffer();
            if (pooledBlock != null) {
                pooledBlocks.add(pooledBlock);
            }
            blocks.add(pooledBlock != null ? pooledBlock : ByteBuffer.allocate(Math.max(recordBytes, BLOCK_BYTES)));
        }
        ByteBuffer block = blocks.getLast();
        int offset = block.position();
        block.putInt(key.length)
                .putInt(valueLength)
                .put((byte) (inserted ? 1 : 0))
                .put((byte) tableIndex)
                .put(key);
        block.position(offset + recordBytes);
        sizeBytes += recordBytes;
        if (key.length >= Long.BYTES) {
            prefixes.set(hashPrefix(key));
        }
        return (blocks.size() << BLOCK_BITS) | offset;
    }

    private byte[] copyKey(int position) {
        return copyBytes(position, KEY_OFFSET, readInt(position, 0));
    }

    private byte[] copyValue(int position) {
        int length = readInt(position, VALUE_LENGTH_OFFSET);
        return length < 0 ? RowCache.ABSENT : copyBytes(position, KEY_OFFSET + readInt(position, 0), length);
    }

    private byte[] copyBytes(int position, int fieldOffset, int length) {
        byte[] bytes = new byte[length];
        getBlock(position).get(getOffset(position) + fieldOffset, bytes);
        return bytes;
    }

    private int readTableIndex(int position) {
        return getBlock(position).get(getOffset(position) + TABLE_OFFSET);
    }

    private boolean isInserted(int position) {
        return getBlock(position).get(getOffset(position) + INSERTED_OFFSET) != 0;
    }

    private int readInt(int position, int fieldOffset) {
        return getBlock(position).getInt(getOffset(position) + fieldOffset);
    }

    private ByteBuffer getBlock(int position) {
        return blocks.get((position >>> BLOCK_BITS) - 1);
    }

    private int getFirstSlotIndex(long hash) {
        return (int) (hash >>> Integer.SIZE) & (slots.length - 1);
    }

    private static int getOffset(int position) {
        return position & ((1 << BLOCK_BITS) - 1);
    }

    private static int getRowIndex(long entry) {
        return (int) entry & ((1 << ROW_INDEX_BITS) - 1);
    }

    /** The rows of one key in different tables get adjacent slots, which share a cache line. */
    private static long computeHash(int tableIndex, RowKey key) {
        return (key.hash + ((long) tableIndex << Integer.SIZE)) & HASH_MASK;
    }

    /** Hashes the first 8 bytes of {@code key}. */
    private static int hashPrefix(byte[] key) {
        return Long.hashCode(ByteBuffer.wrap(key).getLong()) & ((1 << PREFIX_HASH_BITS) - 1);
    }
}
