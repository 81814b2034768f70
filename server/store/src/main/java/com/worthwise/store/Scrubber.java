package com.worthwise.store;

import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import java.time.Duration;

/**
 * Reads every row of a replica in small steps on the background pool. The database checks the checksums of what it
 * reads, so corruption in rows that no request touches is found while another replica still has them.
 */
final class Scrubber {
    private static final int STEP_BYTES = 1 << 20;
    private static final Duration STEP_INTERVAL = Duration.ofMillis(250);
    private static final byte[] EMPTY = {};

    private final ReplicaDatabase database;
    private final ReplicaLoop loop;

    Scrubber(ReplicaDatabase database, ReplicaLoop loop) {
        this.database = database;
        this.loop = loop;
    }

    /** Runs {@code onCompletion} on the loop after the last row. */
    void startPass(Runnable onCompletion) {
        scheduleStep(0, EMPTY, onCompletion);
    }

    private void scheduleStep(int tableIndex, byte[] startKey, Runnable onCompletion) {
        if (tableIndex == database.getAllTables().size()) {
            loop.execute(onCompletion);
        } else {
            loop.schedule(
                    STEP_INTERVAL, () -> loop.runInBackground(() -> readRows(tableIndex, startKey, onCompletion)));
        }
    }

    private void readRows(int tableIndex, byte[] startKey, Runnable onCompletion) {
        try (Cursor cursor =
                database.getDatabase().openCursor(database.getAllTables().get(tableIndex), startKey, EMPTY)) {
            long byteCount = 0;
            while (cursor.advance()) {
                byte[] key = cursor.getKey();
                if (byteCount >= STEP_BYTES) {
                    scheduleStep(tableIndex, key, onCompletion);
                    return;
                }
                byteCount += key.length + cursor.readValue(EMPTY);
            }
        }
        scheduleStep(tableIndex + 1, EMPTY, onCompletion);
    }
}
