package com.worthwise.store.text;

import com.worthwise.protocol.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ReplicaHandle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One pass that overwrites the text which edits have removed from the base rows of a replica, in bounded steps. */
final class BaseRowEraser {
    private static final int STEP_BYTES = 1 << 20;

    private final ReplicaHandle replica;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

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
        List<WriteBatch.Put> replacements = new ArrayList<>();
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
                if (TextStore.getTextVersion(documentRow) == TextStore.getBaseVersion(documentRow)) {
                    continue;
                }
                byte[] baseRow = snapshot.getValue(TextStore.PAGES, key);
                byte[] deltaRow = snapshot.getValue(TextStore.PAGES, TextDeltas.createRowKey(key));
                if (baseRow != null && deltaRow != null) {
                    readBytes += baseRow.length + deltaRow.length;
                    byte[] erasedRow = PageRow.parseRow(baseRow).eraseUnusedText(PageRow.parseRow(deltaRow));
                    if (!Arrays.equals(erasedRow, baseRow)) {
                        replacements.add(new WriteBatch.Put(TextStore.PAGES, key, erasedRow));
                    }
                }
            }
        }
        replica.getLoop().execute(() -> commitStep(replacements, null));
    }

    private void commitStep(List<WriteBatch.Put> replacements, byte @Nullable [] nextKey) {
        Database database = replica.getDatabase();
        WriteBatch batch = new WriteBatch();
        for (WriteBatch.Put replacement : replacements) {
            byte[] documentRow = database.getValue(TextStore.DOCUMENTS, replacement.key());
            if (documentRow != null
                    && TextStore.getBaseVersion(documentRow)
                            == PageRow.parseRow(replacement.value()).baseVersion()) {
                batch.put(replacement.table(), replacement.key(), replacement.value());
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
