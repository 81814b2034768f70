package com.worthwise.storage.cache;

import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.storage.BufferBudget;
import com.worthwise.storage.BufferPool;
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

    private final RowCache rows;
    private final RowCache derivedValues;
    private final ReferenceCache references;
    final BufferBudget writeBackBudget;
    final BufferPool blockPool = WriteBuffer.createBlockPool();
    private final AtomicLong lastNamespace = new AtomicLong();

    /** Rows get 70% of {@code cacheBytes}, blob references 25%, and derived values 5%. The write-back buffers are on the Java heap. */
    public RowMemory(long cacheBytes, BufferBudget writeBackBudget, IntFunction<ByteBuffer> slabAllocator) {
        rows = new RowCache(cacheBytes * 7 / 10, MIN_MEAN_ROW_BYTES, slabAllocator);
        derivedValues = new RowCache(cacheBytes / 20, MIN_MEAN_VALUE_BYTES, slabAllocator);
        references = new ReferenceCache(cacheBytes / 4, slabAllocator);
        this.writeBackBudget = writeBackBudget;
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
