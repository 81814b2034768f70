package com.worthwise.vector.extent;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.DocumentSource;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The buffered documents or one extent of a {@link Slice}, with the sections that are in memory. */
final class VectorSource extends DocumentSource {

    @Nullable
    MemorySegment signPlane;

    @Nullable
    MemorySegment secondPlane;

    @Nullable
    MemorySegment records;

    private final @Nullable Extent extent;

    VectorSource(int layerIndex, DocumentList documents, @Nullable Extent extent) {
        super(layerIndex, documents);
        this.extent = extent;
        signPlane = documents instanceof BufferedDocuments buffered ? buffered.getSummary() : null;
    }

    /** The source must not be the buffer. */
    Extent getExtent() {
        return Objects.requireNonNull(extent);
    }

    boolean hasVectorsInMemory() {
        return extent == null || records != null;
    }

    /** Returns the estimate from two planes, or NaN if the second is not in memory or a full code is as cheap. */
    float estimateFromTwoPlanes(PlaneEstimator estimator, int signDistance, int vectorIndex) {
        if (secondPlane != null) {
            return estimator.estimateFromTwoPlanes(signDistance, secondPlane, vectorIndex);
        }
        return records == null || getExtent().layout() != Extent.Layout.PACKED
                ? Float.NaN
                : estimator.estimateFromPackedCode(
                        signDistance, records, (long) vectorIndex * getExtent().recordBytes() + VectorRows.CODE_OFFSET);
    }

    /** Writes the distance of each vector to {@code distances}, from {@code startIndex} on. */
    void computeSignDistances(PlaneEstimator estimator, int[] distances, int startIndex) {
        if (signPlane != null) {
            estimator.computeSignDistances(signPlane, distances, startIndex, itemCount);
        } else if (records != null && itemCount > 0) {
            estimator.computeSignDistances(
                    records.asSlice(VectorRows.CODE_OFFSET),
                    getExtent().recordBytes(),
                    distances,
                    startIndex,
                    itemCount);
        } else if (documents instanceof BufferedDocuments buffered) {
            estimator.computeSignDistances(
                    buffered::getItemArray,
                    index -> buffered.getItemStart(index) + VectorRows.CODE_OFFSET,
                    distances,
                    startIndex,
                    itemCount);
        }
    }
}
