package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers which chunks of some runs the newer ones among them end. A new entry replaces one with an equal slot. Thread-safe. */
final class EndedChunkCache {
    /** An entry has at most 4 KiB of bits, and most have a tenth of that. */
    private static final int BYTES_PER_SLOT = 2048;

    private final AtomicReferenceArray<@Nullable CachedChunks> slots;

    private record CachedChunks(List<RunLocation.Key> runs, List<BitSet> endedChunks) {}

    EndedChunkCache(long capacityBytes) {
        slots = new AtomicReferenceArray<>(Math.clamp(capacityBytes / BYTES_PER_SLOT, 1, Integer.MAX_VALUE));
    }

    /** Returns a set of ordinals for each of {@code runs}, all those of the workspace. Nobody may modify them. */
    List<BitSet> getEndedChunks(
            ByteString workspaceKey, List<RunLocation.Key> runs, Supplier<List<BitSet>> findEndedChunks) {
        int slot = Math.floorMod(workspaceKey.asReadOnlyByteBuffer().getLong(), slots.length());
        CachedChunks cached = slots.get(slot);
        if (cached == null || !cached.runs.equals(runs)) {
            cached = new CachedChunks(runs, findEndedChunks.get());
            slots.set(slot, cached);
        }
        return cached.endedChunks;
    }
}
