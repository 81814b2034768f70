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
public final class BufferedDocuments extends DocumentList {
    /** Identifies this object in a cache, which must not keep it reachable. */
    public final Object cacheToken = new Object();

    private final EntryLog log;

    private final ByteBuffer documentHashes;

    /** By document: the address of its header, or the complement of that of another record with its key. */
    private final int[] addresses;

    private final int[] firstItemIndexes;
    private final IntArrayList itemAddresses;
    private @Nullable MemorySegment summary;

    BufferedDocuments(EntryBuffer.Selection selection) {

        log = selection.log();
        int count = selection.getSlotCount();
        int[] slotIndexes = new int[count];
        Arrays.setAll(slotIndexes, index -> index);
        IntArrays.quickSort(slotIndexes, selection::compareSlots);
        documentHashes = ByteBuffer.allocate(count * Long.BYTES);
        addresses = new int[count];
        firstItemIndexes = new int[count + 1];
        itemAddresses = new IntArrayList(2 * count);
        int[] nodes = selection.nodes();
        for (int index = 0; index < count; index++) {
            documentHashes.putLong(selection.getHash(slotIndexes[index], EntryBuffer.DOCUMENT_HASH));
            int headerAddress = selection.getField(slotIndexes[index], EntryBuffer.HEADER_ADDRESS);
            addresses[index] = headerAddress == EntryBuffer.NONE
                    ? ~selection.getField(slotIndexes[index], EntryBuffer.KEY_ADDRESS)
                    : headerAddress;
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
        return log.copyKey(getKeyAddress(documentIndex));
    }

    byte[] copyItem(int itemIndex) {
        return log.copyValue(itemAddresses.getInt(itemIndex));
    }

    DocumentEntry decodeEntry(int documentIndex, BiFunction<BufferedDocuments, Integer, byte[]> readItem) {
        List<byte[]> items = new ArrayList<>(firstItemIndexes[documentIndex + 1] - firstItemIndexes[documentIndex]);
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
        return addresses.length;
    }

    @Override
    public long getDocumentHash(int documentIndex) {
        return documentHashes.getLong(documentIndex * Long.BYTES);
    }

    @Override
    public int findDocument(long documentHash) {
        return SortedHashes.findHash(documentHashes, 0, addresses.length, documentHash);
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
        return (int) (getHashHigh(itemIndex) >>> Integer.SIZE);
    }

    @Override
    public int getInheritedCount(int documentIndex) {
        int address = getHeaderAddress(documentIndex);
        return address == EntryBuffer.NONE ? 0 : log.getHashCount(address);
    }

    @Override
    public ByteBuffer getBytes(int documentIndex) {
        return log.getBlock(getKeyAddress(documentIndex));
    }

    @Override
    public int getIdOffset(int documentIndex) {
        return log.getIdOffset(getKeyAddress(documentIndex));
    }

    @Override
    public int getAccessOffset(int documentIndex) {
        return getInheritedOffset(documentIndex) + getInheritedCount(documentIndex) * ChunkHash.BYTES;
    }

    @Override
    public int getAccessBytes(int documentIndex) {
        int address = getHeaderAddress(documentIndex);
        return address == EntryBuffer.NONE ? 0 : log.getValueEnd(address) - getAccessOffset(documentIndex);
    }

    @Override
    int getInheritedOffset(int documentIndex) {
        int address = getHeaderAddress(documentIndex);
        return address == EntryBuffer.NONE ? 0 : log.getHashOffset(address, 0);
    }

    /** Returns {@link ChunkHash#high} of the item at {@code itemIndex}. */
    public long getHashHigh(int itemIndex) {
        return log.getHashHigh(itemAddresses.getInt(itemIndex));
    }

    public long getHashLow(int itemIndex) {
        return log.getHashLow(itemAddresses.getInt(itemIndex));
    }

    private int getKeyAddress(int documentIndex) {
        int address = addresses[documentIndex];
        return address < 0 ? ~address : address;
    }

    private int getHeaderAddress(int documentIndex) {
        return Math.max(addresses[documentIndex], EntryBuffer.NONE);
    }
}
