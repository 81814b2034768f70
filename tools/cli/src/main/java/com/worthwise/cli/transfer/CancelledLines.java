package com.worthwise.cli.transfer;

import java.util.HashMap;
import java.util.Map;

/**
 * The lines of a file that its later lines cancel, as when a workspace was deleted during an export. A deletion cancels all
 * earlier lines of its workspace. A reopening stands for its deletion too, and so cancels that line.
 */
final class CancelledLines {
    private final Map<String, Long> deletionLineNumbers = new HashMap<>();
    private final Map<String, Long> firstValidLineNumbers = new HashMap<>();

    /** Call this in ascending order of {@code lineNumber}. */
    void addWorkspaceLine(ImportRecord.OfWorkspace record, long lineNumber) {
        String workspaceId = record.workspaceId();
        if (record.deleted()) {
            deletionLineNumbers.put(workspaceId, lineNumber);
            firstValidLineNumbers.put(workspaceId, lineNumber);
        } else if (record.reopened()) {
            firstValidLineNumbers.put(workspaceId, deletionLineNumbers.getOrDefault(workspaceId, 0L) + 1);
        }
    }

    boolean isCancelled(String workspaceId, long lineNumber) {
        return lineNumber < firstValidLineNumbers.getOrDefault(workspaceId, 0L);
    }
}
