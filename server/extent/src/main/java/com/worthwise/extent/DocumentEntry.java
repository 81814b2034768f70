package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * What one layer holds of a document: some of its items and, if the document changed, a header. Immutable.
 *
 * <p>A header ends every item of older layers that it does not inherit, so a deletion is a header that inherits
 * nothing. An entry whose key is a workspace key deletes that workspace from older layers.
 */
public final class DocumentEntry {
    /** The version of an entry that only adds items. */
    public static final long NO_HEADER = -1;

    static final Comparator<ChunkHash> HASH_ORDER = (left, right) -> left.high() == right.high()
            ? Long.compareUnsigned(left.low(), right.low())
            : Long.compareUnsigned(left.high(), right.high());

    private static final Comparator<byte[]> ITEM_ORDER = (left, right) -> {
        int offset = KeyBytes.getLong(left, 0) == KeyBytes.getLong(right, 0) ? Long.BYTES : 0;
        return Long.compareUnsigned(KeyBytes.getLong(left, offset), KeyBytes.getLong(right, offset));
    };
    private static final int FIXED_HEAP_BYTES = 224;
    private static final int ELEMENT_HEAP_BYTES = 28;

    public final byte[] key;
    public final long version;
    public final ByteString access;

    /** The document's chunks that are not in {@link #items}, in {@link #HASH_ORDER}. */
    public final List<ChunkHash> inheritedHashes;

    /** In the order of their hashes. */
    public final List<byte[]> items;

    DocumentEntry(byte[] key, long version, ByteString access, List<ChunkHash> inheritedHashes, List<byte[]> items) {
        this.key = key;
        this.version = version;
        this.access = access;
        this.inheritedHashes = inheritedHashes;
        this.items = items;
    }

    public static DocumentEntry createDeletion(byte[] documentOrWorkspaceKey) {
        return new DocumentEntry(documentOrWorkspaceKey, 0, ByteString.EMPTY, List.of(), List.of());
    }

    /** Sorts and retains the distinct {@code hashes}, those of all items of the document. */
    public static DocumentEntry createHeader(byte[] key, long version, ByteString access, List<ChunkHash> hashes) {
        hashes.sort(HASH_ORDER);
        return new DocumentEntry(key, version, access, hashes, List.of());
    }

    public static ChunkHash getItemHash(byte[] item) {
        return getItemHash(item, 0);
    }

    /** Returns the hash of the item that starts at {@code offset}. */
    public static ChunkHash getItemHash(byte[] bytes, int offset) {
        return new ChunkHash(KeyBytes.getLong(bytes, offset), KeyBytes.getLong(bytes, offset + Long.BYTES));
    }

    public static byte[] getPrefixEnd(ByteString prefix) {
        return Keys.getPrefixRange(prefix).getEndKey().toByteArray();
    }

    /** Sorts {@code items}, and keeps the first of those with equal hashes. */
    public static DocumentEntry createAddition(byte[] key, List<byte[]> items) {
        items.sort(ITEM_ORDER);
        List<byte[]> distinctItems = new ArrayList<>(items.size());
        for (byte[] item : items) {
            if (distinctItems.isEmpty() || ITEM_ORDER.compare(distinctItems.getLast(), item) != 0) {
                distinctItems.add(item);
            }
        }
        return new DocumentEntry(key, NO_HEADER, ByteString.EMPTY, List.of(), distinctItems);
    }

    public ByteString getKey() {
        return UnsafeByteOperations.unsafeWrap(key);
    }

    boolean isWorkspaceDeletion() {
        return KeyBytes.isWorkspaceKey(key);
    }

    /** Returns true if the entry has no effect unless there is an older layer. */
    public boolean isEmpty() {
        return inheritedHashes.isEmpty() && items.isEmpty();
    }

    void writeInheritedHashes(ByteBuffer target) {
        for (int index = 0; index < inheritedHashes.size(); index++) {
            ChunkHash hash = inheritedHashes.get(index);
            target.putLong(hash.high()).putLong(hash.low());
        }
    }

    /** Returns the index of the first inherited hash from {@code startIndex} on that is not below that of {@code item}. */
    private int skipInheritedHashes(int startIndex, byte[] item) {
        int index = startIndex;
        while (index < inheritedHashes.size() && compareHash(inheritedHashes.get(index), item) < 0) {
            index++;
        }
        return index;
    }

    private static int compareHash(ChunkHash hash, byte[] item) {
        long high = KeyBytes.getLong(item, 0);
        return hash.high() == high
                ? Long.compareUnsigned(hash.low(), KeyBytes.getLong(item, Long.BYTES))
                : Long.compareUnsigned(hash.high(), high);
    }

    /** Returns the entry that has the effect of {@code older} followed by this one. */
    public DocumentEntry mergeWithOlder(DocumentEntry older) {
        List<byte[]> mergedItems = new ArrayList<>(items.size() + older.items.size());
        int ownIndex = 0;
        int hashIndex = 0;
        for (int olderIndex = 0; olderIndex < older.items.size(); olderIndex++) {
            byte[] item = older.items.get(olderIndex);
            boolean replaced = false;
            for (int order; ownIndex < items.size() && (order = ITEM_ORDER.compare(items.get(ownIndex), item)) <= 0; ) {
                replaced = order == 0;
                mergedItems.add(items.get(ownIndex++));
            }
            hashIndex = skipInheritedHashes(hashIndex, item);
            if (version == NO_HEADER
                    ? !replaced
                    : hashIndex < inheritedHashes.size() && compareHash(inheritedHashes.get(hashIndex), item) == 0) {
                mergedItems.add(item);
            }
        }
        while (ownIndex < items.size()) {
            mergedItems.add(items.get(ownIndex++));
        }
        DocumentEntry header = version == NO_HEADER ? older : this;
        List<ChunkHash> remainingHashes = new ArrayList<>();
        int itemIndex = 0;
        for (ChunkHash hash : header.inheritedHashes) {
            int order = 1;
            while (itemIndex < mergedItems.size() && (order = compareHash(hash, mergedItems.get(itemIndex))) > 0) {
                itemIndex++;
            }
            if (order != 0) {
                remainingHashes.add(hash);
            }
        }
        return new DocumentEntry(key, header.version, header.access, remainingHashes, mergedItems);
    }

    public long estimateHeapBytes() {
        long sizeBytes = (long) FIXED_HEAP_BYTES
                + key.length
                + access.size()
                + (long) ELEMENT_HEAP_BYTES * inheritedHashes.size();
        for (byte[] item : items) {
            sizeBytes += ELEMENT_HEAP_BYTES + item.length;
        }
        return sizeBytes;
    }

    /** Returns the header as {@link EntryBuffer#addHeader(byte[], byte[])} takes it. */
    public byte[] encodeHeader() {
        return EntryLog.encodeHeader(this);
    }
}
