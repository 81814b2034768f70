package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;

/**
 * An encoded {@link DocumentAccess} with its readers decoded, since every search tests those.
 *
 * @param readers interned, because a workspace has few distinct ones
 * @param signature see {@link AccessFilter#computeSignature}
 */
record CachedAccess(ByteString encoded, List<String> readers, int signature) {
    private static final int OVERHEAD_BYTES = 96;

    /** Copies {@code encoded}. */
    static CachedAccess decodeAccess(ByteString encoded) {
        List<String> readers = AccessFilter.parseAccess(encoded).getReadersList();
        return new CachedAccess(
                UnsafeByteOperations.unsafeWrap(encoded.toByteArray()),
                List.of(readers.stream().map(String::intern).toArray(String[]::new)),
                AccessFilter.computeSignature(readers));
    }

    int estimateSizeBytes() {
        return OVERHEAD_BYTES + encoded.size() + Integer.BYTES * readers.size();
    }
}
