package com.worthwise.embedder;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the JSON body of an embeddings request, without decoding the UTF-8 inputs. Thread-safe. */
final class EmbeddingRequestEncoder {
    private static final JsonFactory JSON = new JsonFactory();

    private final String model;
    private final @Nullable Integer requestedDimensions;
    private final String encodingFormat;

    EmbeddingRequestEncoder(String model, @Nullable Integer requestedDimensions, String encodingFormat) {
        this.model = model;
        this.requestedDimensions = requestedDimensions;
        this.encodingFormat = encodingFormat;
    }

    byte[] encodeRequest(List<ByteString> texts) {
        int estimatedSize = 128;
        for (ByteString text : texts) {
            estimatedSize += text.size() + 32;
        }
        ByteArrayOutputStream body = new ByteArrayOutputStream(estimatedSize);
        try (JsonGenerator json = JSON.createGenerator(body)) {
            json.writeStartObject();
            json.writeStringField("model", model);
            if (!encodingFormat.equals("none")) {
                json.writeStringField("encoding_format", encodingFormat);
            }
            if (requestedDimensions != null) {
                json.writeNumberField("dimensions", requestedDimensions);
            }
            json.writeArrayFieldStart("input");
            for (ByteString text : texts) {
                byte[] input = text.toByteArray();
                json.writeUTF8String(input, 0, input.length);
            }
            json.writeEndArray();
            json.writeEndObject();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return body.toByteArray();
    }
}
