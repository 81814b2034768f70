package com.worthwise.extent;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** Remembers the results of a predicate in bounded memory, until the values turn out to be mostly distinct. Not thread-safe. */
final class MemoizedPredicate {
    private static final int MAX_MEMOIZED_VALUE_BYTES = 1024;
    private static final int MAX_MEMO_BYTES = 256 << 10;
    private static final int MEMO_ENTRY_BYTES = 64;
    private static final int MAX_MEMO_MISS_EXCESS = 128;
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final BytesPredicate predicate;

    /** Each element is a value, followed by 1 if the predicate holds for it, and else by 0. */
    private final Long2ObjectMap<byte[]> resultsByHash = new Long2ObjectOpenHashMap<>(8);

    private int memoBytes;

    /** The lookups in the memo that missed, less those that hit. */
    private int memoMissExcess;

    interface BytesPredicate {
        /** Tests the first {@code sizeBytes} of {@code bytes}, and may overwrite them. */
        boolean testBytes(byte[] bytes, int sizeBytes);
    }

    MemoizedPredicate(BytesPredicate predicate) {
        this.predicate = predicate;
    }

    /** Has the contract of {@link BytesPredicate#testBytes}. */
    boolean evaluateValue(byte[] bytes, int sizeBytes) {
        // Many misses mean that the values are mostly distinct, and hashing them would be wasted.
        if (memoMissExcess >= MAX_MEMO_MISS_EXCESS
                || memoBytes + sizeBytes >= MAX_MEMO_BYTES
                || sizeBytes > MAX_MEMOIZED_VALUE_BYTES) {
            return predicate.testBytes(bytes, sizeBytes);
        }
        long hash = HASHER.hashBytesToLong(bytes, 0, sizeBytes);
        byte[] result = resultsByHash.get(hash);
        if (result != null && Arrays.equals(result, 0, result.length - 1, bytes, 0, sizeBytes)) {
            memoMissExcess--;
        } else {
            result = Arrays.copyOf(bytes, sizeBytes + 1);
            result[sizeBytes] = (byte) (predicate.testBytes(bytes, sizeBytes) ? 1 : 0);
            resultsByHash.put(hash, result);
            memoBytes += MEMO_ENTRY_BYTES + sizeBytes;
            memoMissExcess++;
        }
        return result[sizeBytes] != 0;
    }
}
