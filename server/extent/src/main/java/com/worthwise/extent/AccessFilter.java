package com.worthwise.extent;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import com.worthwise.extent.message.DocumentAccess;
import com.worthwise.protocol.DocumentMatcher;
import com.worthwise.protocol.message.Attribute;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.runtime.disk.DiskException;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Evaluates the filter of one search against encoded {@link DocumentAccess} values, most of which are equal. */
public final class AccessFilter {
    private static final int MAX_MEMOIZED_ACCESS_BYTES = 1024;
    private static final int MAX_MEMO_BYTES = 256 << 10;
    private static final int MEMO_ENTRY_BYTES = 64;
    private static final int MAX_MEMO_MISS_EXCESS = 128;

    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final DocumentMatcher matcher;
    private final LongSet principalHashes;
    private final @Nullable LongSet documentHashes;
    private final Map<ByteString, Boolean> resultsByAccess = new HashMap<>();
    private int memoBytes;

    /** The lookups in the memo that missed, less those that hit. */
    private int memoMissExcess;

    public AccessFilter(DocumentFilter filter) {
        matcher = new DocumentMatcher(filter);
        principalHashes = LongOpenHashSet.toSetWithExpectedSize(
                filter.getPrincipalsList().stream()
                        .mapToLong(principal -> HASHER.hashBytesToLong(principal.getBytes(StandardCharsets.UTF_8))),
                4 * filter.getPrincipalsCount());
        documentHashes = filter.hasDocuments()
                ? new LongOpenHashSet(filter.getDocuments().getHashesList())
                : null;
    }

    /** Returns false if the search is limited to documents with other hashes. */
    public boolean matchesDocumentHash(long documentHash) {
        return documentHashes == null || documentHashes.contains(documentHash);
    }

    public boolean matchesAccess(ByteString encodedAccess) {
        // Many misses mean that the values are mostly distinct, and hashing them would be wasted.
        boolean memoized = memoMissExcess < MAX_MEMO_MISS_EXCESS
                && memoBytes + encodedAccess.size() < MAX_MEMO_BYTES
                && encodedAccess.size() <= MAX_MEMOIZED_ACCESS_BYTES;
        Boolean known = memoized ? resultsByAccess.get(encodedAccess) : null;
        memoMissExcess += !memoized ? 0 : known == null ? 1 : -1;
        if (known != null) {
            return known;
        }
        boolean matches = evaluateAccess(encodedAccess);
        if (memoized) {
            // A copy, because the value shares the bytes of a whole extent.
            resultsByAccess.put(ByteString.copyFrom(encodedAccess.asReadOnlyByteBuffer()), matches);
            memoBytes += MEMO_ENTRY_BYTES + encodedAccess.size();
        }
        return matches;
    }

    /** Decodes only a reader with the hash of a principal, and the attributes only for a filter with conditions. */
    private boolean evaluateAccess(ByteString encodedAccess) {
        byte[] bytes = encodedAccess.toByteArray();
        CodedInputStream input = CodedInputStream.newInstance(bytes);
        boolean readable = false;
        List<Attribute> attributes = new ArrayList<>(0);
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                int field = WireFormat.getTagFieldNumber(tag);
                if (field == DocumentAccess.READERS_FIELD_NUMBER && !readable) {
                    int length = input.readRawVarint32();
                    int offset = input.getTotalBytesRead();
                    input.skipRawBytes(length);
                    readable = principalHashes.contains(HASHER.hashBytesToLong(bytes, offset, length))
                            && matcher.isPrincipal(new String(bytes, offset, length, StandardCharsets.UTF_8));
                } else if (field == DocumentAccess.ATTRIBUTES_FIELD_NUMBER && matcher.hasConditions()) {
                    attributes.add(input.readMessage(Attribute.parser(), ExtensionRegistryLite.getEmptyRegistry()));
                } else {
                    input.skipField(tag);
                }
            }
        } catch (IOException e) {
            throw createCorruption(e);
        }
        return readable && matcher.matchesAttributes(attributes);
    }

    private static DiskException createCorruption(IOException cause) {
        return new DiskException(DiskException.Kind.CORRUPT, "a document row has invalid readers or attributes", cause);
    }

    public static DocumentAccess parseAccess(ByteString encodedAccess) {
        try {
            return DocumentAccess.parseFrom(encodedAccess);
        } catch (InvalidProtocolBufferException e) {
            throw createCorruption(e);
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
