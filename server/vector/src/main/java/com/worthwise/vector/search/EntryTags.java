package com.worthwise.vector.search;

import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each chunk of one document a tag of its own in the index. Immutable.
 *
 * <p>That entry tag is the chunk tag of {@link ChunkReader}, unless another chunk has it. Only a document that has had such a
 * collision needs a table.
 */
final class EntryTags {
    static final EntryTags WITHOUT_COLLISION = new EntryTags(Map.of());

    private static final int HEAP_BYTES_PER_CHUNK = 112;

    private final Map<ChunkHash, Integer> entryTagsByHash;
    private final Int2IntOpenHashMap chunkTagsByEntryTag = new Int2IntOpenHashMap();

    private EntryTags(Map<ChunkHash, Integer> entryTagsByHash) {
        this.entryTagsByHash = entryTagsByHash;
        entryTagsByHash.forEach((hash, tag) -> chunkTagsByEntryTag.put((int) tag, ChunkReader.getChunkTag(hash)));
    }

    /** Returns the tags of the distinct {@code hashes}. Each chunk of {@code keptHashes}, a subset of them, keeps its tag. */
    EntryTags assignTags(List<ChunkHash> hashes, List<ChunkHash> keptHashes) {
        IntSet usedTags = new IntOpenHashSet();
        if (entryTagsByHash.isEmpty()
                && hashes.stream().allMatch(hash -> usedTags.add(ChunkReader.getChunkTag(hash)))) {
            return this;
        }
        Map<ChunkHash, Integer> assigned = new HashMap<>();
        keptHashes.forEach(hash -> assigned.put(hash, getEntryTag(hash)));
        usedTags.clear();
        usedTags.addAll(assigned.values());
        for (ChunkHash hash : hashes) {
            usedTags.add((int) assigned.computeIfAbsent(hash, _ -> findUnusedTag(hash, usedTags)));
        }
        return new EntryTags(assigned);
    }

    /** With a table, a chunk that the document no longer has gets a tag that no entry has. */
    int getEntryTag(ChunkHash hash) {
        Integer entryTag = entryTagsByHash.get(hash);
        return entryTag == null ? findUnusedTag(hash, chunkTagsByEntryTag.keySet()) : entryTag;
    }

    int getChunkTag(int entryTag) {
        return chunkTagsByEntryTag.getOrDefault(entryTag, entryTag);
    }

    long estimateHeapBytes() {
        return (long) HEAP_BYTES_PER_CHUNK * entryTagsByHash.size();
    }

    private static int findUnusedTag(ChunkHash hash, IntSet usedTags) {
        int tag = ChunkReader.getChunkTag(hash);
        while (usedTags.contains(tag)) {
            tag++;
        }
        return tag;
    }
}
