package com.worthwise.client.model;

import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

public record Document(
        String documentId,
        long version,
        @Nullable Long sourceVersion,
        String title,
        String text,
        List<String> readers,

        @JsonDeserialize(contentUsing = AttributeValueDeserializer.class)
        Map<String, Object> attributes,

        List<Chunk> chunks) {
    /** {@code startByte} is an offset in the document's UTF-8 text. */
    public record Chunk(int chunkIndex, String chunkHash, int startByte, String text) {}
}
