package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A selection of an {@link EntryBuffer}, in key order. A header counts all its hashes as inherited. */
final class BufferedDocuments implements DocumentList {
    private final EntryBuffer.Selection selection;
    private final EntryLog log;
    private final int[] slotIndexes;
    private final ByteBuffer documentHashes;
    private final int[] firstVectorIndexes;
    private final IntArrayList vectorAddresses;
    private @Nullable MemorySegment signPlane;

    BufferedDocuments(EntryBuffer.Selection selection) {
        this.selection = selection;
        log = selection.log();
        int count = selection.getSlotCount();
        slotIndexes = new int[count];
        Arrays.setAll(slotIndexes, index -> index);
        IntArrays.quickSort(slotIndexes, selection::compareSlots);
        documentHashes = ByteBuffer.allocate(count * Long.BYTES);
        firstVectorIndexes = new int[count + 1];
        vectorAddresses = new IntArrayList(2 * count);
        int[] nodes = selection.nodes();
        for (int index = 0; index < count; index++) {
            documentHashes.putLong(selection.getHash(slotIndexes[index], EntryBuffer.DOCUMENT_HASH));
            int node = selection.getField(slotIndexes[index], EntryBuffer.FIRST_NODE);
            for (; node != EntryBuffer.NONE; node = nodes[node + EntryBuffer.NEXT_NODE]) {
                vectorAddresses.add(nodes[node + EntryBuffer.VECTOR_ADDRESS]);
            }
            firstVectorIndexes[index + 1] = vectorAddresses.size();
        }
    }

    /** Copies the scattered sign codes into one plane. Call it before other threads get this object. */
    void packSignCodes(VectorCodec codec) {
        long[] plane = new long[PlaneEstimator.getSignPlaneBytes(codec, vectorAddresses.size()) / Long.BYTES];
        for (int index = 0; index < vectorAddresses.size(); index++) {
            VectorBytes vector = getVector(index);
            PlaneEstimator.writeSigns(codec, vector.array(), vector.start() + VectorRows.CODE_OFFSET, index, plane);
        }
        signPlane = MemorySegment.ofArray(plane);
    }

    void computeSignDistances(PlaneEstimator estimator, int[] distances, int startIndex) {
        if (signPlane != null) {
            estimator.computeSignDistances(signPlane, distances, startIndex, vectorAddresses.size());
            return;
        }
        estimator.computeSignDistances(
                index -> log.getArray(vectorAddresses.getInt(index)),
                index -> log.getValueStart(vectorAddresses.getInt(index)) + VectorRows.CODE_OFFSET,
                distances,
                startIndex,
                vectorAddresses.size());
    }

    VectorBytes getVector(int vectorIndex) {
        int address = vectorAddresses.getInt(vectorIndex);
        return new VectorBytes(log.getArray(address), log.getValueStart(address), log.getValueEnd(address));
    }

    @Override
    public byte[] copyKey(int documentIndex) {
        return log.copyKey(getKeyAddress(slotIndexes[documentIndex]));
    }

    DocumentEntry decodeEntry(int documentIndex) {
        List<byte[]> vectors = new ArrayList<>();
        for (int index = firstVectorIndexes[documentIndex]; index < firstVectorIndexes[documentIndex + 1]; index++) {
            vectors.add(log.copyValue(vectorAddresses.getInt(index)));
        }
        DocumentEntry header = decodeEntry(documentIndex, List.of());
        return vectors.isEmpty()
                ? header
                : DocumentEntry.createAddition(header.key, vectors).mergeWithOlder(header);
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
    public int getFirstVectorIndex(int documentIndex) {
        return firstVectorIndexes[documentIndex];
    }

    @Override
    public int getChunkTag(int vectorIndex) {
        return ChunkReader.getChunkTag(log.getVectorHash(vectorAddresses.getInt(vectorIndex)));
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
