package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The pending chunks of one document, which are one row of the pending table.
 *
 * <pre>
 * row   = version of the document (8 bytes) | chunk...
 * chunk = unused (2 bytes) | hash (16 bytes) | version (8 bytes) | log time (8 bytes), all big-endian
 * </pre>
 */
public final class PendingDocument {
    private static final int CHUNK_BYTES = Character.BYTES + ChunkHash.BYTES + 2 * Long.BYTES;

    private final ByteString key;
    private final ByteString workspaceKey;

    final List<PendingChunk> chunks = new ArrayList<>(2);
    long version;
    PendingAge age = PendingAge.NONE;
    private boolean hasRow;

    PendingDocument(ByteString key, ByteString workspaceKey) {
        this.key = key;
        this.workspaceKey = workspaceKey;
    }

    public static PendingDocument decodeRow(ByteString key, byte[] row) {
        PendingDocument document = new PendingDocument(key, Keys.getWorkspaceKey(key));
        ByteBuffer buffer = ByteBuffer.wrap(row);
        document.version = buffer.getLong();
        while (buffer.hasRemaining()) {
            buffer.getChar();
            document.chunks.add(new PendingChunk(
                    document,
                    new ChunkHash(buffer.getLong(), buffer.getLong()),
                    new PendingAge(buffer.getLong(), buffer.getLong())));
        }
        document.updateAge();
        document.hasRow = true;
        return document;
    }

    public ByteString getKey() {
        return key;
    }

    public ByteString getWorkspaceKey() {
        return workspaceKey;
    }

    /** Returns a version of the document that contains all its pending chunks. */
    public long getVersion() {
        return version;
    }

    /** Returns the chunks, which the caller must not modify. */
    public List<PendingChunk> getChunks() {
        return chunks;
    }

    /** Gives each chunk that lacks its text, and that {@code source} contains, its text from {@code source}. */
    public void extractTexts(Change source) {
        Map<ChunkHash, PendingChunk> chunksWithoutText = new HashMap<>();
        for (PendingChunk chunk : chunks) {
            if (chunk.getText() == null) {
                chunksWithoutText.put(chunk.getHash(), chunk);
            }
        }
        DocumentText text = DocumentText.fromChange(source);
        ChunkList chunkList = text.getChunks();
        for (int index = 0; index < chunkList.getChunkCount() && !chunksWithoutText.isEmpty(); index++) {
            PendingChunk chunk = text.canReadChunk(index) ? chunksWithoutText.remove(chunkList.getHash(index)) : null;
            if (chunk != null) {
                chunk.setText(new ChunkText(text, index));
            }
        }
    }

    /** Drops the chunks that are no longer pending, and adds the resulting row or its deletion to {@code mutations}. */
    void writeRow(WriteBatch mutations) {
        chunks.removeIf(chunk -> !chunk.pending);
        updateAge();
        boolean hadRow = hasRow;
        hasRow = !chunks.isEmpty();
        if (!hasRow) {
            mutations.delete(VectorTables.PENDING, key.toByteArray());
            return;
        }
        ByteBuffer row =
                ByteBuffer.allocate(Long.BYTES + chunks.size() * CHUNK_BYTES).putLong(version);
        for (PendingChunk chunk : chunks) {
            row.putChar((char) 0)
                    .putLong(chunk.getHash().high())
                    .putLong(chunk.getHash().low())
                    .putLong(chunk.getAge().version())
                    .putLong(chunk.getAge().logTimeMillis());
        }
        if (hadRow) {
            mutations.put(VectorTables.PENDING, key.toByteArray(), row.array());
        } else {
            mutations.insert(VectorTables.PENDING, key.toByteArray(), row.array());
        }
    }

    private void updateAge() {
        age = PendingAge.NONE;
        for (PendingChunk chunk : chunks) {
            age = age.mergeAge(chunk.getAge());
        }
    }
}
