package com.worthwise.kafka;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Date;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;

/** Decodes the logical types of Connect and Debezium: a date or time becomes milliseconds, and a decimal a number. */
final class LogicalValues {
    private LogicalValues() {}

    /** Returns {@code value} itself unless {@code schemaName} is such a type. {@code fieldName} is for the error. */
    static Object decodeValue(String fieldName, String schemaName, Object value) {
        return switch (schemaName) {
            case "io.debezium.time.Date" -> TimeUnit.DAYS.toMillis((Integer) value);
            case "io.debezium.time.MicroTimestamp", "io.debezium.time.MicroTime" -> Math.floorDiv((Long) value, 1000L);
            case "io.debezium.time.NanoTimestamp", "io.debezium.time.NanoTime" ->
                Math.floorDiv((Long) value, 1_000_000L);
            case "io.debezium.time.ZonedTimestamp" -> parseTimestamp(fieldName, (String) value);
            case "io.debezium.data.VariableScaleDecimal" ->
                new BigDecimal(new BigInteger(((Struct) value).getBytes("value")), ((Struct) value).getInt32("scale"));
            default -> value instanceof Date date ? date.toInstant().toEpochMilli() : value;
        };
    }

    private static long parseTimestamp(String fieldName, String text) {
        try {
            return switch (text) {
                case "infinity" -> Long.MAX_VALUE;
                case "-infinity" -> Long.MIN_VALUE;
                default -> OffsetDateTime.parse(text).toInstant().toEpochMilli();
            };
        } catch (DateTimeParseException _) {
            throw new DataException("the field " + fieldName + " is not a timestamp in ISO 8601");
        }
    }
}
