package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.extent.LayerSet;
import com.worthwise.extent.SectionReader;
import com.worthwise.extent.Segment;
import com.worthwise.extent.WorkspaceLayers;
import com.worthwise.index.QueryVector;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layers of one workspace at one instant, for one thread. */
public final class WorkspaceView extends WorkspaceLayers {
    /** Bounds the heap that one search holds, whatever the size of the workspace. */
    static final int MAX_SLICE_BYTES = 4 << 20;

    final ExtentContext context;

    /** See {@link SectionCache#recordSearch}. */
    final double logRate;

    final boolean coversWorkspace;
    /** For each of the {@link #ranges}, or null until they are needed. */
    private @Nullable List<List<Extent>> extentsBySegment;

    /** The view is valid for the documents with the distinct {@code documentHashes}, or for all if that is null. */
    WorkspaceView(
            ExtentContext context,
            LayerSet layers,
            ByteString workspaceKey,
            long @Nullable [] documentHashes,
            double logRate) {
        super(context, layers, workspaceKey, documentHashes);
        this.context = context;
        this.logRate = logRate;
        coversWorkspace = documentHashes == null;
    }

    /**
     * Offers {@code target} the vectors that may be among its best, or all of them if {@code exact} is set. Returns true
     * if fewer than its candidate count pass its filter.
     */
    public boolean findCandidates(QueryVector query, boolean exact, ScanTarget target) {
        long totalBytes = 0;
        for (List<Extent> extents : listExtentsBySegment()) {
            for (Extent extent : extents) {
                totalBytes += getScannedBytes(extent);
            }
        }
        List<Extent> extents = totalBytes < MAX_SLICE_BYTES ? new ArrayList<>() : listExtents();
        extents.sort((left, right) -> Long.compareUnsigned(left.firstDocumentHash(), right.firstDocumentHash()));
        long firstHash = 0;
        long sliceBytes = 0;
        for (Extent extent : extents) {
            if (sliceBytes >= MAX_SLICE_BYTES && extent.firstDocumentHash() != firstHash) {
                scanSlice(query, exact, target, firstHash, extent.firstDocumentHash() - 1);
                firstHash = extent.firstDocumentHash();
                sliceBytes = 0;
            }
            sliceBytes += getScannedBytes(extent);
        }
        scanSlice(query, exact, target, firstHash, -1);
        return target.getMinScore() == Float.NEGATIVE_INFINITY;
    }

    void loadAllSections() {
        for (Extent extent : listExtents()) {
            for (Extent.Section section : extent.hasPlanesInHead()
                    ? EnumSet.of(Extent.Section.HEAD, Extent.Section.RECORDS)
                    : extent.hasPlanes() ? EnumSet.allOf(Extent.Section.class) : EnumSet.of(Extent.Section.HEAD)) {
                if (!context.cache.containsSection(extent.getSection(section))
                        && context.cache.hasSpareMemory(extent.getSizeBytes(section))) {
                    context.proposeLoad(extent.getSection(section), extent.getSizeBytes(section), logRate);
                }
            }
        }
    }

    private static long getScannedBytes(Extent extent) {
        return (long) extent.getSizeBytes(Extent.Section.HEAD) + extent.signPlaneBytes();
    }

    private List<List<Extent>> listExtentsBySegment() {
        if (extentsBySegment == null) {
            extentsBySegment = new ArrayList<>(ranges.size());
            for (Segment.ExtentRange range : ranges) {
                extentsBySegment.add(Extent.listExtents(range.segment(), range.startIndex(), range.endIndex()));
            }
        }
        return extentsBySegment;
    }

    private List<Extent> listExtents() {
        List<Extent> extents = new ArrayList<>();
        listExtentsBySegment().forEach(extents::addAll);
        return extents;
    }

    private void scanSlice(QueryVector query, boolean exact, ScanTarget target, long firstHash, long lastHash) {
        List<List<Extent>> selectedExtents = new ArrayList<>(listExtentsBySegment());
        for (int index = 0; index < ranges.size() && (firstHash != 0 || lastHash != -1); index++) {
            Segment.ExtentRange range = ranges.get(index);
            selectedExtents.set(
                    index,
                    selectedExtents
                            .get(index)
                            .subList(
                                    range.findExtent(firstHash) - range.startIndex(),
                                    range.findExtent(lastHash) + 1 - range.startIndex()));
        }
        try (SectionReader reader = new SectionReader(context, logRate);
                Slice slice = new Slice(this, reader)) {
            slice.requestExtents(selectedExtents, !exact);
            reader.readRequestedSections();
            slice.createSources();
            int[] distances = context.distanceArrays.takeArray(slice.getVectorCount());
            new ExtentScan(query, target, slice, distances).scanSlice(exact, firstHash, lastHash);
            context.distanceArrays.returnArray(distances);
        }
    }
}
