package com.worthwise.log.evaluation;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.protocol.message.Restriction;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import java.util.HashSet;
import java.util.Set;

/** Decides a {@link Restriction}, and counts the restricted rows of a workspace, which are those whose readers lack {@code *}. */
final class ReaderRestrictions {
    private ReaderRestrictions() {}

    /**
     * Returns {@code operation} with the readers that {@code stored} has after it. The requested readers belong to a text that was
     * not written, so they gain no access to a stored text that is restricted. A tombstone's readers are narrowed too, because
     * a later put without readers gets them.
     */
    static WriteOperation narrowPatch(WriteOperation operation, DocumentRow stored) {
        Restriction restriction = operation.getRestriction();
        boolean isStale = restriction.hasSourceVersion()
                && restriction.getSourceVersion() <= SourceOrder.getSourceVersion(stored, Field.READERS);
        WriteOperation.Builder narrowed = operation.toBuilder();
        narrowed.getPatchBuilder()
                .setReaders(
                        isStale
                                ? stored.getReaders()
                                : narrowReaders(
                                        stored.getReaders(),
                                        operation.getPatch().getReaders()));
        return narrowed.build();
    }

    /** Returns {@code workspace}, with a count of 0 if it was never written. */
    static WorkspaceRow.Builder startCount(WorkspaceRow workspace) {
        return workspace.getLatestVersion() == 0 ? workspace.toBuilder().setRestrictedCount(0) : workspace.toBuilder();
    }

    /** Returns {@code workspace} with its count after {@code row} has replaced {@code previous}. An unknown count stays unknown. */
    static WorkspaceRow.Builder updateCount(WorkspaceRow workspace, DocumentRow previous, DocumentRow row) {
        WorkspaceRow.Builder updated = startCount(workspace);
        return updated.hasRestrictedCount()
                ? updated.setRestrictedCount(
                        updated.getRestrictedCount() + countRestricted(row) - countRestricted(previous))
                : updated;
    }

    static StringList narrowReaders(StringList stored, StringList allowed) {
        if (isPublic(stored) != isPublic(allowed)) {
            return isPublic(stored) ? allowed : stored;
        }
        Set<String> allowedReaders = new HashSet<>(allowed.getValuesList());
        return StringList.newBuilder()
                .addAllValues(stored.getValuesList().stream()
                        .filter(allowedReaders::contains)
                        .toList())
                .build();
    }

    static boolean isRestricted(DocumentRow row) {
        return row.hasReaders() && !row.getLost() && !isPublic(row.getReaders());
    }

    private static int countRestricted(DocumentRow row) {
        return isRestricted(row) ? 1 : 0;
    }

    static boolean isPublic(StringList readers) {
        return readers.getValuesList().contains("*");
    }
}
