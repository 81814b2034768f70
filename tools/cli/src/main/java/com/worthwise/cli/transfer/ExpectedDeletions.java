package com.worthwise.cli.transfer;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The {@code if_deleted_version} of each workspace of an import. The first acknowledged restore pins it. Thread-safe. */
final class ExpectedDeletions {
    private final Map<String, Long> versionsByWorkspaceId = new HashMap<>();
    private final Set<String> pinnedIds = new HashSet<>();

    synchronized long getVersion(String workspaceId) {
        return versionsByWorkspaceId.getOrDefault(workspaceId, 0L);
    }

    /** Returns false if the deletion at {@code storedVersion} has removed documents of this import. */
    synchronized boolean tryCorrectVersion(String workspaceId, long sentVersion, long storedVersion) {
        if (getVersion(workspaceId) == sentVersion && !pinnedIds.contains(workspaceId)) {
            versionsByWorkspaceId.put(workspaceId, storedVersion);
        }
        return getVersion(workspaceId) != sentVersion;
    }

    /** Returns false if a concurrent request has found a deletion after {@code acknowledgedVersion}. */
    synchronized boolean tryPinVersion(String workspaceId, long acknowledgedVersion) {
        pinnedIds.add(workspaceId);
        return getVersion(workspaceId) == acknowledgedVersion;
    }

    /** Accepts a deletion that the input itself requests. */
    synchronized void unpinVersion(String workspaceId) {
        pinnedIds.remove(workspaceId);
    }
}
