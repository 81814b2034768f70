package com.worthwise.vector.extent;

/** Lets tests of other packages choose the time of a merge. */
public final class SegmentMerges {
    private SegmentMerges() {}

    /** Merges the segments of {@code database} without its buffer, as a collection does. */
    public static void mergeSegments(ExtentDatabase database) {
        database.merges.mergeAllSegments();
    }
}
