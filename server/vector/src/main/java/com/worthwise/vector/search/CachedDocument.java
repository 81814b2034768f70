package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;

/** What a search needs of one document of a {@link WorkspaceIndex}, whose lock guards it. */
final class CachedDocument {
    private static final CachedAccess NO_ACCESS = new CachedAccess(ByteString.EMPTY, List.of(), 0);

    final ByteString key;
    CachedAccess access = NO_ACCESS;

    /** The size of {@link #access} if this document was the first to have it, and otherwise 0. */
    int ownAccessBytes;

    long version;

    /** -1 for a slot without a vector. */
    int[] entryIdsBySlot = {};

    CachedDocument(ByteString key) {
        this.key = key;
    }

    void resizeSlots(int slotCount) {
        int previousCount = entryIdsBySlot.length;
        if (slotCount != previousCount) {
            entryIdsBySlot = Arrays.copyOf(entryIdsBySlot, slotCount);
            Arrays.fill(entryIdsBySlot, Math.min(previousCount, slotCount), slotCount, -1);
        }
    }

    int findSlot(int entryId) {
        int slot = 0;
        while (entryIdsBySlot[slot] != entryId) {
            slot++;
        }
        return slot;
    }
}
