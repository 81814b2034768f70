package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a partition's workspaces, off the heap, by their whole key. A row that does not fit the node's budget is
 * left out. Not thread-safe, but reads can run concurrently.
 *
 * <pre>record = key length (2 bytes) | key | row length, or 0 if unknown (1 byte) | row, padded to 56 bytes</pre>
 */
final class WorkspaceTable {
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int MAX_BLOCK_COUNT = Integer.MAX_VALUE / BLOCK_BYTES;
    private static final int MAX_ROW_BYTES = 56;
    private static final int MIN_SLOT_COUNT = 16;

    private final AtomicLong freeBytes;
    private final List<ByteBuffer> blocks = new ArrayList<>();
    /** A hash table with linear probing. Each slot is the address of a record plus one, or 0. */
    private int[] slots = new int[MIN_SLOT_COUNT];

    private int recordCount;

    /** {@code freeBytes} is the rest of the budget that the tables of a node share. */
    WorkspaceTable(AtomicLong freeBytes) {
        this.freeBytes = freeBytes;
    }

    @Nullable
    WorkspaceRow findRow(ByteString key) {
        int address = slots[findSlot(key)] - 1;
        if (address < 0) {
            return null;
        }
        ByteBuffer value = getValue(address, key);
        int rowBytes = value.get();
        return rowBytes == 0
                ? null
                : LogTables.parseMessage(WorkspaceRow.parser(), ByteString.copyFrom(value, rowBytes));
    }

    /** An empty {@code row} makes the workspace unknown. */
    void putRow(ByteString key, WorkspaceRow row) {
        int slot = findSlot(key);
        if (slots[slot] == 0) {
            slots[slot] = appendRecord(key) + 1;
        }
        if (slots[slot] != 0) {
            byte[] bytes = row.getSerializedSize() <= MAX_ROW_BYTES ? row.toByteArray() : new byte[0];
            getValue(slots[slot] - 1, key).put((byte) bytes.length).put(bytes);
        }
        if (2 * recordCount > slots.length) {
            growSlots();
        }
    }

    long getSizeBytes() {
        return (long) blocks.size() * BLOCK_BYTES + (long) slots.length * Integer.BYTES;
    }

    void clear() {
        freeBytes.addAndGet((long) blocks.size() * BLOCK_BYTES);
        blocks.clear();
        slots = new int[MIN_SLOT_COUNT];
        recordCount = 0;
    }

    private int findSlot(ByteString key) {
        ByteBuffer keyBytes = key.asReadOnlyByteBuffer();
        int slot = key.hashCode() & (slots.length - 1);
        while (slots[slot] != 0 && getKey(slots[slot] - 1).mismatch(keyBytes) >= 0) {
            slot = (slot + 1) & (slots.length - 1);
        }
        return slot;
    }

    /** Returns the address of a new record, or -1 if the budget is used up. */
    private int appendRecord(ByteString key) {
        int recordBytes = Short.BYTES + key.size() + 1 + MAX_ROW_BYTES;
        if (blocks.isEmpty() || blocks.getLast().remaining() < recordBytes) {
            if (freeBytes.addAndGet(-BLOCK_BYTES) < 0 || blocks.size() == MAX_BLOCK_COUNT) {
                freeBytes.addAndGet(BLOCK_BYTES);
                return -1;
            }
            blocks.add(ByteBuffer.allocateDirect(BLOCK_BYTES));
        }
        ByteBuffer block = blocks.getLast();
        int offset = block.position();
        key.copyTo(block.putShort((short) key.size()));
        block.position(offset + recordBytes);
        recordCount++;
        return (blocks.size() - 1) * BLOCK_BYTES + offset;
    }

    private void growSlots() {
        int[] oldSlots = slots;
        slots = new int[2 * oldSlots.length];
        for (int entry : oldSlots) {
            if (entry != 0) {
                slots[findSlot(ByteString.copyFrom(getKey(entry - 1)))] = entry;
            }
        }
    }

    private ByteBuffer getKey(int address) {
        ByteBuffer block = blocks.get(address / BLOCK_BYTES);
        int offset = address % BLOCK_BYTES;
        return block.slice(offset + Short.BYTES, block.getShort(offset));
    }

    private ByteBuffer getValue(int address, ByteString key) {
        return blocks.get(address / BLOCK_BYTES)
                .slice(address % BLOCK_BYTES + Short.BYTES + key.size(), 1 + MAX_ROW_BYTES);
    }
}
