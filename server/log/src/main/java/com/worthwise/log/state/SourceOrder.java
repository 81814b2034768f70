package com.worthwise.log.state;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.SourceVersion;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.WriteOperation;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes of a document by source version, field by field, so that any order of arrival gives the same
 * document. A write without a source version counts as following the highest one so far.
 */
final class SourceOrder {
    /** The source version of a field that no versioned write has set. */
    static final long NONE = -1;

    private static final SourceVersion UNSET =
            SourceVersion.newBuilder().setUnset(true).build();
    private static final List<Field> FIELDS = List.of(Field.values());

    /** {@code TEXT} includes whether the document exists. */
    enum Field {
        TEXT,
        TITLE,
        READERS,
        ATTRIBUTES
    }

    private SourceOrder() {}

    /** Returns the fields that {@code operation} sets and that have a lower source version in {@code row}. */
    static Set<Field> selectFields(WriteOperation operation, DocumentRow row) {
        Set<Field> fields = EnumSet.noneOf(Field.class);
        for (Field field : FIELDS) {
            if (setsField(operation, field)
                    && (!operation.hasSourceVersion() || operation.getSourceVersion() > getSourceVersion(row, field))) {
                fields.add(field);
            }
        }
        return fields;
    }

    /** Returns the write that had {@code sourceVersion}, or null if there was none or it has been superseded. */
    static @Nullable SourceVersion findWrite(DocumentRow row, long sourceVersion) {
        if (sourceVersion >= getSourceVersion(row, Field.TEXT)) {
            for (Field field : FIELDS) {
                if (getSourceVersion(row, field) == sourceVersion) {
                    return getSource(row, field);
                }
            }
        }
        return null;
    }

    /** Records in {@code row}, which has its new version, that {@code operation} has set {@code fields}. */
    static void recordWrite(
            WriteOperation operation, Set<Field> fields, DocumentRow previous, DocumentRow.Builder row) {
        SourceVersion source = operation.hasSourceVersion()
                ? SourceVersion.newBuilder()
                        .setSourceVersion(operation.getSourceVersion())
                        .setOperationDigest(operation.getOperationDigest())
                        .setFirstVersion(row.getVersion())
                        .build()
                : getSource(previous, findNewestField(previous));
        setSources(row, field -> fields.contains(field) ? source : getSource(previous, field));
    }

    static long getSourceVersion(DocumentRow row, Field field) {
        SourceVersion source = getSource(row, field);
        return source.getUnset() ? NONE : source.getSourceVersion();
    }

    static OptionalLong findHighestSourceVersion(DocumentRow row) {
        long sourceVersion = getSourceVersion(row, findNewestField(row));
        return sourceVersion == NONE ? OptionalLong.empty() : OptionalLong.of(sourceVersion);
    }

    /** Replaces the source of every field of {@code row}. */
    static void setSources(DocumentRow.Builder row, Function<Field, SourceVersion> getSource) {
        row.clearSource().clearTitleSource().clearReadersSource().clearAttributesSource();
        SourceVersion textSource = getSource.apply(Field.TEXT);
        for (Field field : FIELDS) {
            SourceVersion source = getSource.apply(field);
            if (source.equals(field == Field.TEXT ? UNSET : textSource)) {
                continue;
            }
            if (source.getSourceVersion() < textSource.getSourceVersion()) {
                // A retry of that write is stale, so the row need not identify it.
                source = source.toBuilder()
                        .clearOperationDigest()
                        .clearFirstVersion()
                        .build();
            }
            switch (field) {
                case TEXT -> row.setSource(source);
                case TITLE -> row.setTitleSource(source);
                case READERS -> row.setReadersSource(source);
                case ATTRIBUTES -> row.setAttributesSource(source);
            }
        }
    }

    static SourceVersion getSource(DocumentRow row, Field field) {
        SourceVersion textSource = row.hasSource() ? row.getSource() : UNSET;
        return switch (field) {
            case TEXT -> textSource;
            case TITLE -> row.hasTitleSource() ? row.getTitleSource() : textSource;
            case READERS -> row.hasReadersSource() ? row.getReadersSource() : textSource;
            case ATTRIBUTES -> row.hasAttributesSource() ? row.getAttributesSource() : textSource;
        };
    }

    private static Field findNewestField(DocumentRow row) {
        Field newest = Field.TEXT;
        for (Field field : FIELDS) {
            if (getSourceVersion(row, field) > getSourceVersion(row, newest)) {
                newest = field;
            }
        }
        return newest;
    }

    private static boolean setsField(WriteOperation operation, Field field) {
        PatchDocument patch = operation.getPatch();
        return switch (field) {
            case TEXT -> !operation.hasPatch();
            case TITLE -> !operation.hasPatch() || patch.hasTitle();
            case READERS -> operation.getPut().hasReaders() || patch.hasReaders();
            case ATTRIBUTES -> !operation.hasPatch() || patch.hasAttributes();
        };
    }
}
