package com.worthwise.vector.extent;

import com.worthwise.index.PlaneEstimator;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The buffered documents or one extent of a {@link Slice}, with the sections that are in memory. */
final class VectorSource {
    /** Higher for each older layer. */
    final int layerIndex;

    final DocumentList documents;
    final int vectorCount;

    @Nullable
    MemorySegment signPlane;

    @Nullable
    MemorySegment secondPlane;

    @Nullable
    MemorySegment records;

    private final @Nullable Extent extent;

    VectorSource(int layerIndex, DocumentList documents, @Nullable Extent extent) {
        this.layerIndex = layerIndex;
        this.documents = documents;
        this.extent = extent;
        vectorCount = documents.getFirstVectorIndex(documents.getDocumentCount());
    }

    /** The source must not be the buffer. */
    Extent getExtent() {
        return Objects.requireNonNull(extent);
    }

    boolean hasVectorsInMemory() {
        return extent == null || records != null;
    }

    /** Writes the distance of each vector to {@code distances}, from {@code startIndex} on. */
    void computeSignDistances(PlaneEstimator estimator, int[] distances, int startIndex) {
        if (signPlane != null) {
            estimator.computeSignDistances(signPlane, distances, startIndex, vectorCount);
        } else if (records != null && vectorCount > 0) {
            estimator.computeSignDistances(
                    records.asSlice(VectorRows.CODE_OFFSET),
                    getExtent().recordBytes(),
                    distances,
                    startIndex,
                    vectorCount);
        } else if (documents instanceof BufferedDocuments buffered) {
            buffered.computeSignDistances(estimator, distances, startIndex);
        }
    }
}
