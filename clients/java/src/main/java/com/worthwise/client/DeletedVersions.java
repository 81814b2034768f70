package com.worthwise.client;

import com.worthwise.client.model.Problem;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Caches the {@code if_deleted_version} of reopened workspaces. A deletion clears a workspace's source versions, so only
 * that condition keeps a resend from applying a second time after a reopening. Thread-safe.
 */
final class DeletedVersions {
    static final String WORKSPACE_REOPENED = "workspace_reopened";

    private static final int MAX_WORKSPACE_COUNT = 10_000;

    private final Map<String, Long> versionsByWorkspaceId = new ConcurrentHashMap<>();

    long getVersion(String workspaceId) {
        return versionsByWorkspaceId.getOrDefault(workspaceId, 0L);
    }

    /** Returns the version that {@code problem} names if it refuses {@code sentVersion}, or else {@code sentVersion}. */
    long correctVersion(String workspaceId, long sentVersion, Problem problem) {
        Long deletedVersion = problem.deletedVersion();
        if (deletedVersion == null || !problem.code().equals(WORKSPACE_REOPENED)) {
            return sentVersion;
        }
        if (versionsByWorkspaceId.size() >= MAX_WORKSPACE_COUNT) {
            versionsByWorkspaceId.clear();
        }
        versionsByWorkspaceId.put(workspaceId, deletedVersion);
        return deletedVersion;
    }
}
