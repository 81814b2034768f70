package com.worthwise.log.rows;

import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;

/** The wall clock time of a replica's last erasure, which its copies and the children of its splits inherit. It is 0 if unknown. */
public final class ErasureTimes {
    private ErasureTimes() {}

    public static long readTime(DatabaseReader database) {
        byte[] value = database.getValue(LogTables.CONTROL, LogTables.ERASURE_KEY);
        return value == null ? 0 : LogTables.decodeLong(value);
    }

    public static void putTime(WriteBatch batch, long wallClockMillis) {
        batch.put(LogTables.CONTROL, LogTables.ERASURE_KEY, LogTables.encodeLong(wallClockMillis));
    }
}
