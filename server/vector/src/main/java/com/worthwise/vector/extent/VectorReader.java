package com.worthwise.vector.extent;

import com.worthwise.extent.BlockWindow;
import com.worthwise.extent.DocumentList;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.ExtentFormat;
import com.worthwise.index.VectorCodec;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes the records of consecutive extents. */
final class VectorReader implements ExtentFormat.ItemReader {
    private final RecordCodec recordCodec;
    private final ValueArrays values;
    private @Nullable Extent currentExtent;
    private @Nullable MemorySegment signPlane;
    private @Nullable MemorySegment secondPlane;
    private byte[] signBytes = {};
    private byte[] secondBytes = {};
    private byte[] record = {};

    VectorReader(VectorCodec codec, ValueArrays values) {
        this.values = values;
        recordCodec = new RecordCodec(codec);
    }

    @Override
    public void enterExtent(int extentIndex, ExtentEntry extent) {
        currentExtent = Extent.fromEntry(extent);
        signPlane = null;
        secondPlane = null;
    }

    @Override
    public List<byte[]> readItems(DocumentList documents, int documentIndex, BlockWindow blocks) {
        Extent extent = Objects.requireNonNull(currentExtent);
        if (signPlane == null && extent.hasPlanes() && (documentIndex == 0 || extent.layout() == Extent.Layout.SPLIT)) {
            signBytes = readPlane(extent, Extent.Section.SIGN_PLANE, blocks, signBytes);
            secondBytes = readPlane(extent, Extent.Section.SECOND_PLANE, blocks, secondBytes);
            signPlane = MemorySegment.ofArray(signBytes);
            secondPlane = MemorySegment.ofArray(secondBytes);
        }
        int firstIndex = documents.getFirstItemIndex(documentIndex);
        int endIndex = documents.getFirstItemIndex(documentIndex + 1);
        record = record.length == extent.recordBytes() ? record : new byte[extent.recordBytes()];
        List<byte[]> vectors = new ArrayList<>(endIndex - firstIndex);
        for (int index = firstIndex; index < endIndex; index++) {
            blocks.readBlock(extent.getRecordOffset(index), record);
            byte[] value = recordCodec.decodeRecord(extent, record, index, signPlane, secondPlane);
            vectors.add(values.copyValue(value, 0, value.length));
        }
        return vectors;
    }

    /** Returns {@code previous} or a longer array, which starts with the plane. */
    private static byte[] readPlane(Extent extent, Extent.Section plane, BlockWindow blocks, byte[] previous) {
        int sizeBytes = extent.getSizeBytes(plane);
        return blocks.readBlock(extent.getOffset(plane), ByteArrays.grow(previous, sizeBytes, 0), sizeBytes);
    }
}
