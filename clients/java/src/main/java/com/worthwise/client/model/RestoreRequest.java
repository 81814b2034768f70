package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A restore from the backup at the URL {@code from}.
 *
 * @param at an ISO 8601 time, or null for the newest restore point
 * @param workspaceId null for the whole cluster
 * @param as the ID that the workspace gets, or null to keep it
 * @param cancel deletes a workspace whose restore is unfinished, instead of restoring it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record RestoreRequest(
        @Nullable String from,
        @Nullable String at,
        boolean takeOver,
        boolean skipVectors,
        @Nullable String workspaceId,
        @Nullable String as,
        boolean overwrite,
        boolean cancel) {
    public static RestoreRequest ofCluster(String from, @Nullable String at, boolean takeOver) {
        return new RestoreRequest(from, at, takeOver, false, null, null, false, false);
    }

    public static RestoreRequest ofWorkspace(
            String from, @Nullable String at, String workspaceId, @Nullable String as, boolean overwrite) {
        return new RestoreRequest(from, at, false, false, workspaceId, as, overwrite, false);
    }
}
