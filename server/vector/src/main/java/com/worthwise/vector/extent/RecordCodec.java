package com.worthwise.vector.extent;

import com.worthwise.extent.file.Checksums;
import com.worthwise.index.CodePacker;
import com.worthwise.index.VectorCodec;
import com.worthwise.vector.rows.VectorRows;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts between the values of {@link VectorRows} and the records of extents, on one thread. */
final class RecordCodec {
    private final CodePacker packer;

    // Each call overwrites them.
    private byte[] encoded = {};
    private byte[] value = {};

    RecordCodec(VectorCodec codec) {
        packer = new CodePacker(codec);
    }

    /** Returns the record size that fits each of {@code vectors}, padded to {@code valueBytes}. */
    int computeRecordBytes(Extent.Layout layout, int valueBytes, List<byte[]> vectors) {
        int savedBytes = layout == Extent.Layout.RAW ? 0 : Integer.MAX_VALUE;
        for (int index = 0; index < vectors.size() && layout != Extent.Layout.RAW; index++) {
            savedBytes = Math.min(
                    savedBytes,
                    packer.countSavedBytes(vectors.get(index), VectorRows.CODE_OFFSET, layout == Extent.Layout.PACKED));
        }
        return valueBytes - savedBytes + Checksums.BYTES;
    }

    /** Returns the record of {@code vector}, with its checksum unset. */
    byte[] encodeRecord(Extent.Layout layout, int recordBytes, int valueBytes, byte[] vector) {
        byte[] padded = vector.length == valueBytes ? vector : Arrays.copyOf(vector, valueBytes);
        boolean raw = layout == Extent.Layout.RAW;
        encoded = encoded.length == recordBytes ? encoded : new byte[recordBytes];
        System.arraycopy(padded, 0, encoded, 0, raw ? padded.length : VectorRows.CODE_OFFSET);
        if (!raw) {
            packer.packCode(padded, VectorRows.CODE_OFFSET, layout == Extent.Layout.PACKED, encoded);
        }
        return encoded;
    }

    /** Returns the value at {@code vectorIndex}, whose record starts the array. Only a split extent needs the planes. */
    byte[] decodeRecord(
            Extent extent,
            byte[] record,
            int vectorIndex,
            @Nullable MemorySegment signPlane,
            @Nullable MemorySegment secondPlane) {
        value = value.length == extent.valueBytes() ? value : new byte[extent.valueBytes()];
        boolean raw = extent.layout() == Extent.Layout.RAW;
        System.arraycopy(record, 0, value, 0, raw ? value.length : VectorRows.CODE_OFFSET);
        if (extent.layout() == Extent.Layout.SPLIT) {
            packer.copyPlanes(
                    Objects.requireNonNull(signPlane),
                    Objects.requireNonNull(secondPlane),
                    vectorIndex,
                    value,
                    VectorRows.CODE_OFFSET);
        }
        if (!raw) {
            packer.unpackCode(record, VectorRows.CODE_OFFSET, extent.layout() == Extent.Layout.PACKED, value);
        }
        return value;
    }
}
