package com.worthwise.embedder;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.worthwise.embedder.EmbeddingException.Kind;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads and validates the body of a successful embeddings response, with base64 or numeric vectors. */
final class EmbeddingResponseDecoder {
    // Python servers write NaN as a bare token.
    private static final JsonFactory JSON = JsonFactory.builder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .build();

    // The name of the model appears in logs, errors and the status.
    private static final int MAX_MODEL_LENGTH = 200;

    private final Base64Vectors body;
    private final JsonParser parser;
    private final int dimensions;
    private final int inputCount;
    private final List<Item> items = new ArrayList<>();
    private String model = "";
    private boolean hasIndexes;

    @SuppressWarnings("ArrayRecordComponent") // Items are never compared.
    private record Item(@Nullable Integer index, float[] vector) {}

    private EmbeddingResponseDecoder(Base64Vectors body, JsonParser parser, int inputCount, int dimensions) {
        this.body = body;
        this.parser = parser;
        this.dimensions = dimensions;
        this.inputCount = inputCount;
    }

    /** Returns {@code inputCount} unit vectors in the order of their {@code index}, or throws EmbeddingException. */
    static EmbeddingResponse decodeResponse(byte[] body, int inputCount, int dimensions) {
        Base64Vectors extracted = Base64Vectors.extractVectors(body, dimensions);
        try (JsonParser parser = JSON.createParser(extracted.json())) {
            return new EmbeddingResponseDecoder(extracted, parser, inputCount, dimensions).readResponse();
        } catch (IOException e) {
            // The parser's message quotes the body, which could echo an input.
            throw createMalformedFailure("its " + body.length + " bytes are not valid embeddings JSON");
        }
    }

    private EmbeddingResponse readResponse() throws IOException {
        if (parser.nextToken() != JsonToken.START_OBJECT) {
            throw createMalformedFailure("it is not a JSON object");
        }
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            if (parser.nextToken() == JsonToken.START_ARRAY && field.equals("data")) {
                while (parser.nextToken() != JsonToken.END_ARRAY) {
                    readItem();
                }
            } else if (field.equals("model") && parser.currentToken() == JsonToken.VALUE_STRING) {
                model = readModelName();
            } else {
                parser.skipChildren();
            }
        }
        if (items.size() != inputCount) {
            throw createMalformedFailure("it has " + items.size() + " vectors for " + inputCount + " inputs");
        }
        return new EmbeddingResponse(model, orderVectors());
    }

    private String readModelName() throws IOException {
        String name = parser.getText();
        char[] printable = new char[Math.min(name.length(), MAX_MODEL_LENGTH)];
        for (int index = 0; index < printable.length; index++) {
            char character = name.charAt(index);
            printable[index] = character >= ' ' && character <= '~' ? character : '?';
        }
        return new String(printable);
    }

    /** Without any index, the items are in input order. Beside others, an absent index is 0, which some servers omit. */
    private List<float[]> orderVectors() {
        float[][] vectors = new float[inputCount][];
        for (int position = 0; position < inputCount; position++) {
            Item item = items.get(position);
            int index = hasIndexes ? Objects.requireNonNullElse(item.index, 0) : position;
            if (index < 0 || index >= inputCount || vectors[index] != null) {
                throw createMalformedFailure("index=" + index + " is repeated or outside 0.." + (inputCount - 1));
            }
            vectors[index] = item.vector;
        }
        return Arrays.asList(vectors);
    }

    private void readItem() throws IOException {
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw createMalformedFailure("an element of data is not an object");
        }
        Integer index = null;
        float @Nullable [] vector = null;
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            JsonToken token = parser.nextToken();
            if (field.equals("index") && token != JsonToken.VALUE_NULL) {
                index = parser.getIntValue();
                hasIndexes = true;
            } else if (field.equals("embedding") && token == JsonToken.VALUE_STRING) {
                vector = readBase64Vector();
            } else if (field.equals("embedding") && token == JsonToken.START_ARRAY) {
                vector = readNumericVector();
            } else {
                parser.skipChildren();
            }
        }
        int reportedIndex = Objects.requireNonNullElse(index, items.size());
        if (vector == null) {
            throw new EmbeddingException(Kind.INPUT, "embedder returned no vector for index=" + reportedIndex);
        }
        normalizeVector(vector, reportedIndex);
        items.add(new Item(index, vector));
    }

    private float[] readBase64Vector() throws IOException {
        float[] vector =
                body.vectorsByOffset().get(parser.currentTokenLocation().getByteOffset());
        if (vector != null) {
            return vector;
        }
        byte[] bytes = parser.getBinaryValue();
        if (bytes.length != dimensions * Float.BYTES) {
            throw createDimensionFailure(bytes.length / Float.BYTES);
        }
        return Base64Vectors.readFloats(bytes);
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
        double squaredNorm = computeSquaredNorm(vector);
        float scale = (float) (1 / Math.sqrt(squaredNorm));
        if (!Float.isFinite(scale) || scale == 0) {
            throw new EmbeddingException(
                    Kind.INPUT, "embedder returned an invalid vector: index=" + index + " squaredNorm=" + squaredNorm);
        }
        for (int i = 0; i < vector.length; i++) {
            vector[i] *= scale;
        }
    }

    /** Four squares are added before each accumulation, whose latency would otherwise bound the loop. */
    private static double computeSquaredNorm(float[] vector) {
        double sum = 0;
        int index = 0;
        for (; index < vector.length - 3; index += 4) {
            sum += (computeSquare(vector[index]) + computeSquare(vector[index + 1]))
                    + (computeSquare(vector[index + 2]) + computeSquare(vector[index + 3]));
        }
        for (; index < vector.length; index++) {
            sum += computeSquare(vector[index]);
        }
        return sum;
    }

    private static double computeSquare(double value) {
        return value * value;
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
