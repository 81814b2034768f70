package com.worthwise.log.rows;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.UndoneWrites;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.protocol.message.WriteOperation;
import java.util.stream.Stream;

/** What a row records of its overwriting restores, so that the repeat of a write from before one does not apply again. */
public final class OverwriteRecords {
    private OverwriteRecords() {}

    /** Records in {@code row}, which has its new version and sources, that a restore has overwritten {@code previous}. */
    public static void recordOverwrite(DocumentRow previous, DocumentRow.Builder row, long wallClockMillis) {
        row.setOverwrittenVersion(row.getVersion());
        DocumentRow restored = row.build();
        long maxSourceVersion = LostSources.hasLostSources(previous)
                ? Long.MAX_VALUE
                : Stream.of(Field.values())
                        .filter(field -> SourceOrder.getSourceVersion(previous, field)
                                > SourceOrder.getSourceVersion(restored, field))
                        .mapToLong(field -> SourceOrder.getSourceVersion(previous, field))
                        .max()
                        .orElse(SourceOrder.NONE);
        if (maxSourceVersion != SourceOrder.NONE) {
            UndoneWrites earlier = previous.getUndoneWrites();
            row.setUndoneWrites(UndoneWrites.newBuilder()
                    .setMaxSourceVersion(Math.max(maxSourceVersion, earlier.getMaxSourceVersion()))
                    .setRestoreTimeMillis(Math.max(wallClockMillis, earlier.getRestoreTimeMillis())));
        }
    }

    /**
     * Returns true if a restore has undone {@code operation} or a successor of it. A higher source version has never applied, and a
     * later source time comes from a source that was restored too, and uses its versions again.
     */
    public static boolean isUndone(WriteOperation operation, DocumentRow row) {
        return operation.hasSourceTimeMillis()
                && row.hasUndoneWrites()
                && operation.getSourceVersion() <= row.getUndoneWrites().getMaxSourceVersion()
                && operation.getSourceTimeMillis() <= row.getUndoneWrites().getRestoreTimeMillis();
    }
}
