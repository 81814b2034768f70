package com.worthwise.storage.cache;

import com.worthwise.runtime.memory.MemoryGovernor;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A cache of rows outside the Java heap, for all databases of a node. Thread-safe. A namespace separates the tables.
 * It divides the rows among {@link RowCacheShard}s by their hash, and the garbage collector never copies a row. The
 * memory is allocated on demand, and only borrowed memory is ever released.
 */
final class RowCache implements TableCache, MemoryGovernor.Borrower {
    /** Stands for a row that is known not to exist. An empty value is another array. */
    static final byte[] ABSENT = new byte[0];

    private static final int PREFERRED_SHARD_COUNT = 16;
    private static final long MIN_SHARD_BYTES = 16 << 20;
    private static final long NAMESPACE_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RowCacheShard[] shards;
    private final long ownBytes;

    @SuppressWarnings("unused") // Written only, see prefetchRows.
    private int prefetchSink;

    /** {@code ownBytes} includes the index, which has a slot for each {@code minMeanRecordBytes}. */
    RowCache(long ownBytes, long maxBorrowedBytes, int minMeanRecordBytes, IntFunction<ByteBuffer> slabAllocator) {
        this.ownBytes = ownBytes;
        long capacityBytes = ownBytes + maxBorrowedBytes;
        long shardCount = Math.max(
                Math.clamp(capacityBytes / MIN_SHARD_BYTES, 1, PREFERRED_SHARD_COUNT),
                Math.ceilDiv(capacityBytes, RowCacheShard.MAX_BYTES));
        shards = new RowCacheShard[(int) shardCount];
        Arrays.setAll(
                shards,
                _ -> new RowCacheShard(
                        (int) (capacityBytes / shardCount),
                        minMeanRecordBytes,
                        sizeBytes -> slabAllocator.apply(sizeBytes).order(ByteOrder.nativeOrder())));
        limitBorrowedBytes(0);
    }

    @SuppressWarnings("ReferenceEquality") // ABSENT is a sentinel.
    static boolean isAbsent(byte @Nullable [] value) {
        return value == ABSENT;
    }

    /** Returns a copy of the value, {@link #ABSENT}, or null if the row is not cached. */
    @Override
    public byte @Nullable [] findValue(long namespace, RowKey key) {
        long hash = computeHash(namespace, key);
        return getShard(hash).findValue(hash, key);
    }

    /** Adds or replaces the value of {@code key}, which can be {@link #ABSENT}. */
    @Override
    public void putValue(long namespace, RowKey key, byte[] value) {
        long hash = computeHash(namespace, key);
        getShard(hash).storeValue(hash, key, value, true);
    }

    /** Replaces the value of {@code key} if it is cached. */
    @Override
    public void updateValue(long namespace, RowKey key, byte[] value) {
        long hash = computeHash(namespace, key);
        getShard(hash).storeValue(hash, key, value, false);
    }

    /** Like {@link #putValue}, but a full cache admits few values, so that those which are read once seldom displace frequent ones. */
    @Override
    public void offerValue(long namespace, RowKey key, byte[] value) {
        if (getShard(computeHash(namespace, key)).admitsValue()) {
            putValue(namespace, key, value);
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

    @Override
    public long getBorrowedBytes() {
        return Math.max(
                0, Arrays.stream(shards).mapToLong(RowCacheShard::getUsedBytes).sum() - ownBytes);
    }

    @Override
    public void limitBorrowedBytes(long maxBytes) {
        for (RowCacheShard shard : shards) {
            shard.limitUsedBytes((ownBytes + maxBytes) / shards.length);
        }
    }

    void clearRows() {
        Arrays.stream(shards).forEach(RowCacheShard::clearRows);
    }

    /** The hashes of one key differ between all namespaces. */
    static long computeHash(long namespace, RowKey key) {
        return key.hash + namespace * NAMESPACE_MULTIPLIER;
    }

    private RowCacheShard getShard(long hash) {
        return shards[(int) (((long) (char) (hash >>> Integer.SIZE) * shards.length) >>> Character.SIZE)];
    }
}
