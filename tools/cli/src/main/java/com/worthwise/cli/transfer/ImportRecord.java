package com.worthwise.cli.transfer;

import com.worthwise.client.model.DocumentRecord;
import com.worthwise.client.model.WorkspaceDeletion;
import java.util.List;

/** One file or line to import. */
sealed interface ImportRecord {
    /** Returns a file, or {@code FILE:LINE}. */
    String location();

    /** Returns the record's share of {@link ImportSource#measureInput}. */
    long inputSize();

    String workspaceId();

    /** Decides what a document may replace. */
    enum Origin {
        /** A page file, which has neither readers nor attributes. */
        FILE,
        /** A line that is the current state of its document. */
        LINE,
        /** A line of an export, which can be older than the stored document. */
        EXPORT,
        /** Only the readers of a line that has been reported as invalid. */
        INVALID_LINE,
        /** The same for a line of an export. */
        INVALID_EXPORT
    }

    /** A document or its tombstone. A stored document with one of {@code equivalentIds} is the same page, and keeps its ID. */
    record OfDocument(
            String location,
            long inputSize,
            String workspaceId,
            DocumentRecord document,
            List<String> equivalentIds,
            Origin origin)
            implements ImportRecord {}

    /**
     * The state of a workspace itself. A {@code reopened} one is live, and refuses writes from before its deletion.
     * With {@code deleted} too, it is a deletion during the export, which a later line reopens.
     */
    record OfWorkspace(
            String location,
            long inputSize,
            String workspaceId,
            boolean deleted,
            boolean reopened,
            WorkspaceDeletion deletion)
            implements ImportRecord {}
}
