package com.worthwise.testkit.workload;

import org.jspecify.annotations.Nullable;

/**
 * One write request.
 *
 * @param page the content after the edit, or the content that it deletes
 * @param text the text of {@code page} for a PUT; null for a PATCH or a DELETE
 * @param previous the content before the edit; null for a CREATE
 */
public record Edit(
        EditKind kind,
        Page page,
        byte @Nullable [] text,
        @Nullable Page previous) {
    /** Returns the number of chunks of {@code page}. */
    public int getChunkCount() {
        return page.getChunkCount();
    }
}
