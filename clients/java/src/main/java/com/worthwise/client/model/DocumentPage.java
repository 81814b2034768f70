package com.worthwise.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a listing. {@code nextCursor} is null on the last page. */
public record DocumentPage(List<Entry> documents, @Nullable String nextCursor) {
    public record Entry(
            String documentId, long version, @Nullable Long sourceVersion) {}
}
