package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ReplicaHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One pass that overwrites the text which edits have removed from the base rows of a replica, in bounded steps. */
final class BaseRowEraser {
    private static final int STEP_BYTES = 1 << 20;

    private final ReplicaHandle replica;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private record Replacement(ByteString documentKey, TextRow base, int blockCount) {}

    private BaseRowEraser(ReplicaHandle replica) {
        this.replica = replica;
    }

    /** The result never completes if the replica closes. */
    static CompletableFuture<?> eraseBaseRows(ReplicaHandle replica) {
        BaseRowEraser eraser = new BaseRowEraser(replica);
        replica.runInBackground(() -> eraser.prepareStep(new byte[0]));
        return eraser.result;
    }

    private void prepareStep(byte[] startKey) {
        List<Replacement> replacements = new ArrayList<>();
        long readBytes = 0;
        try (Database.Snapshot snapshot = replica.getDatabase().createSnapshot();
                DatabaseReader.Cursor documents = snapshot.openCursor(TextStore.DOCUMENTS, startKey, new byte[0])) {
            while (documents.advance()) {
                byte[] key = documents.getKey();
                if (readBytes >= STEP_BYTES) {
                    replica.getLoop().execute(() -> commitStep(replacements, key));
                    return;
                }
                byte[] documentRow = documents.getValue();
                readBytes += key.length + documentRow.length;
                if (TextLayout.parseRow(documentRow).hasDelta()) {
                    readBytes += prepareDocument(snapshot, key, replacements);
                }
            }
        }
        replica.getLoop().execute(() -> commitStep(replacements, null));
    }

    /** Returns the bytes that it read. */
    private static int prepareDocument(DatabaseReader snapshot, byte[] key, List<Replacement> replacements) {
        TextRow head = BaseRows.findRow(snapshot, key);
        TextRow base = head == null ? null : BaseRows.joinBase(snapshot, key, head);
        TextRow delta = BaseRows.findRow(snapshot, TextDeltas.createRowKey(key));
        if (head == null || base == null || delta == null) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a document with a delta lacks a text row", null);
        }
        TextRow erased = base.eraseUnusedText(delta);
        if (!erased.content().equals(base.content())) {
            replacements.add(new Replacement(UnsafeByteOperations.unsafeWrap(key), erased, head.blockCount()));
        }
        return base.content().size() + delta.content().size();
    }

    private void commitStep(List<Replacement> replacements, byte @Nullable [] nextKey) {
        Database database = replica.getDatabase();
        WriteBatch batch = new WriteBatch();
        for (Replacement replacement : replacements) {
            byte[] key = replacement.documentKey().toByteArray();
            byte[] documentRow = database.getValue(TextStore.DOCUMENTS, key);
            if (documentRow != null
                    && TextLayout.parseRow(documentRow).baseVersion()
                            == replacement.base().baseVersion()) {
                BaseRows.putBase(batch, key, replacement.base(), replacement.blockCount());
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
