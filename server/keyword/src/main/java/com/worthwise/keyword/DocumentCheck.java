package com.worthwise.keyword;

import com.google.protobuf.ByteString;

/** Decides which of the documents that match in the postings give candidates. The thread that runs the search calls it. */
@FunctionalInterface
public interface DocumentCheck {
    /** {@code filtered} is true if the postings have applied the whole filter to the indexed version of the document. */
    boolean acceptsDocument(ByteString documentKey, boolean filtered);

    /** Called after a rejection. Returns true to end the search with the candidates that precede the rejected one. */
    default boolean stopsSearch() {
        return false;
    }
}
