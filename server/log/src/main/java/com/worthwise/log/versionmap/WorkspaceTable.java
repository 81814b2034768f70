package com.worthwise.log.versionmap;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.LogTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cache of the rows of a partition's workspaces, off the heap, by their whole key. Not thread-safe. Once the budget is used up,
 * it recycles its blocks in turn, and keeps the records of a block that were used since its last turn (the CLOCK algorithm).
 *
 * <pre>record = key length (2 bytes) | used (1 byte) | key | row length, or 0 if unknown (1 byte) | row, padded to 56 bytes</pre>
 */
final class WorkspaceTable {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int MAX_BLOCK_COUNT = Integer.MAX_VALUE / BLOCK_BYTES;

    /** An insertion examines at most this many blocks for room, and then evicts used records too. */
    private static final int MAX_RECYCLED_BLOCK_COUNT = 4;

    private static final int MAX_RETAINED_BYTES = BLOCK_BYTES * 3 / 4;

    private static final int USED_OFFSET = Short.BYTES;
    private static final int KEY_OFFSET = USED_OFFSET + 1;
    private static final int MAX_ROW_BYTES = 56;
    private static final int MIN_SLOT_COUNT = 16;

    private final WorkspaceBudget budget;

    /** The position of a block is the end of its records. */
    private final List<ByteBuffer> blocks = new ArrayList<>();

    /** A hash table with linear probing. Each slot is the address of a record plus one, or 0. */
    private int[] slots = new int[MIN_SLOT_COUNT];

    private int recordCount;
    private int activeBlockIndex;

    WorkspaceTable(WorkspaceBudget budget) {
        this.budget = budget;
    }

    @Nullable
    WorkspaceRow findRow(ByteString key) {
        int address = slots[findSlot(key.asReadOnlyByteBuffer())] - 1;
        if (address < 0) {
            return null;
        }
        markUsed(address);
        ByteBuffer value = getValue(address, key);
        int rowBytes = value.get();
        return rowBytes == 0
                ? null
                : LogTables.parseMessage(WorkspaceRow.parser(), ByteString.copyFrom(value, rowBytes));
    }

    /** An empty {@code row} makes the workspace unknown. Unless it {@code evicts}, a full table omits a new workspace. */
    void putRow(ByteString key, WorkspaceRow row, boolean evicts) {
        ByteBuffer keyBytes = key.asReadOnlyByteBuffer();
        int address = slots[findSlot(keyBytes)] - 1;
        if (address >= 0) {
            markUsed(address);
        } else {
            address = appendRecord(key, evicts);
            if (address < 0) {
                return;
            }
            slots[findSlot(keyBytes)] = address + 1;
        }
        byte[] bytes = row.getSerializedSize() <= MAX_ROW_BYTES ? row.toByteArray() : new byte[0];
        getValue(address, key).put((byte) bytes.length).put(bytes);
        if (2 * recordCount > slots.length) {
            growSlots();
        }
    }

    long getSizeBytes() {
        return getBlockBytes() + (long) slots.length * Integer.BYTES;
    }

    void clear() {
        budget.releaseBytes(getBlockBytes(), getBlockBytes());
        blocks.clear();
        slots = new int[MIN_SLOT_COUNT];
        recordCount = 0;
    }

