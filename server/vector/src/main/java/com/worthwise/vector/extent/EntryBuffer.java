package com.worthwise.vector.extent;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest layer: an {@link EntryLog} with an index in primitive arrays, so that the collector has no objects to trace.
 * Not thread-safe.
 *
 * <p>Each document has a slot. The slots of one workspace hash are linked, and so are those of one pair of workspace and
 * document hashes. The live vectors of a slot are a list of immutable nodes, which a {@link Selection} shares.
 */
final class EntryBuffer {
    /** No slot, node or address. */
    static final int NONE = -1;

    // The fields of a slot. A selection copies those before SELECTED_FIELD_COUNT.
    static final int KEY_ADDRESS = 0;
    static final int HEADER_ADDRESS = 1;
    static final int FIRST_NODE = 2;
    static final int SELECTED_FIELD_COUNT = 3;
    private static final int NEXT_IN_WORKSPACE = 3;
    private static final int NEXT_WITH_EQUAL_HASHES = 4;

    // The fields of a node.
    static final int VECTOR_ADDRESS = 0;
    static final int NEXT_NODE = 1;

    private static final int HEAP_BYTES_PER_FIELD = 16;

    final EntryLog log = new EntryLog();

    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList nodes = new IntArrayList();
    private final Long2IntOpenHashMap firstSlotsByWorkspace = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap firstSlotsByHashes = new Long2IntOpenHashMap();
    private long logBytes;
    private long removedCount;

    /** Some slots at one instant, in any order. Immutable. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Selection(EntryLog log, IntArrayList fields, int[] nodes) {
        int getField(int slotIndex, int field) {
            return fields.getInt(slotIndex * SELECTED_FIELD_COUNT + field);
        }
    }

    EntryBuffer() {
        firstSlotsByWorkspace.defaultReturnValue(NONE);
        firstSlotsByHashes.defaultReturnValue(NONE);
    }

    long getHeapBytes() {
        return logBytes + (long) HEAP_BYTES_PER_FIELD * (slots.size() + nodes.size());
    }

    /** Returns the approximate number of vectors in older layers that this one ends, which can be negative. */
    long getRemovedCount() {
        return removedCount;
    }

    void countRemovals(long vectorCount) {
        removedCount += vectorCount;
    }

    /** Adds a header of {@link EntryLog#encodeHeader}. With a workspace key, it deletes that workspace. */
    void addHeader(byte[] key, byte[] header) {
        if (Keys.isWorkspaceBoundary(UnsafeByteOperations.unsafeWrap(key))) {
            removeWorkspace(key);
        }
        int address = appendRecord(false, key, header);
        int slot = findOrAddSlot(key, address);
        slots.set(slot + HEADER_ADDRESS, address);
        retainVectors(slot, vectorAddress -> log.listsHash(address, log.getVectorHash(vectorAddress)));
    }

    /** Adds a value of {@link VectorRows}. */
    void addVector(byte[] documentKey, byte[] vector) {
        int address = appendRecord(true, documentKey, vector);
        addNode(findOrAddSlot(documentKey, address), address);
    }

    boolean deletesWorkspace(byte[] workspaceKey) {
        return findSlot(workspaceKey) != NONE;
    }

    byte @Nullable [] findVector(byte[] documentKey, ChunkHash hash) {
        int slot = findSlot(documentKey);
        int node = slot == NONE ? NONE : slots.getInt(slot + FIRST_NODE);
        while (node != NONE
                && !log.getVectorHash(nodes.getInt(node + VECTOR_ADDRESS)).equals(hash)) {
            node = nodes.getInt(node + NEXT_NODE);
        }
        return node == NONE ? null : log.copyValue(nodes.getInt(node + VECTOR_ADDRESS));
    }

    /** Returns true if no older layer can have a live vector with {@code hash}. */
    boolean endsVector(byte[] documentKey, ChunkHash hash) {
        int slot = findSlot(documentKey);
        int address = slot == NONE ? NONE : slots.getInt(slot + HEADER_ADDRESS);
        return (address != NONE && !log.listsHash(address, hash))
                || deletesWorkspace(Arrays.copyOf(documentKey, getWorkspaceKeyBytes(documentKey)));
    }

    /** Selects all documents, and the deletions of workspaces. */
    Selection selectAllSlots() {
        Selection selection = createSelection();
        for (int slot = 0; slot < slots.size(); slot += NEXT_WITH_EQUAL_HASHES + 1) {
            selectSlot(slot, selection);
        }
        return selection;
    }

