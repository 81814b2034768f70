package com.worthwise.log.state;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.RowHint;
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

    /** Returns {@code operation} as it applies to {@code row}. Its version condition passes only if {@code hint} proves that it did. */
    static WriteOperation adaptOperation(WriteOperation operation, RowHint hint, DocumentRow row) {
        if (isOutcomeUnknown(operation, hint)) {
            StringList readers = findCertainReaders(operation, row);
            if (!readers.equals(row.getReaders())) {
                WriteOperation.Builder restriction = WriteOperation.newBuilder().setKey(operation.getKey());
                restriction.getPatchBuilder().setReaders(readers);
                return restriction.build();
            }
        }
        WriteOperation rebased = rebaseDelta(operation, hint, row);
        return VersionConditions.hasCondition(operation)
                ? replaceCondition(rebased, hint.getConditionHolds())
                : rebased;
    }

    static boolean isOutcomeUnknown(WriteOperation operation, RowHint hint) {
        return VersionConditions.hasCondition(operation) && !hint.hasConditionHolds();
    }

    /** Returns the readers that {@code row} has whether or not {@code operation} applies. */
    private static StringList findCertainReaders(WriteOperation operation, DocumentRow row) {
        if (operation.hasDelete()) {
            return StringList.getDefaultInstance();
        }
        if (operation.getPut().hasReaders()) {
            return intersectReaders(row.getReaders(), operation.getPut().getReaders());
        }
        return operation.getPatch().hasReaders()
                ? intersectReaders(row.getReaders(), operation.getPatch().getReaders())
                : row.getReaders();
    }

    /** Returns {@code operation} with a version condition whose result is {@code holds} for every row. */
    private static WriteOperation replaceCondition(WriteOperation operation, boolean holds) {
        WriteOperation.Builder replaced = operation.toBuilder();
        if (operation.hasRestore()) {
            replaced.getRestoreBuilder().setIfUnchangedSince(holds ? Long.MAX_VALUE : -1);
        } else if (holds) {
            replaced.clearIfVersion();
        } else {
            replaced.setIfVersion(0);
        }
        return replaced.build();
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
    private static WriteOperation rebaseDelta(WriteOperation operation, RowHint hint, DocumentRow row) {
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
