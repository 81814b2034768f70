package com.worthwise.log.rows;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;

/**
 * Decides the writes to a row whose source versions damage has destroyed. A replay of an old write looks like a new one there, so
 * only a restore that overwrites the document can set them again.
 */
public final class LostSources {
    private LostSources() {}

    public static boolean refusesOperation(DocumentRow row, WriteOperation operation) {
        Restore restore = operation.getRestore();
        return hasLostSources(row)
                && (operation.hasSourceVersion() || (restore.getSourcesCount() > 0 && !restore.getOverwrite()));
    }

    /** Returns true if the source versions of {@code row} are lost also after {@code operation}. */
    public static boolean isLostAfter(DocumentRow row, WriteOperation operation) {
        Restore restore = operation.getRestore();
        boolean setsReaders =
                operation.getPut().hasReaders() || restore.getTombstone().hasReaders();
        return isMarkAdded(row, restore)
                || (hasLostSources(row) && !(restore.getOverwrite() && restore.getSourcesCount() > 0 && setsReaders));
    }

    /** Returns true if {@code restore} carries the mark to a row that lacks it and keeps no source versions of its own. */
    static boolean isMarkAdded(DocumentRow row, Restore restore) {
        return restore.getSourcesLost()
                && !hasLostSources(row)
                && (restore.getReplacesSources()
                        || SourceOrder.findHighestSourceVersion(row).isEmpty());
    }

    public static boolean hasLostSources(DocumentRow row) {
        return row.getLost() || row.getSourcesLost();
    }
}
