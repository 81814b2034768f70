package com.worthwise.log.evaluation;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.ReaderLimit;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.LostSources;
import com.worthwise.log.rows.SourceOrder;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.Restriction;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.WriteOperation;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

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

    /**
     * Returns what {@code stored} must remember after {@code operation}, so that an older write undoes no restriction, or null if
     * a restriction does not change that. One with {@code if_version} concerns only that version.
     */
    static @Nullable ReaderLimit createLimit(WriteOperation operation, DocumentRow stored) {
        if (operation.getRestore().hasLimitReaders()) {
            return ReaderLimit.newBuilder()
                    .setSourceVersion(operation.getRestore().getLimitSourceVersion())
                    .setReaders(operation.getRestore().getLimitReaders())
                    .build();
        }
        Restriction restriction = operation.getRestriction();
        StringList readers = operation.getPatch().getReaders();
        if (!restriction.hasSourceVersion()
                || operation.hasIfVersion()
                || isPublic(readers)
                || LostSources.hasLostSources(stored)
                || restriction.getSourceVersion() <= SourceOrder.getSourceVersion(stored, Field.READERS)) {
            return null;
        }
        ReaderLimit earlier = stored.getReaderLimit();
        ReaderLimit limit = ReaderLimit.newBuilder()
                .setSourceVersion(Math.max(restriction.getSourceVersion(), earlier.getSourceVersion()))
                .setReaders(stored.hasReaderLimit() ? narrowReaders(earlier.getReaders(), readers) : readers)
                .build();
        return stored.hasReaderLimit() && limit.equals(earlier) ? null : limit;
    }

    /** Returns {@code operation} with the readers that it sets in {@code stored}. A restore is never narrowed. */
    static WriteOperation limitWrite(WriteOperation operation, DocumentRow stored) {
        if (operation.hasRestore() || !precedesLimit(operation, stored)) {
            return operation;
        }
        StringList allowed = stored.getReaderLimit().getReaders();
        WriteOperation.Builder limited = operation.toBuilder();
        if (operation.getPut().hasReaders()) {
            limited.getPutBuilder().setReaders(narrowReaders(operation.getPut().getReaders(), allowed));
        } else if (operation.getPatch().hasReaders()) {
            limited.getPatchBuilder()
                    .setReaders(narrowReaders(operation.getPatch().getReaders(), allowed));
        }
        return limited.build();
    }

    /** Returns true if {@code operation} is a restore that would undo a later restriction of {@code stored}. */
    static boolean exceedsLimit(WriteOperation operation, DocumentRow stored) {
        PutDocument record =
                operation.hasPut() ? operation.getPut() : operation.getRestore().getTombstone();
        return operation.hasRestore()
                && record.hasReaders()
                && precedesLimit(operation, stored)
                && !narrowReaders(record.getReaders(), stored.getReaderLimit().getReaders())
                        .equals(record.getReaders());
    }

    /** A write without a source version, and an overwriting restore, follow every restriction. */
    static boolean precedesLimit(WriteOperation operation, DocumentRow stored) {
        if (!stored.hasReaderLimit()) {
            return false;
        }
        long limitVersion = stored.getReaderLimit().getSourceVersion();
        Restore restore = operation.getRestore();
        return restore.getSourcesCount() > 0
                ? !restore.getOverwrite()
                        && restore.getSources(Field.READERS.ordinal()).getSourceVersion() < limitVersion
                : operation.hasSourceVersion() && operation.getSourceVersion() < limitVersion;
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

    private static StringList narrowReaders(StringList stored, StringList allowed) {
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

    private static boolean isPublic(StringList readers) {
        return readers.getValuesList().contains("*");
    }
}
