package com.worthwise.cli.terminal;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.worthwise.client.Json;
import com.worthwise.client.model.NumberLiteral;
import java.io.IOException;
import java.util.Map;

/** Strict parsing of JSON that a user wrote. Numbers keep their notation. */
public final class JsonObjects {
    private static final ObjectReader READER = Json.MAPPER
            .copy()
            .registerModule(new SimpleModule().addDeserializer(Number.class, new ExactNumberDeserializer()))
            .readerFor(new TypeReference<Map<String, Object>>() {})
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private static final class ExactNumberDeserializer extends JsonDeserializer<Number> {
        @Override
        public Number deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return NumberLiteral.readExactNumber(parser);
        }
    }

    private JsonObjects() {}

    /** Throws {@link IllegalArgumentException}, with a message that starts with {@code subject}, for anything else. */
    public static Map<String, Object> parseObject(String subject, String text) {
        if (!text.stripLeading().startsWith("{")) {
            throw new IllegalArgumentException(subject + " is not a JSON object");
        }
        try {
            return READER.readValue(text);
        } catch (JsonProcessingException e) {
            String column = e.getLocation() == null
                    ? ""
                    : " at column " + e.getLocation().getColumnNr();
            // The rest of Jackson's message describes its own configuration.
            String reason = e.getOriginalMessage()
                    .replaceFirst("(?s)(: enable `| \\((start marker|bound as|for \\w+ starting)).*", "");
            throw new IllegalArgumentException(subject + " has invalid JSON" + column + ": " + reason, e);
        }
    }
}
