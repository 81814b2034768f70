package com.worthwise.store.text;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.DocumentRows;
import java.nio.ByteBuffer;

/**
 * Which rows of the text table a document has. It is the payload of its document row, followed by what keyword search needs.
 *
 * <pre>payload = text version (8 bytes) | base version (8 bytes) | block count (4 bytes) | MetadataRow</pre>
 *
 * The MetadataRow has no version and no chunk list. A row from format version 1 lacks it until {@link MetadataBackfill} has run, and then also lacks a block count of 0.
 */
record TextLayout(long textVersion, long baseVersion, int blockCount) {
    static final TextLayout ABSENT = new TextLayout(0, 0, 0);

    private static final int FIXED_BYTES = 2 * Long.BYTES + Integer.BYTES;
    static final int METADATA_OFFSET = DocumentRows.PREFIX_BYTES + FIXED_BYTES;

    static TextLayout fromDocument(Change document) {
        return new TextLayout(
                document.getTextVersion(),
                TextDeltas.getBaseVersion(document),
                BaseRows.countBlocks(TextDeltas.getBaseBytes(document)));
    }

    static TextLayout parseRow(byte[] documentRow) {
        ByteBuffer payload = ByteBuffer.wrap(documentRow).position(DocumentRows.PREFIX_BYTES);
        return new TextLayout(payload.getLong(), payload.getLong(), payload.hasRemaining() ? payload.getInt() : 0);
    }

    static boolean hasMetadata(byte[] documentRow) {
        return documentRow.length > METADATA_OFFSET;
    }

    static MetadataRow parseMetadata(byte[] documentRow) {
        try {
            return MetadataRow.parser().parseFrom(documentRow, METADATA_OFFSET, documentRow.length - METADATA_OFFSET);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "the metadata of a text row cannot be parsed", e);
        }
    }

    /** The result always has a header, so its encoding is never empty. */
    static MetadataRow selectMetadata(Change document) {
        return MetadataRow.newBuilder()
                .setHeader(document.getHeader().toBuilder().clearChunkList())
                .addAllReaders(document.getReadersList())
                .build();
    }

    byte[] encodeRow(Change document) {
        byte[] metadata = selectMetadata(document).toByteArray();
        return DocumentRows.allocateRow(document, FIXED_BYTES + metadata.length)
                .putLong(textVersion)
                .putLong(baseVersion)
                .putInt(blockCount)
                .put(metadata)
                .array();
    }

    boolean hasDelta() {
        return textVersion != baseVersion;
    }
}
