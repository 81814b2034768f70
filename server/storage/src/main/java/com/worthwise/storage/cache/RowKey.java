package com.worthwise.storage.cache;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key with its hash, in unsigned byte order. */
final class RowKey implements Comparable<RowKey> {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    final byte[] bytes;
    final long hash;

    RowKey(byte[] bytes) {
        this.bytes = bytes;
        hash = HASHER.hashBytesToLong(bytes);
    }

    static RowKey[] wrapKeys(List<byte[]> keys) {
        RowKey[] rowKeys = new RowKey[keys.size()];
        for (int index = 0; index < rowKeys.length; index++) {
            rowKeys[index] = new RowKey(keys.get(index));
        }
        return rowKeys;
    }

    @Override
    public int compareTo(RowKey other) {
        return Arrays.compareUnsigned(bytes, other.bytes);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RowKey key && hash == key.hash && Arrays.equals(bytes, key.bytes);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash);
    }
}
