package com.worthwise.vector.extent;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.EntryReference;
import com.worthwise.extent.SectionReader;
import com.worthwise.extent.StoredDocuments;
import com.worthwise.extent.file.BlockRead;
import com.worthwise.extent.file.FileSection;
import com.worthwise.extent.file.ReadBuffers;
import com.worthwise.extent.file.SectionCache;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The extents of all layers for some documents of a {@link WorkspaceView}. Its sections belong to a {@link SectionReader}. */
final class Slice implements AutoCloseable {
    /** Records that are closer than this share a read. */
    private static final int MAX_GAP_BYTES = SectionCache.READ_COST_BYTES / 2;

    private static final int MAX_READ_BYTES = 256 << 10;
    private static final int MAX_BATCH_BYTES = 2 << 20;

    /** A vector that may be live, with the {@code header} of its document. */
    record Location(VectorSource source, int vectorIndex, EntryReference header) {
        long getOffset() {
            return source.getExtent().getRecordOffset(vectorIndex);
        }
    }

    /** The newest layer first, and in key order within a layer. */
    final List<VectorSource> sources = new ArrayList<>();

    private final WorkspaceView view;
    private final ExtentContext context;

    /** For each layer, the index after its last source. */
    private final IntArrayList layerEnds = new IntArrayList();

    private final SectionReader sectionReader;

    /** Reused, so a vector that this slice provides is valid until the next one. */
    private final RecordCodec recordCodec;

    // The result of requestExtents.
    private final Deque<MemorySegment> sections = new ArrayDeque<>();
    private List<List<Extent>> extentsBySegment = List.of();
    private boolean withSignPlanes;

    private byte[] record = {};

    private long[] firstDocumentHashes = {};
    private int[] firstNumbers = {};
    private int vectorCount;
    private long recordReadCost;
    private int cachedVectorCount;
    private int scannedCount;

    Slice(WorkspaceView view, SectionReader sectionReader) {
        this.view = view;
        context = view.context;
        recordCodec = new RecordCodec(context.codec);
        this.sectionReader = sectionReader;
    }

    /** Requests the heads, and optionally the sign planes. Call {@link #createSources} once the reader has read them. */
    void requestExtents(List<List<Extent>> selectedExtents, boolean needsSignPlanes) {
        extentsBySegment = selectedExtents;
        withSignPlanes = needsSignPlanes;
        for (List<Extent> extents : extentsBySegment) {
            for (Extent extent : extents) {
                sections.add(requestSection(extent, selectFirstSection(extent)));
                if (withSignPlanes && extent.hasPlanes() && !extent.hasPlanesInHead()) {
                    sections.add(requestSection(extent, Extent.Section.SIGN_PLANE));
                }
                scannedCount += withSignPlanes ? extent.vectorCount() : 0;
            }
        }
    }

    void createSources() {
        for (BufferedDocuments documents : view.bufferedDocuments) {
            addSource(documents, null);
            layerEnds.add(sources.size());
        }
        for (List<Extent> extents : extentsBySegment) {
            for (Extent extent : extents) {
                MemorySegment head = sections.remove();
                VectorSource source = addSource(new StoredDocuments(view.workspaceKey, head.asByteBuffer()), extent);
                MemorySegment tail = head.asSlice(extent.documentBytes());
                if (extent.hasPlanesInHead() && tail.byteSize() > 0) {
                    source.signPlane = tail;
                    source.secondPlane = tail.asSlice(extent.signPlaneBytes());
                } else if (withSignPlanes && extent.hasPlanes()) {
                    source.signPlane = sections.remove();
                }
                source.records = !extent.hasPlanes() && tail.byteSize() == extent.getSizeBytes(Extent.Section.RECORDS)
                        ? tail
                        : findCachedSection(extent, Extent.Section.RECORDS);
            }
            layerEnds.add(sources.size());
        }
        firstDocumentHashes = new long[sources.size()];
        for (int index = view.bufferedDocuments.size(); index < sources.size(); index++) {
            firstDocumentHashes[index] = sources.get(index).getExtent().firstDocumentHash();
        }
        firstNumbers = new int[sources.size()];
        Arrays.setAll(firstNumbers, index -> sources.get(index).firstNumber);
    }

    private VectorSource addSource(DocumentList documents, @Nullable Extent extent) {
        VectorSource source = new VectorSource(sources.size(), vectorCount, layerEnds.size(), documents, extent);
        sources.add(source);
        vectorCount += source.itemCount;
        return source;
    }

