package com.worthwise.storage.cache;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of rows outside the Java heap, for all databases of a node. Thread-safe. A namespace separates the tables.
 * Each shard appends records to a ring buffer and finds them through a set-associative index, so a hit touches two
 * memory locations and the garbage collector never copies a row. The memory is allocated on demand and lives as long as
 * the process.
 *
 * <pre>record = namespace (8 bytes) | key length (4 bytes) | value length, or -1 if absent (4 bytes) | key | value</pre>
 */
final class RowCache implements TableCache {
    /** Stands for a row that is known not to exist. An empty value is another array. */
    static final byte[] ABSENT = new byte[0];

    private static final int ADMISSION_INTERVAL = 8;
    private static final int START_LAP_COUNT = 2;
    private static final int MAX_SHARD_COUNT = 16;
    private static final long MIN_SHARD_BYTES = 4 << 20;
    private static final int MIN_SLAB_COUNT = 16;
    private static final int CACHE_LINE_BYTES = 64;
    private static final int MAX_SLAB_BYTES = 4 << 20;
    private static final int SLOTS_PER_SET = 8;
    private static final int KEY_LENGTH_OFFSET = Long.BYTES;
    private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Integer.BYTES;
    private static final int HEADER_BYTES = VALUE_LENGTH_OFFSET + Integer.BYTES;
    /** An index slot holds the record's position in its low bits and a part of the hash in the others. */
    private static final long POSITION_MASK = (1L << 54) - 1;

    private static final long NAMESPACE_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final Shard[] shards;

    @SuppressWarnings("unused") // Written only, see prefetchRows.
    private int prefetchSink;

    /** {@code capacityBytes} includes the index, which has 8 bytes for each {@code minMeanRecordBytes}. */
    RowCache(long capacityBytes, int minMeanRecordBytes, IntFunction<ByteBuffer> slabAllocator) {
        shards = new Shard[Math.clamp(capacityBytes / MIN_SHARD_BYTES, 1, MAX_SHARD_COUNT)];
        long recordBytes = capacityBytes / (minMeanRecordBytes + Long.BYTES) * minMeanRecordBytes;
        Arrays.setAll(shards, _ -> new Shard(recordBytes / shards.length, minMeanRecordBytes, slabAllocator));
    }

    @SuppressWarnings("ReferenceEquality") // ABSENT is a sentinel.
    static boolean isAbsent(byte @Nullable [] value) {
        return value == ABSENT;
    }

    /** Returns a copy of the value, {@link #ABSENT}, or null if the row is not cached. */
    @Override
    public byte @Nullable [] findValue(long namespace, RowKey key) {
        long hash = computeHash(namespace, key);
        Shard shard = getShard(hash);
        shard.lock.lock();
        try {
            return shard.findValue(namespace, key.bytes, hash);
        } finally {
            shard.lock.unlock();
        }
    }

    /** Adds or replaces the value of {@code key}, which can be {@link #ABSENT}. */
    @Override
    public void putValue(long namespace, RowKey key, byte[] value) {
        storeValue(namespace, key, value, true);
    }

    /** Replaces the value of {@code key} if it is cached. */
    @Override
    public void updateValue(long namespace, RowKey key, byte[] value) {
        storeValue(namespace, key, value, false);
    }

    /**
     * Adds a value that was not found. Once the cache is full, only one of {@link #ADMISSION_INTERVAL} calls does, so that
     * values which are read once displace fewer of the frequent ones.
     */
    @Override
    public void offerValue(long namespace, RowKey key, byte[] value) {
        if (getShard(computeHash(namespace, key)).admitsValue()) {
            putValue(namespace, key, value);
        }
    }

    private void storeValue(long namespace, RowKey key, byte[] value, boolean addsRecord) {
        long hash = computeHash(namespace, key);
        Shard shard = getShard(hash);
        shard.lock.lock();
        try {
            shard.storeValue(namespace, key.bytes, hash, value, addsRecord);
        } finally {
            shard.lock.unlock();
        }
    }

    /**
     * Loads the index sets and records of {@code keys} into the processor's cache. The loads of these short loops
     * overlap, whereas those of consecutive lookups wait for each other.
     */
    @Override
    public void prefetchRows(long namespace, RowKey[] keys) {
        long[] hashes = new long[keys.length];
        for (int index = 0; index < keys.length; index++) {
            hashes[index] = computeHash(namespace, keys[index]);
        }
        prefetchRows(hashes, hashes.length);
    }

