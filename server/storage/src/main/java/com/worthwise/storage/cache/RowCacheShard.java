package com.worthwise.storage.cache;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A part of a {@link RowCache}. Thread-safe. It appends records to one of up to 16 slabs, and finds them through a set-associative
 * index, so a hit touches two memory locations. A record holds the two hashes of a {@link RowKey} in place of the key.
 *
 * <p>It evicts by the CLOCK algorithm. A hit increments a record's use count. When no slab has room, the next one
 * in turn is compacted: the records without uses are evicted, and the others lose one use.
 *
 * <pre>
 * record = hash (8 bytes) | secret hash (8 bytes) | sizes (4 bytes) | value | padding
 * sizes  = value length (23 bits) | padding length (8 bits) | absent (1 bit)
 * slot   = tag (7 bits) | use count (2 bits) | 1 + position (23 bits), or 0 if it is empty
 * </pre>
 *
 * A position is a slab index (4 bits) and an offset in units of 4 bytes.
 */
final class RowCacheShard {
    private static final int SLAB_COUNT = 16;
    private static final int OFFSET_BITS = 19;
    private static final int RECORD_ALIGNMENT = 4;
    static final int MAX_BYTES = (SLAB_COUNT * RECORD_ALIGNMENT) << OFFSET_BITS;

    private static final int SECRET_HASH_OFFSET = Long.BYTES;
    private static final int SIZES_OFFSET = SECRET_HASH_OFFSET + Long.BYTES;
    private static final int HEADER_BYTES = SIZES_OFFSET + Integer.BYTES;
    private static final int VALUE_LENGTH_SHIFT = 9;
    private static final int MAX_PADDING_BYTES = 255;

    private static final int CACHE_LINE_BYTES = 64;
    private static final int SET_BYTES = CACHE_LINE_BYTES;
    private static final int ONE_USE = SLAB_COUNT << OFFSET_BITS;
    private static final int USE_COUNT_MASK = 3 * ONE_USE;
    private static final int TAG_MASK = -4 * ONE_USE;

    private static final int ADMISSION_INTERVAL = 8;
    private static final int MIN_FREE_SLAB_DIVISOR = 8;

    /** Bounds the time for which one insertion holds the lock. If these slabs have no room, the value is not cached. */
    private static final int MAX_COMPACTED_SLAB_COUNT = 2;

    /** Not a monitor: with compact object headers, one that was ever contended costs a table lookup each time. */
    private final ReentrantLock lock = new ReentrantLock();

    private final AtomicReferenceArray<@Nullable ByteBuffer> slabs = new AtomicReferenceArray<>(SLAB_COUNT);
    private final int[] slabEndOffsets = new int[SLAB_COUNT];

    /** The size of the records that have a slot. */
    private final int[] slabLiveBytes = new int[SLAB_COUNT];

    private final IntFunction<ByteBuffer> slabAllocator;
    private final int slabBytes;
    private final int setCount;
    private volatile ByteBuffer slots = ByteBuffer.allocate(0);
    private volatile int maxSlabCount = SLAB_COUNT;

    /** The later slabs are empty, and take no memory. */
    private volatile int usedSlabCount = 1;

    private int appendSlabIndex;

    private int evictionSlabIndex;
    private boolean full;
    private int offerCount;

    /** {@code capacityBytes} is at most {@link #MAX_BYTES}. */
    RowCacheShard(int capacityBytes, int minMeanRecordBytes, IntFunction<ByteBuffer> slabAllocator) {
        this.slabAllocator = slabAllocator;
        int slotCount = capacityBytes / (minMeanRecordBytes + Integer.BYTES);
        setCount = 1 + slotCount * Integer.BYTES / SET_BYTES;
        slabBytes = (Math.max(0, capacityBytes - setCount * SET_BYTES) / SLAB_COUNT) & -RECORD_ALIGNMENT;
    }

    /** Reads without the lock, so the result means nothing. */
    int touchSet(long hash) {
        ByteBuffer index = slots;
        return index.capacity() == 0 ? 0 : index.getInt(getSetOffset(hash));
    }

