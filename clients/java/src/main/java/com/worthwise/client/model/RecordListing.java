package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One response of a listing of records.
 *
 * @param nextCursor null in the last response
 * @param deletedVersion the version of the workspace's latest deletion, or 0 if it was never reopened
 * @param deletedTimeMs the time of that deletion, or 0 if it is unknown
 * @param damagedDocumentIds the documents that {@code listIntactRecords} has left out
 */
public record RecordListing(
        List<DocumentRecord> records,
        @Nullable String nextCursor,
        long deletedVersion,
        long deletedTimeMs,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> damagedDocumentIds) {}
