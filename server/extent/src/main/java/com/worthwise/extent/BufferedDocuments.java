package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** A selection of an {@link EntryBuffer}, in key order. A header counts all its hashes as inherited. */
public final class BufferedDocuments implements DocumentList {
    /** Identifies this object in a cache, which must not keep it reachable. */
    public final Object cacheToken = new Object();

    private final EntryBuffer.Selection selection;
    private final EntryLog log;
    private final int[] slotIndexes;
    private final ByteBuffer documentHashes;
    private final int[] firstItemIndexes;
    private final IntArrayList itemAddresses;
    private @Nullable MemorySegment summary;

    BufferedDocuments(EntryBuffer.Selection selection) {
        this.selection = selection;
        log = selection.log();
        int count = selection.getSlotCount();
        slotIndexes = new int[count];
        Arrays.setAll(slotIndexes, index -> index);
        IntArrays.quickSort(slotIndexes, selection::compareSlots);
        documentHashes = ByteBuffer.allocate(count * Long.BYTES);
        firstItemIndexes = new int[count + 1];
        itemAddresses = new IntArrayList(2 * count);
        int[] nodes = selection.nodes();
        for (int index = 0; index < count; index++) {
            documentHashes.putLong(selection.getHash(slotIndexes[index], EntryBuffer.DOCUMENT_HASH));
            int node = selection.getField(slotIndexes[index], EntryBuffer.FIRST_NODE);
            for (; node != EntryBuffer.NONE; node = nodes[node + EntryBuffer.NEXT_NODE]) {
                itemAddresses.add(nodes[node + EntryBuffer.ITEM_ADDRESS]);
            }
            firstItemIndexes[index + 1] = itemAddresses.size();
        }
    }

    /** Call it before other threads get this object. */
    public void summarizeItems(ExtentFormat format) {
        summary = format.summarizeItems(this);
    }

    /** Returns the result of {@link ExtentFormat#summarizeItems}, if searches share this object. */
    @Nullable
    public MemorySegment getSummary() {
        return summary;
    }

    long sumItemBytes() {
        long sizeBytes = 0;
        for (int index = 0; index < itemAddresses.size(); index++) {
            sizeBytes += getItemEnd(index) - getItemStart(index);
        }
        return sizeBytes;
    }

    /** Returns the array that holds the item at {@code itemIndex}. */
    public byte[] getItemArray(int itemIndex) {
        return log.getArray(itemAddresses.getInt(itemIndex));
    }

    public int getItemStart(int itemIndex) {
        return log.getValueStart(itemAddresses.getInt(itemIndex));
    }

    public int getItemEnd(int itemIndex) {
        return log.getValueEnd(itemAddresses.getInt(itemIndex));
    }

    @Override
    public byte[] copyKey(int documentIndex) {
        return log.copyKey(getKeyAddress(slotIndexes[documentIndex]));
    }

    byte[] copyItem(int itemIndex) {
        return log.copyValue(itemAddresses.getInt(itemIndex));
    }

    DocumentEntry decodeEntry(int documentIndex, BiFunction<BufferedDocuments, Integer, byte[]> readItem) {
        List<byte[]> items = new ArrayList<>();
        for (int index = firstItemIndexes[documentIndex]; index < firstItemIndexes[documentIndex + 1]; index++) {
            items.add(readItem.apply(this, index));
        }
        DocumentEntry header = decodeEntry(documentIndex, List.of());
        return items.isEmpty()
                ? header
                : DocumentEntry.createAddition(header.key, items).mergeWithOlder(header);
    }

    @Override
    public int getDocumentCount() {
        return slotIndexes.length;
    }

    @Override
    public long getDocumentHash(int documentIndex) {
        return documentHashes.getLong(documentIndex * Long.BYTES);
    }

    @Override
    public int findDocument(long documentHash) {
        return SortedHashes.findHash(documentHashes, 0, slotIndexes.length, documentHash);
    }

    @Override
    public long getVersion(int documentIndex) {
        int address = getHeaderAddress(documentIndex);
        return address == EntryBuffer.NONE ? DocumentEntry.NO_HEADER : log.getVersion(address);
    }

    @Override
    public ByteString getAccess(int documentIndex) {
        int address = getHeaderAddress(documentIndex);
        return address == EntryBuffer.NONE ? ByteString.EMPTY : log.getAccess(address);
    }

    @Override
    public long getAccessId(int documentIndex) {
        return documentIndex;
    }

    @Override
    public int getFirstItemIndex(int documentIndex) {
        return firstItemIndexes[documentIndex];
    }

    @Override
    public int getChunkTag(int itemIndex) {
        return DocumentList.getChunkTag(log.getItemHash(itemAddresses.getInt(itemIndex)));
    }

    @Override
    public int getInheritedCount(int documentIndex) {
        int address = getHeaderAddress(documentIndex);
        return address == EntryBuffer.NONE ? 0 : log.getHashCount(address);
    }

    @Override
    public ChunkHash getInheritedHash(int documentIndex, int hashIndex) {
        return log.getListedHash(getHeaderAddress(documentIndex), hashIndex);
    }

    private int getKeyAddress(int slotIndex) {
        return selection.getField(slotIndex, EntryBuffer.KEY_ADDRESS);
    }

    private int getHeaderAddress(int documentIndex) {
        return selection.getField(slotIndexes[documentIndex], EntryBuffer.HEADER_ADDRESS);
    }
}
