package com.worthwise.vector.extent;

import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.ExtentFormat;
import com.worthwise.extent.Segment;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** Stores the values of {@link VectorRows} as in {@link Extent}. A workspace gets an index from {@code indexThreshold} vectors on. */
record VectorFormat(VectorCodec codec, int indexThreshold) implements ExtentFormat {
    @Override
    public String getName() {
        return "vector";
    }

    @Override
    public StoredFormat getStoredFormat() {
        return StoredFormat.VECTOR_SEGMENT;
    }

    @Override
    public long getSizeBytes(ExtentEntry extent) {
        return Extent.fromEntry(extent).getRecordOffset(extent.itemCount()) - extent.offset();
    }

    @Override
    public ItemReader createReader(Segment segment) {
        return new VectorReader(codec, new ValueArrays());
    }

    @Override
    public ItemEncoder createEncoder(List<Segment> segments) {
        return new VectorEncoder(codec, segments, indexThreshold);
    }

    /** Copies the scattered sign codes into one plane. */
    @Override
    public MemorySegment summarizeItems(BufferedDocuments documents) {
        int vectorCount = documents.getFirstItemIndex(documents.getDocumentCount());
        long[] plane = new long[PlaneEstimator.getSignPlaneBytes(codec, vectorCount) / Long.BYTES];
        for (int index = 0; index < vectorCount; index++) {
            PlaneEstimator.writeSigns(
                    codec,
                    documents.getItemArray(index),
                    documents.getItemStart(index) + VectorRows.CODE_OFFSET,
                    index,
                    plane);
        }
        return MemorySegment.ofArray(plane);
    }
}
