package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.extent.file.Checksums;
import com.worthwise.extent.file.SegmentFile;
import com.worthwise.extent.message.SegmentDescriptor;
import com.worthwise.runtime.disk.FileRead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The first {@code sizeBytes} of a segment file, with their directory in memory. Immutable.
 *
 * <pre>
 * file    = part..., each with higher keys than the one before, at a multiple of 4,096 bytes
 * part    = extent... | part of the ExtentDirectory | CRC-32C | footer
 * footer  = directory length (4) | end of the previous part (8) | format version (4) | CRC-32C, all big-endian
 * </pre>
 */
public final class Segment implements Layer {
    static final int FOOTER_BYTES = 2 * Integer.BYTES + Long.BYTES + Checksums.BYTES;

    public final SegmentFile file;
    final SegmentDescriptor descriptor;
    public final ExtentDirectory directory;

    private final SegmentContext context;
    private final long itemCount;

    /** By the index of a workspace's first extent. Only large workspaces get one. */
    private final Map<Integer, DocumentPresence> presences = new ConcurrentHashMap<>(0);

    /** The extents of one workspace: those from {@code startIndex} up to {@code endIndex}. */
    public record ExtentRange(Segment segment, int startIndex, int endIndex) {
        /** Returns the only extent that can hold documents with {@code documentHash}. The range must not be empty. */
        public int findExtent(long documentHash) {
            return segment.directory.findExtent(startIndex, endIndex, documentHash);
        }

        public boolean isEmpty() {
            return startIndex == endIndex;
        }

        boolean deletesWorkspace() {
            return !isEmpty() && segment.directory.deletesWorkspace(startIndex);
        }

        public long getSizeBytes() {
            if (isEmpty()) {
                return 0;
            }
            ExtentEntry last = segment.getExtent(endIndex - 1);
            return last.offset()
                    + segment.context.format.getSizeBytes(last)
                    - segment.getExtent(startIndex).offset();
        }

        public long sumDocumentBytes() {
            return IntStream.range(startIndex, endIndex)
                    .mapToLong(index -> segment.getExtent(index).documentBytes())
                    .sum();
        }

        /** The range must be all of one workspace, and not empty. The result lives as long as the segment. */
        public DocumentPresence getPresence() {
            return segment.presences.computeIfAbsent(startIndex, _ -> new DocumentPresence(this));
        }

        public long countItems() {
            long itemCount = 0;
            for (int index = startIndex; index < endIndex; index++) {
                itemCount += segment.directory.getItemCount(index);
            }
            return itemCount;
        }
    }

    /** Reads the directory of {@code file}, except for the parts that {@code prefix}, a shorter segment of it, has. */
    public Segment(SegmentContext context, SegmentFile file, SegmentDescriptor descriptor, @Nullable Segment prefix) {
        this.context = context;
        this.file = file;
        this.descriptor = descriptor;
        if (file.diskFile.getSizeBytes() < getSizeBytes()) {
            throw file.createCorruption("a segment file is missing or truncated", getSizeBytes());
        }
        List<ByteString> parts = new ArrayList<>();
        for (long end = getSizeBytes(); end > (prefix == null ? 0 : prefix.getSizeBytes()); ) {
            ByteBuffer footer = readBlock(end, FOOTER_BYTES).asReadOnlyByteBuffer();
            context.format.getStoredFormat().checkReadable(footer.getInt(Integer.BYTES + Long.BYTES), file.path);
            parts.addFirst(readBlock(end - FOOTER_BYTES, footer.getInt()));
            end = footer.getLong();
        }
        directory = new ExtentDirectory(prefix == null ? null : prefix.directory, parts);
        itemCount = new ExtentRange(this, 0, getExtentCount()).countItems();
    }

    public long getSizeBytes() {
        return descriptor.getSizeBytes();
    }

    long getItemCount() {
        return itemCount;
    }

    public int getExtentCount() {
        return directory.getExtentCount();
    }

    public ExtentEntry getExtent(int extentIndex) {
        return directory.getExtent(file, extentIndex);
    }

    /** Returns the extents of {@code workspaceKey}, or an empty range before those of the next workspace. */
    public ExtentRange findWorkspace(byte[] workspaceKey) {
        int start = directory.findStart(workspaceKey);
        return new ExtentRange(this, start, directory.findEnd(start, workspaceKey));
    }

    public void readBytes(long offset, byte[] target, int sizeBytes) {
        ByteBuffer buffer = ByteBuffer.wrap(target, 0, sizeBytes);
        context.disk.readBatch(List.of(new FileRead(file.diskFile, offset, buffer)));
        if (buffer.hasRemaining()) {
            throw file.createCorruption("a segment file is truncated", offset);
        }
    }

    @Override
    public EntryCursor openCursor() {
        return new SegmentCursor(this, context.format.createReader(this));
    }

    @Override
    public boolean deletesWorkspace(byte[] workspaceKey) {
        return findWorkspace(workspaceKey).deletesWorkspace();
    }

    private ByteString readBlock(long endOffset, int blockBytes) {
        byte[] block = new byte[blockBytes];
        readBytes(endOffset - blockBytes, block, blockBytes);
        if (!Checksums.isIntact(ByteBuffer.wrap(block, 0, blockBytes))) {
            throw file.createCorruption("the checksum of a directory does not match", endOffset - blockBytes);
        }
        return UnsafeByteOperations.unsafeWrap(block, 0, blockBytes - Checksums.BYTES);
    }
}
