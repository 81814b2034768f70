package com.worthwise.vector.search;

import com.dynatrace.hash4j.hashing.Hashing;
import com.worthwise.index.Codebook;

/**
 * A codebook, and what decides whether it and its assignments may be stored.
 *
 * @param fingerprint equal on all replicas that have this codebook
 * @param intactAtMillis a wall-clock time at which none of its training vectors had been removed, or {@link #NOT_STORABLE}
 */
record CodebookVersion(Codebook codebook, long fingerprint, long intactAtMillis) {
    static final long NOT_STORABLE = 0;

    CodebookVersion(Codebook codebook, long intactAtMillis) {
        this(codebook, Hashing.xxh3_64().hashBytesToLong(codebook.toBytes()), intactAtMillis);
    }

    boolean isStorable() {
        return intactAtMillis != NOT_STORABLE;
    }

    CodebookVersion withIntactAt(long millis) {
        return new CodebookVersion(codebook, fingerprint, millis);
    }
}