    int getVectorCount() {
        return vectorCount;
    }

    VectorSource findVectorSource(int number) {
        int low = 0;
        for (int count = firstNumbers.length; count > 1; count -= count / 2) {
            low += firstNumbers[low + count / 2] <= number ? count / 2 : 0;
        }
        return sources.get(low);
    }

    /** Provides the second plane of {@code source}, which must be an extent with planes, if it is cached. */
    void findCachedSecondPlane(VectorSource source) {
        // Only once, because the estimates of one source must have one precision.
        if (source.secondPlane == null && !source.secondPlaneUncached) {
            source.secondPlane = findCachedSection(source.getExtent(), Extent.Section.SECOND_PLANE);
            source.secondPlaneUncached = source.secondPlane == null;
        }
    }

    /**
     * Provides the uncached second plane of {@code source} after {@link #readRequestedSections}, if it costs less than the
     * {@code savedCost} of the record reads that it is expected to spare.
     */
    void requestSecondPlane(VectorSource source, double savedCost) {
        Extent extent = source.getExtent();
        if (savedCost > SectionCache.READ_COST_BYTES + extent.secondPlaneBytes()) {
            source.secondPlane = requestSection(extent, Extent.Section.SECOND_PLANE);
        } else {
            context.proposeLoad(extent.getSection(Extent.Section.SECOND_PLANE), savedCost, view.logRate);
        }
    }

    void readRequestedSections() {
        sectionReader.readRequestedSections();
    }

    /** Returns the entries with {@code documentHash}, which must belong to this slice, the newest first. */
    List<EntryReference> listEntries(long documentHash) {
        List<EntryReference> entries = new ArrayList<>(4);
        for (int layerIndex = 0; layerIndex < layerEnds.size(); layerIndex++) {
            if (layerEnds.getInt(layerIndex) > getLayerStart(layerIndex)) {
                findSource(layerIndex, documentHash).addEntries(documentHash, entries);
            }
        }
        return entries;
    }

    /** Returns the newest header of a document of {@code holder}, or null. It searches no layer below that header's. */
    @Nullable
    EntryReference findHeader(VectorSource holder, int documentIndex) {
        long documentHash = holder.documents.getDocumentHash(documentIndex);
        for (int layerIndex = 0; layerIndex < layerEnds.size(); layerIndex++) {
            if (layerEnds.getInt(layerIndex) > getLayerStart(layerIndex)) {
                VectorSource source = layerIndex == holder.layerIndex ? holder : findSource(layerIndex, documentHash);
                int index = layerIndex == holder.layerIndex
                        ? documentIndex
                        : source.documents.findSameDocument(holder.documents, documentIndex);
                if (index >= 0 && source.documents.getVersion(index) != DocumentEntry.NO_HEADER) {
                    return new EntryReference(source, index);
                }
            }
        }
        return null;
    }

    private int getLayerStart(int layerIndex) {
        return layerIndex == 0 ? 0 : layerEnds.getInt(layerIndex - 1);
    }

    /** Returns the only source of a layer that can have {@code documentHash}. */
    private VectorSource findSource(int layerIndex, long documentHash) {
        int low = getLayerStart(layerIndex);
        for (int count = layerEnds.getInt(layerIndex) - low; count > 1; count -= count / 2) {
            low += Long.compareUnsigned(firstDocumentHashes[low + count / 2], documentHash) <= 0 ? count / 2 : 0;
        }
        return sources.get(low);
    }

    /** {@code source} must have its vectors in memory. */
    VectorBytes getCachedVector(VectorSource source, int vectorIndex) {
        cachedVectorCount++;
        if (source.records == null) {
            BufferedDocuments buffered = (BufferedDocuments) source.documents;
            return new VectorBytes(
                    buffered.getItemArray(vectorIndex),
                    buffered.getItemStart(vectorIndex),
                    buffered.getItemEnd(vectorIndex));
        }
        return decodeVector(source, vectorIndex, source.records, 0);
    }

