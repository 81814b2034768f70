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

    boolean secondPlaneUncached;

    /** In {@link Slice#sources}. */
    final int sourceIndex;
    /** The vectors of a slice are numbered consecutively. */
    final int firstNumber;

    private final @Nullable Extent extent;

    VectorSource(int sourceIndex, int firstNumber, int layerIndex, DocumentList documents, @Nullable Extent extent) {
        super(layerIndex, documents);
        this.sourceIndex = sourceIndex;
        this.firstNumber = firstNumber;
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

    boolean hasNumber(int number) {
        return number >= firstNumber && number - firstNumber < itemCount;
    }

    /** Returns false also if a full code is as cheap to score. */
    boolean hasTwoPlanesInMemory() {
        return secondPlane != null || (records != null && getExtent().layout() == Extent.Layout.PACKED);
    }

    /** Prefetches what the estimate of a vector reads. */
    void prefetchEstimate(PlaneEstimator estimator, int number) {
        if (secondPlane != null) {
            estimator.prefetchSecondPlane(secondPlane, number - firstNumber);
        } else if (records != null) {
            estimator.prefetchPackedPlanes(records, getRecordOffset(number) + VectorRows.CODE_OFFSET);
        }
    }

    void prefetchRecord(PlaneEstimator estimator, int number) {
        if (records != null) {
            estimator.prefetchBytes(
                    records, getRecordOffset(number), getExtent().recordBytes());
        }
    }

    /** It requires {@link #hasTwoPlanesInMemory}. */
    float estimateFromTwoPlanes(PlaneEstimator estimator, int signDistance, int number) {
        return secondPlane != null
                ? estimator.estimateFromTwoPlanes(signDistance, secondPlane, number - firstNumber)
                : estimator.estimateFromPackedCode(
                        signDistance,
                        Objects.requireNonNull(records),
                        getRecordOffset(number) + VectorRows.CODE_OFFSET);
    }

    private long getRecordOffset(int number) {
        return (long) (number - firstNumber) * getExtent().recordBytes();
    }

    /** Writes the distance of each vector to {@code distances}, at its number. */
    void computeSignDistances(PlaneEstimator estimator, int[] distances) {
        if (signPlane != null) {
            estimator.computeSignDistances(signPlane, distances, firstNumber, itemCount);
        } else if (records != null && itemCount > 0) {
            estimator.computeSignDistances(
                    records.asSlice(VectorRows.CODE_OFFSET),
                    getExtent().recordBytes(),
                    distances,
                    firstNumber,
                    itemCount);
        } else if (documents instanceof BufferedDocuments buffered) {
            estimator.computeSignDistances(
                    buffered::getItemArray,
                    index -> buffered.getItemStart(index) + VectorRows.CODE_OFFSET,
                    distances,
                    firstNumber,
                    itemCount);
        }
    }
}
