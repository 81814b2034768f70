package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.runtime.disk.DiskException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Evaluates the filter of one search against encoded {@link DocumentAccess} values, most of which are equal. */
public final class AccessFilter {
    private static final int MAX_MEMOIZED_ACCESS_BYTES = 1024;
    private static final int MAX_MEMO_BYTES = 256 << 10;
    private static final int MEMO_ENTRY_BYTES = 64;

    private final DocumentMatcher matcher;
    private final Map<ByteString, Boolean> resultsByAccess = new HashMap<>();
    private int memoBytes;

    public AccessFilter(DocumentFilter filter) {
        matcher = new DocumentMatcher(filter);
    }

    public boolean matchesAccess(ByteString encodedAccess) {
        // A full memo means that the values are mostly distinct, and hashing them would be wasted.
        boolean memoized =
                memoBytes + encodedAccess.size() < MAX_MEMO_BYTES && encodedAccess.size() <= MAX_MEMOIZED_ACCESS_BYTES;
        Boolean known = memoized ? resultsByAccess.get(encodedAccess) : null;
        if (known != null) {
            return known;
        }
        DocumentAccess access = parseAccess(encodedAccess);
        boolean matches = matcher.matchesDocument(access.getReadersList(), access.getAttributesList());
        if (memoized) {
            // A copy, because the value shares the bytes of a whole extent.
            resultsByAccess.put(ByteString.copyFrom(encodedAccess.asReadOnlyByteBuffer()), matches);
            memoBytes += MEMO_ENTRY_BYTES + encodedAccess.size();
        }
        return matches;
    }

    public static DocumentAccess parseAccess(ByteString encodedAccess) {
        try {
            return DocumentAccess.parseFrom(encodedAccess);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a document row has invalid readers or attributes", e);
        }
    }

    public static ByteString encodeAccess(List<String> readers, List<Attribute> attributes) {
        return DocumentAccess.newBuilder()
                .addAllReaders(readers)
                .addAllAttributes(attributes)
                .build()
                .toByteString();
    }
}
