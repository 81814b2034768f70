package com.worthwise.log.rows;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.SourceVersion;
import com.worthwise.log.rows.SourceOrder.Field;
import com.worthwise.protocol.Attributes;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FieldSource;
import com.worthwise.protocol.message.PutDocument;
import com.worthwise.protocol.message.Restore;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.protocol.message.WriteResult.Outcome;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides a {@link Restore}: the document ends exactly as the operation has it, or does not change at all. */
public final class DocumentRestore {
    private DocumentRestore() {}

    /** Returns the title and the attributes of a live document, or those that a tombstone retains. */
    public static DocumentHeader getFields(DocumentRow row) {
        return row.hasHeader() ? row.getHeader() : row.getRetainedFields();
    }

    /** Returns the sources of {@code row} as a restore carries them. */
    public static List<FieldSource> listSources(DocumentRow row) {
        if (SourceOrder.findHighestSourceVersion(row).isEmpty()) {
            return List.of();
        }
        return Stream.of(Field.values()).map(field -> exportSource(row, field)).toList();
    }

    private static FieldSource exportSource(DocumentRow row, Field field) {
        SourceVersion source = SourceOrder.getSource(row, field);
        if (source.getUnset()) {
            return FieldSource.getDefaultInstance();
        }
        // The flag affects only the repeat of a write whose source version is below the readers' and at least the
        // text's.
        boolean unversioned = field == Field.READERS
                && row.getReadersUnversioned()
                && source.getSourceVersion() > SourceOrder.getSourceVersion(row, Field.TEXT);
        return FieldSource.newBuilder()
                .setSourceVersion(source.getSourceVersion())
                .setOperationDigest(source.getOperationDigest())
                .setUnversioned(unversioned)
                .build();
    }

    /**
     * Returns the result of a restore that must not change {@code stored}, or null.
     *
     * @param deletedVersion the version of the workspace's latest deletion, or 0
     * @param isCurrentFormat false in entries of earlier releases, which compare every retained field, and take 1 for 1.0
     * @param lowersSources false in entries of earlier releases, in which equal content keeps its higher source versions
     * @param isTextLost no replica can read the stored text
     * @param textEqual is called only for a live document with the chunks of the operation
     */
    public static @Nullable WriteResult checkRestore(
            WriteOperation operation,
            DocumentRow stored,
            long deletedVersion,
            boolean isCurrentFormat,
            boolean lowersSources,
            boolean isTextLost,
            BooleanSupplier textEqual) {
        Restore restore = operation.getRestore();
        boolean unchanged = stored.getVersion() != 0 && !LostSources.isMarkAdded(stored, restore);
        Outcome refusal = null;
        for (Field field : Field.values()) {
            if (field == Field.ATTRIBUTES && restore.getKeepAttributes()) {
                continue;
            }
            long restoredVersion = getSourceVersion(restore, field);
            long storedVersion = SourceOrder.getSourceVersion(stored, field);
            boolean dropped = isCurrentFormat
                    && restoredVersion == storedVersion
                    && (field == Field.TITLE || field == Field.ATTRIBUTES)
                    && ((!operation.hasPut()
                                    && SourceOrder.excludesDelayedPut(
                                            getSourceVersion(restore, Field.TEXT), restoredVersion))
                            || (!stored.hasHeader()
                                    && SourceOrder.excludesDelayedPut(
                                            SourceOrder.getSourceVersion(stored, Field.TEXT), storedVersion)));
            boolean repairsText = field == Field.TEXT && isTextLost && Changes.hasChunks(stored, operation.getPut());
            boolean isUnordered = restore.getSourcesCount() == 0 || storedVersion == SourceOrder.NONE;
            boolean mayReplace = restore.getOverwrite()
                    || stored.getVersion() == 0
                    || (isUnordered && (repairsText || !restore.getKeepChanges()));
            if (restoredVersion > storedVersion) {
                unchanged = false;
            } else if (!dropped && !hasEqualValue(operation, field, stored, textEqual)) {
                // A conflict takes precedence, because an import can patch the readers of a stale record.
                if (!mayReplace && refusal != Outcome.SOURCE_VERSION_CONFLICT) {
                    refusal = restoredVersion < storedVersion
                            ? Outcome.STALE_SOURCE_VERSION
                            : Outcome.SOURCE_VERSION_CONFLICT;
                }
                unchanged = false;
            } else if (field == Field.ATTRIBUTES && isCurrentFormat && mayReplace && !dropped) {
                unchanged &= hasEqualNotation(operation, stored);
            }
            if (lowersSources && restore.getReplacesSources()) {
                SourceVersion source = selectReplacingSource(operation, field, stored, stored.getVersion());
                unchanged &= (source.getUnset() ? SourceOrder.NONE : source.getSourceVersion()) >= storedVersion;
            }
        }
        if (refusal != null) {
            return WriteResult.newBuilder().setOutcome(refusal).build();
        }
        if (!unchanged
                && restore.hasIfUnchangedSince()
                && !VersionConditions.isUnchanged(restore, stored, deletedVersion)) {
            return WriteResult.newBuilder()
                    .setOutcome(Outcome.VERSION_MISMATCH)
                    .setVersion(stored.hasHeader() ? stored.getVersion() : 0)
                    .build();
        }
        return unchanged ? createUnchangedResult(stored) : null;
    }

    public static WriteResult createUnchangedResult(DocumentRow stored) {
        return WriteResult.newBuilder()
                .setVersion(stored.getVersion())
                .setUnchanged(true)
                .build();
    }

