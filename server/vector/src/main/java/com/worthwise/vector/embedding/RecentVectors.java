package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The codes that one replica has embedded or reused last, so that an undo or a copy within the workspace needs no embedder call. A
 * code can outlive its chunk, so an erasure and a workspace deletion clear the cache. It belongs to the replica's loop.
 */
final class RecentVectors {
    /** The heap of an entry besides its code and its workspace key. */
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    /** The workspace is part of the key, because the latency of a write would otherwise reveal another tenant's text. */
    private record Key(ByteString workspaceKey, ChunkHash hash) {}

    private final LongSupplier maxBytes;
    private final SequencedMap<Key, ByteString> codes = new LinkedHashMap<>(16, 0.75f, true);
    private long sizeBytes;

    RecentVectors(LongSupplier maxBytes) {
        this.maxBytes = maxBytes;
    }

    @Nullable
    ByteString findCode(ByteString workspaceKey, ChunkHash hash) {
        return codes.get(new Key(workspaceKey, hash));
    }

    /** {@code code} must be final, not provisional. */
    void putCode(ByteString workspaceKey, ChunkHash hash, ByteString code) {
        // The argument can be a slice of a document's key.
        Key key = new Key(ByteString.copyFrom(workspaceKey.asReadOnlyByteBuffer()), hash);
        if (codes.putIfAbsent(key, code) == null) {
            sizeBytes += measureEntry(key, code);
        }
        for (long limitBytes = maxBytes.getAsLong(); sizeBytes > limitBytes; ) {
            var oldest = codes.pollFirstEntry();
            sizeBytes -= measureEntry(oldest.getKey(), oldest.getValue());
        }
    }

    void clear() {
        codes.clear();
        sizeBytes = 0;
    }

    private static int measureEntry(Key key, ByteString code) {
        return ENTRY_OVERHEAD_BYTES + key.workspaceKey().size() + code.size();
    }
}
