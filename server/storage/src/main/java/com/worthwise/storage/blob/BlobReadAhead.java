package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Serves point reads of one table in about ascending key order from a window of consecutive rows. The values of a window are
 * read in one batch, instead of one blocking disk read for each. Thread-safe.
 */
final class BlobReadAhead {
    private static final int MAX_WINDOW_ROW_COUNT = 512;
    private static final int MAX_WINDOW_BYTES = 256 << 10;

    final Table table;

    private final DatabaseReader rows;
    private final BlobDirectory.FileSet files;
    private @Nullable Window window;
    private boolean damaged;

    /** Every row from {@code startKey} to {@code endKey}, which is exclusive, or null at the end of the table. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Window(
            byte[] startKey, byte @Nullable [] endKey, List<byte[]> keys, List<byte @Nullable []> values) {
        boolean coversKey(byte[] key) {
            return Arrays.compareUnsigned(startKey, key) <= 0
                    && (endKey == null || Arrays.compareUnsigned(key, endKey) < 0);
        }

        byte @Nullable [] findValue(byte[] key) {
            int index = Collections.binarySearch(keys, key, Arrays::compareUnsigned);
            return index < 0 ? null : values.get(index);
        }
    }

    BlobReadAhead(Table table, DatabaseReader rows, BlobDirectory.FileSet files) {
        this.table = table;
        this.rows = rows;
        this.files = files;
    }

    synchronized byte @Nullable [] getValue(byte[] key) {
        if (!damaged) {
            try {
                if (window == null || !window.coversKey(key)) {
                    window = readWindow(key);
                }
                return window.findValue(key);
            } catch (DiskException e) {
                if (e.getKind() != DiskException.Kind.CORRUPT) {
                    throw e;
                }
                // The damaged row can be another one, whose failure must not be attributed to this key.
                damaged = true;
            }
        }
        return files.readValues(rows.getValues(table, List.of(key))).getFirst();
    }

    private Window readWindow(byte[] startKey) {
        List<byte[]> keys = new ArrayList<>();
        List<byte @Nullable []> referenceRows = new ArrayList<>();
        byte[] endKey = null;
        long windowBytes = 0;
        try (DatabaseReader.Cursor cursor = rows.openCursor(table, startKey, new byte[0])) {
            while (cursor.advance()) {
                byte[] key = cursor.getKey();
                byte[] referenceRow = cursor.getValue();
                windowBytes += BlobReference.parseRow(referenceRow).length();
                if ((keys.size() == MAX_WINDOW_ROW_COUNT || windowBytes > MAX_WINDOW_BYTES)
                        && !Arrays.equals(key, startKey)) {
                    endKey = key;
                    break;
                }
                keys.add(key);
                referenceRows.add(referenceRow);
            }
        }
        return new Window(startKey.clone(), endKey, keys, files.readValues(referenceRows));
    }
}
