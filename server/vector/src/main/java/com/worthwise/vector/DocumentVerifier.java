package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.VerificationReport;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.ModelIdentity;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Checks that each chunk of a document has a vector, a pending entry or a rejection, and that nothing else does. A chunk
 * that returned to its document can have its earlier vector while it is pending.
 */
final class DocumentVerifier {
    private final ModelIdentity model;
    private final VectorCodec codec;

    DocumentVerifier(ModelIdentity model, VectorCodec codec) {
        this.model = model;
        this.codec = codec;
    }

    void compareDocument(DatabaseReader snapshot, Change document, DocumentRow row, VerificationReport report) {
        ByteString key = document.getKey();
        if (row.getModelFingerprint() != model.getFingerprint()) {
            report.addMismatched(key, "the vectors are not those of " + model.description());
        }
        if (!row.getAccess().equals(DocumentRow.encodeAccess(document))) {
            report.addMismatched(key, "readers or attributes differ");
        }
        Set<ChunkHash> hashes = new ChunkList(document.getHeader().getChunkList()).collectHashes();
        if (!hashes.equals(new HashSet<>(row.listHashes()))) {
            report.addMismatched(key, "chunk hashes differ");
        }
        Set<ChunkHash> unseenHashes = new LinkedHashSet<>(hashes);
        try (DatabaseReader.Cursor cursor = VectorTables.openPrefixCursor(snapshot, VectorTables.VECTORS, key)) {
            while (cursor.advance()) {
                byte[] value = cursor.getValue();
                ChunkHash hash = VectorRows.getHash(value);
                if (!unseenHashes.remove(hash)) {
                    report.addOrphaned(key, "vector of chunkHash=" + hash);
                } else if (!codec.isCodeSize(VectorRows.getCode(value).size())) {
                    report.addMismatched(key, "the vector of chunkHash=" + hash + " has a wrong size");
                }
            }
        }
        Set<ChunkHash> provisionalHashes = RetryQueue.readHashes(snapshot, VectorTables.PROVISIONAL, key);
        for (ChunkHash hash : provisionalHashes) {
            if (!hashes.contains(hash) || unseenHashes.contains(hash)) {
                report.addOrphaned(key, "provisional chunkHash=" + hash);
            }
        }
        Set<ChunkHash> rejectedHashes = RetryQueue.readHashes(snapshot, VectorTables.REJECTED, key);
        for (ChunkHash hash : rejectedHashes) {
            unseenHashes.remove(hash);
            if (!hashes.contains(hash)) {
                report.addOrphaned(key, "rejected chunkHash=" + hash);
            }
        }
        if (!rejectedHashes.isEmpty()) {
            report.addRejectedChunks(key, rejectedHashes.size());
        }
        byte[] pendingRow = snapshot.getValue(VectorTables.PENDING, key.toByteArray());
        List<PendingChunk> pendingChunks = pendingRow == null
                ? List.of()
                : PendingDocument.decodeRow(key, pendingRow).getChunks();
        for (PendingChunk chunk : pendingChunks) {
            if (chunk.isRetry()
                    && (rejectedHashes.contains(chunk.getHash()) || provisionalHashes.contains(chunk.getHash()))) {
                continue;
            }
            unseenHashes.remove(chunk.getHash());
            if (!hashes.contains(chunk.getHash())) {
                report.addOrphaned(key, "pending chunkHash=" + chunk.getHash());

            } else {
                report.addPendingChunks(1);
            }
        }
        unseenHashes.forEach(hash -> report.addMissing(key, "chunkHash=" + hash + " has no vector and is not pending"));
    }
}