    /** Reads without the lock, so the result means nothing. */
    int touchRecord(long hash) {
        ByteBuffer index = slots;
        int setOffset = getSetOffset(hash);
        for (int slotOffset = setOffset;
                slotOffset < Math.min(index.capacity(), setOffset + SET_BYTES);
                slotOffset += Integer.BYTES) {
            int slot = index.getInt(slotOffset);
            ByteBuffer slab = hasTag(slot, hash) ? slabs.getAcquire(getSlabIndex(slot)) : null;
            if (slab != null) {
                int offset = getOffset(slot);
                return slab.get(offset) + slab.get(Math.min(offset + CACHE_LINE_BYTES, slabBytes - 1));
            }
        }
        return 0;
    }

    /** Returns a copy of the value, {@link RowCache#ABSENT}, or null if the row is not cached. */
    byte @Nullable [] findValue(long hash, RowKey key) {
        lock.lock();
        try {
            int slotOffset = findSlot(hash, key);
            if (slotOffset < 0) {
                return null;
            }
            int slot = slots.getInt(slotOffset);
            if ((slot & USE_COUNT_MASK) != USE_COUNT_MASK) {
                slots.putInt(slotOffset, slot + ONE_USE);
            }
            ByteBuffer slab = getSlab(slot);
            int sizes = slab.getInt(getOffset(slot) + SIZES_OFFSET);
            byte[] value = (sizes & 1) != 0 ? RowCache.ABSENT : new byte[sizes >>> VALUE_LENGTH_SHIFT];
            slab.get(getOffset(slot) + HEADER_BYTES, value);
            return value;
        } finally {
            lock.unlock();
        }
    }

    /** Runs without the lock, because a race changes only which value is admitted. */
    boolean admitsValue() {
        return !full || ++offerCount % ADMISSION_INTERVAL == 0;
    }

    /** Afterwards, the shard has {@code value} or nothing for {@code key}. Unless it {@code addsRow}, it only replaces a value. */
    void storeValue(long hash, RowKey key, byte[] value, boolean addsRow) {
        lock.lock();
        try {
            int slotOffset = findSlot(hash, key);
            if (slotOffset >= 0) {
                int slot = slots.getInt(slotOffset);
                int paddingBytes = getRecordBytes(getSlab(slot), getOffset(slot)) - HEADER_BYTES - value.length;
                if (paddingBytes >= 0 && paddingBytes <= MAX_PADDING_BYTES) {
                    writeValue(getSlab(slot), getOffset(slot), value, paddingBytes);
                } else {
                    clearSlot(slotOffset);
                    tryAppendRecord(hash, key, value, slot & USE_COUNT_MASK);
                }
            } else if (addsRow) {
                tryAppendRecord(hash, key, value, 0);
            }
        } finally {
            lock.unlock();
        }
    }

    long getUsedBytes() {
        return (long) setCount * SET_BYTES + (long) usedSlabCount * slabBytes;
    }

    /** Evicts the records of the slabs beyond {@code maxBytes} and releases their memory. One slab always remains. Not for concurrent calls. */
    void limitUsedBytes(long maxBytes) {
        int slabCount = Math.clamp((maxBytes - (long) setCount * SET_BYTES) / Math.max(1, slabBytes), 1, SLAB_COUNT);
        if (slabCount == maxSlabCount) {
            return;
        }
        lock.lock();
        try {
            maxSlabCount = slabCount;
            for (int slotOffset = 0;
                    usedSlabCount > slabCount && slotOffset < slots.capacity();
                    slotOffset += Integer.BYTES) {
                int slot = slots.getInt(slotOffset);
                if (slot != 0 && getSlabIndex(slot) >= slabCount) {
                    slots.putInt(slotOffset, 0);
                }
            }
            for (int slabIndex = slabCount; slabIndex < usedSlabCount; slabIndex++) {
                slabEndOffsets[slabIndex] = 0;
                slabLiveBytes[slabIndex] = 0;
                SlabPages.releasePages(slabs.get(slabIndex));
            }
            usedSlabCount = Math.min(usedSlabCount, slabCount);
            appendSlabIndex %= usedSlabCount;
            evictionSlabIndex %= usedSlabCount;
        } finally {
            lock.unlock();
        }
    }

