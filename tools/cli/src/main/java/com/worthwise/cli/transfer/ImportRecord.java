package com.worthwise.cli.transfer;

import com.worthwise.client.model.DocumentRecord;

/** One file or line to import. */
sealed interface ImportRecord {
    /** Returns a file, or {@code FILE:LINE}. */
    String location();

    /** Returns the record's share of {@link ImportSource#measureInput}. */
    long inputSize();

    String workspaceId();

    /** A document or its tombstone. */
    record OfDocument(String location, long inputSize, String workspaceId, DocumentRecord document)
            implements ImportRecord {}

    /** The state of a workspace itself. */
    record OfWorkspace(String location, long inputSize, String workspaceId, boolean deleted) implements ImportRecord {}
}
