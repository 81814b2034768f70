package com.worthwise.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerationException;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The JSON mapping of the API: snake_case names, and unknown fields are ignored. */
public final class Json {
    // Users choose the names of attributes, so any number of them can have one hash.
    public static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
                    .build())
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .build();

    private Json() {}

    public static byte[] encodeValue(Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (JsonGenerator generator = new FiniteNumberGenerator(MAPPER.createGenerator(bytes))) {
            MAPPER.writeValue(generator, value);
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException("cannot encode the value as JSON: " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    /** Refuses NaN and the infinities, which Jackson would write as strings. */
    private static final class FiniteNumberGenerator extends JsonGeneratorDelegate {
        FiniteNumberGenerator(JsonGenerator generator) {
            super(generator, false);
        }

        @Override
        public void writeNumber(double value) throws IOException {
            requireFinite(value);
            super.writeNumber(value);
        }

        @Override
        public void writeNumber(float value) throws IOException {
            requireFinite(value);
            super.writeNumber(value);
        }

        private void requireFinite(double value) throws JsonGenerationException {
            if (!Double.isFinite(value)) {
                throw new JsonGenerationException(value + " is not a finite number", this);
            }
        }
    }
}