    void clearRows() {
        lock.lock();
        try {
            for (int slotOffset = 0; slotOffset < slots.capacity(); slotOffset += Integer.BYTES) {
                slots.putInt(slotOffset, 0);
            }
            Arrays.fill(slabEndOffsets, 0);
            Arrays.fill(slabLiveBytes, 0);
            full = false;
        } finally {
            lock.unlock();
        }
    }

    private int findSlot(long hash, RowKey key) {
        ByteBuffer index = slots;
        int setOffset = getSetOffset(hash);
        for (int slotOffset = setOffset;
                slotOffset < Math.min(index.capacity(), setOffset + SET_BYTES);
                slotOffset += Integer.BYTES) {
            int slot = index.getInt(slotOffset);
            if (hasTag(slot, hash)
                    && getSlab(slot).getLong(getOffset(slot)) == hash
                    && getSlab(slot).getLong(getOffset(slot) + SECRET_HASH_OFFSET) == key.getSecretHash()) {
                return slotOffset;
            }
        }
        return -1;
    }

    private void tryAppendRecord(long hash, RowKey key, byte[] value, int useBits) {
        int paddingBytes = -value.length & (RECORD_ALIGNMENT - 1);
        if (value.length > slabBytes - HEADER_BYTES - paddingBytes) {
            return;
        }
        int recordBytes = HEADER_BYTES + value.length + paddingBytes;
        for (int count = 0; slabEndOffsets[appendSlabIndex] + recordBytes > slabBytes; count++) {
            if (count == MAX_COMPACTED_SLAB_COUNT) {
                return;
            }
            selectAppendSlab(recordBytes);
        }
        if (slots.capacity() == 0) {
            slots = slabAllocator.apply(setCount * SET_BYTES);
        }
        if (slabs.get(appendSlabIndex) == null) {
            slabs.set(appendSlabIndex, slabAllocator.apply(slabBytes));
        }
        int offset = slabEndOffsets[appendSlabIndex];
        int slot = computeTag(hash) | useBits | encodePosition(appendSlabIndex, offset);
        ByteBuffer slab = getSlab(slot).putLong(offset, hash).putLong(offset + SECRET_HASH_OFFSET, key.getSecretHash());
        writeValue(slab, offset, value, paddingBytes);
        slots.putInt(clearLeastUsedSlot(hash), slot);
        slabEndOffsets[appendSlabIndex] += recordBytes;
        slabLiveBytes[appendSlabIndex] += recordBytes;
    }

    /** Compacts the slab with the most room. If that is little, it adds a slab, or else evicts from the next one in turn. */
    private void selectAppendSlab(int recordBytes) {
        for (int slabIndex = 0; slabIndex < usedSlabCount; slabIndex++) {
            if (slabLiveBytes[slabIndex] < slabLiveBytes[appendSlabIndex]) {
                appendSlabIndex = slabIndex;
            }
        }
        full = slabBytes - slabLiveBytes[appendSlabIndex] < Math.max(recordBytes, slabBytes / MIN_FREE_SLAB_DIVISOR);
        if (full && usedSlabCount < maxSlabCount) {
            full = false;
            appendSlabIndex = usedSlabCount;
            usedSlabCount = appendSlabIndex + 1;
        } else if (full) {
            appendSlabIndex = evictionSlabIndex;
            evictionSlabIndex = (evictionSlabIndex + 1) % usedSlabCount;
        }
        compactAppendSlab();
    }

