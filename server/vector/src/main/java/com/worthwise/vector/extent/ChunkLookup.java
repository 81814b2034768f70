package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.DocumentPresence;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.Segment;
import com.worthwise.extent.file.SectionCache;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One read of live chunks by their {@link ChunkReader} handles, in one workspace. */
final class ChunkLookup {
    private final ByteString workspaceKey;

    // The handles, by ascending unsigned document hash, then by tag.
    private final long[] documentHashes;
    private final int[] chunkTags;

    private final List<StoredChunk> chunks;
    /** Of the current slice only, because each retains the head of its extent. No document spans two slices. */
    private final Set<EntryReference.Chunk> foundChunks;

    /** One for each segment that the lookup reads, or none. */
    private List<DocumentPresence> presences = List.of();

    /** Sorts and retains the arrays. */
    ChunkLookup(ByteString workspaceKey, long[] documentHashes, int[] chunkTags) {
        this.workspaceKey = workspaceKey;
        this.documentHashes = documentHashes;
        this.chunkTags = chunkTags;
        chunks = new ArrayList<>(chunkTags.length);
        foundChunks = HashSet.newHashSet(chunkTags.length);
        it.unimi.dsi.fastutil.Arrays.quickSort(0, chunkTags.length, this::compareHandles, this::swapHandles);
    }

    /** Returns the values of {@link VectorRows} for {@code keys} in order, with null for an absent one. */
    static List<byte @Nullable []> readValues(ExtentContext context, LayerSet layers, List<byte[]> keys) {
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        Map<ByteString, IntList> unresolvedIndexes = new LinkedHashMap<>();
        for (byte[] key : keys) {
            ByteString documentKey = VectorRows.getDocumentKey(key);
            byte[] value = layers.findBufferedItem(documentKey.toByteArray(), VectorRows.getKeyHash(key));
            if (value == null) {
                unresolvedIndexes
                        .computeIfAbsent(Keys.getWorkspaceKey(documentKey), _ -> new IntArrayList())
                        .add(values.size());
            }
            values.add(value == null || value.length == 0 ? null : value);
        }
        unresolvedIndexes.forEach((workspaceKey, indexes) -> {
            // Followers pull new vectors, which must not cost the reads of their workspace's oldest and largest
            // extents.
            for (int maxSegmentCount : new int[] {1, 4, Integer.MAX_VALUE}) {
                Map<ByteBuffer, byte[]> found = readValuesByKey(
                        context,
                        layers,
                        workspaceKey,
                        indexes.intStream().mapToObj(keys::get).toList(),
                        maxSegmentCount);
                indexes.forEach(index -> values.set(index, found.get(ByteBuffer.wrap(keys.get(index)))));
                indexes.removeIf((int index) -> values.get(index) != null);
                if (indexes.isEmpty()) {
                    break;
                }
            }
        });
        return values;
    }

    private static Map<ByteBuffer, byte[]> readValuesByKey(
            ExtentContext context, LayerSet layers, ByteString workspaceKey, List<byte[]> keys, int maxSegmentCount) {
        ChunkLookup lookup = new ChunkLookup(
                workspaceKey,
                keys.stream()
                        .mapToLong(key -> ByteBuffer.wrap(key).getLong(workspaceKey.size()))
                        .toArray(),
                keys.stream()
                        .mapToInt(key -> ChunkReader.getChunkTag(VectorRows.getKeyHash(key)))
                        .toArray());
        Map<ByteBuffer, byte[]> values = new HashMap<>();
        for (StoredChunk chunk : lookup.readChunks(context, layers, Double.NEGATIVE_INFINITY, maxSegmentCount)) {
            values.put(
                    ByteBuffer.wrap(VectorRows.createKey(chunk.documentKey(), chunk.hash())),
                    VectorRows.createValue(chunk.hash(), UnsafeByteOperations.unsafeWrap(chunk.code())));
        }
        return values;
    }

