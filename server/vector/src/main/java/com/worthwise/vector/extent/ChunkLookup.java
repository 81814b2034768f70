package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.DocumentPresence;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.SectionReader;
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
final class ChunkLookup implements AutoCloseable {
    /** The workspaces whose sections share a batch of reads. */
    private static final int MAX_BATCH_LOOKUP_COUNT = 64;

    private final WorkspaceView view;
    private final List<Segment.ExtentRange> ranges;

    // The handles, by ascending unsigned document hash, then by tag.
    private final long[] documentHashes;
    private final int[] chunkTags;

    private final List<StoredChunk> chunks;
    /** Of the current slice only, because each retains the head of its extent. No document spans two slices. */
    private final Set<EntryReference.Chunk> foundChunks;

    /** One for each segment that the lookup reads, or none. */
    private final List<DocumentPresence> presences;

    // The handles of the current slice.
    private int sliceStart;
    private int sliceEnd;

    /**
     * Reads the buffers and the workspace's newest {@code maxSegmentCount} segments, and sorts and retains the arrays. {@code logRate} is
     * that of a search, or negative infinity if the records will not be needed again.
     */
    ChunkLookup(
            ExtentContext context,
            LayerSet layers,
            ByteString workspaceKey,
            long[] documentHashes,
            int[] chunkTags,
            double logRate,
            int maxSegmentCount) {
        this.documentHashes = documentHashes;
        this.chunkTags = chunkTags;
        chunks = new ArrayList<>(chunkTags.length);
        foundChunks = HashSet.newHashSet(chunkTags.length);
        it.unimi.dsi.fastutil.Arrays.quickSort(0, chunkTags.length, this::compareHandles, this::swapHandles);
        LongList distinctHashes = new LongArrayList(documentHashes.length);
        for (int start = 0; start < documentHashes.length; start = findDocumentEnd(start)) {
            distinctHashes.add(documentHashes[start]);
        }
        view = new WorkspaceView(context, layers, workspaceKey, distinctHashes.toLongArray(), logRate);
        ranges = view.ranges.subList(0, Math.min(maxSegmentCount, view.ranges.size()));
        // Only an index has searches that repay the filters.
        presences = Double.isFinite(logRate)
                ? ranges.stream().map(Segment.ExtentRange::getPresence).toList()
                : List.of();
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
        // Followers pull new vectors, which must not cost the reads of their workspace's oldest and largest extents.
        for (int maxSegmentCount : new int[] {1, 4, Integer.MAX_VALUE}) {
            List<Map.Entry<ByteString, IntList>> workspaces = List.copyOf(unresolvedIndexes.entrySet());
            for (int start = 0; start < workspaces.size(); start += MAX_BATCH_LOOKUP_COUNT) {
                resolveKeys(
                        context,
                        layers,
                        workspaces.subList(start, Math.min(workspaces.size(), start + MAX_BATCH_LOOKUP_COUNT)),
                        maxSegmentCount,
                        keys,
                        values);
            }
            unresolvedIndexes.values().removeIf(IntList::isEmpty);
        }
        return values;
    }

