package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.GetCodebookResponse;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The codebooks among the {@link IndexRows} of one replica. Methods run on its loop unless they say otherwise. */
final class CodebookStore {
    private static final int PART_BYTES = 64 << 10;

    private final ReplicaHandle replica;
    private boolean erasedSinceStart;

    CodebookStore(ReplicaHandle replica) {
        this.replica = replica;
    }

    /** The bytes of the result are empty if there is no codebook. It blocks, on any thread. */
    GetCodebookResponse readCodebook(ByteString workspaceKey) {
        byte[] header = replica.getDatabase().getValue(VectorTables.MODEL, IndexRows.HEADER.createKey(workspaceKey, 0));
        if (header == null) {
            return GetCodebookResponse.getDefaultInstance();
        }
        ByteString bytes = ByteString.EMPTY;
        try (DatabaseReader.Cursor cursor = openCursor(IndexRows.CODEBOOK, workspaceKey)) {
            while (cursor.advance()) {
                bytes = bytes.concat(UnsafeByteOperations.unsafeWrap(cursor.getValue()));
            }
        }
        return GetCodebookResponse.newBuilder()
                .setCodebook(bytes)
                .setIntactAtMillis(ByteBuffer.wrap(header).getLong())
                .build();
    }

    /** Returns {@link CodebookVersion#intactAtMillis} by the key of each workspace that has a codebook. */
    Map<ByteString, Long> readHeaders() {
        Map<ByteString, Long> headers = new LinkedHashMap<>();
        try (DatabaseReader.Cursor cursor = openCursor(IndexRows.HEADER, ByteString.EMPTY)) {
            while (cursor.advance()) {
                headers.put(
                        IndexRows.getWorkspaceKey(cursor.getKey()),
                        ByteBuffer.wrap(cursor.getValue()).getLong());
            }
        }
        return headers;
    }

    /** Replaces all rows of the workspace. */
    void writeCodebook(ByteString workspaceKey, CodebookVersion version) {
        WriteBatch batch = createDeletions(workspaceKey);
        putHeader(batch, workspaceKey, version);
        byte[] bytes = version.codebook().toBytes();
        for (int start = 0; start < bytes.length; start += PART_BYTES) {
            batch.put(
                    VectorTables.MODEL,
                    IndexRows.CODEBOOK.createKey(workspaceKey, start),
                    Arrays.copyOfRange(bytes, start, Math.min(bytes.length, start + PART_BYTES)));
        }
        replica.getDatabase().write(batch);
    }

    void writeHeader(ByteString workspaceKey, CodebookVersion version) {
        WriteBatch batch = new WriteBatch();
        putHeader(batch, workspaceKey, version);
        replica.getDatabase().write(batch);
    }

    /** Deletes the assignments too. */
    void deleteCodebook(ByteString workspaceKey) {
        replica.getDatabase().write(createDeletions(workspaceKey));
    }

    void recordErasure() {
        erasedSinceStart = true;
    }

    /** Returns false after an erasure, which the peer that sent a codebook may not have reached yet. */
    boolean acceptsPeerCodebooks() {
        return !erasedSinceStart;
    }

    private DatabaseReader.Cursor openCursor(IndexRows kind, ByteString workspaceKey) {
        return VectorTables.openPrefixCursor(
                replica.getDatabase(), VectorTables.MODEL, kind.createPrefix(workspaceKey));
    }

    private WriteBatch createDeletions(ByteString workspaceKey) {
        WriteBatch batch = new WriteBatch();
        if (replica.getDatabase().getValue(VectorTables.MODEL, IndexRows.HEADER.createKey(workspaceKey, 0)) != null) {
            for (IndexRows kind : IndexRows.values()) {
                batch.deleteRange(VectorTables.MODEL, kind.createKey(workspaceKey, 0), kind.createEndKey(workspaceKey));
            }
        }
        return batch;
    }

    private static void putHeader(WriteBatch batch, ByteString workspaceKey, CodebookVersion version) {
        batch.put(
                VectorTables.MODEL,
                IndexRows.HEADER.createKey(workspaceKey, 0),
                ByteBuffer.allocate(Long.BYTES)
                        .putLong(version.intactAtMillis())
                        .array());
    }
}