    private void compactAppendSlab() {
        ByteBuffer slab = slabs.get(appendSlabIndex);
        int keptBytes = 0;
        for (int offset = 0, recordBytes;
                slab != null && offset < slabEndOffsets[appendSlabIndex];
                offset += recordBytes) {
            recordBytes = getRecordBytes(slab, offset);
            long hash = slab.getLong(offset);
            int slotOffset = findSlotOfPosition(hash, encodePosition(appendSlabIndex, offset));
            if (slotOffset < 0) {
                continue;
            }
            int useBits = slots.getInt(slotOffset) & USE_COUNT_MASK;
            if (full && useBits == 0) {
                clearSlot(slotOffset);
                continue;
            }
            slab.put(keptBytes, slab, offset, recordBytes);
            slots.putInt(
                    slotOffset,
                    computeTag(hash)
                            | (full ? useBits - ONE_USE : useBits)
                            | encodePosition(appendSlabIndex, keptBytes));
            keptBytes += recordBytes;
        }
        slabEndOffsets[appendSlabIndex] = keptBytes;
    }

    private int findSlotOfPosition(long hash, int encodedPosition) {
        ByteBuffer index = slots;
        int setOffset = getSetOffset(hash);
        for (int slotOffset = setOffset; slotOffset < setOffset + SET_BYTES; slotOffset += Integer.BYTES) {
            if ((index.getInt(slotOffset) & (ONE_USE - 1)) == encodedPosition) {
                return slotOffset;
            }
        }
        return -1;
    }

    /** Returns an empty slot in the set of {@code hash}. If there is none, it evicts a record. */
    private int clearLeastUsedSlot(long hash) {
        ByteBuffer index = slots;
        int setOffset = getSetOffset(hash);
        int selectedOffset = setOffset;
        for (int slotOffset = setOffset; slotOffset < setOffset + SET_BYTES; slotOffset += Integer.BYTES) {
            int slot = index.getInt(slotOffset);
            if (slot == 0) {
                return slotOffset;
            }
            if ((slot & USE_COUNT_MASK) < (index.getInt(selectedOffset) & USE_COUNT_MASK)) {
                selectedOffset = slotOffset;
            }
        }
        clearSlot(selectedOffset);
        return selectedOffset;
    }

    private void clearSlot(int slotOffset) {
        int slot = slots.getInt(slotOffset);
        slabLiveBytes[getSlabIndex(slot)] -= getRecordBytes(getSlab(slot), getOffset(slot));
        slots.putInt(slotOffset, 0);
    }

    private static void writeValue(ByteBuffer slab, int offset, byte[] value, int paddingBytes) {
        int sizes = (value.length << VALUE_LENGTH_SHIFT) | (paddingBytes << 1) | (RowCache.isAbsent(value) ? 1 : 0);
        slab.putInt(offset + SIZES_OFFSET, sizes).put(offset + HEADER_BYTES, value);
    }

    private static int getRecordBytes(ByteBuffer slab, int offset) {
        int sizes = slab.getInt(offset + SIZES_OFFSET);
        return HEADER_BYTES + (sizes >>> VALUE_LENGTH_SHIFT) + ((sizes >>> 1) & MAX_PADDING_BYTES);
    }

    private static int computeTag(long hash) {
        return (int) (hash >>> Integer.SIZE) & TAG_MASK;
    }

    private static boolean hasTag(int slot, long hash) {
        return slot != 0 && (slot & TAG_MASK) == computeTag(hash);
    }

    private int getSetOffset(long hash) {
        return (int) ((Integer.toUnsignedLong((int) hash) * setCount) >>> Integer.SIZE) * SET_BYTES;
    }

    private ByteBuffer getSlab(int slot) {
        return Objects.requireNonNull(slabs.getPlain(getSlabIndex(slot)));
    }

    private static int encodePosition(int slabIndex, int offset) {
        return 1 + ((slabIndex << OFFSET_BITS) | (offset / RECORD_ALIGNMENT));
    }

    private static int getSlabIndex(int slot) {
        return ((slot - 1) >>> OFFSET_BITS) & (SLAB_COUNT - 1);
    }

    private static int getOffset(int slot) {
        return ((slot - 1) & ((1 << OFFSET_BITS) - 1)) * RECORD_ALIGNMENT;
    }
}
