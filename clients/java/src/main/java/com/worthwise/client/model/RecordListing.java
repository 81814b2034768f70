package com.worthwise.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One response of a listing of records. {@code nextCursor} is null in the last. */
public record RecordListing(
        List<DocumentRecord> records, @Nullable String nextCursor) {}
