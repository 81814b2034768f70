package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Remembers, for recently searched workspaces, which chunks of their immutable sources the newer ones among those end. A chunk that has
 * ended stays so, which keeps the entry of a source useful while others come and go. A workspace replaces another with an equal slot. Thread-safe.
 */
final class EndedChunkCache {
    /** A workspace has at most 4 KiB of bits, and most have a tenth of that. */
    private static final int BYTES_PER_SLOT = 2048;

    private final AtomicReferenceArray<@Nullable Ends> slots;
    private final AtomicLong putCount = new AtomicLong();

    private record Ends(long putCount, Map<Object, BitSet> ordinalsBySource) {}

    EndedChunkCache(long capacityBytes) {
        slots = new AtomicReferenceArray<>(Math.clamp(capacityBytes / BYTES_PER_SLOT, 1, Integer.MAX_VALUE));
    }

    /** A search must read this before it selects its layers. */
    long getPutCount() {
        return putCount.get();
    }

    /**
     * Returns sets of ordinals by {@link PostingsSource#getKey}, which nobody may modify. It ignores those put after {@code startPutCount}: they
     * can include chunks whose replacements are in a layer that the caller lacks.
     */
    Map<Object, BitSet> findEndedChunks(ByteString workspaceKey, long startPutCount) {
        Ends ends = slots.get(getSlot(workspaceKey));
        return ends == null || ends.putCount > startPutCount ? Map.of() : ends.ordinalsBySource;
    }

    void putEndedChunks(ByteString workspaceKey, Map<Object, BitSet> endedChunks) {
        slots.set(getSlot(workspaceKey), new Ends(putCount.incrementAndGet(), endedChunks));
    }

    private int getSlot(ByteString workspaceKey) {
        return Math.floorMod(workspaceKey.asReadOnlyByteBuffer().getLong(), slots.length());
    }
}