    /**
     * Reads the buffers and the workspace's newest {@code maxSegmentCount} segments. {@code logRate} is that of a search, or
     * negative infinity if the records will not be needed again.
     */
    List<StoredChunk> readChunks(ExtentContext context, LayerSet layers, double logRate, int maxSegmentCount) {
        LongList distinctHashes = new LongArrayList(documentHashes.length);
        for (int start = 0; start < documentHashes.length; start = findDocumentEnd(start)) {
            distinctHashes.add(documentHashes[start]);
        }
        try (WorkspaceView view =
                new WorkspaceView(context, layers, workspaceKey, distinctHashes.toLongArray(), logRate)) {
            List<Segment.ExtentRange> ranges = view.ranges.subList(0, Math.min(maxSegmentCount, view.ranges.size()));
            // Only an index has searches that repay the filters.
            presences = Double.isFinite(logRate)
                    ? ranges.stream().map(Segment.ExtentRange::getPresence).toList()
                    : List.of();
            for (int start = 0; start < documentHashes.length; ) {
                List<List<Extent>> extentsBySegment = new ArrayList<>();
                int end = selectExtents(context.cache, ranges, start, extentsBySegment);
                try (Slice slice = new Slice(view)) {
                    slice.loadExtents(extentsBySegment, false);
                    for (VectorSource source : slice.sources) {
                        int rangeIndex = source.layerIndex - view.bufferedDocuments.size();
                        if (rangeIndex >= 0 && !presences.isEmpty()) {
                            presences
                                    .get(rangeIndex)
                                    .addExtent(source.getExtent().firstDocumentHash(), source.documents);
                        }
                    }
                    List<Slice.Location> unreadLocations = new ArrayList<>();
                    for (; start < end; start = findDocumentEnd(start)) {
                        locateVectors(slice, start, unreadLocations);
                    }
                    slice.readVectors(unreadLocations, this::addChunk);
                    foundChunks.clear();
                    if (Double.isFinite(logRate)) {
                        slice.proposeRecords(view.getSizeBytes());
                    }
                }
            }
        }
        return chunks;
    }

    /** Collects the extents of the handles from {@code start} on that fit a slice, and returns their end index. */
    private int selectExtents(
            SectionCache cache, List<Segment.ExtentRange> ranges, int start, List<List<Extent>> extentsBySegment) {
        ranges.forEach(_ -> extentsBySegment.add(new ArrayList<>()));
        long[] lastCoveredHashes = new long[ranges.size()];
        int end = start;
        for (long uncachedBytes = 0;
                end < documentHashes.length && uncachedBytes < WorkspaceView.MAX_SLICE_BYTES;
                end = findDocumentEnd(end)) {
            long hash = documentHashes[end];
            for (int index = 0; index < lastCoveredHashes.length; index++) {
                if ((!extentsBySegment.get(index).isEmpty()
                                && Long.compareUnsigned(hash, lastCoveredHashes[index]) <= 0)
                        || (!presences.isEmpty() && !presences.get(index).mayHaveDocument(hash))) {
                    continue;
                }
                Segment.ExtentRange range = ranges.get(index);
                int extentIndex = range.findExtent(hash);
                Extent extent = Extent.fromEntry(range.segment().getExtent(extentIndex));
                extentsBySegment.get(index).add(extent);
                lastCoveredHashes[index] = extentIndex + 1 == range.endIndex()
                        ? -1
                        : range.segment().directory.getFirstDocumentHash(extentIndex + 1) - 1;
                if (!cache.containsSection(extent.getSection(Extent.Section.HEAD))) {
                    uncachedBytes += extent.getSizeBytes(Extent.Section.HEAD);
                }
            }
        }
        return end;
    }

    /** Finds the handles that have the document hash of the one at {@code start}, with one search in each layer. */
    private void locateVectors(Slice slice, int start, List<Slice.Location> unreadLocations) {
        int end = findDocumentEnd(start);
        List<EntryReference> entries = slice.listEntries(documentHashes[start]);
        for (EntryReference entry : entries) {
            VectorSource source = (VectorSource) entry.source();
            int endIndex = source.documents.getFirstItemIndex(entry.documentIndex() + 1);
            for (int index = source.documents.getFirstItemIndex(entry.documentIndex()); index < endIndex; index++) {
                boolean requested =
                        Arrays.binarySearch(chunkTags, start, end, source.documents.getChunkTag(index)) >= 0;
                EntryReference header = requested ? entry.selectHeader(entries) : null;
                if (header == null || !header.mayKeepItem(source, index)) {
                    continue;
                }
                Slice.Location location = new Slice.Location(source, index, header);
                if (source.hasVectorsInMemory()) {
                    addChunk(location, slice.getCachedVector(source, index));
                } else {
                    unreadLocations.add(location);
                }
            }
        }
    }

    private void addChunk(Slice.Location location, VectorBytes vector) {
        ChunkHash hash = vector.getHash();
        EntryReference header = location.header();
        if (header.keepsItem(location.source(), hash) && foundChunks.add(new EntryReference.Chunk(header, hash))) {
            chunks.add(new StoredChunk(header.getKey(), header.getVersion(), hash, vector.copyCode()));
        }
    }

    private int findDocumentEnd(int start) {
        int end = start + 1;
        while (end < documentHashes.length && documentHashes[end] == documentHashes[start]) {
            end++;
        }
        return end;
    }

    private int compareHandles(int left, int right) {
        int order = Long.compareUnsigned(documentHashes[left], documentHashes[right]);
        return order != 0 ? order : Integer.compare(chunkTags[left], chunkTags[right]);
    }

    private void swapHandles(int left, int right) {
        LongArrays.swap(documentHashes, left, right);
        IntArrays.swap(chunkTags, left, right);
    }
}