    /** Sets the {@code values} that it finds, and removes from {@code workspaces} the indexes that no further segment can have. */
    private static void resolveKeys(
            ExtentContext context,
            LayerSet layers,
            List<Map.Entry<ByteString, IntList>> workspaces,
            int maxSegmentCount,
            List<byte[]> keys,
            List<byte @Nullable []> values) {
        List<ChunkLookup> lookups = new ArrayList<>(workspaces.size());
        try {
            for (Map.Entry<ByteString, IntList> workspace : workspaces) {
                IntList indexes = workspace.getValue();
                long[] documentHashes = new long[indexes.size()];
                int[] chunkTags = new int[indexes.size()];
                for (int index = 0; index < chunkTags.length; index++) {
                    byte[] key = keys.get(indexes.getInt(index));
                    documentHashes[index] =
                            ByteBuffer.wrap(key).getLong(workspace.getKey().size());
                    chunkTags[index] = ChunkReader.getChunkTag(VectorRows.getKeyHash(key));
                }
                lookups.add(new ChunkLookup(
                        context,
                        layers,
                        workspace.getKey(),
                        documentHashes,
                        chunkTags,
                        Double.NEGATIVE_INFINITY,
                        maxSegmentCount));
            }
            runLookups(lookups);
        } finally {
            lookups.forEach(ChunkLookup::close);
        }
        Map<ByteBuffer, StoredChunk> chunksByKey = new HashMap<>();
        for (int index = 0; index < lookups.size(); index++) {
            ChunkLookup lookup = lookups.get(index);
            chunksByKey.clear();
            lookup.chunks.forEach(chunk ->
                    chunksByKey.put(ByteBuffer.wrap(VectorRows.createKey(chunk.documentKey(), chunk.hash())), chunk));
            workspaces.get(index).getValue().removeIf((int keyIndex) -> {
                StoredChunk chunk = chunksByKey.get(ByteBuffer.wrap(keys.get(keyIndex)));
                if (chunk != null) {
                    values.set(
                            keyIndex,
                            VectorRows.createValue(chunk.hash(), UnsafeByteOperations.unsafeWrap(chunk.code())));
                }
                return chunk != null || lookup.ranges.size() == lookup.view.ranges.size();
            });
        }
    }

    List<StoredChunk> readChunks() {
        runLookups(List.of(this));
        return chunks;
    }

    @Override
    public void close() {
        view.close();
    }

    /** The sections of consecutive {@code lookups}, which must have one context and one rate, share a batch of reads. */
    private static void runLookups(List<ChunkLookup> lookups) {
        WorkspaceView firstView = lookups.getFirst().view;
        List<Slice> slices = new ArrayList<>();
        for (int start = 0; start < lookups.size(); ) {
            try (SectionReader reader = new SectionReader(firstView.context, firstView.logRate)) {
                slices.clear();
                int end = start;
                do {
                    slices.add(lookups.get(end).requestNextSlice(reader));
                } while (lookups.get(end).sliceEnd == lookups.get(end).chunkTags.length
                        && ++end < lookups.size()
                        && reader.getUncachedBytes() < WorkspaceView.MAX_SLICE_BYTES / 4);
                reader.readRequestedSections();
                for (int index = 0; index < slices.size(); index++) {
                    try (Slice slice = slices.get(index)) {
                        lookups.get(start + index).readSlice(slice);
                    }
                }
                start = end;
            }
        }
    }

    private Slice requestNextSlice(SectionReader reader) {
        List<List<Extent>> extentsBySegment = new ArrayList<>();
        sliceStart = sliceEnd;
        sliceEnd = selectExtents(view.context.cache, sliceStart, extentsBySegment);
        Slice slice = new Slice(view, reader);
        slice.requestExtents(extentsBySegment, false);
        return slice;
    }

    private void readSlice(Slice slice) {
        slice.createSources();
        for (VectorSource source : slice.sources) {
            int rangeIndex = source.layerIndex - view.bufferedDocuments.size();
            if (rangeIndex >= 0 && !presences.isEmpty()) {
                presences.get(rangeIndex).addExtent(source.getExtent().firstDocumentHash(), source.documents);
            }
        }
        List<Slice.Location> unreadLocations = new ArrayList<>();
        for (int start = sliceStart; start < sliceEnd; start = findDocumentEnd(start)) {
            locateVectors(slice, start, unreadLocations);
        }
        slice.readVectors(unreadLocations, this::addChunk);
        foundChunks.clear();
        if (Double.isFinite(view.logRate)) {
            slice.proposeRecords(view.getSizeBytes());
        }
    }

    /** Collects the extents of the handles from {@code start} on that fit a slice, and returns their end index. */
    private int selectExtents(SectionCache cache, int start, List<List<Extent>> extentsBySegment) {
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
