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

    private final Segment segment;
    private final ExtentFormat.ItemReader items;
    private final BlockWindow window;

    private int extentIndex = -1;
    private @Nullable StoredDocuments documents;
    private byte[] documentBytes = {};
    private int documentIndex;
    private byte @Nullable [] key;

    SegmentCursor(Segment segment, ExtentFormat.ItemReader items) {
        this.items = items;
        this.segment = segment;
        window = new BlockWindow(segment);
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
        return loaded.decodeEntry(
                documentIndex, Objects.requireNonNull(key), items.readItems(loaded, documentIndex, window));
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
            // Entries are copies, so only the previous documents refer to these bytes.
            documents = null;
            documentBytes =
                    extent.documentBytes() > documentBytes.length ? new byte[extent.documentBytes()] : documentBytes;
            documents = new StoredDocuments(
                    segment.directory.getWorkspaceKey(index),
                    ByteBuffer.wrap(window.readBlock(extent.offset(), documentBytes, extent.documentBytes())));
            extentIndex = index;
            items.enterExtent(index, extent);
        }
        return documents;
    }
}
