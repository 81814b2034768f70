package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DiskException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * A parsed row of the text table: a document's base text, one block of that, or its delta. It shares the bytes of the row.
 *
 * <pre>
 * row = base version (8 bytes) | [negated block count (4 bytes)] | length of the chunk list (4 bytes) | chunk list
 *       | compressed text or TextDelta
 * </pre>
 *
 * The log does not keep the chunk list of a base text, so one that arrives together with a delta has an empty list.
 *
 * @param blockCount the leading blocks of a base text that are not in {@code content}: see {@link BaseRows}
 */
record TextRow(long baseVersion, int blockCount, ChunkList chunks, ByteString content) {
    static final ChunkList NO_CHUNKS = new ChunkList(ByteString.EMPTY);

    static TextRow parseRow(byte[] row) {
        return parseRow(UnsafeByteOperations.unsafeWrap(row));
    }

    static TextRow parseRow(ByteString bytes) {
        ByteBuffer header = bytes.asReadOnlyByteBuffer().slice();
        long baseVersion = header.getLong();
        int blockCount = header.getInt(Long.BYTES) < 0 ? -header.getInt() : 0;
        int chunkListBytes = header.getInt();
        int contentStart = header.position() + chunkListBytes;
        return new TextRow(
                baseVersion,
                blockCount,
                new ChunkList(bytes.substring(header.position(), contentStart)),
                bytes.substring(contentStart));
    }

    static TextRow createBaseRow(Change document) {
        ChunkList chunks = document.hasDelta()
                ? NO_CHUNKS
                : new ChunkList(document.getHeader().getChunkList());
        return new TextRow(TextDeltas.getBaseVersion(document), 0, chunks, document.getPageText());
    }

    static TextRow createDeltaRow(Change document) {
        return new TextRow(
                TextDeltas.getBaseVersion(document),
                0,
                new ChunkList(document.getHeader().getChunkList()),
                document.getDelta().toByteString());
    }

    byte[] encodeRow() {
        ByteString chunkList = chunks.toBytes();
        int headerBytes = Long.BYTES + Integer.BYTES * (blockCount == 0 ? 1 : 2);
        ByteBuffer row = ByteBuffer.allocate(headerBytes + chunkList.size() + content.size())
                .putLong(baseVersion);
        if (blockCount != 0) {
            row.putInt(-blockCount);
        }
        chunkList.copyTo(row.putInt(chunkList.size()));
        content.copyTo(row);
        return row.array();
    }

    TextDelta parseDelta() {
        try {
            return TextDelta.parseFrom(content);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "cannot parse the delta on baseVersion=" + baseVersion, e);
        }
    }

    /** Returns this whole base row without the text and the chunk list entries that {@code deltaRow} does not use. */
    TextRow eraseUnusedText(TextRow deltaRow) {
        TextDelta delta = deltaRow.parseDelta();
        int[] usedOffsets = TextDeltas.decodeBaseOffsets(delta);
        Arrays.sort(usedOffsets);
        ChunkList usedChunks =
                chunks.selectChunks(index -> Arrays.binarySearch(usedOffsets, chunks.getStartByte(index)) >= 0);
        return new TextRow(baseVersion, 0, usedChunks, TextDeltas.eraseUnusedText(content, deltaRow.chunks, delta));
    }

    /** Returns true if this whole base row has the base text of {@code document}, and lists only chunks of that. */
    boolean isBaseOf(Change document) {
        if (!document.hasDelta()) {
            return Arrays.equals(encodeRow(), createBaseRow(document).encodeRow());
        }
        Change stored = document.toBuilder().setPageText(content).build();
        return baseVersion == TextDeltas.getBaseVersion(document)
                && new DocumentText(chunks, new PageText(content), null).matchesChunkHashes()
                && differsOnlyByErasure(document.getPageText())
                && Arrays.equals(
                        DocumentText.fromChange(stored).readText(),
                        DocumentText.fromChange(document).readText());
    }

    /** The log and the store erase unused text at different times. */
    private boolean differsOnlyByErasure(ByteString logContent) {
        byte[] logText = new PageText(logContent).readText();
        byte[] storedText = new PageText(content).readText();
        return storedText.length == logText.length
                && IntStream.range(0, logText.length)
                        .allMatch(index ->
                                storedText[index] == logText[index] || storedText[index] == 0 || logText[index] == 0)
                && (content.equals(logContent) || !Arrays.equals(storedText, logText));
    }
}
