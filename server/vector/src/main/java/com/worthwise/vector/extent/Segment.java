package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.vector.message.SegmentDescriptor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code sizeBytes} of a segment file, with their directory in memory. Immutable.
 *
 * <pre>
 * file    = part..., each with higher keys than the one before, at a multiple of 4,096 bytes
 * part    = Extent... | for each: workspace key length (2 bytes), workspace key, encoded Extent | CRC-32C | footer
 * footer  = directory length (4) | end of the previous part (8) | format version (4) | CRC-32C, all big-endian
 * </pre>
 */
final class Segment implements Layer {
    static final int FOOTER_BYTES = 2 * Integer.BYTES + Long.BYTES + Checksums.BYTES;

    private static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle CHAR_VIEW = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.BIG_ENDIAN);

    final SegmentFile file;
    final SegmentDescriptor descriptor;

    private final Disk disk;
    private final byte[] directory;
    private final int[] entryOffsets;
    private final long vectorCount;

    /** The extents of one workspace: those from {@code startIndex} up to {@code endIndex}. */
    record ExtentRange(Segment segment, int startIndex, int endIndex) {
        /** Returns the only extent that can hold documents with {@code documentHash}. The range must not be empty. */
        int findExtent(long documentHash) {
            return startIndex
                    + DocumentList.findFirstIndex(
                            endIndex - startIndex - 1,
                            index -> Long.compareUnsigned(
                                            segment.getFirstDocumentHash(startIndex + index + 1), documentHash)
                                    > 0);
        }

        boolean isEmpty() {
            return startIndex == endIndex;
        }

        boolean deletesWorkspace() {
            return !isEmpty() && segment.getExtent(startIndex).deletesWorkspace();
        }

        long getSizeBytes() {
            if (isEmpty()) {
                return 0;
            }
            Extent last = segment.getExtent(endIndex - 1);
            return last.getRecordOffset(last.vectorCount())
                    - segment.getExtent(startIndex).offset();
        }

        long countVectors() {
            return IntStream.range(startIndex, endIndex)
                    .mapToLong(index -> segment.getExtent(index).vectorCount())
                    .sum();
        }
    }

    /** Reads the directory of {@code file}, except for the parts that {@code prefix}, a shorter segment of it, has. */
    Segment(Disk disk, SegmentFile file, SegmentDescriptor descriptor, @Nullable Segment prefix) {
        this.disk = disk;
        this.file = file;
        this.descriptor = descriptor;
        if (file.diskFile.getSizeBytes() < getSizeBytes()) {
            throw file.createCorruption("a segment file is missing or truncated", getSizeBytes());
        }
        ByteString parts = ByteString.EMPTY;
        for (long end = getSizeBytes(); end > (prefix == null ? 0 : prefix.getSizeBytes()); ) {
            ByteBuffer footer = readBlock(end, FOOTER_BYTES).asReadOnlyByteBuffer();
            StoredFormat.VECTOR_SEGMENT.checkReadable(footer.getInt(Integer.BYTES + Long.BYTES), file.path);
            parts = readBlock(end - FOOTER_BYTES, footer.getInt()).concat(parts);
            end = footer.getLong();
        }
        directory = (prefix == null
                        ? parts
                        : UnsafeByteOperations.unsafeWrap(prefix.directory).concat(parts))
                .toByteArray();
        IntArrayList offsets = new IntArrayList();
        for (int offset = 0; offset < directory.length; offset = getKeyEnd(offset) + Extent.ENCODED_BYTES) {
            offsets.add(offset);
        }
        entryOffsets = offsets.toIntArray();
        vectorCount = new ExtentRange(this, 0, entryOffsets.length).countVectors();
    }

    long getSizeBytes() {
        return descriptor.getSizeBytes();
    }

    long getVectorCount() {
        return vectorCount;
    }

    int getExtentCount() {
        return entryOffsets.length;
    }

    Extent getExtent(int extentIndex) {
        return Extent.decodeExtent(
                file, ByteBuffer.wrap(directory, getKeyEnd(entryOffsets[extentIndex]), Extent.ENCODED_BYTES));
    }

    /** Reads the second field of the encoded extent, which a binary search needs without the others. */
    long getFirstDocumentHash(int extentIndex) {
        return (long) LONG_VIEW.get(directory, getKeyEnd(entryOffsets[extentIndex]) + Long.BYTES);
    }

    List<Extent> listExtents(int startIndex, int endIndex) {
        List<Extent> extents = new ArrayList<>(endIndex - startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            extents.add(getExtent(index));
        }
        return extents;
    }

    ByteString getWorkspaceKey(int extentIndex) {
        int start = entryOffsets[extentIndex] + Character.BYTES;
        return UnsafeByteOperations.unsafeWrap(directory, start, getKeyEnd(entryOffsets[extentIndex]) - start);
    }

    /** Returns the extents of {@code workspaceKey}, or an empty range before those of the next workspace. */
    ExtentRange findWorkspace(byte[] workspaceKey) {
        int start =
                DocumentList.findFirstIndex(entryOffsets.length, index -> compareWorkspace(index, workspaceKey) >= 0);
        // Nearly every workspace has one extent at most.
        int end = start < entryOffsets.length && compareWorkspace(start, workspaceKey) == 0 ? start + 1 : start;
        if (end < entryOffsets.length && compareWorkspace(end, workspaceKey) == 0) {
            end = DocumentList.findFirstIndex(entryOffsets.length, index -> compareWorkspace(index, workspaceKey) > 0);
        }
        return new ExtentRange(this, start, end);
    }

    byte[] readBytes(long offset, int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        disk.readBatch(List.of(new FileRead(file.diskFile, offset, ByteBuffer.wrap(bytes))));
        return bytes;
    }

    @Override
    public EntryCursor openCursor() {
        return new SegmentCursor(this);
    }

    @Override
    public boolean deletesWorkspace(byte[] workspaceKey) {
        return findWorkspace(workspaceKey).deletesWorkspace();
    }

    private int compareWorkspace(int extentIndex, byte[] workspaceKey) {
        int offset = entryOffsets[extentIndex];
        return Arrays.compareUnsigned(
                directory, offset + Character.BYTES, getKeyEnd(offset), workspaceKey, 0, workspaceKey.length);
    }

    private int getKeyEnd(int entryOffset) {
        return entryOffset + Character.BYTES + (char) CHAR_VIEW.get(directory, entryOffset);
    }

    private ByteString readBlock(long endOffset, int blockBytes) {
        byte[] block = readBytes(endOffset - blockBytes, blockBytes);
        if (!Checksums.isIntact(block, 0, blockBytes)) {
            throw file.createCorruption("the checksum of a directory does not match", endOffset - blockBytes);
        }
        return UnsafeByteOperations.unsafeWrap(block, 0, blockBytes - Checksums.BYTES);
    }
}
