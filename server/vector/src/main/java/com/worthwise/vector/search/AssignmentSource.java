package com.worthwise.vector.search;

import com.worthwise.index.CodeIndex;
import java.util.concurrent.CompletableFuture;

/** Knows the centroids of chunks, which spares a load the search for them. */
interface AssignmentSource {
    AssignmentSource NONE = _ -> CompletableFuture.completedFuture(new int[0]);

    /**
     * Returns an assignment or {@link CodeIndex#NO_ASSIGNMENT} for each of {@code handles}, or an empty array. The handles
     * are in key order, and there is at least one. It can block, and the result never fails.
     */
    CompletableFuture<int[]> findAssignments(ChunkHandles handles);
}
