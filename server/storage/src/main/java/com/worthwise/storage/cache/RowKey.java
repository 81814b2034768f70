package com.worthwise.storage.cache;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A key with its hashes, in unsigned byte order. For use by one thread. The caches hold the two hashes of 64 bits in place of
 * the key. The second is a universal hash with a secret key, so no user can choose IDs that collide.
 */
final class RowKey implements Comparable<RowKey> {
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    /** It decides no placement, so simulations stay deterministic. */
    private static final Hasher64 SECRET_HASHER = createSecretHasher(new SecureRandom());

    final byte[] bytes;
    final long hash;

    /** 0 until it is needed. */
    private long secretHash;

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

    long getSecretHash() {
        if (secretHash == 0) {
            secretHash = SECRET_HASHER.hashBytesToLong(bytes);
        }
        return secretHash;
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

    private static Hasher64 createSecretHasher(SecureRandom random) {
        return Hashing.polymurHash2_0(random.nextLong(), random.nextLong());
    }
}
