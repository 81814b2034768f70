package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Some documents of one workspace in one layer, in key order. Their items are numbered consecutively. */
public interface DocumentList {
    /** Returns the hash of the document ID in {@code key}, which starts with a document key. */
    static long getDocumentHash(ByteString key) {
        return Keys.getDocumentHash(key);
    }

    static int getChunkTag(ChunkHash hash) {
        return hash.getTag();
    }

    int getDocumentCount();

    long getDocumentHash(int documentIndex);

    byte[] copyKey(int documentIndex);

    /** Returns {@link DocumentEntry#NO_HEADER} if the layer only adds items to the document. */
    long getVersion(int documentIndex);

    ByteString getAccess(int documentIndex);

    /** Returns a number that is equal for two documents of this list only if their accesses are. */
    long getAccessId(int documentIndex);

    /** {@code documentIndex} can be the document count, which gives the item count. */
    int getFirstItemIndex(int documentIndex);

    int getChunkTag(int itemIndex);

    int getInheritedCount(int documentIndex);

    ChunkHash getInheritedHash(int documentIndex, int hashIndex);

    /** Returns the first index below {@code count} for which the monotonic {@code predicate} holds, or the count. */
    static int findFirstIndex(int count, IntPredicate predicate) {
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
    int findDocument(long documentHash);

    /** Returns the index of the first document whose key is not below {@code key}. */
    default int findKey(byte[] key) {
        return findFirstIndex(getDocumentCount(), index -> Arrays.compareUnsigned(copyKey(index), key) >= 0);
    }

    /** Returns the index of the document that has the item at {@code itemIndex}. */
    default int findItemDocument(int itemIndex) {
        int low = 0;
        for (int count = getDocumentCount(); count > 1; count -= count / 2) {
            low += getFirstItemIndex(low + count / 2) <= itemIndex ? count / 2 : 0;
        }
        return low;
    }

    default DocumentEntry decodeEntry(int documentIndex, List<byte[]> items) {
        List<ChunkHash> hashes = new ArrayList<>();
        for (int index = 0, count = getInheritedCount(documentIndex); index < count; index++) {
            hashes.add(getInheritedHash(documentIndex, index));
        }
        return new DocumentEntry(
                copyKey(documentIndex), getVersion(documentIndex), getAccess(documentIndex), hashes, items);
    }

    /** Returns the document's first inherited hash that is not below {@code hash}, or null. */
    default @Nullable ChunkHash findInheritedHash(int documentIndex, ChunkHash hash) {
        int count = getInheritedCount(documentIndex);
        int found = findFirstIndex(
                count, index -> DocumentEntry.HASH_ORDER.compare(getInheritedHash(documentIndex, index), hash) >= 0);
        return found == count ? null : getInheritedHash(documentIndex, found);
    }
}
