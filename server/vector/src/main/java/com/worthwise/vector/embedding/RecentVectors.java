package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The codes that one replica has embedded or reused last, so that an undo or a copy within the workspace needs no embedder call. A
 * code can outlive its chunk, so an erasure and a workspace deletion clear the cache. It belongs to the replica's loop.
 *
 * <p>An entry outlives young collections, so a new one overwrites the array of the one that it evicts.
 *
 * <pre>entry = chunk hash | workspace key | code</pre>
 *
 * The workspace is part of the key, because the latency of a write would otherwise reveal another tenant's text.
 */
final class RecentVectors {
    /** The heap of an entry besides the elements of its array. */
    private static final int ENTRY_OVERHEAD_BYTES = 64;

    private final LongSupplier maxBytes;
    /** By {@link #hashKey}, the least recently used first. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> entries = new Long2ObjectLinkedOpenHashMap<>();

    private long sizeBytes;

    RecentVectors(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    @Nullable
    ByteString findCode(ByteString workspaceKey, ChunkHash hash) {
        byte[] entry = entries.getAndMoveToLast(hashKey(workspaceKey, hash));
        int codeOffset = ChunkHash.BYTES + workspaceKey.size();
        if (entry == null || entry.length <= codeOffset) {
            return null;
        }
        // No workspace key is a prefix of another.
        return ByteString.copyFrom(entry, 0, codeOffset).equals(hash.toBytes().concat(workspaceKey))
                ? ByteString.copyFrom(entry, codeOffset, entry.length - codeOffset)
                : null;
    }

    /** {@code code} must be final, not provisional. */
    void putCode(ByteString workspaceKey, ChunkHash hash, ByteString code) {
        long key = hashKey(workspaceKey, hash);
        int entryBytes = ChunkHash.BYTES + workspaceKey.size() + code.size();
        long otherBytes = maxBytes.getAsLong() - ENTRY_OVERHEAD_BYTES - entryBytes;
        byte[] entry = entries.remove(key);
        sizeBytes -= entry == null ? 0 : ENTRY_OVERHEAD_BYTES + entry.length;
        while (sizeBytes > otherBytes && !entries.isEmpty()) {
            entry = entries.removeFirst();
            sizeBytes -= ENTRY_OVERHEAD_BYTES + entry.length;
        }
        if (otherBytes < 0) {
            return;
        }
        entry = entry != null && entry.length == entryBytes ? entry : new byte[entryBytes];
        ByteBuffer.wrap(entry).putLong(hash.high()).putLong(hash.low());
        workspaceKey.copyTo(entry, ChunkHash.BYTES);
        code.copyTo(entry, ChunkHash.BYTES + workspaceKey.size());
        entries.put(key, entry);
        sizeBytes += ENTRY_OVERHEAD_BYTES + entryBytes;
    }

    void clear() {
        entries.clear();
        sizeBytes = 0;
    }

    private static long hashKey(ByteString workspaceKey, ChunkHash hash) {
        return hash.high() + workspaceKey.hashCode();
    }
}
