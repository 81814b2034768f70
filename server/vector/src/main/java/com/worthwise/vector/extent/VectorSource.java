package com.worthwise.vector.extent;

import com.worthwise.index.PlaneEstimator;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The buffered documents or one extent of a {@link Slice}, with the sections that are in memory. */
final class VectorSource {
    /** 0 for the buffer, and higher for each older segment. */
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

    /** Returns a value of {@link VectorRows}. The source must be the buffer. */
    byte[] getBufferedVector(int vectorIndex) {
        return ((BufferedDocuments) documents).getVectors().get(vectorIndex);
    }

    int[] computeSignDistances(PlaneEstimator estimator) {
        int[] distances = new int[vectorCount];
        if (signPlane != null) {
            estimator.computeSignDistances(signPlane, distances);
        } else if (records != null && vectorCount > 0) {
            estimator.computeSignDistances(
                    records.asSlice(VectorRows.CODE_OFFSET), getExtent().recordBytes(), distances);
        } else if (documents instanceof BufferedDocuments buffered) {
            estimator.computeSignDistances(buffered.getVectors(), VectorRows.CODE_OFFSET, distances);
        }
        return distances;
    }
}
