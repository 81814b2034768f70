package com.worthwise.vector.search;

import com.worthwise.index.NativeMemory;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.ref.Cleaner;
import java.util.ArrayList;
import java.util.List;

/**
 * A record of 64-bit fields for each document ID, and a hash table from field 0 to the ID, both outside the heap. IDs are
 * positive and dense. Reads may run concurrently with each other only.
 */
final class DocumentTable implements AutoCloseable {
    private static final int RECORDS_PER_PAGE = 512;
    private static final int INITIAL_SLOT_COUNT = 64;
    private static final Cleaner CLEANER = Cleaner.create();

    private final int fieldCount;

    /** The slots of the hash table, which is at most a quarter full, and then the pages of records. */
    private final List<MemorySegment> allocations = new ArrayList<>();

    private final Cleaner.Cleanable cleanable;
    private int slotMask = INITIAL_SLOT_COUNT - 1;
    private int keyCount;

    DocumentTable(int fieldCount) {
        this.fieldCount = fieldCount;
        allocations.add(allocateZeros((long) INITIAL_SLOT_COUNT * Integer.BYTES));
        // A simulated node that is killed closes nothing.
        List<MemorySegment> remainingAllocations = allocations;
        cleanable = CLEANER.register(this, () -> {
            remainingAllocations.forEach(NativeMemory::freeBytes);
            remainingAllocations.clear();
        });
    }

    long getNativeBytes() {
        return (slotMask + 1L) * Integer.BYTES + (allocations.size() - 1) * getPageBytes();
    }

    long getField(int documentId, int field) {
        return allocations
                .get(1 + documentId / RECORDS_PER_PAGE)
                .getAtIndex(ValueLayout.JAVA_LONG, (long) (documentId % RECORDS_PER_PAGE) * fieldCount + field);
    }

    /** {@code documentId} must not be in the hash table. */
    void setFields(int documentId, long... fields) {
        while (allocations.size() < 2 + documentId / RECORDS_PER_PAGE) {
            allocations.add(allocateZeros(getPageBytes()));
        }
        MemorySegment.copy(
                fields,
                0,
                allocations.get(1 + documentId / RECORDS_PER_PAGE),
                ValueLayout.JAVA_LONG,
                (long) (documentId % RECORDS_PER_PAGE) * fieldCount * Long.BYTES,
                fieldCount);
    }

    /** Returns the ID in the hash table whose field 0 is {@code key}, or 0. */
    int findId(long key) {
        return getSlot(findSlot(key));
    }

    /** The same for each of {@code keys}. Each step is a loop of its own, so that the cache misses of many keys overlap. */
    int[] findIds(long[] keys) {
        int[] documentIds = new int[keys.length];
        for (int index = 0; index < keys.length; index++) {
            documentIds[index] = getSlot(computeFirstSlot(keys[index]));
        }
        long[] foundKeys = new long[keys.length];
        for (int index = 0; index < keys.length && keyCount > 0; index++) {
            foundKeys[index] = getField(documentIds[index], 0);
        }
        for (int index = 0; index < keys.length; index++) {
            if (foundKeys[index] != keys[index]) {
                documentIds[index] = findId(keys[index]);
            }
        }
        return documentIds;
    }

    /** Adds {@code documentId} to the hash table, or returns false if another ID has its key. */
    boolean addKey(int documentId) {
        int slot = findSlot(getField(documentId, 0));
        if (getSlot(slot) != 0) {
            return false;
        }
        setSlot(slot, documentId);
        if (++keyCount > slotMask / 4) {
            growSlots();
        }
        return true;
    }

    /** Removes {@code documentId} from the hash table, or returns false if it is not there. */
    boolean removeKey(int documentId) {
        int freeSlot = findSlot(getField(documentId, 0));
        if (getSlot(freeSlot) != documentId) {
            return false;
        }
        for (int slot = (freeSlot + 1) & slotMask; getSlot(slot) != 0; slot = (slot + 1) & slotMask) {
            int probeLength = (slot - computeFirstSlot(getField(getSlot(slot), 0))) & slotMask;
            if (probeLength >= ((slot - freeSlot) & slotMask)) {
                setSlot(freeSlot, getSlot(slot));
                freeSlot = slot;
            }
        }
        setSlot(freeSlot, 0);
        keyCount--;
        return true;
    }

    @Override
    public void close() {
        cleanable.clean();
    }

    private void growSlots() {
        MemorySegment previous = allocations.set(0, allocateZeros(2 * (slotMask + 1L) * Integer.BYTES));
        slotMask = 2 * slotMask + 1;
        for (int slot = 0; slot <= slotMask / 2; slot++) {
            int documentId = previous.getAtIndex(ValueLayout.JAVA_INT, slot);
            if (documentId != 0) {
                setSlot(findSlot(getField(documentId, 0)), documentId);
            }
        }
        NativeMemory.freeBytes(previous);
    }

    /** Returns the slot with {@code key}, or the free one that would take it. */
    private int findSlot(long key) {
        int slot = computeFirstSlot(key);
        for (int documentId; (documentId = getSlot(slot)) != 0 && getField(documentId, 0) != key; ) {
            slot = (slot + 1) & slotMask;
        }
        return slot;
    }

    private int computeFirstSlot(long key) {
        return (int) HashCommon.mix(key) & slotMask;
    }

    private int getSlot(int slot) {
        return allocations.getFirst().getAtIndex(ValueLayout.JAVA_INT, slot);
    }

    private void setSlot(int slot, int documentId) {
        allocations.getFirst().setAtIndex(ValueLayout.JAVA_INT, slot, documentId);
    }

    private long getPageBytes() {
        return (long) RECORDS_PER_PAGE * fieldCount * Long.BYTES;
    }

    private static MemorySegment allocateZeros(long sizeBytes) {
        MemorySegment memory = NativeMemory.allocateBytes(sizeBytes);
        if (memory == null) {
            throw new OutOfMemoryError("cannot allocate a document table: sizeBytes=" + sizeBytes);
        }
        return memory.fill((byte) 0);
    }
}
