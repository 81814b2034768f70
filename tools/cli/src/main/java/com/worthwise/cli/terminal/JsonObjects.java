package com.worthwise.cli.terminal;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.worthwise.client.Json;
import java.util.Map;

/** Strict parsing of JSON that a user wrote. Numbers keep all their digits. */
public final class JsonObjects {
    private static final ObjectReader READER = Json.MAPPER
            .readerFor(new TypeReference<Map<String, Object>>() {})
            .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS, DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);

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
