package com.worthwise.embedder.fake;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.embedder.EmbedderSettings;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A validated request of the OpenAI embeddings protocol, with its inputs in UTF-8. */
record EmbeddingsRequest(String model, List<byte[]> inputs, boolean usesBase64, int dimensions, int checkInputCount) {
    private static final int MAX_INPUTS = 2048;

    /** Throws {@link IllegalArgumentException} with a message for the client if {@code body} is invalid. */
    static EmbeddingsRequest fromJson(JsonNode body, int defaultDimensions, int checkInputCount) {
        JsonNode input = body.path("input");
        List<byte[]> inputs = new ArrayList<>();
        for (JsonNode text : input.isArray() ? input : List.of(input)) {
            if (!text.isTextual() || text.textValue().isEmpty()) {
                throw new IllegalArgumentException("input[" + inputs.size() + "] must be a non-empty string");
            }
            inputs.add(text.textValue().getBytes(StandardCharsets.UTF_8));
        }
        if (inputs.isEmpty() || inputs.size() > MAX_INPUTS) {
            throw new IllegalArgumentException("input has " + inputs.size() + " texts; expected 1 to " + MAX_INPUTS);
        }
        String format = body.path("encoding_format").asText("float");
        if (!format.equals("float") && !format.equals("base64")) {
            throw new IllegalArgumentException("encoding_format must be float or base64");
        }
        int dimensions = body.hasNonNull("dimensions") ? body.get("dimensions").intValue() : defaultDimensions;
        if (dimensions < 1 || dimensions > EmbedderSettings.MAX_DIMENSIONS) {
            throw new IllegalArgumentException("dimensions must be from 1 to " + EmbedderSettings.MAX_DIMENSIONS);
        }
        return new EmbeddingsRequest(
                body.path("model").asText("fake"),
                inputs,
                format.equals("base64"),
                dimensions,
                Math.clamp(checkInputCount, 0, inputs.size()));
    }

    /** Returns the inputs other than those with which nodes check the server. */
    List<byte[]> listContentInputs() {
        return inputs.subList(0, inputs.size() - checkInputCount);
    }

    long countInputBytes() {
        return inputs.stream().mapToLong(input -> input.length).sum();
    }

    boolean containsText(String text) {
        return inputs.stream().anyMatch(input -> new String(input, StandardCharsets.UTF_8).contains(text));
    }
}
