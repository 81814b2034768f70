package com.worthwise.vector.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.VectorBlock;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.DocumentRows;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the vectors with the keys of a journal or, without one, those of the documents above a version. Each block is from a
 * snapshot of its own, so a slow bucket delays no merge or erasure. It omits the vectors that are marked for a retry.
 */
final class VectorExport implements BackupReplica.BlockReader {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int LOOKUP_KEY_COUNT = 128;

    private final Database database;
    private final ObjectChain chain;
    private final long afterVersion;
    private final @Nullable NavigableMap<ByteString, Set<ChunkHash>> journaledHashes;
    private byte @Nullable [] nextKey = new byte[0];
    private long blockBytes;

    VectorExport(Database database, ObjectChain chain, long afterVersion, @Nullable List<byte[]> journaledKeys) {
        this.database = database;
        this.chain = chain;
        this.afterVersion = afterVersion;
        journaledHashes = journaledKeys == null ? null : groupByDocument(journaledKeys);
    }

    @Override
    public @Nullable DataBlock readBlock() {
        if (nextKey == null || (journaledHashes != null && journaledHashes.isEmpty())) {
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
            if (journaledHashes == null) {
                nextKey = scanDocuments(snapshot, nextKey, isFinal, block);
            }
            while (journaledHashes != null && !journaledHashes.isEmpty() && blockBytes < BLOCK_BYTES) {
                addJournaledDocuments(journaledHashes, isFinal, block);
            }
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

    private static NavigableMap<ByteString, Set<ChunkHash>> groupByDocument(List<byte[]> keys) {
        NavigableMap<ByteString, Set<ChunkHash>> hashes = new TreeMap<>(Keys::compareKeys);
        keys.forEach(key -> hashes.computeIfAbsent(VectorRows.getDocumentKey(key), _ -> new HashSet<>(2))
                .add(VectorRows.getKeyHash(key)));
        return hashes;
    }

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

    /**
     * Takes the next documents from {@code hashesByDocument}. A lookup finds their new vectors in the newest layers, whereas a cursor
     * would read each document from every segment.
     */
    private void addJournaledDocuments(
            NavigableMap<ByteString, Set<ChunkHash>> hashesByDocument,
            Predicate<byte[]> filter,
            VectorBlock.Builder block) {
        List<byte[]> keys = new ArrayList<>();
        while (!hashesByDocument.isEmpty() && keys.size() < LOOKUP_KEY_COUNT) {
            Map.Entry<ByteString, Set<ChunkHash>> entry = hashesByDocument.pollFirstEntry();
            entry.getValue().stream()
                    .map(hash -> VectorRows.createKey(entry.getKey(), hash))
                    .filter(filter)
                    .sorted(Arrays::compareUnsigned)
                    .forEach(keys::add);
        }
        List<byte @Nullable []> vectors = database.getValues(VectorTables.VECTORS, keys);
        // The lookup is newer than the snapshot of the filter, so it can return a vector that has been marked since.
        List<byte @Nullable []> marks = database.getValues(VectorTables.PROVISIONAL, keys);
        Map<ByteString, List<byte[]>> vectorsByDocument = new LinkedHashMap<>();
        for (int index = 0; index < keys.size(); index++) {
            byte[] vector = vectors.get(index);
            if (vector != null && marks.get(index) == null) {
                vectorsByDocument
                        .computeIfAbsent(VectorRows.getDocumentKey(keys.get(index)), _ -> new ArrayList<>())
                        .add(vector);
            }
        }
        vectorsByDocument.forEach((documentKey, found) -> addDocument(documentKey, found, block));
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