    private int findSlot(ByteBuffer key) {
        int slot = getHomeSlot(key);
        while (slots[slot] != 0 && getKey(slots[slot] - 1).mismatch(key) >= 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** A key starts with a hash of 8 bytes. The partitions of a node differ in its high half. */
    private int getHomeSlot(ByteBuffer key) {
        return Long.hashCode(key.getLong(key.position())) & (slots.length - 1);
    }

    /** Returns the address of a new record, or -1 if there is no room for it. */
    private int appendRecord(ByteString key, boolean evicts) {
        int recordBytes = getRecordBytes(key.size());
        if (blocks.isEmpty() || blocks.get(activeBlockIndex).remaining() < recordBytes) {
            if (blocks.size() < MAX_BLOCK_COUNT && budget.tryReserveBytes(getBlockBytes(), BLOCK_BYTES)) {
                activeBlockIndex = blocks.size();
                blocks.add(ByteBuffer.allocateDirect(BLOCK_BYTES));
            } else if (evicts && !blocks.isEmpty()) {
                recycleBlock();
            } else {
                return -1;
            }
        }
        ByteBuffer block = blocks.get(activeBlockIndex);
        int offset = block.position();
        key.copyTo(block.putShort((short) key.size()).put((byte) 0));
        block.position(offset + recordBytes);
        recordCount++;
        return activeBlockIndex * BLOCK_BYTES + offset;
    }

    private void recycleBlock() {
        if (blocks.size() > 1 && budget.isOverShare(getBlockBytes())) {
            evictRecords(blocks.size() - 1, 0);
            budget.releaseBytes(getBlockBytes(), BLOCK_BYTES);
            blocks.removeLast();
        }
        int blockCount = 0;
        do {
            activeBlockIndex = (activeBlockIndex + 1) % blocks.size();
            evictRecords(activeBlockIndex, ++blockCount < MAX_RECYCLED_BLOCK_COUNT ? BLOCK_BYTES : MAX_RETAINED_BYTES);
        } while (blocks.get(activeBlockIndex).position() > MAX_RETAINED_BYTES);
    }

    /** Moves used records of up to {@code maxRetainedBytes} to the start of the block, and removes the others. */
    private void evictRecords(int blockIndex, int maxRetainedBytes) {
        ByteBuffer block = blocks.get(blockIndex);
        int retainedBytes = 0;
        for (int offset = 0; offset < block.position(); ) {
            int recordBytes = getRecordBytes(block.getShort(offset));
            int slot = findSlot(getKey(blockIndex * BLOCK_BYTES + offset));
            if (block.get(offset + USED_OFFSET) != 0 && retainedBytes + recordBytes <= maxRetainedBytes) {
                block.put(retainedBytes, block, offset, recordBytes).put(retainedBytes + USED_OFFSET, (byte) 0);
                slots[slot] = blockIndex * BLOCK_BYTES + retainedBytes + 1;
                retainedBytes += recordBytes;
            } else {
                removeSlot(slot);
            }
            offset += recordBytes;
        }
        block.position(retainedBytes);
    }

    /** Empties {@code slot}, and moves back each later entry of its run that a lookup would no longer reach. */
    private void removeSlot(int slot) {
        int mask = slots.length - 1;
        int emptySlot = slot;
        for (int next = (slot + 1) & mask; slots[next] != 0; next = (next + 1) & mask) {
            if (((next - getHomeSlot(getKey(slots[next] - 1))) & mask) >= ((next - emptySlot) & mask)) {
                slots[emptySlot] = slots[next];
                emptySlot = next;
            }
        }
        slots[emptySlot] = 0;
        recordCount--;
    }

    private void growSlots() {
        int[] oldSlots = slots;
        slots = new int[2 * oldSlots.length];
        for (int entry : oldSlots) {
            if (entry != 0) {
                slots[findSlot(getKey(entry - 1))] = entry;
            }
        }
    }

    private void markUsed(int address) {
        blocks.get(address / BLOCK_BYTES).put(address % BLOCK_BYTES + USED_OFFSET, (byte) 1);
    }

    private ByteBuffer getKey(int address) {
        ByteBuffer block = blocks.get(address / BLOCK_BYTES);
        int offset = address % BLOCK_BYTES;
        return block.slice(offset + KEY_OFFSET, block.getShort(offset));
    }

    private ByteBuffer getValue(int address, ByteString key) {
        return blocks.get(address / BLOCK_BYTES)
                .slice(address % BLOCK_BYTES + KEY_OFFSET + key.size(), 1 + MAX_ROW_BYTES);
    }

    private long getBlockBytes() {
        return (long) blocks.size() * BLOCK_BYTES;
    }

    private static int getRecordBytes(int keyBytes) {
        return KEY_OFFSET + keyBytes + 1 + MAX_ROW_BYTES;
    }
}
