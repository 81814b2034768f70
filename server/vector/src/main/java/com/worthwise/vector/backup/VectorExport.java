package com.worthwise.vector.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.VectorBlock;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.DocumentRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the vectors of the documents above a version. Each block is from a
 * snapshot of its own, so a slow bucket delays no merge or erasure. It omits the vectors that are marked for a retry.
 */
final class VectorExport implements BackupReplica.BlockReader {
    static final int BLOCK_BYTES = 256 << 10;

    private final Database database;
    private final ObjectChain chain;
    private final long afterVersion;
    private byte @Nullable [] nextKey = new byte[0];
    private long blockBytes;

    VectorExport(Database database, ObjectChain chain, long afterVersion) {
        this.database = database;
        this.chain = chain;
        this.afterVersion = afterVersion;
    }

    @Override
    public @Nullable DataBlock readBlock() {
        if (nextKey == null) {
            return null;
        }
        VectorBlock.Builder block = VectorBlock.newBuilder();
        blockBytes = 0;
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            boolean hasMarks;
            try (DatabaseReader.Cursor marks = VectorTables.openTableCursor(snapshot, VectorTables.PROVISIONAL)) {
                hasMarks = marks.advance();
            }
            Predicate<byte[]> isFinal = key -> !hasMarks || snapshot.getValue(VectorTables.PROVISIONAL, key) == null;
            nextKey = scanDocuments(snapshot, nextKey, isFinal, block);
        }
        return blockBytes == 0
                ? null
                : DataBlock.newBuilder().setRows(block.build().toByteString()).build();
    }

    @Override
    public ObjectChain describeChain() {
        return chain;
    }

    @Override
    public void close() {}

    /** Returns the key of the first document that does not fit into {@code block}, or null at the end. */
    private byte @Nullable [] scanDocuments(
            DatabaseReader snapshot, byte[] startKey, Predicate<byte[]> filter, VectorBlock.Builder block) {
        byte[] rowPrefix = new byte[DocumentRows.PREFIX_BYTES];
        try (DatabaseReader.Cursor documents = snapshot.openCursor(VectorTables.DOCUMENTS, startKey, new byte[0])) {
            while (documents.advance()) {
                if (blockBytes >= BLOCK_BYTES) {
                    return documents.getKey();
                }
                documents.readValue(rowPrefix);
                if (DocumentRows.getVersion(rowPrefix) > afterVersion) {
                    ByteString documentKey = UnsafeByteOperations.unsafeWrap(documents.getKey());
                    addDocument(documentKey, readVectors(snapshot, documentKey, filter), block);
                }
            }
        }
        return null;
    }

    private static List<byte[]> readVectors(DatabaseReader snapshot, ByteString documentKey, Predicate<byte[]> filter) {
        List<byte[]> values = new ArrayList<>();
        try (DatabaseReader.Cursor vectors =
                VectorTables.openPrefixCursor(snapshot, VectorTables.VECTORS, documentKey)) {
            while (vectors.advance()) {
                if (filter.test(vectors.getKey())) {
                    values.add(vectors.getValue());
                }
            }
        }
        return values;
    }

    private void addDocument(ByteString documentKey, List<byte[]> vectors, VectorBlock.Builder block) {
        VectorBlock.Document.Builder document =
                VectorBlock.Document.newBuilder().setKey(documentKey);
        vectors.forEach(vector -> document.addVectors(UnsafeByteOperations.unsafeWrap(vector)));
        if (document.getVectorsCount() > 0) {
            VectorBlock.Document built = document.build();
            block.addDocuments(built);
            blockBytes += built.getSerializedSize();
        }
    }
}
