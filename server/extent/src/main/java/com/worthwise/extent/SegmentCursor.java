package com.worthwise.extent;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a segment sequentially, past the cache, and checks every checksum that it passes. */
final class SegmentCursor implements EntryCursor {
    private static final int MIN_READ_AHEAD_BYTES = 16 << 10;
    private static final int MAX_READ_AHEAD_BYTES = 448 << 10;

    private final Segment segment;
    private final ExtentFormat.ItemReader items;
    private byte[] window = {};
    private long windowOffset;
    private int windowBytes;

    private int extentIndex = -1;
    private @Nullable StoredDocuments documents;
    private int documentIndex;
    private byte @Nullable [] key;

    SegmentCursor(Segment segment, ExtentFormat.ItemReader items) {
        this.items = items;
        this.segment = segment;
    }

    @Override
    public void seek(byte[] targetKey) {
        ByteString workspaceKey = Keys.findWorkspaceKey(UnsafeByteOperations.unsafeWrap(targetKey));
        Segment.ExtentRange range =
                segment.findWorkspace(workspaceKey == null ? targetKey : workspaceKey.toByteArray());
        if (workspaceKey == null || range.isEmpty() || workspaceKey.size() == targetKey.length) {
            enterExtent(range.startIndex());
            return;
        }
        byte[] hash = Arrays.copyOfRange(targetKey, workspaceKey.size(), workspaceKey.size() + Long.BYTES);
        StoredDocuments loaded =
                loadDocuments(range.findExtent(ByteBuffer.wrap(hash).getLong()));
        moveToDocument(loaded.findKey(targetKey));
    }

    @Override
    public byte @Nullable [] getKey() {
        return key;
    }

    @Override
    public DocumentEntry takeEntry() {
        DocumentEntry entry =
                documentIndex < 0 ? DocumentEntry.createDeletion(Objects.requireNonNull(key)) : readDocument();
        moveToDocument(documentIndex + 1);
        return entry;
    }

    private DocumentEntry readDocument() {
        StoredDocuments loaded = loadDocuments(extentIndex);
        return loaded.decodeEntry(documentIndex, items.readItems(loaded, documentIndex, this::readBlock));
    }

    private void enterExtent(int index) {
        if (index == segment.getExtentCount()) {
            key = null;
        } else {
            loadDocuments(index);
            moveToDocument(segment.directory.deletesWorkspace(index) ? -1 : 0);
        }
    }

    /** {@code index} is -1 for the deletion of the workspace. */
    private void moveToDocument(int index) {
        StoredDocuments loaded = loadDocuments(extentIndex);
        documentIndex = index;
        if (index == loaded.getDocumentCount()) {
            enterExtent(extentIndex + 1);
        } else {
            key = index < 0 ? segment.directory.getWorkspaceKey(extentIndex).toByteArray() : loaded.copyKey(index);
        }
    }

    private StoredDocuments loadDocuments(int index) {
        if (documents == null || index != extentIndex) {
            ExtentEntry extent = segment.getExtent(index);
            documents = new StoredDocuments(
                    segment.directory.getWorkspaceKey(index),
                    ByteBuffer.wrap(readBlock(extent.offset(), new byte[extent.documentBytes()])));
            extentIndex = index;
            items.enterExtent(index, extent);
        }
        return documents;
    }

    private byte[] readBlock(long offset, byte[] bytes) {
        int sizeBytes = bytes.length;
        for (int copiedBytes = 0; copiedBytes < sizeBytes; ) {
            long position = offset + copiedBytes;
            if (position < windowOffset || position >= windowOffset + windowBytes) {
                int readAheadBytes = Math.clamp(
                        Math.max(2 * window.length, sizeBytes - copiedBytes),
                        MIN_READ_AHEAD_BYTES,
                        MAX_READ_AHEAD_BYTES);
                window = readAheadBytes > window.length ? new byte[readAheadBytes] : window;
                windowBytes = (int) Math.min(readAheadBytes, segment.getSizeBytes() - position);
                segment.readBytes(position, window, windowBytes);
                windowOffset = position;
            }
            int start = (int) (position - windowOffset);
            int count = Math.min(sizeBytes - copiedBytes, windowBytes - start);
            System.arraycopy(window, start, bytes, copiedBytes, count);
            copiedBytes += count;
        }
        if (!Checksums.isIntact(bytes, 0, sizeBytes)) {
            throw segment.file.createCorruption("a checksum does not match", offset);
        }
        return bytes;
    }
}
