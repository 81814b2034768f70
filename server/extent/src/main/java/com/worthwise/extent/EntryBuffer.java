package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The newest layer: an {@link EntryLog} with an index in primitive arrays, so that the collector has no objects to trace.
 * Not thread-safe.
 *
 * <p>Each change moves its document to a new slot. The slots of one workspace hash are linked, the newest first, and so
 * are those of one pair of workspace and document hashes. The live items of a slot are a list of immutable nodes,
 * which a {@link Selection} shares.
 */
public final class EntryBuffer {
    /** No slot, node or address. */
    static final int NONE = -1;

    // The fields of a slot. A selection copies those before SELECTED_FIELD_COUNT.
    static final int KEY_ADDRESS = 0;
    static final int HEADER_ADDRESS = 1;
    static final int FIRST_NODE = 2;
    // These two take two elements each.
    private static final int WORKSPACE_HASH = 3;
    static final int DOCUMENT_HASH = 5;
    private static final int SELECTED_FIELD_COUNT = 7;
    private static final int NEXT_IN_WORKSPACE = 7;
    private static final int NEXT_WITH_EQUAL_HASHES = 8;
    private static final int SLOT_FIELD_COUNT = 9;

    // The fields of a node.
    static final int ITEM_ADDRESS = 0;
    static final int NEXT_NODE = 1;

    private static final int HEAP_BYTES_PER_FIELD = 8;

    /** Summaries are charged in advance, so that a search does not change the size. */
    private static final int LOG_BYTES_PER_SUMMARY_BYTE = 12;

    final EntryLog log;

    private final IntArrayList slots = new IntArrayList();
    private final IntArrayList nodes = new IntArrayList();
    private final Long2IntOpenHashMap firstSlotsByWorkspace = new Long2IntOpenHashMap();
    private final Long2IntOpenHashMap firstSlotsByHashes = new Long2IntOpenHashMap();
    private final Map<ByteString, Summary> summariesByWorkspace = new HashMap<>();
    private boolean hasWorkspaceCollision;
    private long logBytes;
    private long removedCount;

    /** Some slots at one instant, in any order. Immutable. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Selection(EntryLog log, IntArrayList fields, int[] nodes, boolean hasWorkspaceCollision) {
        int getSlotCount() {
            return fields.size() / SELECTED_FIELD_COUNT;
        }

        Selection selectOneSlot(int slotIndex) {
            return new Selection(
                    log,
                    new IntArrayList(fields.elements(), slotIndex * SELECTED_FIELD_COUNT, SELECTED_FIELD_COUNT),
                    nodes,
                    false);
        }

        int compareSlots(int left, int right) {
            int order = Long.compareUnsigned(getHash(left, WORKSPACE_HASH), getHash(right, WORKSPACE_HASH));
            if (order == 0 && !hasWorkspaceCollision) {
                order = Long.compareUnsigned(getHash(left, DOCUMENT_HASH), getHash(right, DOCUMENT_HASH));
            }
            return order != 0 ? order : log.compareKeys(getField(left, KEY_ADDRESS), getField(right, KEY_ADDRESS));
        }

        public long getHash(int slotIndex, int field) {
            return ((long) getField(slotIndex, field) << Integer.SIZE)
                    | Integer.toUnsignedLong(getField(slotIndex, field + 1));
        }

        int getField(int slotIndex, int field) {
            return fields.getInt(slotIndex * SELECTED_FIELD_COUNT + field);
        }
    }

    /** The documents that a workspace had when the slots ended at {@code endSlot}, prepared for searches. */
    static final class Summary {
        private final BufferedDocuments documents;
        private final int endSlot;
        private long listedChangeCount;

        Summary(BufferedDocuments documents, int endSlot) {
            this.documents = documents;
            this.endSlot = endSlot;
        }
    }

    /** The documents of a workspace: {@code selection}, which is newer than {@code summary}. */
    record Changes(
            EntryBuffer buffer,
            Selection selection,
            @Nullable BufferedDocuments summary,
            int endSlot) {}

    EntryBuffer(EntryLog log) {
        this.log = log;
        firstSlotsByWorkspace.defaultReturnValue(NONE);
        firstSlotsByHashes.defaultReturnValue(NONE);
    }

    long getHeapBytes() {
        return logBytes
                + logBytes / LOG_BYTES_PER_SUMMARY_BYTE
                + (long) HEAP_BYTES_PER_FIELD * (slots.size() + nodes.size());
    }

    /** Returns the approximate number of items in older layers that this one ends, which can be negative. */
    long getRemovedCount() {
        return removedCount;
    }

    public void countRemovals(long itemCount) {
        removedCount += itemCount;
    }

    /** With a workspace key, {@code header} deletes that workspace. */
    public void addHeader(DocumentEntry header) {
        addHeader(header.key, EntryLog.encodeHeader(header));
    }

