package com.worthwise.log.repair;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.state.PartitionState;
import com.worthwise.runtime.disk.DatabaseReader;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Tracks whether a replica has a document of which no copy is intact. The stored marks outlive their documents and have no
 * keys, so it scans the rows up to the first such document, and continues when that one has been replaced or deleted.
 * One thread at a time calls {@link #hasWork} and {@link #runStep}.
 */
public final class LostDocumentFinder {
    private static final int STEP_ROW_COUNT = 65_536;

    private final PartitionState state;
    private final AtomicReference<@Nullable ByteString> candidateKey = new AtomicReference<>();
    private volatile boolean found;
    private long scannedLossCount;
    private byte @Nullable [] nextKey;

    public LostDocumentFinder(PartitionState state) {
        this.state = state;
    }

    /** Stays true after the last repair until the scan has ended. */
    public boolean hasLostDocuments() {
        return found;
    }

    /** Takes a key that a read has found lost. The scan may be far from it, and a row of an earlier release has no mark. */
    public void offerLostKey(ByteString documentKey) {
        if (candidateKey.compareAndSet(null, ByteString.copyFrom(documentKey.toByteArray()))) {
            state.countLoss();
        }
    }

    public boolean hasWork() {
        return candidateKey.get() != null || nextKey != null || scannedLossCount != state.getLossCount();
    }

    /** Blocks while it reads a bounded number of rows. Throws UNAVAILABLE during a state copy or a restore. */
    public void runStep() {
        long lossCount = state.getLossCount();
        found = state.readSnapshot(_ -> {}, reader -> {
            ByteString key = candidateKey.get();
            if (key != null && isLost(reader, reader.readDocument(key))) {
                return true;
            }
            candidateKey.compareAndSet(key, null);
            if (scannedLossCount != lossCount) {
                scannedLossCount = lossCount;
                nextKey = LogTables.UNBOUNDED;
            }
            return nextKey != null && scanRows(reader, nextKey);
        });
    }

    /** Returns the next value of {@link #found}. */
    private boolean scanRows(PartitionReader reader, byte[] startKey) {
        try (DatabaseReader.Cursor rows =
                reader.getDatabase().openCursor(LogTables.ROWS, startKey, LogTables.UNBOUNDED)) {
            long readBytes = 0;
            for (int rowCount = 0; rows.advance(); rowCount++) {
                nextKey = rows.getKey();
                if (rowCount == STEP_ROW_COUNT || readBytes >= PartitionReader.MAX_SCANNED_ROW_BYTES) {
                    return found;
                }
                ByteString key = UnsafeByteOperations.unsafeWrap(nextKey);
                byte[] value = rows.getValue();
                readBytes += value.length;
                // The second check excludes the unpurged rows of a deleted workspace.
                if (!LogTables.isWorkspaceKey(key)
                        && isLost(reader, LogTables.decodeDocument(value))
                        && isLost(reader, reader.readDocument(key))) {
                    candidateKey.set(key);
                    return true;
                }
            }
        }
        nextKey = null;
        return false;
    }

    private static boolean isLost(PartitionReader reader, DocumentRow row) {
        return row.getLost() || (row.hasHeader() && reader.isTextLost(row.getTextVersion()));
    }
}
