package com.worthwise.embedder;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.worthwise.runtime.http.JsonStrings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the JSON body of an embeddings request, without decoding the UTF-8 inputs. Thread-safe. */
final class EmbeddingRequestEncoder {
    private static final JsonFactory JSON = new JsonFactory();
    private static final byte[] SUFFIX = {']', '}'};

    /** The body up to the first input. */
    private final byte[] prefix;

    EmbeddingRequestEncoder(String model, @Nullable Integer requestedDimensions, String encodingFormat) {
        ByteArrayOutputStream body = new ByteArrayOutputStream();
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
            json.flush();
            prefix = body.toByteArray();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** {@code texts} must not be empty. They are measured first, so that the body is allocated once. */
    byte[] encodeRequest(List<ByteString> texts) {
        int maxTextBytes = 0;
        for (ByteString text : texts) {
            maxTextBytes = Math.max(maxTextBytes, text.size());
        }
        byte[] utf8 = new byte[maxTextBytes];
        // Each text has two quotes, and each but the first a comma.
        int bodyBytes = prefix.length + 3 * texts.size() - 1 + SUFFIX.length;
        for (ByteString text : texts) {
            text.copyTo(utf8, 0);
            bodyBytes += JsonStrings.measureEscaped(utf8, text.size());
        }
        byte[] body = Arrays.copyOf(prefix, bodyBytes);
        int offset = prefix.length;
        for (ByteString text : texts) {
            if (offset > prefix.length) {
                body[offset++] = ',';
            }
            body[offset++] = '"';
            text.copyTo(utf8, 0);
            offset = JsonStrings.writeEscaped(utf8, text.size(), body, offset);
            body[offset++] = '"';
        }
        System.arraycopy(SUFFIX, 0, body, offset, SUFFIX.length);
        return body;
    }
}
