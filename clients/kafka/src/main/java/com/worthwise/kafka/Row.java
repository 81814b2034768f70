package com.worthwise.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/** The fields of a key or value, with or without a schema. A getter throws {@link DataException} with the field's name, never its value. */
record Row(Map<?, ?> fields, @Nullable Schema schema) {
    /** What Debezium sends for a large value that an update did not change, unless the table has REPLICA IDENTITY FULL. */
    static final String UNAVAILABLE_VALUE = "__debezium_unavailable_value";

    /** The heap of a record without its strings. With the JSON converter, most of it is the serialized schema. */
    private static final int RECORD_OVERHEAD_BYTES = 6000;

    /** The worker keeps the serialized value with the record, so each character exists twice. */
    static long estimateRecordBytes(SinkRecord record) {
        return RECORD_OVERHEAD_BYTES + 4 * countCharacters(record.value());
    }

    private static long countCharacters(@Nullable Object value) {
        return switch (value) {
            case null -> 0;
            case String text -> 16 + text.length();
            case byte[] bytes -> bytes.length;
            case List<?> list -> list.stream().mapToLong(Row::countCharacters).sum();
            default ->
                fromValue(value).fields.values().stream()
                        .mapToLong(Row::countCharacters)
                        .sum();
        };
    }

    /** Returns a row without fields unless {@code value} is a struct or a map. */
    static Row fromValue(@Nullable Object value) {
        if (value instanceof Struct struct) {
            Map<String, @Nullable Object> fields = new HashMap<>();
            // Struct.get would replace null readers by the default of their column, which may be public.
            struct.schema().fields().forEach(field -> fields.put(field.name(), struct.getWithoutDefault(field.name())));
            return new Row(fields, struct.schema());
        }
        return new Row(value instanceof Map<?, ?> map ? map : Map.of(), null);
    }

    boolean hasField(String name) {
        return fields.containsKey(name);
    }

    boolean isUnavailable(String name) {
        return UNAVAILABLE_VALUE.equals(fields.get(name))
                || List.of(UNAVAILABLE_VALUE).equals(fields.get(name));
    }

    @Nullable
    Object getValue(String name) {
        if (!hasField(name)) {
            throw new DataException("the record has no field " + name);
        }
        if (isUnavailable(name)) {
            throw new DataException("the source omitted the field " + name + "; give its table REPLICA IDENTITY FULL");
        }
        return fields.get(name);
    }

    /** Null counts as empty. */
    String getText(String name) {
        return switch (getValue(name)) {
            case null -> "";
            case String text -> text;
            default -> throw createTypeError(name, "a string");
        };
    }

    String getId(String name) {
        if (getValue(name) instanceof String id && !id.isEmpty()) {
            return id;
        }
        return Long.toString(getInteger(name, "a non-empty string or an integer"));
    }

    long getInteger(String name, String expectedType) {
        Object value = getValue(name);
        if (value instanceof Long || value instanceof Integer || value instanceof Short || value instanceof Byte) {
            return ((Number) value).longValue();
        }
        throw createTypeError(name, expectedType);
    }

    List<String> getStrings(String name) {
        if (getValue(name) instanceof List<?> list && list.stream().allMatch(String.class::isInstance)) {
            return list.stream().map(String.class::cast).toList();
        }
        throw createTypeError(name, "a list of strings");
    }

    /** Returns a date or time as milliseconds since the epoch. */
    @Nullable
    Object getAttribute(String name) {
        Object value = getValue(name);
        if (value != null) {
            String schemaName =
                    schema == null ? null : schema.field(name).schema().name();
            value = LogicalValues.decodeValue(name, Objects.requireNonNullElse(schemaName, ""), value);
        }
        return switch (value) {
            case null -> null;
            case String _, Boolean _, Number _ -> value;
            case List<?> _ -> getStrings(name);
            default -> throw createTypeError(name, "a string, number, boolean, date or list of strings");
        };
    }

    private DataException createTypeError(String name, String expectedType) {
        Object value = fields.get(name);
        return new DataException("the field " + name + " must be " + expectedType + ", but is "
                + (value == null
                        ? "null"
                        : "".equals(value) ? "empty" : "a " + value.getClass().getSimpleName()));
    }
}
