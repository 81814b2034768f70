package com.worthwise.log.rows;

import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.SourceVersion;
import com.worthwise.protocol.Attributes;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.PatchDocument;
import com.worthwise.protocol.message.StringList;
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
public final class SourceOrder {
    /** The source version of a field that no versioned write has set. */
    static final long NONE = -1;

    static final SourceVersion UNSET = SourceVersion.newBuilder().setUnset(true).build();
    private static final List<Field> FIELDS = List.of(Field.values());

    /** {@code TEXT} includes whether the document exists. */
    public enum Field {
        TEXT,
        TITLE,
        READERS,
        ATTRIBUTES
    }

    private SourceOrder() {}

    /** Returns the fields that {@code operation} sets and that have a lower source version in {@code row}. */
    public static Set<Field> selectFields(WriteOperation operation, DocumentRow row) {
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
    public static @Nullable SourceVersion findWrite(DocumentRow row, long sourceVersion) {
        if (sourceVersion >= getSourceVersion(row, Field.TEXT)) {
            for (Field field : FIELDS) {
                if (getSourceVersion(row, field) == sourceVersion) {
                    return getSource(row, field);
                }
            }
        }
        return null;
    }

    /** Returns true if a restore or writes without a source version have undone {@code operation}, which {@code row} identifies. */
    public static boolean isUndone(WriteOperation operation, DocumentRow row) {
        StringList readers = operation.hasPatch()
                ? operation.getPatch().getReaders()
                : operation.getPut().getReaders();
        if (setsField(operation, Field.READERS)
                && (row.getReadersUnversioned() || getSourceVersion(row, Field.READERS) == operation.getSourceVersion())
                && !hasEqualReaders(readers, row)) {
            return true;
        }
        if (!operation.hasPatch()) {
            return operation.hasPut() ? !Changes.hasChunks(row, operation.getPut()) : row.hasHeader();
        }
        PatchDocument patch = operation.getPatch();
        DocumentHeader header = row.getHeader();
        // A delete with a lower source version does not undo a patch.
        boolean followsDelete = !row.hasHeader() && operation.getSourceVersion() > getSourceVersion(row, Field.TEXT);
        return !(followsDelete
                || (patch.hasTitle() && patch.getTitle().equals(header.getTitle()))
                || (patch.hasAttributes()
                        && Attributes.normalizeList(patch.getAttributes().getAttributesList())
                                .equals(Attributes.normalizeList(header.getAttributesList())))
                || (patch.hasReaders() && row.hasReaders() && hasEqualReaders(patch.getReaders(), row)));
    }

    /** The order of narrowed readers depends on which restriction arrived first. */
    private static boolean hasEqualReaders(StringList readers, DocumentRow row) {
        return Set.copyOf(readers.getValuesList())
                .equals(Set.copyOf(row.getReaders().getValuesList()));
    }

    /** Returns the first version of {@code operation} if it is a patch of only the readers that a later put has kept, or 0. */
    public static long findVersionOfKeptReaders(WriteOperation operation, DocumentRow row) {
        SourceVersion source = getSource(row, Field.READERS);
        return source.getSourceVersion() == operation.getSourceVersion()
                        && operation
                                .getPatch()
                                .equals(PatchDocument.newBuilder()
                                        .setReaders(row.getReaders())
                                        .build())
                ? source.getFirstVersion()
                : 0;
    }

    /**
     * A tombstone retains the title or attributes of a patch for a delayed put between the delete and that patch. Returns true if
     * there is no source version for such a put.
     */
    static boolean excludesDelayedPut(long deleteSourceVersion, long patchSourceVersion) {
        return patchSourceVersion == deleteSourceVersion + 1;
    }

    /** Returns {@code row} without the retained fields that no put can bring back. */
    public static DocumentRow dropUnusableFields(DocumentRow row) {
        if (!row.hasRetainedFields()) {
            return row;
        }
        long deleteSourceVersion = getSourceVersion(row, Field.TEXT);
        DocumentHeader.Builder retained = row.getRetainedFields().toBuilder();
        if (excludesDelayedPut(deleteSourceVersion, getSourceVersion(row, Field.TITLE))) {
            retained.clearTitle();
        }
        if (excludesDelayedPut(deleteSourceVersion, getSourceVersion(row, Field.ATTRIBUTES))) {
            retained.clearAttributes();
        }
        return retained.getTitle().isEmpty() && retained.getAttributesCount() == 0
                ? row.toBuilder().clearRetainedFields().build()
                : row.toBuilder().setRetainedFields(retained).build();
    }

    /** Records in {@code row}, which has its new version, that {@code operation} has set {@code fields}. */
    public static void recordWrite(
            WriteOperation operation, Set<Field> fields, DocumentRow previous, DocumentRow.Builder row) {
        if (operation.hasRestriction()) {
            return;
        }
        SourceVersion source = operation.hasSourceVersion()
                ? SourceVersion.newBuilder()
                        .setSourceVersion(operation.getSourceVersion())
                        .setOperationDigest(operation.getOperationDigest())
                        .setFirstVersion(row.getVersion())
                        .build()
                : getSource(previous, findNewestField(previous));
        setSources(row, field -> fields.contains(field) ? source : getSource(previous, field));
        if (fields.contains(Field.READERS) && setsField(operation, Field.READERS)) {
            row.setReadersUnversioned(!operation.hasSourceVersion() && !source.getUnset());
        }
    }

    public static long getSourceVersion(DocumentRow row, Field field) {
        SourceVersion source = getSource(row, field);
        return source.getUnset() ? NONE : source.getSourceVersion();
    }

    public static OptionalLong findHighestSourceVersion(DocumentRow row) {
        long sourceVersion = getSourceVersion(row, findNewestField(row));
        return sourceVersion == NONE ? OptionalLong.empty() : OptionalLong.of(sourceVersion);
    }

    /** Replaces the source of every field of {@code row}. */
    public static void setSources(DocumentRow.Builder row, Function<Field, SourceVersion> getSource) {
        row.clearSource().clearTitleSource().clearReadersSource().clearAttributesSource();
        SourceVersion textSource = getSource.apply(Field.TEXT);
        for (Field field : FIELDS) {
            SourceVersion source = getSource.apply(field);
            if (source.equals(field == Field.TEXT ? UNSET : textSource)) {
                continue;
            }
            if (source.getSourceVersion() < textSource.getSourceVersion()) {
                // A retry of that write is stale, unless it set only the readers, which then identify it.
                source = source.toBuilder()
                        .clearOperationDigest()
                        .setFirstVersion(field == Field.READERS ? source.getFirstVersion() : 0)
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

    public static SourceVersion getSource(DocumentRow row, Field field) {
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
            case ATTRIBUTES ->
                operation.hasPatch()
                        ? patch.hasAttributes()
                        : !operation.getRestore().getKeepAttributes();
        };
    }
}
