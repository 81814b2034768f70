package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One pass that overwrites the text which edits have removed from the base rows of a replica, in bounded steps. */
final class BaseRowEraser {
    /** The compressed text that a step can write, which delays the replica's feed. */
    private static final int STEP_TEXT_BYTES = 1 << 20;

    private static final int STEP_ROW_COUNT = 16_384;

    /** The documents that are read in one batch have about this many chunks. */
    private static final int READ_BATCH_CHUNK_COUNT = 256;

    private static final int READ_BATCH_ROW_COUNT = 64;

    private final ReplicaHandle replica;
    private final long erasedVersion;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private record Replacement(ByteString documentKey, TextRow base, int blockCount) {}

    private BaseRowEraser(ReplicaHandle replica, long erasedVersion) {
        this.replica = replica;
        this.erasedVersion = erasedVersion;
    }

    /** Skips the documents up to {@code erasedVersion}. The result completes on the replica's loop, or never if the replica closes. */
    static CompletableFuture<?> eraseBaseRows(ReplicaHandle replica, long erasedVersion) {
        BaseRowEraser eraser = new BaseRowEraser(replica, erasedVersion);
        replica.runInBackground(() -> eraser.prepareStep(new byte[0]));
        return eraser.result;
    }

    private void prepareStep(byte[] startKey) {
        long readVersion = replica.getAppliedVersion();
        List<Replacement> replacements = new ArrayList<>();
        List<byte[]> textKeys = new ArrayList<>();
        byte[] rowStart = new byte[TextLayout.METADATA_OFFSET];
        byte[] nextKey = null;
        long chunkCount = 0;
        long replacementBytes = 0;
        try (Database.Snapshot snapshot = replica.getDatabase().createSnapshot();
                DatabaseReader.Cursor documents = snapshot.openCursor(TextStore.DOCUMENTS, startKey, new byte[0])) {
            for (int rowCount = 0; documents.advance(); rowCount++) {
                if (rowCount == STEP_ROW_COUNT || replacementBytes >= STEP_TEXT_BYTES) {
                    nextKey = documents.getKey();
                    break;
                }
                documents.readValue(rowStart);
                if (DocumentRows.getVersion(rowStart) > erasedVersion
                        && TextLayout.parseRow(rowStart).hasDelta()) {
                    byte[] key = documents.getKey();
                    textKeys.add(key);
                    textKeys.add(TextDeltas.createRowKey(key));
                    chunkCount += DocumentRows.getChunkCount(rowStart);
                }
                if (chunkCount >= READ_BATCH_CHUNK_COUNT || textKeys.size() >= READ_BATCH_ROW_COUNT) {
                    replacementBytes += prepareDocuments(snapshot, textKeys, replacements);
                    chunkCount = 0;
                }
            }
            prepareDocuments(snapshot, textKeys, replacements);
        }
        byte[] endKey = nextKey;
        replica.getLoop().execute(() -> commitStep(replacements, readVersion, endKey));
    }

    /** Empties {@code textKeys}, the keys of each document's base and delta. Returns the bytes that it has added to {@code replacements}. */
    private static long prepareDocuments(
            DatabaseReader snapshot, List<byte[]> textKeys, List<Replacement> replacements) {
        List<byte @Nullable []> rows = snapshot.getValues(TextStore.TEXTS, textKeys);
        long addedBytes = 0;
        for (int index = 0; index < textKeys.size(); index += 2) {
            byte[] key = textKeys.get(index);
            byte[] headRow = rows.get(index);
            byte[] deltaRow = rows.get(index + 1);
            TextRow head = headRow == null ? null : TextRow.parseRow(headRow);
            TextRow base = head == null ? null : BaseRows.joinBase(snapshot, key, head);
            if (head == null || base == null || deltaRow == null) {
                throw new DiskException(DiskException.Kind.CORRUPT, "a document with a delta lacks a text row", null);
            }
            TextRow erased = base.eraseUnusedText(TextRow.parseRow(deltaRow));
            if (!erased.content().equals(base.content())) {
                replacements.add(new Replacement(UnsafeByteOperations.unsafeWrap(key), erased, head.blockCount()));
                addedBytes += erased.content().size();
            }
        }
        textKeys.clear();
        return addedBytes;
    }

    /** {@code replacements} were read when the replica had applied at least {@code readVersion}. */
    private void commitStep(List<Replacement> replacements, long readVersion, byte @Nullable [] nextKey) {
        Database database = replica.getDatabase();
        WriteBatch batch = new WriteBatch();
        for (Replacement replacement : replacements) {
            byte[] key = replacement.documentKey().toByteArray();
            byte[] documentRow = database.getValue(TextStore.DOCUMENTS, key);
            if (documentRow != null
                    && TextLayout.parseRow(documentRow).baseVersion()
                            == replacement.base().baseVersion()) {
                // A concurrent pass can have erased what a later delta has dropped, which must not return.
                TextRow laterDelta = DocumentRows.getVersion(documentRow) > readVersion
                        ? BaseRows.findRow(database, TextDeltas.createRowKey(key))
                        : null;
                TextRow base = laterDelta == null
                        ? replacement.base()
                        : replacement.base().eraseUnusedText(laterDelta);
                BaseRows.putBase(batch, key, base, replacement.blockCount());
            }
        }
        if (!batch.getMutations().isEmpty()) {
            database.write(batch);
        }
        if (nextKey == null) {
            result.complete(true);
        } else {
            replica.runInBackground(() -> prepareStep(nextKey));
        }
    }
}
