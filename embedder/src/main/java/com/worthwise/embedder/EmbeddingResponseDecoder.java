package com.worthwise.embedder;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.worthwise.embedder.EmbeddingException.Kind;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and validates the body of a successful embeddings response, with base64 or numeric vectors. */
final class EmbeddingResponseDecoder {
    // Python servers write NaN as a bare token.
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    private final byte[] body;
    private final JsonParser parser;
    private final int dimensions;
    private final float[][] vectors;
    private final byte[] decodedBytes;
    private final byte[] encodedBytes;
    private int itemCount;

    private EmbeddingResponseDecoder(byte[] body, JsonParser parser, int inputCount, int dimensions) {
        this.body = body;
        this.parser = parser;
        this.dimensions = dimensions;
        this.vectors = new float[inputCount][];
        this.decodedBytes = new byte[dimensions * Float.BYTES];
        this.encodedBytes = new byte[Math.ceilDiv(decodedBytes.length, 3) * 4];
    }

    /** Returns {@code inputCount} unit vectors in the order of their {@code index}, or throws EmbeddingException. */
    static List<float[]> decodeVectors(byte[] body, int inputCount, int dimensions) {
        try (JsonParser parser = JSON.createParser(body)) {
            return new EmbeddingResponseDecoder(body, parser, inputCount, dimensions).readResponse();
        } catch (IOException e) {
            // The parser's message quotes the body, which could echo an input.
            throw createMalformedFailure("its " + body.length + " bytes are not valid embeddings JSON");
        }
    }

    private List<float[]> readResponse() throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw createMalformedFailure("it is not a JSON object");
        }
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            if (parser.nextToken() == JsonToken.START_ARRAY && field.equals("data")) {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    readItem();
                }
            } else {
                parser.skipChildren();
            }
        }
        if (itemCount != vectors.length) {
            throw createMalformedFailure("it has " + itemCount + " vectors for " + vectors.length + " inputs");
        }
        return Arrays.asList(vectors);
    }

    private void readItem() throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw createMalformedFailure("an element of data is not an object");
        }
        // Servers that omit default values leave out index 0. If every index is absent, the second is a duplicate.
        int index = 0;
        float @Nullable [] vector = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            if (field.equals("index")) {
                index = parser.getIntValue();
            } else if (field.equals("embedding") && token == JsonToken.VALUE_STRING) {
                vector = readBase64Vector();
            } else if (field.equals("embedding") && token == JsonToken.START_ARRAY) {
                vector = readNumericVector();
            } else {
                parser.skipChildren();
            }
        }
        if (index < 0 || index >= vectors.length || vectors[index] != null) {
            throw createMalformedFailure("index=" + index + " is repeated or outside 0.." + (vectors.length - 1));
        }
        if (vector == null) {
            throw new EmbeddingException(Kind.INPUT, "embedder returned no vector for index=" + index);
        }
        normalizeVector(vector, index);
        vectors[index] = vector;
        itemCount++;
    }

    private float[] readBase64Vector() throws IOException {
        byte[] bytes = decodeUnescapedBase64() ? decodedBytes : parser.getBinaryValue();
        if (bytes.length != decodedBytes.length) {
            throw createDimensionFailure(bytes.length / Float.BYTES);
        }
        float[] vector = new float[dimensions];
        ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(vector);
        return vector;
    }

    /**
     * Decodes the current string into {@code decodedBytes} with the JDK's vectorized decoder, which is several times
     * faster than the parser's. Returns false if the string has another length or contains escapes.
     */
    private boolean decodeUnescapedBase64() {
        int start = (int) parser.currentTokenLocation().getByteOffset() + 1;
        int end = start + encodedBytes.length;
        if (start < 1 || end >= body.length || body[start - 1] != '"' || body[end] != '"') {
            return false;
        }
        System.arraycopy(body, start, encodedBytes, 0, encodedBytes.length);
        try {
            return Base64.getDecoder().decode(encodedBytes, decodedBytes) == decodedBytes.length;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private float[] readNumericVector() throws IOException {
        float[] vector = new float[dimensions];
        int valueCount = 0;
        for (JsonToken token = parser.nextToken(); token != JsonToken.END_ARRAY; token = parser.nextToken()) {
            // Rust servers write NaN as null.
            float value = token == JsonToken.VALUE_NULL ? Float.NaN : parser.getFloatValue();
            if (valueCount < dimensions) {
                vector[valueCount] = value;
            }
            valueCount++;
        }
        if (valueCount != dimensions) {
            throw createDimensionFailure(valueCount);
        }
        return vector;
    }

    private static void normalizeVector(float[] vector, int index) {
        double squaredNorm = 0;
        for (float value : vector) {
            squaredNorm += (double) value * value;
        }
        float scale = (float) (1 / Math.sqrt(squaredNorm));
        if (!Float.isFinite(scale) || scale == 0) {
            throw new EmbeddingException(
                    Kind.INPUT, "embedder returned an invalid vector: index=" + index + " squaredNorm=" + squaredNorm);
        }
        for (int i = 0; i < vector.length; i++) {
            vector[i] *= scale;
        }
    }

    private EmbeddingException createDimensionFailure(int actualDimensions) {
        return new EmbeddingException(
                Kind.CONFIGURATION,
                "embedder returned a vector of " + actualDimensions + " dimensions, but "
                        + EmbedderSettings.DIMENSIONS.key() + "=" + dimensions);
    }

    private static EmbeddingException createMalformedFailure(String reason) {
        return new EmbeddingException(Kind.RETRYABLE, "embedder response is malformed: " + reason);
    }
}
