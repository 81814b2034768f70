package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One row of {@link VectorTables#SPILLED}.
 *
 * <pre>
 * key   = workspace key | version of the oldest pending chunk (8 bytes) | rest of the document key
 * value = earliest log time (8 bytes) | pending chunk count (4 bytes), all big-endian
 * </pre>
 */
record SpilledRow(ByteString documentKey, PendingAge age, int chunkCount) {
    static SpilledRow describeDocument(PendingDocument document) {
        return new SpilledRow(document.getKey(), document.age, document.chunks.size());
    }

    static SpilledRow readRow(DatabaseReader.Cursor cursor) {
        byte[] key = cursor.getKey();
        int versionOffset =
                Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)).size();
        byte[] documentKey = Arrays.copyOf(key, key.length - Long.BYTES);
        System.arraycopy(
                key, versionOffset + Long.BYTES, documentKey, versionOffset, documentKey.length - versionOffset);
        ByteBuffer value = ByteBuffer.wrap(cursor.getValue());
        PendingAge age = new PendingAge(ByteBuffer.wrap(key).getLong(versionOffset), value.getLong());
        return new SpilledRow(UnsafeByteOperations.unsafeWrap(documentKey), age, value.getInt());
    }

    /** Opens a cursor on the rows of one workspace from {@code firstVersion} on. */
    static DatabaseReader.Cursor openCursor(DatabaseReader reader, ByteString workspaceKey, long firstVersion) {
        return reader.openCursor(
                VectorTables.SPILLED, createKey(workspaceKey, firstVersion), VectorTables.getPrefixEnd(workspaceKey));
    }

    void putRow(WriteBatch mutations) {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
        value.putLong(age.logTimeMillis()).putInt(chunkCount);
        mutations.put(VectorTables.SPILLED, createKey(documentKey, age.version()), value.array());
    }

    void deleteRow(WriteBatch mutations) {
        mutations.delete(VectorTables.SPILLED, createKey(documentKey, age.version()));
    }

    private static byte[] createKey(ByteString documentOrWorkspaceKey, long version) {
        ByteString workspaceKey = Keys.getWorkspaceKey(documentOrWorkspaceKey);
        ByteBuffer key = ByteBuffer.allocate(documentOrWorkspaceKey.size() + Long.BYTES);
        workspaceKey.copyTo(key);
        key.putLong(version);
        documentOrWorkspaceKey.substring(workspaceKey.size()).copyTo(key);
        return key.array();
    }
}
