package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One read of live chunks by their {@link ChunkReader} handles, in one workspace. */
final class ChunkLookup {
    private final ByteString workspaceKey;
    private final SortedMap<Long, IntSet> tagsByDocumentHash = new TreeMap<>(Long::compareUnsigned);
    private final Map<Map.Entry<ByteString, ChunkHash>, StoredChunk> chunks = new LinkedHashMap<>();

    ChunkLookup(ByteString workspaceKey) {
        this.workspaceKey = workspaceKey;
    }

    /** Returns the values of {@link VectorRows} for {@code keys} in order, with null for an absent one. */
    static List<byte @Nullable []> readValues(ExtentContext context, LayerSet layers, List<byte[]> keys) {
        Map<ByteString, ChunkLookup> lookups = new LinkedHashMap<>();
        List<byte @Nullable []> values = new ArrayList<>(keys.size());
        for (byte[] key : keys) {
            ByteString documentKey = VectorRows.getDocumentKey(key);
            // Followers pull new vectors, which must not cost the reads of their workspace's extents.
            values.add(layers.findBufferedVector(documentKey.toByteArray(), VectorRows.getKeyHash(key)));
            if (values.getLast() != null) {
                continue;
            }
            lookups.computeIfAbsent(Keys.getWorkspaceKey(documentKey), ChunkLookup::new)
                    .addHandle(
                            ChunkReader.getDocumentHash(documentKey),
                            ChunkReader.getChunkTag(VectorRows.getKeyHash(key)));
        }
        Map<Map.Entry<ByteString, ChunkHash>, StoredChunk> found = new HashMap<>();
        for (ChunkLookup lookup : lookups.values()) {
            lookup.readChunks(context, layers, Double.NEGATIVE_INFINITY);
            found.putAll(lookup.chunks);
        }
        for (int index = 0; index < keys.size(); index++) {
            byte[] key = keys.get(index);
            StoredChunk chunk = found.get(Map.entry(VectorRows.getDocumentKey(key), VectorRows.getKeyHash(key)));
            if (chunk != null) {
                values.set(index, VectorRows.createValue(chunk.hash(), UnsafeByteOperations.unsafeWrap(chunk.code())));
            }
        }
        return values;
    }

    void addHandle(long documentHash, int chunkTag) {
        tagsByDocumentHash
                .computeIfAbsent(documentHash, _ -> new IntOpenHashSet(1))
                .add(chunkTag);
    }

    /** {@code logRate} is that of a search, or negative infinity if the records will not be needed again. */
    List<StoredChunk> readChunks(ExtentContext context, LayerSet layers, double logRate) {
        LongList hashes = new LongArrayList(tagsByDocumentHash.keySet());
        List<ByteString> prefixes = hashes.longStream()
                .mapToObj(hash -> workspaceKey.concat(
                        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, hash))))
                .toList();
        try (WorkspaceView view = new WorkspaceView(context, layers, workspaceKey, prefixes, logRate)) {
            for (int start = 0; start < hashes.size(); ) {
                List<List<Extent>> extentsBySegment = new ArrayList<>();
                int end = selectExtents(view, hashes, start, extentsBySegment);
                try (Slice slice = new Slice(view)) {
                    slice.loadExtents(extentsBySegment, false);
                    List<Slice.Location> unreadLocations = new ArrayList<>();
                    for (; start < end; start++) {
                        locateVectors(slice, hashes.getLong(start), unreadLocations);
                    }
                    slice.readVectors(unreadLocations, this::addChunk);
                    if (Double.isFinite(logRate)) {
                        slice.proposeRecords(view.getSizeBytes());
                    }
                }
            }
        }
        return List.copyOf(chunks.values());
    }

    /** Collects the extents of the {@code hashes} from {@code start} on that fit a slice, and returns their end index. */
    private static int selectExtents(
            WorkspaceView view, LongList hashes, int start, List<List<Extent>> extentsBySegment) {
        view.ranges.forEach(_ -> extentsBySegment.add(new ArrayList<>()));
        long[] lastCoveredHashes = new long[view.ranges.size()];
        int end = start;
        for (long uncachedBytes = 0; end < hashes.size() && uncachedBytes < WorkspaceView.MAX_SLICE_BYTES; end++) {
            long hash = hashes.getLong(end);
            for (int index = 0; index < lastCoveredHashes.length; index++) {
                if (end > start && Long.compareUnsigned(hash, lastCoveredHashes[index]) <= 0) {
                    continue;
                }
                Segment.ExtentRange range = view.ranges.get(index);
                int extentIndex = range.findExtent(hash);
                Extent extent = range.segment().getExtent(extentIndex);
                extentsBySegment.get(index).add(extent);
                lastCoveredHashes[index] = extentIndex + 1 == range.endIndex()
                        ? -1
                        : range.segment().getFirstDocumentHash(extentIndex + 1) - 1;
                if (!view.context.cache.containsSection(new SectionCache.Key(extent, Extent.Section.HEAD))) {
                    uncachedBytes += extent.getSizeBytes(Extent.Section.HEAD);
                }
            }
        }
        return end;
    }

    private void locateVectors(Slice slice, long documentHash, List<Slice.Location> unreadLocations) {
        IntSet tags = Objects.requireNonNull(tagsByDocumentHash.get(documentHash));
        for (int layerIndex = 0; layerIndex < slice.getLayerCount(); layerIndex++) {
            VectorSource source = slice.findSource(layerIndex, documentHash);
            DocumentList documents = source.documents;
            for (int index = documents.findDocument(documentHash);
                    index < documents.getDocumentCount() && documents.getDocumentHash(index) == documentHash;
                    index++) {
                int endIndex = documents.getFirstVectorIndex(index + 1);
                for (int vectorIndex = documents.getFirstVectorIndex(index); vectorIndex < endIndex; vectorIndex++) {
                    CurrentHeader header =
                            tags.contains(documents.getChunkTag(vectorIndex)) ? slice.findHeader(source, index) : null;
                    if (header == null || !header.mayKeepVector(source, vectorIndex)) {
                        continue;
                    }
                    Slice.Location location = new Slice.Location(source, vectorIndex, header);
                    if (source.hasVectorsInMemory()) {
                        addChunk(location, slice.getCachedVector(location));
                    } else {
                        unreadLocations.add(location);
                    }
                }
            }
        }
    }

    private void addChunk(Slice.Location location, byte[] vector) {
        ChunkHash hash = VectorRows.getHash(vector);
        CurrentHeader header = location.header();
        if (header.keepsVector(location.source(), hash)) {
            ByteString key = header.getKey();
            chunks.putIfAbsent(
                    Map.entry(key, hash),
                    new StoredChunk(
                            key,
                            header.getVersion(),
                            hash,
                            VectorRows.getCode(vector).toByteArray()));
        }
    }
}
