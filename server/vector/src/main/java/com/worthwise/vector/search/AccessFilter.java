package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.vector.message.DocumentAccess;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Evaluates the filter of one search against encoded {@link DocumentAccess} values, most of which are equal. */
final class AccessFilter {
    private static final int MAX_MEMO_SIZE = 4096;
    private static final String EVERYONE = "*";
    private static final int EVERYONE_BIT = 1;

    private final DocumentMatcher matcher;
    private final int principalSignature;
    private final Map<ByteString, Boolean> resultsByAccess = new HashMap<>();

    AccessFilter(DocumentFilter filter) {
        matcher = new DocumentMatcher(filter);
        principalSignature = computeSignature(filter.getPrincipalsList());
    }

    /**
     * Returns a 32-bit Bloom filter of {@code names} in which {@code "*"} has a bit of its own. It decides most documents
     * without the cache misses of reading their readers.
     */
    static int computeSignature(List<String> names) {
        int signature = 0;
        for (String name : names) {
            signature |= name.equals(EVERYONE)
                    ? EVERYONE_BIT
                    : 2 << Math.floorMod(HashCommon.mix(name.hashCode()), Integer.SIZE - 1);
        }
        return signature;
    }

    /** Returns true if every document whose readers have {@code signature} passes. */
    boolean acceptsSignature(int signature) {
        return (signature & principalSignature & EVERYONE_BIT) != 0 && !matcher.hasConditions();
    }

    /** Returns true if no document whose readers have {@code signature} passes. */
    boolean rejectsSignature(int signature) {
        return (signature & principalSignature) == 0;
    }

    boolean matchesAccess(CachedAccess access) {
        return ((access.signature() & principalSignature & EVERYONE_BIT) != 0
                        || matcher.matchesReaders(access.readers()))
                && (!matcher.hasConditions() || matchesAccess(access.encoded()));
    }

    boolean matchesAccess(ByteString encodedAccess) {
        // A full memo means that the values are mostly distinct, and hashing them would be wasted.
        boolean memoized = resultsByAccess.size() < MAX_MEMO_SIZE;
        Boolean known = memoized ? resultsByAccess.get(encodedAccess) : null;
        if (known != null) {
            return known;
        }
        DocumentAccess access = parseAccess(encodedAccess);
        boolean matches = matcher.matchesDocument(access.getReadersList(), access.getAttributesList());
        if (memoized) {
            resultsByAccess.put(encodedAccess, matches);
        }
        return matches;
    }

    static DocumentAccess parseAccess(ByteString encodedAccess) {
        try {
            return DocumentAccess.parseFrom(encodedAccess);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a document row has invalid readers or attributes", e);
        }
    }
}
