package com.worthwise.keyword;

import java.util.Collections;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Removes deleted chunks from the files of an index. Only the thread that updates the index may use it. */
public final class PostingsErasure {
    private final PostingsIndex index;
    /** A merge that began before a deletion copies the deleted chunk to a new segment. */
    private final BooleanSupplier earlierMergesEnded;

    private @Nullable Set<String> affectedSegments;
    private @Nullable BooleanSupplier filesReleased;

    PostingsErasure(PostingsIndex index, BooleanSupplier earlierMergesEnded) {
        this.index = index;
        this.earlierMergesEnded = earlierMergesEnded;
    }

    /** Call it after each refresh until it returns true. The next commit then deletes the last of the affected files. */
    public boolean advanceErasure() {
        if (!earlierMergesEnded.getAsBoolean()) {
            return false;
        }
        if (affectedSegments == null) {
            index.refreshReader();
            affectedSegments = index.listSegmentsWithDeletions();
        }
        if (!Collections.disjoint(affectedSegments, index.listSegmentsWithDeletions())) {
            index.startMergingDeletions();
            return false;
        }
        if (filesReleased == null) {
            filesReleased = index.createReleaseCheck();
        }
        return filesReleased.getAsBoolean();
    }
}