    /** Returns the result of the restore that has replaced {@code previous} by {@code row}. */
    public static WriteResult createAppliedResult(DocumentRow previous, DocumentRow row) {
        WriteResult.Builder result = WriteResult.newBuilder().setVersion(row.getVersion());
        if (previous.hasHeader()) {
            Stream.of(Field.values())
                    .filter(field -> !getValue(previous, field).equals(getValue(row, field)))
                    .forEach(field -> result.addReplaced(field.name().toLowerCase(Locale.ROOT)));
        } else if (previous.hasReaders() && row.hasHeader()) {
            result.addReplaced("deletion");
        }
        return result.build();
    }

    private static Object getValue(DocumentRow row, Field field) {
        return switch (field) {
            case TEXT -> row.getHeader().getChunkList();
            case TITLE -> row.getHeader().getTitle();
            case READERS -> row.getReaders();
            case ATTRIBUTES -> Attributes.normalizeList(row.getHeader().getAttributesList());
        };
    }

    /** Completes {@code row}, to which the operation has been applied as a put or delete without a source version. */
    public static void completeRow(WriteOperation operation, DocumentRow stored, DocumentRow.Builder row) {
        Restore restore = operation.getRestore();
        PutDocument tombstone = restore.getTombstone();
        if (tombstone.hasReaders()) {
            row.setReaders(tombstone.getReaders());
        }
        if (tombstone.getHeader().getSerializedSize() > 0) {
            row.setRetainedFields(tombstone.getHeader());
        }
        if (restore.getReplacesSources()) {
            SourceOrder.setSources(row, field -> selectReplacingSource(operation, field, stored, row.getVersion()));
            row.setReadersUnversioned(
                    hasReaders(operation)
                            ? restore.getSourcesCount() > 0
                                    && restore.getSources(Field.READERS.ordinal())
                                            .getUnversioned()
                            : stored.getReadersUnversioned());
        } else if (restore.getSourcesCount() > 0) {
            SourceOrder.setSources(
                    row,
                    field -> getSourceVersion(restore, field) > SourceOrder.getSourceVersion(stored, field)
                            ? createSource(restore, field, row.getVersion())
                            : SourceOrder.getSource(stored, field));
            if (getSourceVersion(restore, Field.READERS) >= SourceOrder.getSourceVersion(stored, Field.READERS)) {
                row.setReadersUnversioned(
                        restore.getSources(Field.READERS.ordinal()).getUnversioned());
            }
        }
    }

    /** Returns the record's source of {@code field}, so that the replay of each write that the restore undoes applies again. */
    private static SourceVersion selectReplacingSource(
            WriteOperation operation, Field field, DocumentRow stored, long version) {
        Restore restore = operation.getRestore();
        SourceVersion storedSource = SourceOrder.getSource(stored, field);
        if (field == Field.READERS && !hasReaders(operation)) {
            // The readers are kept, but a source above the record's would make the replay of its put a repeat.
            return SourceOrder.getSourceVersion(stored, field) < getSourceVersion(restore, Field.TEXT)
                    ? storedSource
                    : createSource(restore, Field.TEXT, version);
        }
        boolean isSameWrite =
                createSource(restore, field, storedSource.getFirstVersion()).equals(storedSource);
        return isSameWrite ? storedSource : createSource(restore, field, version);
    }

    private static boolean hasReaders(WriteOperation operation) {
        return operation.getPut().hasReaders()
                || operation.getRestore().getTombstone().hasReaders();
    }

    private static SourceVersion createSource(Restore restore, Field field, long firstVersion) {
        return getSourceVersion(restore, field) == SourceOrder.NONE
                ? SourceOrder.UNSET
                : SourceVersion.newBuilder()
                        .setSourceVersion(getSourceVersion(restore, field))
                        .setOperationDigest(restore.getSources(field.ordinal()).getOperationDigest())
                        .setFirstVersion(firstVersion)
                        .build();
    }

    private static long getSourceVersion(Restore restore, Field field) {
        return restore.getSourcesCount() > 0
                        && restore.getSources(field.ordinal()).hasSourceVersion()
                ? restore.getSources(field.ordinal()).getSourceVersion()
                : SourceOrder.NONE;
    }

    private static boolean hasEqualNotation(WriteOperation operation, DocumentRow stored) {
        PutDocument restored =
                operation.hasPut() ? operation.getPut() : operation.getRestore().getTombstone();
        return Set.copyOf(restored.getHeader().getAttributesList())
                .equals(Set.copyOf(getFields(stored).getAttributesList()));
    }

    private static boolean hasEqualValue(
            WriteOperation operation, Field field, DocumentRow stored, BooleanSupplier textEqual) {
        PutDocument restored =
                operation.hasPut() ? operation.getPut() : operation.getRestore().getTombstone();
        return switch (field) {
            case TEXT ->
                operation.hasPut()
                        ? Changes.hasChunks(stored, restored) && textEqual.getAsBoolean()
                        : !stored.hasHeader();
            case TITLE ->
                restored.getHeader().getTitle().equals(getFields(stored).getTitle());
            case READERS ->
                !restored.hasReaders()
                        || restored.getReaders()
                                .getValuesList()
                                .equals(
                                        stored.hasReaders()
                                                ? stored.getReaders().getValuesList()
                                                : List.of("*"));
            case ATTRIBUTES ->
                Attributes.normalizeList(restored.getHeader().getAttributesList())
                        .equals(Attributes.normalizeList(getFields(stored).getAttributesList()));
        };
    }
}
