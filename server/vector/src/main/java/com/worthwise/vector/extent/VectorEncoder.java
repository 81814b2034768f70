package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.worthwise.extent.BufferedDocuments;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.ExtentEntry;
import com.worthwise.extent.ExtentFormat;
import com.worthwise.extent.Segment;
import com.worthwise.extent.file.Checksums;
import com.worthwise.index.PlaneEstimator;
import com.worthwise.index.VectorCodec;
import com.worthwise.vector.rows.VectorRows;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Chooses the layout of each {@link Extent}, and encodes its planes and records. */
final class VectorEncoder implements ExtentFormat.ItemEncoder {
    /** Below this many vectors, reading planes and then single records costs as much as reading all records. */
    private static final int MIN_PLANE_VECTOR_COUNT = 1024;

    // A search of a large workspace needs few records of any extent, so small extents of it get planes too.
    private static final int MIN_WORKSPACE_VECTOR_COUNT = 2048;
    private static final int MIN_PARTIAL_VECTOR_COUNT = 32;

    /** A scan of a larger workspace is cheaper without the second plane, and an index reads records without any. */
    private static final int MAX_SPLIT_WORKSPACE_VECTOR_COUNT = 12_000;

    private static final int MAX_EXTENT_VECTOR_BYTES = 2 << 20;
    private static final int MAX_EXTENT_DOCUMENT_BYTES = 256 << 10;

    private final VectorCodec codec;
    private final RecordCodec records;
    private final ValueArrays values = new ValueArrays();
    private final List<byte[]> vectors = new ArrayList<>();
    private final List<Segment> segments;
    private final int maxSplitWorkspaceSize;

    private byte[] signPlane = {};
    private byte[] secondPlane = {};
    /** Of the current workspace, in this part. */
    private long workspaceVectorCount;

    VectorEncoder(VectorCodec codec, List<Segment> segments, int indexThreshold) {
        this.codec = codec;
        records = new RecordCodec(codec);
        this.segments = segments;
        maxSplitWorkspaceSize = Math.min(MAX_SPLIT_WORKSPACE_VECTOR_COUNT, indexThreshold);
    }

    @Override
    public ExtentFormat.ItemReader createReader(Segment input) {
        return new VectorReader(codec, values);
    }

    @Override
    public byte[] readBufferedItem(BufferedDocuments documents, int itemIndex) {
        return values.copyValue(
                documents.getItemArray(itemIndex), documents.getItemStart(itemIndex), documents.getItemEnd(itemIndex));
    }

    @Override
    public boolean isFull(int itemCount, long documentBytes, long accessBytes) {
        return (long) itemCount * codec.getCodeBytes() >= MAX_EXTENT_VECTOR_BYTES
                || documentBytes + accessBytes >= MAX_EXTENT_DOCUMENT_BYTES;
    }

    @Override
    public ExtentEntry.Layout writeItems(
            ByteString workspaceKey, List<DocumentEntry> entries, boolean endsWorkspace, ExtentFormat.BlockSink sink) {
        vectors.clear();
        entries.forEach(entry -> entry.items.forEach(vectors::add));
        workspaceVectorCount += vectors.size();
        int valueBytes = 0;
        for (byte[] vector : vectors) {
            valueBytes = Math.max(valueBytes, vector.length);
        }
        // A copy can bring the codes of another model, which the store refuses only when it opens.
        boolean raw = vectors.isEmpty()
                || vectors.stream().anyMatch(vector -> !codec.isCodeSize(vector.length - VectorRows.CODE_OFFSET));
        long workspaceSize = raw || vectors.size() < MIN_PARTIAL_VECTOR_COUNT
                ? 0
                : estimateWorkspaceSize(workspaceKey.toByteArray());
        workspaceVectorCount = endsWorkspace ? 0 : workspaceVectorCount;
        boolean hasPlanes =
                !raw && (vectors.size() >= MIN_PLANE_VECTOR_COUNT || workspaceSize >= MIN_WORKSPACE_VECTOR_COUNT);
        Extent.Layout layout = raw
                ? Extent.Layout.RAW
                : hasPlanes && workspaceSize <= maxSplitWorkspaceSize ? Extent.Layout.SPLIT : Extent.Layout.PACKED;
        int recordBytes = records.computeRecordBytes(layout, valueBytes, vectors);
        int[] sizes = {recordBytes, valueBytes};
        if (hasPlanes) {
            int signBytes = PlaneEstimator.getSignPlaneBytes(codec, vectors.size()) + Checksums.BYTES;
            int secondBytes = PlaneEstimator.getSecondPlaneBytes(codec, vectors.size()) + Checksums.BYTES;
            signPlane = ByteArrays.grow(signPlane, signBytes, 0);
            secondPlane = ByteArrays.grow(secondPlane, secondBytes, 0);
            // The padding of the last group must not keep the signs of another extent.
            Arrays.fill(signPlane, 0, signBytes, (byte) 0);
            MemorySegment signs = MemorySegment.ofArray(signPlane);
            MemorySegment seconds = MemorySegment.ofArray(secondPlane);
            for (int index = 0; index < vectors.size(); index++) {
                PlaneEstimator.writePlanes(codec, vectors.get(index), VectorRows.CODE_OFFSET, index, signs, seconds);
            }
            sink.writeBlock(ByteBuffer.wrap(signPlane, 0, signBytes));
            sink.writeBlock(ByteBuffer.wrap(secondPlane, 0, secondBytes));
            sizes = new int[] {recordBytes, valueBytes, signBytes, secondBytes};
        }
        for (byte[] vector : vectors) {
            sink.writeBlock(records.encodeRecord(layout, recordBytes, valueBytes, vector));
            values.returnArray(vector);
        }
        return new ExtentEntry.Layout(layout.variant, sizes);
    }

    private long estimateWorkspaceSize(byte[] workspaceKey) {
        return Math.max(
                workspaceVectorCount,
                segments.stream()
                        .mapToLong(
                                segment -> segment.findWorkspace(workspaceKey).countItems())
                        .sum());
    }
}
