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
 * key   = workspace key | version of the oldest pending chunk (8 bytes) | version of the document (8 bytes)
 *         | rest of the document key
 * value = earliest log time (8 bytes) | pending chunk count (4 bytes), all big-endian
 * </pre>
 *
 * A replica that catches up gives many chunks one version. The second version keeps them in the order of the owner.
 */
record SpilledRow(ByteString documentKey, long documentVersion, PendingAge age, int chunkCount) {
    private static final int VERSIONS_BYTES = 2 * Long.BYTES;

    static SpilledRow describeDocument(PendingDocument document) {
        return new SpilledRow(document.getKey(), document.version, document.age, document.chunks.size());
    }

    static SpilledRow readRow(DatabaseReader.Cursor cursor) {
        byte[] key = cursor.getKey();
        int versionOffset =
                Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)).size();
        byte[] documentKey = Arrays.copyOf(key, key.length - VERSIONS_BYTES);
        System.arraycopy(
                key, versionOffset + VERSIONS_BYTES, documentKey, versionOffset, documentKey.length - versionOffset);
        ByteBuffer value = ByteBuffer.wrap(cursor.getValue());
        PendingAge age = new PendingAge(ByteBuffer.wrap(key).getLong(versionOffset), value.getLong());
        return new SpilledRow(
                UnsafeByteOperations.unsafeWrap(documentKey),
                ByteBuffer.wrap(key).getLong(versionOffset + Long.BYTES),
                age,
                value.getInt());
    }

    /** Opens a cursor on the rows of one workspace from {@code firstVersion} on. */
    static DatabaseReader.Cursor openCursor(DatabaseReader reader, ByteString workspaceKey, long firstVersion) {
        return reader.openCursor(
                VectorTables.SPILLED,
                createKey(workspaceKey, firstVersion, 0),
                VectorTables.getPrefixEnd(workspaceKey));
    }

    void putRow(WriteBatch mutations) {
        ByteBuffer value = ByteBuffer.allocate(Long.BYTES + Integer.BYTES);
        value.putLong(age.logTimeMillis()).putInt(chunkCount);
        mutations.put(VectorTables.SPILLED, createKey(documentKey, age.version(), documentVersion), value.array());
    }

    void deleteRow(WriteBatch mutations) {
        mutations.delete(VectorTables.SPILLED, createKey(documentKey, age.version(), documentVersion));
    }

    private static byte[] createKey(ByteString documentOrWorkspaceKey, long chunkVersion, long documentVersion) {
        ByteString workspaceKey = Keys.getWorkspaceKey(documentOrWorkspaceKey);
        ByteBuffer key = ByteBuffer.allocate(documentOrWorkspaceKey.size() + VERSIONS_BYTES);
        workspaceKey.copyTo(key);
        key.putLong(chunkVersion).putLong(documentVersion);
        documentOrWorkspaceKey.substring(workspaceKey.size()).copyTo(key);
        return key.array();
    }
}