    /** Deletes a workspace from this layer and from the older {@code segments}. */
    public void deleteWorkspace(byte[] workspaceKey, List<Segment> segments) {
        addHeader(DocumentEntry.createDeletion(workspaceKey));
        segments.forEach(
                segment -> countRemovals(segment.findWorkspace(workspaceKey).countItems()));
    }

    /** Adds a header of {@link EntryLog#encodeHeader}. With a workspace key, it deletes that workspace. */
    public void addHeader(byte[] key, byte[] header) {
        if (KeyBytes.isWorkspaceKey(key)) {
            removeWorkspace(key);
        }
        int address = appendRecord(false, key, header);
        int slot = moveToNewSlot(key, address);
        slots.set(slot + HEADER_ADDRESS, address);
        retainItems(
                slot, itemAddress -> log.listsHash(address, log.getHashHigh(itemAddress), log.getHashLow(itemAddress)));
    }

    public void addItem(byte[] documentKey, byte[] item) {
        int address = appendRecord(true, documentKey, item);
        addNode(moveToNewSlot(documentKey, address), address);
    }

    boolean deletesWorkspace(byte[] workspaceKey) {
        return findSlot(workspaceKey) != NONE;
    }

    byte @Nullable [] findItem(byte[] documentKey, ChunkHash hash) {
        int slot = findSlot(documentKey);
        int node = slot == NONE ? NONE : slots.getInt(slot + FIRST_NODE);
        while (node != NONE
                && (log.getHashHigh(nodes.getInt(node + ITEM_ADDRESS)) != hash.high()
                        || log.getHashLow(nodes.getInt(node + ITEM_ADDRESS)) != hash.low())) {
            node = nodes.getInt(node + NEXT_NODE);
        }
        return node == NONE ? null : log.copyValue(nodes.getInt(node + ITEM_ADDRESS));
    }

    /** Returns true if no older layer can have a live item with {@code hash}. */
    boolean endsItem(byte[] documentKey, ChunkHash hash) {
        int slot = findSlot(documentKey);
        int address = slot == NONE ? NONE : slots.getInt(slot + HEADER_ADDRESS);
        return (address != NONE && !log.listsHash(address, hash.high(), hash.low()))
                || deletesWorkspace(Arrays.copyOf(documentKey, KeyBytes.getWorkspaceKeyBytes(documentKey, 0)));
    }

    int countItems(byte[] workspaceKey) {
        int[] count = {0};
        visitSlots(
                firstSlotsByWorkspace.get(KeyBytes.getLong(workspaceKey, 0)),
                NEXT_IN_WORKSPACE,
                0,
                workspaceKey,
                slot -> {
                    for (int node = slots.getInt(slot + FIRST_NODE);
                            node != NONE;
                            node = nodes.getInt(node + NEXT_NODE)) {
                        count[0]++;
                    }
                });
        return count[0];
    }

    /** Selects all documents, and the deletions of workspaces. */
    Selection selectAllSlots() {
        Selection selection = createSelection();
        for (int slot = 0; slot < slots.size(); slot += SLOT_FIELD_COUNT) {
            selectSlot(slot, selection);
        }
        return selection;
    }

    /** Selects the documents of one workspace, and its deletion if {@code withDeletion} is set. */
    Selection selectWorkspace(byte[] workspaceKey, boolean withDeletion) {
        Selection selection = createSelection();
        int excludedSlot = withDeletion ? NONE : findSlot(workspaceKey);
        visitSlots(
                firstSlotsByWorkspace.get(KeyBytes.getLong(workspaceKey, 0)),
                NEXT_IN_WORKSPACE,
                0,
                workspaceKey,
                slot -> {
                    if (slot != excludedSlot) {
                        selectSlot(slot, selection);
                    }
                });
        return selection;
    }

    /** Selects the documents of one workspace, without those of its summary if that is recent. See {@link ExtentFormat#getSummaryCost}. */
    Changes selectChanges(ByteString workspaceKey, int summaryCost) {
        byte[] key = workspaceKey.toByteArray();
        Summary summary = summariesByWorkspace.get(workspaceKey);
        if (summary != null && findSlot(key) < summary.endSlot) {
            Selection selection = createSelection();
            visitSlots(
                    firstSlotsByWorkspace.get(KeyBytes.getLong(key, 0)),
                    NEXT_IN_WORKSPACE,
                    summary.endSlot,
                    key,
                    slot -> selectSlot(slot, selection));
            // One search builds a new summary, once listing the changes has cost as much as that will.
            summary.listedChangeCount += selection.getSlotCount();
            if (summary.listedChangeCount < (long) summaryCost * summary.documents.getDocumentCount()) {
                return new Changes(this, selection, summary.documents, slots.size());
            }
            summary.listedChangeCount = 0;
        }
        return new Changes(this, selectWorkspace(key, false), null, slots.size());
    }

