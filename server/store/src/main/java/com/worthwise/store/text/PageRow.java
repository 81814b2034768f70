package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.TextDeltas;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.runtime.disk.DiskException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A parsed row of the page table: a document's base page, or its delta. It shares the bytes of the row.
 *
 * <pre>row = base version (8 bytes) | length of the chunk list (4 bytes) | chunk list | page or TextDelta</pre>
 *
 * The log does not keep the chunk list of a base page, so one that arrives together with a delta has an empty list.
 */
record PageRow(long baseVersion, ChunkList chunks, ByteString content) {
    private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    static PageRow parseRow(byte[] row) {
        ByteBuffer header = ByteBuffer.wrap(row);
        long baseVersion = header.getLong();
        int contentStart = HEADER_BYTES + header.getInt();
        ByteString bytes = UnsafeByteOperations.unsafeWrap(row);
        return new PageRow(
                baseVersion, new ChunkList(bytes.substring(HEADER_BYTES, contentStart)), bytes.substring(contentStart));
    }

    static byte[] encodeBaseRow(Change document) {
        ByteString chunkList =
                document.hasDelta() ? ByteString.EMPTY : document.getHeader().getChunkList();
        return encodeRow(document, chunkList, document.getPageText());
    }

    static byte[] encodeDeltaRow(Change document) {
        return encodeRow(
                document,
                document.getHeader().getChunkList(),
                document.getDelta().toByteString());
    }

    /** Returns true if {@code row} has the base page of {@code document}, which has a delta, and lists only its chunks. */
    static boolean isBaseRow(byte[] row, Change document) {
        int chunkListBytes = row.length - HEADER_BYTES - document.getPageText().size();
        if (chunkListBytes < 0) {
            return false;
        }
        ChunkList chunks = new ChunkList(UnsafeByteOperations.unsafeWrap(row, HEADER_BYTES, chunkListBytes));
        byte[] text = new PageText(document.getPageText()).readText();
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            int start = chunks.getStartByte(index);
            int length = chunks.getLengthBytes(index);
            if (start < 0
                    || start > text.length - length
                    || !ChunkHash.hashText(text, start, length).equals(chunks.getHash(index))) {
                return false;
            }
        }
        return Arrays.equals(row, encodeRow(document, chunks.toBytes(), document.getPageText()));
    }

    /** Returns the text of this base row. */
    DocumentText createText() {
        return new DocumentText(chunks, new PageText(content), null);
    }

    /** Returns the text that results from this delta row and {@code base}. */
    DocumentText createText(PageRow base) {
        try {
            return new DocumentText(chunks, new PageText(base.content), TextDelta.parseFrom(content));
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "cannot parse the delta on baseVersion=" + baseVersion, e);
        }
    }

    private static byte[] encodeRow(Change document, ByteString chunkList, ByteString content) {
        ByteBuffer row = ByteBuffer.allocate(HEADER_BYTES + chunkList.size() + content.size());
        chunkList.copyTo(row.putLong(TextDeltas.getBaseVersion(document)).putInt(chunkList.size()));
        content.copyTo(row);
        return row.array();
    }
}
