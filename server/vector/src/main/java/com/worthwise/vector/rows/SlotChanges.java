package com.worthwise.vector.rows;

import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.ChunkList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one change rearranges the slots of a document.
 *
 * @param slots the chunk hash of each slot after the change, or null for a free one
 * @param removedSlots the slots whose previous chunk left the document
 * @param addedSlots the slots that hold a new chunk
 */
public record SlotChanges(List<@Nullable ChunkHash> slots, BitSet removedSlots, BitSet addedSlots, int unchangedCount) {
    /** Compares {@code previous}, which is null for a new document, with the document's new {@code chunks}. */
    public static SlotChanges compareChunks(@Nullable DocumentRow previous, ChunkList chunks) {
        Set<ChunkHash> addedHashes = chunks.collectHashes();
        int distinctCount = addedHashes.size();
        List<@Nullable ChunkHash> slots = new ArrayList<>(distinctCount);
        BitSet removedSlots = new BitSet();
        for (int slot = 0; previous != null && slot < previous.getSlotCount(); slot++) {
            ChunkHash hash = previous.getHash(slot);
            boolean removed = hash != null && !addedHashes.remove(hash);
            removedSlots.set(slot, removed);
            slots.add(removed ? null : hash);
        }
        BitSet addedSlots = new BitSet();
        int freeSlot = 0;
        for (ChunkHash hash : addedHashes) {
            while (freeSlot < slots.size() && slots.get(freeSlot) != null) {
                freeSlot++;
            }
            if (freeSlot == slots.size()) {
                slots.add(null);
            }
            slots.set(freeSlot, hash);
            addedSlots.set(freeSlot);
        }
        while (!slots.isEmpty() && slots.getLast() == null) {
            slots.removeLast();
        }
        return new SlotChanges(slots, removedSlots, addedSlots, distinctCount - addedHashes.size());
    }
}
