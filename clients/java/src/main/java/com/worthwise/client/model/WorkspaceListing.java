package com.worthwise.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One response of a listing of workspaces. {@code nextCursor} is null in the last. */
public record WorkspaceListing(
        List<Entry> workspaces, @Nullable String nextCursor) {
    /** {@code state} is {@code live}, {@code deleted}, or {@code restoring} with incomplete counts. */
    public record Entry(String workspaceId, String state, long documentCount, long chunkCount) {}
}