    /** {@code records} starts with that of the vector at {@code firstIndex}. */
    private VectorBytes decodeVector(VectorSource source, int vectorIndex, MemorySegment records, int firstIndex) {
        int recordBytes = source.getExtent().recordBytes();
        record = record.length < recordBytes ? new byte[recordBytes] : record;
        MemorySegment.copy(
                records,
                ValueLayout.JAVA_BYTE,
                (long) (vectorIndex - firstIndex) * recordBytes,
                record,
                0,
                recordBytes);
        byte[] value =
                recordCodec.decodeRecord(source.getExtent(), record, vectorIndex, source.signPlane, source.secondPlane);
        return new VectorBytes(value, 0, value.length);
    }

    /** Reads the vectors at {@code locations} from disk, and passes them to {@code consumer}. */
    void readVectors(List<Location> locations, BiConsumer<Location, VectorBytes> consumer) {
        context.vectorMetrics.readVectors.increment(locations.size());
        locations.sort((left, right) -> left.source.layerIndex == right.source.layerIndex
                ? Long.compare(left.getOffset(), right.getOffset())
                : left.source.layerIndex - right.source.layerIndex);
        for (int start = 0; start < locations.size(); ) {
            try (ReadBuffers buffers = new ReadBuffers()) {
                List<List<Location>> groups = new ArrayList<>();
                List<BlockRead> reads = new ArrayList<>();
                for (int batchBytes = 0; start < locations.size() && batchBytes < MAX_BATCH_BYTES; ) {
                    List<Location> group = selectAdjacentLocations(locations, start);
                    Extent extent = group.getFirst().source.getExtent();
                    int sizeBytes =
                            (group.getLast().vectorIndex - group.getFirst().vectorIndex + 1) * extent.recordBytes();
                    groups.add(group);
                    reads.add(new BlockRead(
                            new FileSection(extent, group.getFirst().getOffset(), sizeBytes), buffers));
                    recordReadCost += SectionCache.READ_COST_BYTES + sizeBytes;
                    batchBytes += sizeBytes;
                    start += group.size();
                }
                context.readBlocks(reads);
                for (int index = 0; index < reads.size(); index++) {
                    int firstIndex = groups.get(index).getFirst().vectorIndex;
                    for (Location location : groups.get(index)) {
                        consumer.accept(
                                location,
                                decodeVector(
                                        location.source,
                                        location.vectorIndex,
                                        reads.get(index).getBytes(),
                                        firstIndex));
                    }
                }
            }
        }
    }

    /** Proposes the uncached records to the cache, given that reads like this slice's spread over {@code totalBytes}. */
    void proposeRecords(long totalBytes) {
        for (VectorSource source : sources) {
            if (!source.hasVectorsInMemory() && recordReadCost > 0) {
                double share = (double) source.getExtent().getSizeBytes(Extent.Section.RECORDS) / (double) totalBytes;
                context.proposeLoad(
                        source.getExtent().getSection(Extent.Section.RECORDS),
                        share * (double) recordReadCost,
                        view.logRate);
            }
        }
    }

    @Override
    public void close() {

        context.vectorMetrics.cachedVectors.increment(cachedVectorCount);
        context.vectorMetrics.scannedSignCodes.increment(scannedCount);
    }

    /** Returns the sorted {@code locations} from {@code start} on that one read covers. */
    private static List<Location> selectAdjacentLocations(List<Location> locations, int start) {
        Location first = locations.get(start);
        int end = start + 1;
        while (end < locations.size()
                && locations.get(end).source.equals(first.source)
                && locations.get(end).getOffset() - locations.get(end - 1).getOffset() <= MAX_GAP_BYTES
                && locations.get(end).getOffset() - first.getOffset() < MAX_READ_BYTES) {
            end++;
        }
        return locations.subList(start, end);
    }

    /** A lookup of a few documents reads the records of an extent only if they are few. */
    private Extent.Section selectFirstSection(Extent extent) {
        return view.coversWorkspace
                        || extent.layout() == Extent.Layout.SPLIT
                        || (!extent.hasPlanes()
                                && extent.getSizeBytes(Extent.Section.RECORDS) <= SectionCache.READ_COST_BYTES)
                        || context.cache.containsSection(extent.getSection(Extent.Section.HEAD))
                ? Extent.Section.HEAD
                : Extent.Section.DOCUMENTS;
    }

    private MemorySegment requestSection(Extent extent, Extent.Section section) {
        return sectionReader.requestSection(extent.getSection(section));
    }

    private @Nullable MemorySegment findCachedSection(Extent extent, Extent.Section section) {
        return sectionReader.findCachedSection(extent.getSection(section));
    }
}
