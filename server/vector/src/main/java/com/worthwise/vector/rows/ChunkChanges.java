package com.worthwise.vector.rows;

import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** How one change alters the distinct chunk hashes of a document, which are {@code hashes} after it. */
public record ChunkChanges(List<ChunkHash> hashes, Set<ChunkHash> removedHashes, List<ChunkHash> addedHashes) {
    public static ChunkChanges compareChunks(Collection<ChunkHash> previousHashes, ChunkList chunks) {
        List<ChunkHash> hashes = List.copyOf(chunks.collectHashes());
        Set<ChunkHash> removedHashes = new LinkedHashSet<>(previousHashes);
        List<ChunkHash> addedHashes = new ArrayList<>();
        for (ChunkHash hash : hashes) {
            if (!removedHashes.remove(hash)) {
                addedHashes.add(hash);
            }
        }
        return new ChunkChanges(hashes, removedHashes, addedHashes);
    }

    /** Returns these changes without {@code omittedHashes} among the added ones. */
    public ChunkChanges omitAddedHashes(Set<ChunkHash> omittedHashes) {
        return omittedHashes.isEmpty()
                ? this
                : new ChunkChanges(
                        hashes,
                        removedHashes,
                        addedHashes.stream()
                                .filter(hash -> !omittedHashes.contains(hash))
                                .toList());
    }

    /** Treats the chunk with {@code hash}, which the document had before, as removed and added if the change keeps it. */
    public void replaceChunk(ChunkHash hash) {
        if (hashes.contains(hash) && removedHashes.add(hash)) {
            addedHashes.add(hash);
        }
    }
}
