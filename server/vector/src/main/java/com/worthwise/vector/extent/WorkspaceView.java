package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.index.QueryVector;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layers of one workspace at one instant, for one thread. */
public final class WorkspaceView implements AutoCloseable {
    /** Bounds the heap that one search holds, whatever the size of the workspace. */
    static final int MAX_SLICE_BYTES = 4 << 20;

    private static final int MIN_SUMMARY_DOCUMENT_COUNT = 32;

    final ExtentContext context;
    final ByteString workspaceKey;

    /** See {@link SectionCache#recordSearch}. */
    final double logRate;

    final boolean coversWorkspace;

    /** The layers of the buffers, the newest first. */
    final List<BufferedDocuments> bufferedDocuments = new ArrayList<>(2);

    /** The extents of each segment that has any, the newest segment first. */
    final List<Segment.ExtentRange> ranges = new ArrayList<>();

    private final LayerSet.View view;

    /** The view is valid for the documents with the distinct {@code documentHashes}, or for all if that is null. */
    WorkspaceView(
            ExtentContext context,
            LayerSet layers,
            ByteString workspaceKey,
            long @Nullable [] documentHashes,
            double logRate) {
        this.context = context;
        this.workspaceKey = workspaceKey;
        this.logRate = logRate;
        coversWorkspace = documentHashes == null;
        byte[] key = workspaceKey.toByteArray();
        List<EntryBuffer.Changes> changes = new ArrayList<>(2);
        view = layers.createWorkspaceView(
                key,
                buffer -> changes.add(
                        documentHashes == null
                                ? buffer.selectChanges(workspaceKey)
                                : new EntryBuffer.Changes(
                                        buffer, buffer.selectDocuments(key, documentHashes), null, 0)));
        for (EntryBuffer.Changes buffered : changes) {
            if (buffered.selection().getSlotCount() > 0) {
                bufferedDocuments.add(new BufferedDocuments(buffered.selection()));
            }
            if (buffered.summary() != null) {
                bufferedDocuments.add(buffered.summary());
            } else if (documentHashes == null && buffered.selection().getSlotCount() >= MIN_SUMMARY_DOCUMENT_COUNT) {
                bufferedDocuments.getLast().packSignCodes(context.codec);
                layers.putSummary(workspaceKey, buffered, bufferedDocuments.getLast());
            }
        }
        for (Segment segment : view.segments()) {
            Segment.ExtentRange range = segment.findWorkspace(key);
            if (!range.isEmpty()) {
                ranges.add(range);
            }
            if (range.deletesWorkspace()) {
                break;
            }
        }
    }

    /**
     * Offers {@code target} the vectors that may be among its best, or all of them if {@code exact} is set. Returns true
     * if fewer than its candidate count pass its filter.
     */
    public boolean findCandidates(QueryVector query, boolean exact, ScanTarget target) {
        List<Extent> extents = listExtents();
        extents.sort((left, right) -> Long.compareUnsigned(left.firstDocumentHash(), right.firstDocumentHash()));
        long firstHash = 0;
        long sliceBytes = 0;
        for (Extent extent : extents) {
            if (sliceBytes >= MAX_SLICE_BYTES && extent.firstDocumentHash() != firstHash) {
                scanSlice(query, exact, target, firstHash, extent.firstDocumentHash() - 1);
                firstHash = extent.firstDocumentHash();
                sliceBytes = 0;
            }
            sliceBytes += extent.getSizeBytes(Extent.Section.HEAD) + extent.signPlaneBytes();
        }
        scanSlice(query, exact, target, firstHash, -1);
        return target.getMinScore() == Float.NEGATIVE_INFINITY;
    }

    long getSizeBytes() {
        return ranges.stream().mapToLong(Segment.ExtentRange::getSizeBytes).sum();
    }

    /** Returns the number of vectors, including ended ones that no merge has dropped yet. */
    public long countVectors() {
        return bufferedDocuments.stream()
                        .mapToLong(documents -> documents.getFirstVectorIndex(documents.getDocumentCount()))
                        .sum()
                + ranges.stream().mapToLong(Segment.ExtentRange::countVectors).sum();
    }

    @Override
    public void close() {
        view.close();
    }

    void loadAllSections() {
        for (Extent extent : listExtents()) {
            for (Extent.Section section : extent.hasPlanesInHead()
                    ? EnumSet.of(Extent.Section.HEAD, Extent.Section.RECORDS)
                    : extent.hasPlanes() ? EnumSet.allOf(Extent.Section.class) : EnumSet.of(Extent.Section.HEAD)) {
                if (!context.cache.containsSection(new SectionCache.Key(extent, section))
                        && context.cache.hasSpareMemory(extent.getSizeBytes(section))) {
                    context.proposeLoad(extent, section, extent.getSizeBytes(section), logRate);
                }
            }
        }
    }

    private List<Extent> listExtents() {
        List<Extent> extents = new ArrayList<>();
        for (Segment.ExtentRange range : ranges) {
            extents.addAll(range.segment().listExtents(range.startIndex(), range.endIndex()));
        }
        return extents;
    }

    private void scanSlice(QueryVector query, boolean exact, ScanTarget target, long firstHash, long lastHash) {
        List<List<Extent>> extentsBySegment = new ArrayList<>(ranges.size());
        for (Segment.ExtentRange range : ranges) {
            extentsBySegment.add(
                    range.segment().listExtents(range.findExtent(firstHash), range.findExtent(lastHash) + 1));
        }
        try (Slice slice = new Slice(this)) {
            slice.loadExtents(extentsBySegment, !exact);
            new ExtentScan(query, target, slice, firstHash, lastHash).scanSlice(exact);
        }
    }
}
