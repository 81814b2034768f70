package com.worthwise.embedder;

import java.util.List;

/** The validated unit vectors of one response, in input order. {@code model} is empty if the response names none. */
public record EmbeddingResponse(String model, List<float[]> vectors) {}
