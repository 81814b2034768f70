package com.worthwise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.simulator.KnownFailure;
import io.debezium.data.SpecialValueDecimal;
import io.debezium.data.VariableScaleDecimal;
import io.debezium.time.MicroTimestamp;
import io.debezium.time.NanoTimestamp;
import io.debezium.time.ZonedTimestamp;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DebeziumFormatsTest {
    /** 2026-03-03T00:00:00Z */
    private static final long MILLIS = 1_772_496_000_000L;

    static Stream<Arguments> listValues() {
        BigDecimal price = new BigDecimal("-9.95");
        Schema decimal = VariableScaleDecimal.schema();
        return Stream.of(
                Arguments.of(io.debezium.time.Date.schema(), 20_515, MILLIS),
                Arguments.of(MicroTimestamp.schema(), MILLIS * 1000 + 999, MILLIS),
                Arguments.of(NanoTimestamp.schema(), MILLIS * 1_000_000, MILLIS),
                Arguments.of(ZonedTimestamp.schema(), "2026-03-03T09:00:00.000000+09:00", MILLIS),
                Arguments.of(ZonedTimestamp.schema(), "infinity", Long.MAX_VALUE),
                Arguments.of(
                        decimal, VariableScaleDecimal.fromLogical(decimal, new SpecialValueDecimal(price)), price));
    }

    @ParameterizedTest
    @MethodSource("listValues")
    void logicalTypeBecomesANumber(Schema schema, Object value, Object expected) {
        Struct row = new Struct(SchemaBuilder.struct().field("column", schema).build()).put("column", value);

        assertThat(Row.fromValue(row).getAttribute("column")).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(doubles = {Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0})
    void notANumberDoesNotBecomeZero(double number) {
        Row row = convertNumber(number, new ExactJsonConverter());

        assertThat(row.getAttribute("double")).isEqualTo(number);
        assertThat(row.getAttribute("real")).isEqualTo((float) number);
        assertThat(row.getAttribute("unset")).isNull();
    }

    @Test
    @ExpectedToFail(
            value = "Kafka's JSON converter writes NaN as a string, and reads that as 0",
            withExceptions = KnownFailure.class)
    void standardConverterKeepsNotANumber() {
        Object attribute = convertNumber(Double.NaN, new JsonConverter()).getAttribute("double");

        KnownFailure.runAssertion(() -> assertThat(attribute).isNotEqualTo(0.0));
    }

    private static Row convertNumber(double number, JsonConverter reader) {
        Schema rowSchema = SchemaBuilder.struct()
                .field("double", Schema.FLOAT64_SCHEMA)
                .field("real", Schema.OPTIONAL_FLOAT32_SCHEMA)
                .field(
                        "unset",
                        SchemaBuilder.float64().optional().defaultValue(1.0).build())
                .build();
        Schema schema = SchemaBuilder.struct().field("after", rowSchema).build();
        Struct event = new Struct(schema)
                .put("after", new Struct(rowSchema).put("double", number).put("real", (float) number));
        try (JsonConverter writer = new JsonConverter();
                reader) {
            writer.configure(Map.of("replace.null.with.default", false), false);
            reader.configure(Map.of(), false);
            Object value = reader.toConnectData("pages", writer.fromConnectData("pages", schema, event))
                    .value();

            return Row.fromValue(Row.fromValue(value).getValue("after"));
        }
    }

    @ParameterizedTest
    @CsvSource({"40, 40", "9000, 50"})
    void storedOffsetHasOnlyAPositionToConfirmWithinTheLog(long commitLsn, long expectedLsn) {
        Map<String, Object> offset =
                new HashMap<>(Map.of("lsn", 50L, "lsn_proc", 50L, "lsn_commit", commitLsn, "lsn_events_processed", 1L));
        SourceRecord delete = new SourceRecord(Map.of(), offset, "pages", null, null);

        try (ResumeFromSlot transformation = new ResumeFromSlot()) {
            transformation.apply(delete);
            transformation.apply(delete.newRecord("pages", null, null, null, null, null, null));
        }

        assertThat(offset).isEqualTo(Map.of("lsn_commit", expectedLsn));
    }
}
