package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.TextDeltas;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.runtime.disk.DiskException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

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
        return encodeRow(TextDeltas.getBaseVersion(document), chunkList, document.getPageText());
    }

    static byte[] encodeDeltaRow(Change document) {
        return encodeRow(
                TextDeltas.getBaseVersion(document),
                document.getHeader().getChunkList(),
                document.getDelta().toByteString());
    }

    /** Returns true if {@code row} has the base text that the delta of {@code document} uses, and lists only its chunks. */
    static boolean isBaseRow(byte[] row, Change document) {
        try {
            PageRow base = parseRow(row);
            Change stored = document.toBuilder().setPageText(base.content).build();
            return base.baseVersion == TextDeltas.getBaseVersion(document)
                    && base.createText().matchesChunkHashes()
                    && differsOnlyByErasure(base.content, document.getPageText())
                    && Arrays.equals(
                            DocumentText.fromChange(stored).readText(),
                            DocumentText.fromChange(document).readText());
        } catch (RuntimeException _) {
            // The row cannot be parsed or decompressed.
            return false;
        }
    }

    /** The log and the store erase unused text at different times. */
    private static boolean differsOnlyByErasure(ByteString storedPage, ByteString logPage) {
        byte[] storedText = new PageText(storedPage).readText();
        byte[] logText = new PageText(logPage).readText();
        return storedText.length == logText.length
                && IntStream.range(0, logText.length)
                        .allMatch(index ->
                                storedText[index] == logText[index] || storedText[index] == 0 || logText[index] == 0)
                && (storedPage.equals(logPage) || !Arrays.equals(storedText, logText));
    }

    /** Returns this base row without the text and the chunk list entries that {@code deltaRow} does not use. */
    byte[] eraseUnusedText(PageRow deltaRow) {
        TextDelta delta = deltaRow.parseDelta();
        int[] usedOffsets = TextDeltas.decodeBaseOffsets(delta);
        Arrays.sort(usedOffsets);
        ChunkList usedChunks =
                chunks.selectChunks(index -> Arrays.binarySearch(usedOffsets, chunks.getStartByte(index)) >= 0);
        return encodeRow(
                baseVersion, usedChunks.toBytes(), TextDeltas.eraseUnusedText(content, deltaRow.chunks, delta));
    }

    /** Returns the text of this base row. */
    DocumentText createText() {
        return new DocumentText(chunks, new PageText(content), null);
    }

    /** Returns the text that results from this delta row and {@code base}. */
    DocumentText createText(PageRow base) {
        return new DocumentText(chunks, new PageText(base.content), parseDelta());
    }

    private TextDelta parseDelta() {
        try {
            return TextDelta.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "cannot parse the delta on baseVersion=" + baseVersion, e);
        }
    }

    private static byte[] encodeRow(long baseVersion, ByteString chunkList, ByteString content) {
        ByteBuffer row = ByteBuffer.allocate(HEADER_BYTES + chunkList.size() + content.size());
        chunkList.copyTo(row.putLong(baseVersion).putInt(chunkList.size()));
        content.copyTo(row);
        return row.array();
    }
}
