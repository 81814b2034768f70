package com.worthwise.vector.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.vector.message.SegmentDescriptor;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code sizeBytes} of a segment file, with their directory in memory. Immutable.
 *
 * <pre>
 * file    = part..., each with higher keys than the one before, at a multiple of 4,096 bytes
 * part    = Extent... | part of the ExtentDirectory | CRC-32C | footer
 * footer  = directory length (4) | end of the previous part (8) | format version (4) | CRC-32C, all big-endian
 * </pre>
 */
final class Segment implements Layer {
    static final int FOOTER_BYTES = 2 * Integer.BYTES + Long.BYTES + Checksums.BYTES;

    final SegmentFile file;
    final SegmentDescriptor descriptor;
    final ExtentDirectory directory;

    private final ExtentContext context;
    private final long vectorCount;

    /** The extents of one workspace: those from {@code startIndex} up to {@code endIndex}. */
    record ExtentRange(Segment segment, int startIndex, int endIndex) {
        /** Returns the only extent that can hold documents with {@code documentHash}. The range must not be empty. */
        int findExtent(long documentHash) {
            return startIndex
                    + DocumentList.findFirstIndex(
                            endIndex - startIndex - 1,
                            index -> Long.compareUnsigned(
                                            segment.directory.getFirstDocumentHash(startIndex + index + 1),
                                            documentHash)
                                    > 0);
        }

        boolean isEmpty() {
            return startIndex == endIndex;
        }

        boolean deletesWorkspace() {
            return !isEmpty() && segment.directory.deletesWorkspace(startIndex);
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
    Segment(ExtentContext context, SegmentFile file, SegmentDescriptor descriptor, @Nullable Segment prefix) {
        this.context = context;
        this.file = file;
        this.descriptor = descriptor;
        if (file.diskFile.getSizeBytes() < getSizeBytes()) {
            throw file.createCorruption("a segment file is missing or truncated", getSizeBytes());
        }
        List<ByteString> parts = new ArrayList<>();
        for (long end = getSizeBytes(); end > (prefix == null ? 0 : prefix.getSizeBytes()); ) {
            ByteBuffer footer = readBlock(end, FOOTER_BYTES).asReadOnlyByteBuffer();
            StoredFormat.VECTOR_SEGMENT.checkReadable(footer.getInt(Integer.BYTES + Long.BYTES), file.path);
            parts.addFirst(readBlock(end - FOOTER_BYTES, footer.getInt()));
            end = footer.getLong();
        }
        directory = new ExtentDirectory(prefix == null ? null : prefix.directory, parts);
        vectorCount = new ExtentRange(this, 0, getExtentCount()).countVectors();
    }

    long getSizeBytes() {
        return descriptor.getSizeBytes();
    }

    long getVectorCount() {
        return vectorCount;
    }

    int getExtentCount() {
        return directory.getExtentCount();
    }

    Extent getExtent(int extentIndex) {
        return directory.getExtent(file, extentIndex);
    }

    List<Extent> listExtents(int startIndex, int endIndex) {
        List<Extent> extents = new ArrayList<>(endIndex - startIndex);
        for (int index = startIndex; index < endIndex; index++) {
            extents.add(getExtent(index));
        }
        return extents;
    }

    /** Returns the extents of {@code workspaceKey}, or an empty range before those of the next workspace. */
    ExtentRange findWorkspace(byte[] workspaceKey) {
        int start = directory.findStart(workspaceKey);
        return new ExtentRange(this, start, directory.findEnd(start, workspaceKey));
    }

    void readBytes(long offset, byte[] target, int sizeBytes) {
        ByteBuffer buffer = ByteBuffer.wrap(target, 0, sizeBytes);
        context.disk.readBatch(List.of(new FileRead(file.diskFile, offset, buffer)));
        if (buffer.hasRemaining()) {
            throw file.createCorruption("a segment file is truncated", offset);
        }
    }

    @Override
    public EntryCursor openCursor() {
        return new SegmentCursor(this, context.codec);
    }

    @Override
    public boolean deletesWorkspace(byte[] workspaceKey) {
        return findWorkspace(workspaceKey).deletesWorkspace();
    }

    private ByteString readBlock(long endOffset, int blockBytes) {
        byte[] block = new byte[blockBytes];
        readBytes(endOffset - blockBytes, block, blockBytes);
        if (!Checksums.isIntact(block, 0, blockBytes)) {
            throw file.createCorruption("the checksum of a directory does not match", endOffset - blockBytes);
        }
        return UnsafeByteOperations.unsafeWrap(block, 0, blockBytes - Checksums.BYTES);
    }
}
