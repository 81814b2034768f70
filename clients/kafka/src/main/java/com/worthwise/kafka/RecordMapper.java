package com.worthwise.kafka;

import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.kafka.PageChange.Origin;
import com.worthwise.kafka.PageChange.PageId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** Turns a record into changes of pages. */
final class RecordMapper {
    /** One less than the API's limit, because a deletion adds 1. */
    private static final long MAX_VERSION = (1L << 53) - 2;

    private final SinkSettings settings;

    RecordMapper(SinkSettings settings) {
        this.settings = settings;
    }

    /** Throws {@link DataException} if the pages that {@code record} affects are unknown, so that none can be restricted. */
    List<PageChange> mapRecord(SinkRecord record, boolean isOnlyPartition) {
        Row value = Row.fromValue(record.value());
        Origin origin = new Origin(
                record,
                findSourceTime(record, value),
                isOnlyPartition || readKey(record).hasField(settings.documentField()),
                false);
        if (!settings.debezium()) {
            // ExtractNewRecordState turns a delete into the former row with this flag.
            boolean isFormerRow = "__deleted".equals(settings.deletedField())
                    && "true".equals(String.valueOf(value.fields().get("__deleted")));
            return List.of(mapRow(origin, findPage(record, value), value, record.value() == null, isFormerRow ? 1 : 0));
        }
        // Debezium follows each delete event with a tombstone.
        if (record.value() == null) {
            return List.of();
        }
        String operation = value.getText("op");
        Row before = Row.fromValue(value.getValue("before"));
        Row after = Row.fromValue(value.getValue("after"));
        return switch (operation) {
            case "c", "r" -> List.of(mapRow(origin, findPage(record, after), after, false, 0));
            case "u" -> mapUpdate(origin, before, after);
            // The last version of the row is that of its last put.
            case "d" -> List.of(mapRow(origin, findPage(record, before), before, true, 1));
            default ->
                throw new DataException(
                        "Debezium's op=" + operation + " names no page; delete rows instead of truncating");
        };
    }

    private List<PageChange> mapUpdate(Origin origin, Row before, Row after) {
        SinkRecord record = origin.record();
        PageId page = findPage(record, after);
        PageId previousPage;
        try {
            previousPage = findPage(record, before);
        } catch (DataException e) {
            throw new DataException(
                    "an update may have moved its page, whose former IDs are unknown; give the table REPLICA IDENTITY FULL: "
                            + e.getMessage(),
                    e);
        }
        if (previousPage.equals(page)) {
            return List.of(mapRow(origin, page, after, false, 0));
        }
        Origin move = new Origin(record, origin.sourceTimeMillis(), origin.keyedByDocument(), true);
        return List.of(mapRow(move, previousPage, after, true, 0), mapRow(move, page, after, false, 0));
    }

    /** A record that Debezium repeats has a new timestamp, but its former {@code source.ts_ms}. */
    private @Nullable Long findSourceTime(SinkRecord record, Row value) {
        Object commitTime = Row.fromValue(value.fields().get("source")).fields().get("ts_ms");
        return settings.debezium() && commitTime instanceof Long millis && millis > 0 ? millis : record.timestamp();
    }

    /** A key without fields is the document ID. */
    private Row readKey(SinkRecord record) {
        return Row.fromValue(
                record.key() instanceof String || record.key() instanceof Number
                        ? Map.of(settings.documentField(), record.key())
                        : record.key());
    }

    /** An ID comes from the record's key if that has the field. */
    private PageId findPage(SinkRecord record, Row row) {
        Row key = readKey(record);
        String workspaceField = settings.workspaceField();
        return new PageId(
                workspaceField == null
                        ? Objects.requireNonNull(settings.workspaceId())
                        : (key.hasField(workspaceField) ? key : row).getId(workspaceField),
                (key.hasField(settings.documentField()) ? key : row).getId(settings.documentField()));
    }

    private PageChange mapRow(Origin origin, PageId page, Row row, boolean deleted, int versionIncrement) {
        List<String> readers = List.of();
        Long version = null;
        try {
            // Each step can fail, and the version and readers that are known until then restrict the page.
            version = settings.usesOffsets()
                    ? origin.record().originalKafkaOffset()
                    : readVersion(row) + versionIncrement;
            WriteOperation operation;
            if (deleted || isMarkedDeleted(row)) {
                operation = WriteOperation.delete(page.workspaceId(), page.documentId());
            } else {
                String readersField = settings.readersField();
                readers = readersField == null
                        ? Objects.requireNonNull(settings.readers())
                        : row.getStrings(readersField);
                operation = createWrite(origin.record(), page, row, readers);
            }
            return new PageChange(origin, page, version, readers, operation.withSourceVersion(version), null);
        } catch (DataException e) {
            return new PageChange(origin, page, version, readers, null, String.valueOf(e.getMessage()));
        }
    }

    private long readVersion(Row row) {
        long version = row.getInteger(settings.versionField(), "an integer");
        if (version < 0 || version > MAX_VERSION) {
            throw new DataException(settings.versionField() + "=" + version + " is not between 0 and " + MAX_VERSION);
        }
        return version;
    }

    private boolean isMarkedDeleted(Row row) {
        @Nullable Object value = settings.deletedField() == null ? null : row.getValue(settings.deletedField());
        // Debezium's ExtractNewRecordState writes the flag as a string, and MySQL as a number.
        return value != null && !List.of("false", "0").contains(value.toString());
    }

    /** Debezium omits a text only in an update without the former row, which a change of the key turns into a create. */
    private boolean mayOmitText(SinkRecord record) {
        Row value = Row.fromValue(record.value());
        return !settings.debezium()
                || record.headers().lastWithName("__debezium.oldkey") != null
                || (value.getText("op").equals("u")
                        && Row.fromValue(value.getValue("before")).fields().get(settings.textField()) == null);
    }

    private WriteOperation createWrite(SinkRecord record, PageId page, Row row, List<String> readers) {
        Map<String, Object> attributes = new LinkedHashMap<>();
        for (String name : settings.attributeFields()) {
            attributes.compute(name, (_, _) -> row.getAttribute(name));
        }
        String title = settings.titleField() == null ? "" : row.getText(settings.titleField());
        DocumentWrite fields;
        if (!row.isUnavailable(settings.textField())) {
            fields = new DocumentWrite(row.getText(settings.textField()), title, readers, attributes, null);
        } else if (mayOmitText(record)) {
            return WriteOperation.patch(
                    page.workspaceId(), page.documentId(), new DocumentWrite(null, title, readers, attributes, null));
        } else {
            fields = new DocumentWrite(Row.UNAVAILABLE_VALUE, title, readers, attributes, null);
        }
        return WriteOperation.put(page.workspaceId(), page.documentId(), fields);
    }
}