    /** Prefetches the rows of the first {@code count} results of {@link #computeHash}. */
    void prefetchRows(long[] hashes, int count) {
        if (count < 2) {
            return;
        }
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += getShard(hashes[index]).touchSet(hashes[index]);
        }
        for (int index = 0; index < count; index++) {
            sum += getShard(hashes[index]).touchRecord(hashes[index]);
        }
        // A store that practically never runs, but keeps the compiler from removing the loads.
        if (sum == Long.MIN_VALUE) {
            prefetchSink++;
        }
    }

    static long computeHash(long namespace, RowKey key) {
        return key.hash + namespace * NAMESPACE_MULTIPLIER;
    }

    private Shard getShard(long hash) {
        return shards[((char) (hash >>> Integer.SIZE) * shards.length) >>> Character.SIZE];
    }

    private static final class Shard {
        /** Not a monitor: with compact object headers, one that was ever contended costs a table lookup each time. */
        final ReentrantLock lock = new ReentrantLock();

        private final AtomicReferenceArray<@Nullable ByteBuffer> slabs;
        private final IntFunction<ByteBuffer> slabAllocator;
        private final int slabBytes;
        private final long capacityBytes;
        private final int setCount;
        /** Off the heap, like the slabs, because its size follows theirs. */
        private volatile LongBuffer slots = LongBuffer.allocate(0);

        private byte[] keyBuffer = new byte[128];
        /** Only grows. It starts above the capacity, so that the position 0 of an empty slot counts as overwritten. */
        private long endPosition;

        private int offerCount;

        Shard(long maxBytes, int minMeanRecordBytes, IntFunction<ByteBuffer> slabAllocator) {
            this.slabAllocator = slabAllocator;
            slabBytes = Integer.highestOneBit(Math.clamp(maxBytes / MIN_SLAB_COUNT, HEADER_BYTES, MAX_SLAB_BYTES));
            slabs = new AtomicReferenceArray<>((int) Math.max(1, maxBytes / slabBytes));
            capacityBytes = (long) slabBytes * slabs.length();
            setCount = (int) (1 + capacityBytes / minMeanRecordBytes / SLOTS_PER_SET);
            endPosition = START_LAP_COUNT * capacityBytes;
        }

        /** Reads without the lock, so the result means nothing. */
        long touchSet(long hash) {
            LongBuffer index = slots;
            int firstIndex = getFirstSlotIndex(hash);
            return index.capacity() == 0 ? 0 : index.get(firstIndex) + index.get(firstIndex + SLOTS_PER_SET - 1);
        }

        /** Reads without the lock, so the result means nothing. */
        long touchRecord(long hash) {
            LongBuffer index = slots;
            int firstIndex = getFirstSlotIndex(hash);
            long position = 0;
            for (int slotIndex = 0; slotIndex < SLOTS_PER_SET && index.capacity() > 0; slotIndex++) {
                long slot = index.get(firstIndex + slotIndex);
                position = ((slot ^ hash) & ~POSITION_MASK) == 0 ? slot & POSITION_MASK : position;
            }
            ByteBuffer slab = slabs.getAcquire(getSlabIndex(position));
            int offset = getOffset(position);
            return slab == null ? 0 : slab.get(offset) + slab.get(Math.min(offset + CACHE_LINE_BYTES, slabBytes - 1));
        }

        byte @Nullable [] findValue(long namespace, byte[] key, long hash) {
            int slotIndex = findSlot(namespace, key, hash);
            if (slotIndex < 0) {
                return null;
            }
            long position = slots.get(slotIndex) & POSITION_MASK;
            ByteBuffer slab = getSlab(position);
            int offset = getOffset(position);
            int length = slab.getInt(offset + VALUE_LENGTH_OFFSET);
            byte[] value = length < 0 ? ABSENT : new byte[length];
            slab.get(offset + HEADER_BYTES + key.length, value);
            // A hit in the oldest quarter of the ring renews the record, which approximates LRU eviction.
            if (endPosition - position > capacityBytes - capacityBytes / 4) {
                appendRecord(slotIndex, namespace, key, hash, value);
            }
            return value;
        }

        /** Runs without the lock, because a race changes only which value is admitted. */
        boolean admitsValue() {
            return endPosition < (START_LAP_COUNT + 1) * capacityBytes || ++offerCount % ADMISSION_INTERVAL == 0;
        }

        void storeValue(long namespace, byte[] key, long hash, byte[] value, boolean addsRecord) {
            int slotIndex = findSlot(namespace, key, hash);
            if (slotIndex >= 0) {
                long position = slots.get(slotIndex) & POSITION_MASK;
                ByteBuffer slab = getSlab(position);
                int offset = getOffset(position);
                if (slab.getInt(offset + VALUE_LENGTH_OFFSET) >= value.length) {
                    writeValue(slab, offset, key, value);
                    return;
                }
                slots.put(slotIndex, 0);
            }
            if ((addsRecord || slotIndex >= 0) && (long) HEADER_BYTES + key.length + value.length <= slabBytes) {
                appendRecord(findOldestSlot(hash), namespace, key, hash, value);
            }
        }

        private int findSlot(long namespace, byte[] key, long hash) {
            int firstIndex = getFirstSlotIndex(hash);
            for (int index = firstIndex; index < Math.min(slots.capacity(), firstIndex + SLOTS_PER_SET); index++) {
                long position = slots.get(index) & POSITION_MASK;
                if (((slots.get(index) ^ hash) & ~POSITION_MASK) == 0
                        && endPosition - position <= capacityBytes
                        && matchesKey(position, namespace, key)) {
                    return index;
                }
            }
            return -1;
        }

        private int findOldestSlot(long hash) {
            if (slots.capacity() == 0) {
                slots = slabAllocator
                        .apply(setCount * SLOTS_PER_SET * Long.BYTES)
                        .order(ByteOrder.nativeOrder())
                        .asLongBuffer();
            }
            int firstIndex = getFirstSlotIndex(hash);
            int oldestIndex = firstIndex;
            for (int index = firstIndex + 1; index < firstIndex + SLOTS_PER_SET; index++) {
                if ((slots.get(index) & POSITION_MASK) < (slots.get(oldestIndex) & POSITION_MASK)) {
                    oldestIndex = index;
                }
            }
            return oldestIndex;
        }

        private boolean matchesKey(long position, long namespace, byte[] key) {
            ByteBuffer slab = getSlab(position);
            int offset = getOffset(position);
            if (slab.getLong(offset) != namespace || slab.getInt(offset + KEY_LENGTH_OFFSET) != key.length) {
                return false;
            }
            if (keyBuffer.length < key.length) {
                keyBuffer = new byte[key.length];
            }
            slab.get(offset + HEADER_BYTES, keyBuffer, 0, key.length);
            return Arrays.equals(keyBuffer, 0, key.length, key, 0, key.length);
        }

        private void appendRecord(int slotIndex, long namespace, byte[] key, long hash, byte[] value) {
            int recordBytes = HEADER_BYTES + key.length + value.length;
            int remainingBytes = slabBytes - getOffset(endPosition);
            long position = recordBytes <= remainingBytes ? endPosition : endPosition + remainingBytes;
            if (slabs.get(getSlabIndex(position)) == null) {
                slabs.set(getSlabIndex(position), slabAllocator.apply(slabBytes).order(ByteOrder.nativeOrder()));
            }
            ByteBuffer slab = getSlab(position);
            int offset = getOffset(position);
            slab.putLong(offset, namespace)
                    .putInt(offset + KEY_LENGTH_OFFSET, key.length)
                    .put(offset + HEADER_BYTES, key);
            writeValue(slab, offset, key, value);
            slots.put(slotIndex, (hash & ~POSITION_MASK) | position);
            endPosition = position + recordBytes;
        }

        private static void writeValue(ByteBuffer slab, int offset, byte[] key, byte[] value) {
            slab.putInt(offset + VALUE_LENGTH_OFFSET, isAbsent(value) ? -1 : value.length)
                    .put(offset + HEADER_BYTES + key.length, value);
        }

        private int getFirstSlotIndex(long hash) {
            return (int) ((Integer.toUnsignedLong((int) hash) * setCount) >>> Integer.SIZE) * SLOTS_PER_SET;
        }

        private ByteBuffer getSlab(long position) {
            return Objects.requireNonNull(slabs.getPlain(getSlabIndex(position)));
        }

        private int getSlabIndex(long position) {
            return (int) ((position >>> Integer.numberOfTrailingZeros(slabBytes)) % slabs.length());
        }

        private int getOffset(long position) {
            return (int) position & (slabBytes - 1);
        }
    }
}
