package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How a search ranks chunks. */
public enum SearchMode {
    /** By the cosine similarity of embeddings. */
    @JsonProperty("vector")
    VECTOR,
    /** By BM25 over the chunk's text and its document's title. */
    @JsonProperty("keyword")
    KEYWORD,
    /** By a fusion of both rankings. */
    @JsonProperty("hybrid")
    HYBRID
}
