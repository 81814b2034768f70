package com.worthwise.client;

import com.worthwise.client.model.Problem;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Caches the {@code if_deleted_version} and {@code max_overwritten_version} of workspaces. A deletion clears a workspace's source
 * versions, and an overwriting restore lowers those of a document. Only these conditions keep a resend from applying a second time
 * after either. Thread-safe.
 */
final class DeletedVersions {
    static final String WORKSPACE_REOPENED = "workspace_reopened";
    static final String DOCUMENT_OVERWRITTEN = "document_overwritten";

    private static final int MAX_WORKSPACE_COUNT = 10_000;
    private static final Conditions INITIAL_CONDITIONS = new Conditions(0, 0);

    private final Map<String, Conditions> conditionsByWorkspaceId = new ConcurrentHashMap<>();

    record Conditions(long deletedVersion, long maxOverwrittenVersion) {}

    Conditions getConditions(String workspaceId) {
        return conditionsByWorkspaceId.getOrDefault(workspaceId, INITIAL_CONDITIONS);
    }

    /** Returns the conditions that {@code problem} names if it refuses {@code sent}, or else {@code sent}. */
    Conditions correctConditions(String workspaceId, Conditions sent, Problem problem) {
        Conditions corrected;
        if (problem.code().equals(WORKSPACE_REOPENED) && problem.deletedVersion() != null) {
            corrected = new Conditions(problem.deletedVersion(), sent.maxOverwrittenVersion());
        } else if (problem.code().equals(DOCUMENT_OVERWRITTEN) && problem.committedVersion() != null) {
            corrected = new Conditions(sent.deletedVersion(), problem.committedVersion());
        } else {
            return sent;
        }
        if (conditionsByWorkspaceId.size() >= MAX_WORKSPACE_COUNT) {
            conditionsByWorkspaceId.clear();
        }
        conditionsByWorkspaceId.put(workspaceId, corrected);
        return corrected;
    }
}
