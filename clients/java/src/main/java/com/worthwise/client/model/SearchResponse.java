package com.worthwise.client.model;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import java.util.Map;

/** {@code partial} is true if a shard did not answer in time, or dropped candidates could not be replaced. */
public record SearchResponse(List<Hit> hits, Freshness freshness, boolean partial) {
    public record Hit(
            String documentId,
            long version,
            int chunkIndex,
            String chunkHash,
            String title,
            int startByte,
            String text,

            @JsonDeserialize(contentUsing = AttributeValueDeserializer.class)
            Map<String, Object> attributes,

            double score) {}
}
