package com.worthwise.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.KeyRange;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Builds and parses keys, which sort in unsigned byte order.
 *
 * <pre>
 * segment       = XXH3-64 of the ID (8 bytes, big-endian) | ID length - 1 (1 byte) | ID in UTF-8
 * workspace key = segment(workspace ID)
 * document key  = workspace key | segment(document ID)
 * </pre>
 *
 * No key is a prefix of another of its kind, so a store can append a suffix to a document key.
 */
public final class Keys {
    public static final int MAX_ID_BYTES = 256;

    private static final int HASH_BYTES = Long.BYTES;
    private static final int SEGMENT_HEADER_BYTES = HASH_BYTES + 1;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    private Keys() {}

    public static ByteString createWorkspaceKey(String workspaceId) {
        return appendSegment(ByteString.EMPTY, workspaceId);
    }

    public static ByteString createDocumentKey(ByteString workspaceKey, String documentId) {
        return appendSegment(workspaceKey, documentId);
    }

    /** Returns the workspace key that {@code key} starts with. It shares the bytes of {@code key}. */
    public static ByteString getWorkspaceKey(ByteString key) {
        return key.substring(0, getSegmentEnd(key, 0));
    }

    /** Like {@link #getWorkspaceKey}, but returns null if {@code boundary} is too short to start with a workspace key. */
    public static @Nullable ByteString findWorkspaceKey(ByteString boundary) {
        return boundary.size() < SEGMENT_HEADER_BYTES || boundary.size() < getSegmentEnd(boundary, 0)
                ? null
                : getWorkspaceKey(boundary);
    }

    /** Returns the document key that {@code rowKey} starts with. It shares the bytes of {@code rowKey}. */
    public static ByteString getDocumentKey(ByteString rowKey) {
        return rowKey.substring(0, getSegmentEnd(rowKey, getSegmentEnd(rowKey, 0)));
    }

    /** Returns {@code key} up to the hash of its document ID, for a shard boundary, which outlives the document. */
    public static ByteString removeDocumentId(ByteString key) {
        return key.substring(0, Math.min(key.size(), getSegmentEnd(key, 0) + HASH_BYTES));
    }

    /** Returns the hash of the document ID in {@code key}, which starts with a document key. */
    public static long getDocumentHash(ByteString key) {
        return readLong(key, getSegmentEnd(key, 0));
    }

    /** Returns the 8 big-endian bytes at {@code offset}, without allocating a view of {@code bytes}. */
    public static long readLong(ByteString bytes, int offset) {
        long value = 0;
        for (int index = offset; index < offset + Long.BYTES; index++) {
            value = value << Byte.SIZE | (bytes.byteAt(index) & 0xFF);
        }
        return value;
    }

    public static String getWorkspaceId(ByteString key) {
        return key.substring(SEGMENT_HEADER_BYTES, getSegmentEnd(key, 0)).toStringUtf8();
    }

    public static String getDocumentId(ByteString documentKey) {
        return getDocumentIdBytes(documentKey).toStringUtf8();
    }

    /** Returns the document ID in UTF-8. It shares the bytes of {@code documentKey}. */
    public static ByteString getDocumentIdBytes(ByteString documentKey) {
        int start = getSegmentEnd(documentKey, 0);
        return documentKey.substring(start + SEGMENT_HEADER_BYTES, getSegmentEnd(documentKey, start));
    }

    /** Returns the range of {@code prefix} and all keys that start with it, such as those of one workspace. */
    public static KeyRange getPrefixRange(ByteString prefix) {
        byte[] end = prefix.toByteArray();
        int length = end.length;
        while (length > 0 && ++end[length - 1] == 0) {
            length--;
        }
        return KeyRanges.createRange(prefix, UnsafeByteOperations.unsafeWrap(end, 0, length));
    }

    /** Returns true if no workspace has keys on both sides of {@code boundary}. */
    public static boolean isWorkspaceBoundary(ByteString boundary) {
        return boundary.size() < SEGMENT_HEADER_BYTES || boundary.size() <= getSegmentEnd(boundary, 0);
    }

    public static int compareKeys(ByteString left, ByteString right) {
        // Keys start with a hash, so the first byte usually decides, and the comparator's iterators are not needed.
        if (left.isEmpty() || right.isEmpty()) {
            return left.size() - right.size();
        }
        int difference = Byte.compareUnsigned(left.byteAt(0), right.byteAt(0));
        return difference != 0
                ? difference
                : ByteString.unsignedLexicographicalComparator().compare(left, right);
    }

    private static int getSegmentEnd(ByteString key, int start) {
        return start + SEGMENT_HEADER_BYTES + (key.byteAt(start + HASH_BYTES) & 0xFF) + 1;
    }

    private static ByteString appendSegment(ByteString prefix, String id) {
        byte[] idBytes = id.getBytes(StandardCharsets.UTF_8);
        if (idBytes.length < 1 || idBytes.length > MAX_ID_BYTES) {
            throw new IllegalArgumentException("ID has " + idBytes.length + " bytes: expected 1 to " + MAX_ID_BYTES);
        }
        ByteBuffer key = ByteBuffer.allocate(prefix.size() + SEGMENT_HEADER_BYTES + idBytes.length);
        prefix.copyTo(key);
        key.putLong(HASHER.hashBytesToLong(idBytes))
                .put((byte) (idBytes.length - 1))
                .put(idBytes);
        return UnsafeByteOperations.unsafeWrap(key.array());
    }
}
