package com.worthwise.keyword.analysis;

/** The rules for the terms of a document. Queries are analyzed alike for both, and a chunk has the same length in both. */
public enum Analysis {
    /** Those of cluster version 4. */
    BASIC,

    /** Adds the {@link DerivedTerms}, and repeats a long title for more chunks. */
    EXTENDED
}
