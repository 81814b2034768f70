package com.worthwise.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.data.Field;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.json.JsonConverterConfig;

/**
 * Reads the values that {@link JsonConverter} has written. That one writes {@code NaN} and the infinities as strings, and reads those
 * as 0. By default it also replaces null by the default of its column, which for the readers may be public.
 */
public final class ExactJsonConverter extends JsonConverter {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    @Override
    public void configure(Map<String, ?> properties) {
        Map<String, Object> exactProperties = new HashMap<>(properties);
        exactProperties.put(JsonConverterConfig.REPLACE_NULL_WITH_DEFAULT_CONFIG, false);
        super.configure(exactProperties);
    }

    @Override
    public SchemaAndValue toConnectData(String topic, byte[] json) {
        SchemaAndValue converted = super.toConnectData(topic, json);
        if (converted.value() instanceof Struct struct && hasFloatingPointZero(struct)) {
            try {
                JsonNode root = MAPPER.readTree(json);
                restoreNumbers(struct, root.has("schema") && root.has("payload") ? root.get("payload") : root);
            } catch (IOException | NumberFormatException e) {
                throw new DataException("cannot read the floating-point fields of a record of topic=" + topic, e);
            }
        }
        return converted;
    }

    @Override
    public String version() {
        return WorthwiseSinkConnector.VERSION;
    }

    private static boolean hasFloatingPointZero(Struct struct) {
        return struct.schema().fields().stream().anyMatch(field -> switch (struct.getWithoutDefault(field.name())) {
            case Struct nested -> hasFloatingPointZero(nested);
            case Double number -> number == 0;
            case Float number -> number == 0;
            case null, default -> false;
        });
    }

    private static void restoreNumbers(Struct struct, JsonNode json) {
        for (Field field : struct.schema().fields()) {
            JsonNode value = json.path(field.name());
            switch (struct.getWithoutDefault(field.name())) {
                case Struct nested -> restoreNumbers(nested, value);
                case Double _ when value.isTextual() -> struct.put(field, Double.valueOf(value.textValue()));
                case Float _ when value.isTextual() -> struct.put(field, Float.valueOf(value.textValue()));
                case null, default -> {}
            }
        }
    }
}