    void putSummary(ByteString workspaceKey, Summary summary) {
        summariesByWorkspace.put(ByteString.copyFrom(workspaceKey.asReadOnlyByteBuffer()), summary);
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
        long workspaceHash = KeyBytes.getLong(workspaceKey, 0);
        for (long documentHash : documentHashes) {
            visitSlots(
                    firstSlotsByHashes.get(workspaceHash + documentHash),
                    NEXT_WITH_EQUAL_HASHES,
                    0,
                    workspaceKey,
                    visitor);
        }
        return selection;
    }

    private Selection createSelection() {
        return new Selection(log, new IntArrayList(), nodes.elements(), hasWorkspaceCollision);
    }

    private void selectSlot(int slot, Selection selection) {
        if (isUsed(slot)) {
            selection.fields.addElements(selection.fields.size(), slots.elements(), slot, SELECTED_FIELD_COUNT);
        }
    }

    private boolean isUsed(int slot) {
        return slots.getInt(slot + HEADER_ADDRESS) != NONE || slots.getInt(slot + FIRST_NODE) != NONE;
    }

    /** Visits the workspace's slots of one list down to {@code minSlot}, and unlinks the unused ones. */
    private void visitSlots(int firstSlot, int linkField, int minSlot, byte[] workspaceKey, IntConsumer visitor) {
        // Comparing a key costs a cache miss, so the first slot stands for a list that can have only one workspace.
        boolean allMatch = linkField == NEXT_IN_WORKSPACE
                && !hasWorkspaceCollision
                && firstSlot != NONE
                && log.hasWorkspace(slots.getInt(firstSlot + KEY_ADDRESS), workspaceKey);
        for (int slot = firstSlot, previous = firstSlot; slot >= minSlot; slot = slots.getInt(slot + linkField)) {
            if (!isUsed(slot)) {
                slots.set(previous + linkField, slots.getInt(slot + linkField));
                continue;
            }
            previous = slot;
            if (allMatch || log.hasWorkspace(slots.getInt(slot + KEY_ADDRESS), workspaceKey)) {
                visitor.accept(slot);
            }
        }
    }

    private void removeWorkspace(byte[] workspaceKey) {
        visitSlots(
                firstSlotsByWorkspace.get(KeyBytes.getLong(workspaceKey, 0)),
                NEXT_IN_WORKSPACE,
                0,
                workspaceKey,
                slot -> {
                    slots.set(slot + HEADER_ADDRESS, NONE);
                    retainItems(slot, _ -> false);
                });
    }

    /** Builds a new list, because selections may be reading the present one. */
    private void retainItems(int slot, IntPredicate retainsAddress) {
        for (int node = slots.set(slot + FIRST_NODE, NONE); node != NONE; node = nodes.getInt(node + NEXT_NODE)) {
            if (retainsAddress.test(nodes.getInt(node + ITEM_ADDRESS))) {
                addNode(slot, nodes.getInt(node + ITEM_ADDRESS));
            } else {
                removedCount--;
            }
        }
    }

    private void addNode(int slot, int itemAddress) {
        int nextNode = slots.set(slot + FIRST_NODE, nodes.size());
        nodes.add(itemAddress);
        nodes.add(nextNode);
    }

    private int appendRecord(boolean item, byte[] key, byte[] value) {
        logBytes += key.length + value.length;
        return log.appendRecord(item, key, value);
    }

    private int findSlot(byte[] key) {
        int slot = firstSlotsByHashes.get(combineHashes(key));
        while (slot != NONE && !log.hasKey(slots.getInt(slot + KEY_ADDRESS), key)) {
            slot = slots.getInt(slot + NEXT_WITH_EQUAL_HASHES);
        }
        return slot;
    }

    private int moveToNewSlot(byte[] key, int keyAddress) {
        int previous = findSlot(key);
        int slot = slots.size();
        int nextInWorkspace = firstSlotsByWorkspace.put(KeyBytes.getLong(key, 0), slot);
        int nextWithEqualHashes = firstSlotsByHashes.put(combineHashes(key), slot);
        hasWorkspaceCollision |=
                nextInWorkspace != NONE && !log.hasWorkspace(slots.getInt(nextInWorkspace + KEY_ADDRESS), key);
        slots.add(keyAddress);
        slots.add(previous == NONE ? NONE : slots.set(previous + HEADER_ADDRESS, NONE));
        slots.add(previous == NONE ? NONE : slots.set(previous + FIRST_NODE, NONE));
        addHash(KeyBytes.getLong(key, 0));
        addHash(KeyBytes.getDocumentHash(key));
        slots.add(nextInWorkspace);
        slots.add(nextWithEqualHashes);
        return slot;
    }

    private void addHash(long hash) {
        slots.add((int) (hash >>> Integer.SIZE));
        slots.add((int) hash);
    }

    private static long combineHashes(byte[] key) {
        return KeyBytes.getLong(key, 0) + KeyBytes.getDocumentHash(key);
    }
}
