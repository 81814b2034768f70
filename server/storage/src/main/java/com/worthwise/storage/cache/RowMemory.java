package com.worthwise.storage.cache;

import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.storage.BufferBudget;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The caches and the budget for write-back buffers that all {@link CachingDatabase}s of a node share. */
public final class RowMemory {
    private static final int MIN_MEAN_ROW_BYTES = 128;
    private static final int MIN_MEAN_VALUE_BYTES = 512;
    private static final long FIXED_REFERENCE_BYTES = 26 << 20;
    private static final int BLOB_TAIL_BYTES = 64 << 10;

    private final RowCache rows;
    private final RowCache derivedValues;
    private final ReferenceCache references;
    final BufferBudget writeBackBudget;
    final BufferPool blockPool;
    private final BufferPool blobTailPool;
    private final AtomicLong lastNamespace = new AtomicLong();

    /** Blob references get 26 MiB and an eighth of {@code cacheBytes}, but at most 40%. Derived values get 4%, and rows the rest. The pooled write buffers
     * add 5/4 of {@code writeBackBudget}. */
    public RowMemory(long cacheBytes, BufferBudget writeBackBudget, IntFunction<ByteBuffer> slabAllocator) {
        this(cacheBytes, 0, writeBackBudget, slabAllocator);
    }

    /** The same, with a row cache that can borrow up to {@code maxBorrowedBytes}. */
    public RowMemory(
            long cacheBytes,
            long maxBorrowedBytes,
            BufferBudget writeBackBudget,
            IntFunction<ByteBuffer> slabAllocator) {
        long referenceBytes = Math.min(cacheBytes * 40 / 100, FIXED_REFERENCE_BYTES + cacheBytes / 8);
        long derivedBytes = cacheBytes * 4 / 100;
        rows = new RowCache(
                cacheBytes - referenceBytes - derivedBytes, maxBorrowedBytes, MIN_MEAN_ROW_BYTES, slabAllocator);
        derivedValues = new RowCache(derivedBytes, 0, MIN_MEAN_VALUE_BYTES, slabAllocator);
        references = new ReferenceCache(referenceBytes, slabAllocator);
        this.writeBackBudget = writeBackBudget;
        long writeBackBytes = writeBackBudget.getMaxBytes();
        blockPool = new BufferPool(
                writeBackBytes / WriteBuffer.BLOCK_BYTES, () -> slabAllocator.apply(WriteBuffer.BLOCK_BYTES));
        blobTailPool = new BufferPool(
                Math.ceilDiv(writeBackBytes / 4, BLOB_TAIL_BYTES), () -> slabAllocator.apply(BLOB_TAIL_BYTES));
    }

    /** Returns the buffers in which blob files collect their last values. */
    public BufferPool getBlobTailPool() {
        return blobTailPool;
    }

    public MemoryGovernor.Borrower getMemoryBorrower() {
        return rows;
    }

    /** Evicts everything from the caches. The simulator calls it, so that reads meet the rows that it has damaged. */
    public void clearCaches() {
        rows.clearRows();
        derivedValues.clearRows();
        references.clearRows();
    }

    /** Returns the cache of the tables with small values. */
    RowCache getRowCache() {
        return rows;
    }

    /** Returns the cache of the tables whose values are in blob files, and are read often. */
    ReferenceCache getReferenceCache() {
        return references;
    }

    public ValueCache createValueCache() {
        long namespace = createNamespace();
        return new ValueCache() {
            @Override
            public List<byte @Nullable []> findValues(List<byte[]> keys) {
                RowKey[] rowKeys = RowKey.wrapKeys(keys);
                derivedValues.prefetchRows(namespace, rowKeys);
                List<byte @Nullable []> values = new ArrayList<>(rowKeys.length);
                for (RowKey key : rowKeys) {
                    values.add(derivedValues.findValue(namespace, key));
                }
                return values;
            }

            @Override
            public void putValue(byte[] key, byte[] value) {
                derivedValues.offerValue(namespace, new RowKey(key), value);
            }
        };
    }

    /** Returns a namespace in which no row is cached. */
    long createNamespace() {
        return lastNamespace.incrementAndGet();
    }
}
