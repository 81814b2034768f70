package com.worthwise.extent;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Evaluates the filter of one search against encoded {@link DocumentAccess} values, most of which are equal. For one thread at a time. */
public final class AccessFilter {
    private static final byte[] NO_BYTES = {};
    private static final Hasher64 HASHER = Hashing.komihash5_0();

    private final DocumentMatcher matcher;
    private final LongSet principalHashes;
    private final @Nullable LongSet documentHashes;

    /** Null if the filter has no conditions. */
    private final @Nullable LongSet attributeNameHashes;

    private final MemoizedPredicate accessResults = new MemoizedPredicate(this::evaluateAccess);

    /** One attribute such as a timestamp makes all accesses distinct, while the tested attributes still have few values. */
    private final MemoizedPredicate attributeResults = new MemoizedPredicate(this::evaluateAttributes);

    private byte[] buffer = NO_BYTES;

    public AccessFilter(DocumentFilter filter) {
        matcher = new DocumentMatcher(filter);
        principalHashes = new LongOpenHashSet(2 * filter.getPrincipalsCount());
        for (int index = 0; index < filter.getPrincipalsCount(); index++) {
            principalHashes.add(hashString(filter.getPrincipals(index)));
        }
        attributeNameHashes = matcher.hasConditions()
                ? LongOpenHashSet.toSet(matcher.streamAttributeNames().mapToLong(AccessFilter::hashString))
                : null;
        documentHashes = filter.hasDocuments()
                ? new LongOpenHashSet(filter.getDocuments().getHashesList())
                : null;
    }

    /** Returns the hashes of the documents to which the search is limited, or null. */
    public @Nullable LongSet getDocumentHashes() {
        return documentHashes;
    }

    /** Returns false if the search is limited to documents with other hashes. */
    public boolean matchesDocumentHash(long documentHash) {
        return documentHashes == null || documentHashes.contains(documentHash);
    }

    public boolean matchesAccess(ByteString encodedAccess) {
        encodedAccess.copyTo(reserveBuffer(encodedAccess.size()), 0);
        return accessResults.evaluateValue(buffer, encodedAccess.size());
    }

    /** Like {@link #matchesAccess(ByteString)} for {@link DocumentList#getAccess}, but it allocates no copy. */
    public boolean matchesAccess(DocumentList documents, int documentIndex) {
        int sizeBytes = documents.getAccessBytes(documentIndex);
        documents
                .getBytes(documentIndex)
                .get(documents.getAccessOffset(documentIndex), reserveBuffer(sizeBytes), 0, sizeBytes);
        return accessResults.evaluateValue(buffer, sizeBytes);
    }

    private byte[] reserveBuffer(int sizeBytes) {
        buffer = buffer.length < sizeBytes ? new byte[2 * sizeBytes] : buffer;
        return buffer;
    }

    /** Decodes only a reader with the hash of a principal, and the attributes with the hash of a name in the filter. */
    private boolean evaluateAccess(byte[] buffer, int sizeBytes) {
        CodedInputStream input = CodedInputStream.newInstance(buffer, 0, sizeBytes);
        boolean readable = false;
        int testedBytes = 0;
        try {
            while (!input.isAtEnd()) {
                int fieldStart = input.getTotalBytesRead();
                int field = WireFormat.getTagFieldNumber(input.readTag());
                int length = input.readRawVarint32();
                int offset = input.getTotalBytesRead();
                boolean tested = field == DocumentAccess.ATTRIBUTES_FIELD_NUMBER
                        && attributeNameHashes != null
                        && attributeNameHashes.contains(readNameHash(input));
                input.skipRawBytes(offset + length - input.getTotalBytesRead());
                if (tested) {
                    // The start of the buffer, which has been read, collects the tested fields.
                    System.arraycopy(buffer, fieldStart, buffer, testedBytes, offset + length - fieldStart);
                    testedBytes += offset + length - fieldStart;
                } else if (field == DocumentAccess.READERS_FIELD_NUMBER && !readable) {
                    readable = principalHashes.contains(HASHER.hashBytesToLong(buffer, offset, length))
                            && matcher.isPrincipal(new String(buffer, offset, length, StandardCharsets.UTF_8));
                }
            }
        } catch (IOException e) {
            throw createCorruption(e);
        }
        return readable && (attributeNameHashes == null || attributeResults.evaluateValue(buffer, testedBytes));
    }

    /** {@code input} is at the start of an attribute, whose first field is its name unless that is empty. */
    private long readNameHash(CodedInputStream input) throws IOException {
        int length = WireFormat.getTagFieldNumber(input.readTag()) == Attribute.NAME_FIELD_NUMBER
                ? input.readRawVarint32()
                : 0;
        int offset = input.getTotalBytesRead();
        input.skipRawBytes(length);
        return HASHER.hashBytesToLong(buffer, offset, length);
    }

    private boolean evaluateAttributes(byte[] bytes, int sizeBytes) {
        return matcher.matchesAttributes(
                parseAccess(ByteString.copyFrom(bytes, 0, sizeBytes)).getAttributesList());
    }

    private static long hashString(String value) {
        return HASHER.hashBytesToLong(value.getBytes(StandardCharsets.UTF_8));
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
