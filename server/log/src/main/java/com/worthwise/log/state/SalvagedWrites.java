package com.worthwise.log.state;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowHint;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.message.WriteOperation;
import java.util.Set;

/**
 * Adapts operations that a forced recovery applies after a lost entry. The rows then lack that entry's writes and have other
 * versions, so the leader's hint is the only record of the row that an operation first met.
 */
final class SalvagedWrites {
    private SalvagedWrites() {}

    /** Returns the row for the conditions of an operation: that of {@code hint}, unless {@code stored} has changed since. */
    static DocumentRow selectConditionRow(RowHint hint, DocumentRow stored) {
        DocumentRow hinted = LogTables.decodeDocument(hint.getDocument());
        return hinted.getVersion() != 0 && hinted.getLogTimeMillis() >= stored.getLogTimeMillis() ? hinted : stored;
    }

    /**
     * Returns {@code operation} with the version of {@code row} in a condition that names its version from before the recovery. A
     * hint decides {@code if_version} instead, through {@link #selectConditionRow}.
     */
    static WriteOperation renumberCondition(WriteOperation operation, RowHint hint, long hintVersion, DocumentRow row) {
        WriteOperation.Builder renumbered = operation.toBuilder();
        if (!hint.hasDocument()
                && isOriginalVersion(
                        operation.getIfVersion(), row.getVersion(), row.getMinOriginalVersion(), hintVersion)) {
            renumbered.setIfVersion(row.getVersion());
        }
        if (isOriginalVersion(
                operation.getRestore().getIfUnchangedSince(),
                row.getVersion(),
                row.getMinOriginalVersion(),
                hintVersion)) {
            renumbered.getRestoreBuilder().setIfUnchangedSince(row.getVersion());
        }
        return renumbered.build();
    }

    /** Returns true if {@code version} was the workspace's latest when the operation of {@code hint} first applied. */
    static boolean wasLatestVersion(long version, RowHint hint, long hintVersion, WorkspaceRow row) {
        boolean matchesRow = version == row.getLatestVersion()
                || isOriginalVersion(version, row.getLatestVersion(), row.getMinOriginalVersion(), hintVersion);
        if (!hint.hasWorkspace()) {
            return matchesRow;
        }
        // The hint lacks concurrent writes, and the row lacks those of the lost entry.
        return version
                        == LogTables.parseMessage(WorkspaceRow.parser(), hint.getWorkspace())
                                .getLatestVersion()
                && (matchesRow || version > row.getLatestVersion());
    }

    /**
     * Returns true if this recovery assigned {@code rowVersion}, and {@code version} is within the bounds of the original one. A
     * client can know only versions up to {@code hintVersion}.
     */
    private static boolean isOriginalVersion(long version, long rowVersion, long minOriginalVersion, long hintVersion) {
        return rowVersion > hintVersion
                && minOriginalVersion != 0
                && minOriginalVersion <= version
                && version <= hintVersion;
    }

    /**
     * Returns the readers of {@code row} after an operation that does not set them. The lost entry can have restricted them, so
     * they exceed neither those of {@code hint} nor those of {@code previous}. Without a hint, they are empty.
     */
    static StringList restrictReaders(RowHint hint, DocumentRow previous, DocumentRow.Builder row) {
        DocumentRow hinted = LogTables.decodeDocument(hint.getDocument());
        if (hint.hasDocument() && !hinted.hasReaders()) {
            return row.getReaders();
        }
        return hinted.getLogTimeMillis() > previous.getLogTimeMillis()
                ? hinted.getReaders()
                : intersectReaders(hinted.getReaders(), previous.getReaders());
    }

    /** Returns true if {@code stored} has the chunks, title and attributes that the leader read for {@code hint}. */
    static boolean hasHintedContent(RowHint hint, DocumentRow stored) {
        return hint.hasDocument()
                && LogTables.decodeDocument(hint.getDocument()).getHeader().equals(stored.getHeader());
    }

    /**
     * A text that was put after the gap has a new version, which the deltas of its later edits do not name. Returns {@code operation}
     * with a delta against {@code row} if that has the chunks of {@code hint} at the same offsets of its base, and otherwise unchanged.
     */
    static WriteOperation rebaseDelta(WriteOperation operation, RowHint hint, DocumentRow row) {
        DocumentRow hinted = LogTables.decodeDocument(hint.getDocument());
        TextDelta delta = operation.getPut().getDelta();
        if (!operation.getPut().hasDelta()
                || !row.hasHeader()
                || !hinted.hasHeader()
                || delta.getPreviousTextVersion() != hinted.getTextVersion()
                || !row.getHeader().getChunkList().equals(hinted.getHeader().getChunkList())
                || !row.getDelta().getBaseOffsets().equals(hinted.getDelta().getBaseOffsets())
                || row.getDelta().getBaseBytes() != hinted.getDelta().getBaseBytes()) {
            return operation;
        }
        WriteOperation.Builder rebased = operation.toBuilder();
        rebased.getPutBuilder()
                .getDeltaBuilder()
                .setBaseVersion(Changes.getBaseVersion(row))
                .setPreviousTextVersion(row.getTextVersion());
        return rebased.build();
    }

    static StringList intersectReaders(StringList readers, StringList allowedReaders) {
        Set<String> allowed = Set.copyOf(allowedReaders.getValuesList());
        return StringList.newBuilder()
                .addAllValues(readers.getValuesList().stream()
                        .filter(allowed::contains)
                        .toList())
                .build();
    }
}
