package com.worthwise.vector.rows;

import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** How one change alters the distinct chunk hashes of a document, which are {@code hashes} after it. */
public record ChunkChanges(List<ChunkHash> hashes, Set<ChunkHash> removedHashes, List<ChunkHash> addedHashes) {
    /** {@code previousHashes} must be distinct. */
    public static ChunkChanges compareChunks(List<ChunkHash> previousHashes, ChunkList chunks) {
        List<ChunkHash> hashes = listDistinctHashes(chunks);
        // An edit changes adjacent chunks, so only those between the common prefix and suffix need a set.
        int commonCount = Math.min(hashes.size(), previousHashes.size());
        int start = 0;
        while (start < commonCount && hashes.get(start).equals(previousHashes.get(start))) {
            start++;
        }
        int suffixCount = 0;
        while (start + suffixCount < commonCount
                && hashes.get(hashes.size() - 1 - suffixCount)
                        .equals(previousHashes.get(previousHashes.size() - 1 - suffixCount))) {
            suffixCount++;
        }
        Set<ChunkHash> removedHashes =
                new LinkedHashSet<>(previousHashes.subList(start, previousHashes.size() - suffixCount));
        List<ChunkHash> addedHashes = new ArrayList<>(hashes.size() - suffixCount - start);
        for (int index = start; index < hashes.size() - suffixCount; index++) {
            if (!removedHashes.remove(hashes.get(index))) {
                addedHashes.add(hashes.get(index));
            }
        }
        return new ChunkChanges(hashes, removedHashes, addedHashes);
    }

    /** Returns the hashes in the order of their first chunks. */
    public static List<ChunkHash> listDistinctHashes(ChunkList chunks) {
        List<ChunkHash> hashes = new ArrayList<>(chunks.getChunkCount());
        Set<ChunkHash> seenHashes = new ObjectOpenHashSet<>(chunks.getChunkCount());
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            ChunkHash hash = chunks.getHash(index);
            if (seenHashes.add(hash)) {
                hashes.add(hash);
            }
        }
        return hashes;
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
