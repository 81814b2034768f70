package com.worthwise.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One response of a listing of records.
 *
 * @param nextCursor null in the last response
 * @param deletedVersion the version of the workspace's latest deletion, or 0 if it was never reopened
 */
public record RecordListing(
        List<DocumentRecord> records, @Nullable String nextCursor, long deletedVersion) {}
