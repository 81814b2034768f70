package com.worthwise.storage.cache;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A set-associative table of blob references outside the Java heap, of 32 bytes each, so that reading a blob seldom needs RocksDB.
 * Thread-safe. It holds the two hashes of a {@link RowKey} in place of the key.
 * A hit moves an entry up by one position in its set, and a new entry of a full set replaces the last.
 *
 * <pre>set = 8 tags (8 bytes each, 0 if the entry is empty) | 8 times: second hash (8 bytes) | reference (16 bytes)</pre>
 */
final class ReferenceCache implements TableCache {
    private static final int VALUE_BYTES = 16;
    private static final int WAY_COUNT = 8;
    private static final int ENTRY_BYTES = Long.BYTES + VALUE_BYTES;
    private static final int TAGS_BYTES = WAY_COUNT * Long.BYTES;
    private static final int SET_BYTES = TAGS_BYTES + WAY_COUNT * ENTRY_BYTES;
    private static final int MIN_SHARD_COUNT = 16;
    private static final int MAX_SHARD_BYTES = 256 << 20;

    /** In place of the address of a reference, which is never negative. */
    private static final long ABSENT_ADDRESS = -1;

    private final Shard[] shards;
    private final int setCount;
    private final IntFunction<ByteBuffer> slabAllocator;

    @SuppressWarnings("unused") // Written only, see prefetchRows.
    private int prefetchSink;

    private static final class Shard {
        final ReentrantLock lock = new ReentrantLock();

        /** It is allocated on first use, which a node without a text store never makes. */
        volatile ByteBuffer sets = ByteBuffer.allocate(0);
    }

    ReferenceCache(long capacityBytes, IntFunction<ByteBuffer> slabAllocator) {
        this.slabAllocator = slabAllocator;
        shards = new Shard[(int) Math.max(MIN_SHARD_COUNT, Math.ceilDiv(capacityBytes, MAX_SHARD_BYTES))];
        Arrays.setAll(shards, _ -> new Shard());
        setCount = (int) Math.max(1, capacityBytes / shards.length / SET_BYTES);
    }

    @Override
    public byte @Nullable [] findValue(long namespace, RowKey key) {
        long tag = computeTag(namespace, key);
        long secretHash = key.getSecretHash();
        Shard shard = getShard(tag);
        shard.lock.lock();
        try {
            ByteBuffer sets = shard.sets;
            int setOffset = getSetOffset(tag);
            int way = sets.capacity() == 0 ? -1 : findWay(sets, setOffset, tag);
            if (way < 0 || sets.getLong(getEntryOffset(setOffset, way)) != secretHash) {
                return null;
            }
            int valueOffset = getEntryOffset(setOffset, way) + Long.BYTES;
            byte[] value = sets.getLong(valueOffset) == ABSENT_ADDRESS ? RowCache.ABSENT : new byte[VALUE_BYTES];
            sets.get(valueOffset, value);
            if (way > 0) {
                swapLongs(sets, setOffset + way * Long.BYTES, Long.BYTES, Long.BYTES);
                swapLongs(sets, getEntryOffset(setOffset, way), ENTRY_BYTES, ENTRY_BYTES);
            }
            return value;
        } finally {
            shard.lock.unlock();
        }
    }

    @Override
    public void putValue(long namespace, RowKey key, byte[] value) {
        storeValue(namespace, key, value, true);
    }

    @Override
    public void offerValue(long namespace, RowKey key, byte[] value) {
        storeValue(namespace, key, value, true);
    }

    @Override
    public void updateValue(long namespace, RowKey key, byte[] value) {
        storeValue(namespace, key, value, false);
    }

    /** Adds {@code value} if its set has room, and returns false otherwise. */
    boolean tryAddValue(long namespace, RowKey key, byte[] value) {
        return storeValue(namespace, key, value, false);
    }

    @Override
    public void prefetchRows(long namespace, RowKey[] keys) {
        long sum = 0;
        for (RowKey key : keys) {
            long tag = computeTag(namespace, key);
            ByteBuffer sets = getShard(tag).sets;
            for (int offset = 0; offset < SET_BYTES && sets.capacity() > 0; offset += TAGS_BYTES) {
                sum += sets.getLong(getSetOffset(tag) + offset);
            }
        }
        // A store that practically never runs, but keeps the compiler from removing the loads.
        if (sum == Long.MIN_VALUE) {
            prefetchSink++;
        }
    }

    void clearRows() {
        for (Shard shard : shards) {
            shard.lock.lock();
            try {
                for (int offset = 0; offset < shard.sets.capacity(); offset += Long.BYTES) {
                    shard.sets.putLong(offset, 0);
                }
            } finally {
                shard.lock.unlock();
            }
        }
    }

    /** Unless it {@code evicts}, it needs a free entry, and stores no absence. It always removes an earlier value. */
    private boolean storeValue(long namespace, RowKey key, byte[] value, boolean evicts) {
        long tag = computeTag(namespace, key);
        long secretHash = key.getSecretHash();
        Shard shard = getShard(tag);
        shard.lock.lock();
        try {
            if (shard.sets.capacity() == 0) {
                shard.sets = slabAllocator.apply(setCount * SET_BYTES);
            }
            ByteBuffer sets = shard.sets;
            int setOffset = getSetOffset(tag);
            int way = findWay(sets, setOffset, tag);
            if (way >= 0) {
                sets.putLong(setOffset + way * Long.BYTES, 0);
            } else {
                way = findWay(sets, setOffset, 0);
            }
            boolean storable = value.length == VALUE_BYTES || (evicts && RowCache.isAbsent(value));
            if (!storable || (way < 0 && !evicts)) {
                return false;
            }
            way = way < 0 ? WAY_COUNT - 1 : way;
            int entryOffset = getEntryOffset(setOffset, way);
            sets.putLong(setOffset + way * Long.BYTES, tag)
                    .putLong(entryOffset, secretHash)
                    .putLong(entryOffset + Long.BYTES, ABSENT_ADDRESS)
                    .put(entryOffset + Long.BYTES, value);
            return true;
        } finally {
            shard.lock.unlock();
        }
    }

    private static int findWay(ByteBuffer sets, int setOffset, long tag) {
        for (int way = 0; way < WAY_COUNT; way++) {
            if (sets.getLong(setOffset + way * Long.BYTES) == tag) {
                return way;
            }
        }
        return -1;
    }

    /** Exchanges {@code byteCount} bytes at {@code offset} with those that are {@code distance} before them. */
    private static void swapLongs(ByteBuffer sets, int offset, int distance, int byteCount) {
        for (int index = offset; index < offset + byteCount; index += Long.BYTES) {
            long earlier = sets.getLong(index - distance);
            sets.putLong(index - distance, sets.getLong(index)).putLong(index, earlier);
        }
    }

    /** The tags of one key differ between all namespaces. */
    private static long computeTag(long namespace, RowKey key) {
        return RowCache.computeHash(namespace << 1, key) | 1;
    }

    private Shard getShard(long tag) {
        return shards[(int) (((tag >>> Integer.SIZE) * shards.length) >>> Integer.SIZE)];
    }

    private int getSetOffset(long tag) {
        return (int) ((Integer.toUnsignedLong((int) tag) * setCount) >>> Integer.SIZE) * SET_BYTES;
    }

    private static int getEntryOffset(int setOffset, int way) {
        return setOffset + TAGS_BYTES + way * ENTRY_BYTES;
    }
}