    /** Selects the documents of one workspace, and its deletion if {@code withDeletion} is set. */
    Selection selectWorkspace(byte[] workspaceKey, boolean withDeletion) {
        Selection selection = createSelection();
        int excludedSlot = withDeletion ? NONE : findSlot(workspaceKey);
        visitSlots(firstSlotsByWorkspace.get(readHash(workspaceKey, 0)), NEXT_IN_WORKSPACE, workspaceKey, slot -> {
            if (slot != excludedSlot) {
                selectSlot(slot, selection);
            }
        });
        return selection;
    }

    /** Selects the documents of one workspace that have one of the distinct {@code documentHashes}. */
    Selection selectDocuments(byte[] workspaceKey, long[] documentHashes) {
        Selection selection = createSelection();
        int deletionSlot = findSlot(workspaceKey);
        IntConsumer visitor = slot -> {
            if (slot != deletionSlot) {
                selectSlot(slot, selection);
            }
        };
        long workspaceHash = readHash(workspaceKey, 0);
        for (long documentHash : documentHashes) {
            visitSlots(
                    firstSlotsByHashes.get(workspaceHash + documentHash),
                    NEXT_WITH_EQUAL_HASHES,
                    workspaceKey,
                    visitor);
        }
        return selection;
    }

    private Selection createSelection() {
        return new Selection(log, new IntArrayList(), nodes.elements());
    }

    private void selectSlot(int slot, Selection selection) {
        if (slots.getInt(slot + HEADER_ADDRESS) != NONE || slots.getInt(slot + FIRST_NODE) != NONE) {
            selection.fields.addElements(selection.fields.size(), slots.elements(), slot, SELECTED_FIELD_COUNT);
        }
    }

    private void visitSlots(int firstSlot, int linkField, byte[] workspaceKey, IntConsumer visitor) {
        for (int slot = firstSlot; slot != NONE; slot = slots.getInt(slot + linkField)) {
            if (log.hasKeyPrefix(slots.getInt(slot + KEY_ADDRESS), workspaceKey)) {
                visitor.accept(slot);
            }
        }
    }

    private void removeWorkspace(byte[] workspaceKey) {
        visitSlots(firstSlotsByWorkspace.get(readHash(workspaceKey, 0)), NEXT_IN_WORKSPACE, workspaceKey, slot -> {
            slots.set(slot + HEADER_ADDRESS, NONE);
            retainVectors(slot, _ -> false);
        });
    }

    /** Builds a new list, because selections may be reading the present one. */
    private void retainVectors(int slot, IntPredicate retainsAddress) {
        for (int node = slots.set(slot + FIRST_NODE, NONE); node != NONE; node = nodes.getInt(node + NEXT_NODE)) {
            if (retainsAddress.test(nodes.getInt(node + VECTOR_ADDRESS))) {
                addNode(slot, nodes.getInt(node + VECTOR_ADDRESS));
            } else {
                removedCount--;
            }
        }
    }

    private void addNode(int slot, int vectorAddress) {
        int nextNode = slots.set(slot + FIRST_NODE, nodes.size());
        nodes.add(vectorAddress);
        nodes.add(nextNode);
    }

    private int appendRecord(boolean vector, byte[] key, byte[] value) {
        logBytes += key.length + value.length;
        return log.appendRecord(vector, key, value);
    }

    private int findSlot(byte[] key) {
        int slot = firstSlotsByHashes.get(combineHashes(key));
        while (slot != NONE && !Arrays.equals(log.copyKey(slots.getInt(slot + KEY_ADDRESS)), key)) {
            slot = slots.getInt(slot + NEXT_WITH_EQUAL_HASHES);
        }
        return slot;
    }

    private int findOrAddSlot(byte[] key, int keyAddress) {
        int slot = findSlot(key);
        if (slot == NONE) {
            slot = slots.size();
            int nextInWorkspace = firstSlotsByWorkspace.put(readHash(key, 0), slot);
            int nextWithEqualHashes = firstSlotsByHashes.put(combineHashes(key), slot);
            slots.addElements(slot, new int[] {keyAddress, NONE, NONE, nextInWorkspace, nextWithEqualHashes});
        }
        return slot;
    }

    private static long combineHashes(byte[] key) {
        int workspaceKeyBytes = getWorkspaceKeyBytes(key);
        return readHash(key, 0) + (key.length == workspaceKeyBytes ? 0 : readHash(key, workspaceKeyBytes));
    }

    private static int getWorkspaceKeyBytes(byte[] key) {
        return Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)).size();
    }

    private static long readHash(byte[] key, int offset) {
        return ByteBuffer.wrap(key).getLong(offset);
    }
}
