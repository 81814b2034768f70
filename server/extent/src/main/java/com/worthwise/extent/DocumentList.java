package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/** Some documents of one workspace in one layer, in key order. Their items are numbered consecutively. Comparisons read them in place. */
public abstract sealed class DocumentList permits BufferedDocuments, StoredDocuments {
    /** Returns the hash of the document ID in {@code key}, which starts with a document key. */
    public static long getDocumentHash(ByteString key) {
        return Keys.getDocumentHash(key);
    }

    public static int getChunkTag(ChunkHash hash) {
        return hash.getTag();
    }

    public abstract int getDocumentCount();

    public abstract long getDocumentHash(int documentIndex);

    public abstract byte[] copyKey(int documentIndex);

    /** Returns {@link DocumentEntry#NO_HEADER} if the layer only adds items to the document. */
    public abstract long getVersion(int documentIndex);

    public abstract ByteString getAccess(int documentIndex);

    /** Returns a number that is equal for two documents of this list only if their accesses are. */
    public abstract long getAccessId(int documentIndex);

    /** {@code documentIndex} can be the document count, which gives the item count. */
    public abstract int getFirstItemIndex(int documentIndex);

    public abstract int getChunkTag(int itemIndex);

    public abstract int getInheritedCount(int documentIndex);

    /** Returns the big-endian buffer to which the offsets of a document refer. It is shared, so only absolute reads are allowed. */
    public abstract ByteBuffer getBytes(int documentIndex);

    /** Returns the offset of the ID's length less 1, which the ID follows. */
    public abstract int getIdOffset(int documentIndex);

    public abstract int getAccessOffset(int documentIndex);

    public abstract int getAccessBytes(int documentIndex);

    abstract int getInheritedOffset(int documentIndex);

    /** Returns the first index below {@code count} for which the monotonic {@code predicate} holds, or the count. */
    public static int findFirstIndex(int count, IntPredicate predicate) {
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** Returns the index of the first document whose hash is not below the unsigned {@code documentHash}. */
    public abstract int findDocument(long documentHash);

    /** Returns the index of the first document whose key is not below {@code key}. */
    public final int findKey(byte[] key) {
        return findFirstIndex(getDocumentCount(), index -> Arrays.compareUnsigned(copyKey(index), key) >= 0);
    }

    /** Returns the index of the document at {@code otherIndex} of {@code other}, a list of the same workspace, or -1. */
    public final int findSameDocument(DocumentList other, int otherIndex) {
        long documentHash = other.getDocumentHash(otherIndex);
        for (int index = findDocument(documentHash);
                index < getDocumentCount() && getDocumentHash(index) == documentHash;
                index++) {
            if (hasEqualId(index, other, otherIndex)) {
                return index;
            }
        }
        return -1;
    }

    final boolean hasEqualId(int documentIndex, DocumentList other, int otherIndex) {
        ByteBuffer bytes = getBytes(documentIndex);
        ByteBuffer otherBytes = other.getBytes(otherIndex);
        int offset = getIdOffset(documentIndex);
        int otherOffset = other.getIdOffset(otherIndex);
        if (bytes.get(offset) != otherBytes.get(otherOffset)) {
            return false;
        }
        int endIndex = 2 + Byte.toUnsignedInt(bytes.get(offset));
        int index = 1;
        while (index + Long.BYTES <= endIndex
                && bytes.getLong(offset + index) == otherBytes.getLong(otherOffset + index)) {
            index += Long.BYTES;
        }
        while (index < endIndex && bytes.get(offset + index) == otherBytes.get(otherOffset + index)) {
            index++;
        }
        return index == endIndex;
    }

    /** Returns the index of the document that has the item at {@code itemIndex}. */
    public final int findItemDocument(int itemIndex) {
        int low = 0;
        for (int count = getDocumentCount(); count > 1; count -= count / 2) {
            low += getFirstItemIndex(low + count / 2) <= itemIndex ? count / 2 : 0;
        }
        return low;
    }

    public final DocumentEntry decodeEntry(int documentIndex, List<byte[]> items) {
        return decodeEntry(documentIndex, copyKey(documentIndex), items);
    }

    final DocumentEntry decodeEntry(int documentIndex, byte[] key, List<byte[]> items) {
        int count = getInheritedCount(documentIndex);
        List<ChunkHash> hashes = count == 0 ? List.of() : new ArrayList<>(count);
        ByteBuffer bytes = getBytes(documentIndex);
        for (int offset = getInheritedOffset(documentIndex); hashes.size() < count; offset += ChunkHash.BYTES) {
            hashes.add(new ChunkHash(bytes.getLong(offset), bytes.getLong(offset + Long.BYTES)));
        }
        return new DocumentEntry(key, getVersion(documentIndex), getAccess(documentIndex), hashes, items);
    }

    /** {@code high} and {@code low} are those of a {@link ChunkHash}. */
    public final boolean inheritsHash(int documentIndex, long high, long low) {
        return SortedHashes.containsChunkHash(
                getBytes(documentIndex),
                getInheritedOffset(documentIndex),
                getInheritedCount(documentIndex),
                high,
                low);
    }

    public final boolean inheritsTag(int documentIndex, int tag) {
        ByteBuffer bytes = getBytes(documentIndex);
        int offset = getInheritedOffset(documentIndex);
        int count = getInheritedCount(documentIndex);
        int found = SortedHashes.findChunkHash(bytes, offset, count, (long) tag << Integer.SIZE, 0);
        return found < count && bytes.getInt(offset + found * ChunkHash.BYTES) == tag;
    }
}
