package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.message.CheckVersionsRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Answers version checks from memory. The log assigns a version to one document for good, so "is version V of document D
 * current?" needs no key: it is a lookup of V in the set of the live documents' versions.
 *
 * <p>The map holds only what is true of the applied state, but need not hold all of it. A check reads the rows for
 * whatever it lacks, and adds them. Thread-safe.
 */
public final class VersionMap {
    /** By the high 32 bits of the versions, which a forced recovery changes. */
    private final Map<Integer, RoaringBitmap> liveVersions = new HashMap<>();

    private final WorkspaceTable workspaces;
    private final RecentChanges recentChanges = new RecentChanges();

    /** A change of a document row. A {@code liveVersion} of 0 stands for a tombstone. */
    record DocumentUpdate(ByteString key, long replacedVersion, long liveVersion) {}

    /** {@code freeBytes} is the rest of the node's off-heap budget for version maps. */
    public VersionMap(AtomicLong freeBytes) {
        workspaces = new WorkspaceTable(freeBytes);
    }

    public synchronized long getSizeBytes() {
        return workspaces.getSizeBytes()
                + liveVersions.values().stream()
                        .mapToLong(RoaringBitmap::getLongSizeInBytes)
                        .sum();
    }

    /** Empties the map. It accepts no row until {@link #resetState}. */
    public void close() {
        resetState(Long.MAX_VALUE);
    }

    /** Empties the map, for rows that have reached {@code appliedVersion} by other means than {@link #applyUpdates}. */
    synchronized void resetState(long appliedVersion) {
        liveVersions.clear();
        workspaces.clear();
        recentChanges.resetVersions(appliedVersion);
    }

    /**
     * Applies the changes of one write batch, with the versions in ({@code previousVersion}, {@code appliedVersion}],
     * around {@code databaseWrite}. What the
     * batch makes obsolete goes first, so that a check never contradicts an earlier read of the rows.
     */
    void applyUpdates(
            long previousVersion,
            long appliedVersion,
            List<DocumentUpdate> documents,
            Map<ByteString, WorkspaceRow> workspaceRows,
            Runnable databaseWrite) {
        synchronized (this) {
            for (DocumentUpdate document : documents) {
                recentChanges.recordChange(document.key(), appliedVersion);
                removeVersion(document.replacedVersion());
            }
            workspaceRows.forEach((key, row) -> {
                recentChanges.recordChange(key, appliedVersion);
                if (row.getDeletedVersion() > previousVersion || row.getOpenedVersion() > previousVersion) {
                    workspaces.putRow(key, WorkspaceRow.getDefaultInstance());
                }
            });
        }
        databaseWrite.run();
        synchronized (this) {
            documents.forEach(document -> addVersion(document.liveVersion()));
            workspaceRows.forEach(workspaces::putRow);
        }
    }

    /** Returns true if a row of {@code key} that was read after {@code readVersion} had been applied is still current. */
    synchronized boolean isUnchangedSince(ByteString key, long readVersion) {
        return recentChanges.isUnchangedSince(key, readVersion);
    }

    /** Adds a document that was read after {@code readVersion} had been applied, unless it may have changed since. */
    synchronized void offerDocument(ByteString key, long liveVersion, long readVersion) {
        if (liveVersion <= readVersion && isUnchangedSince(key, readVersion)) {
            addVersion(liveVersion);
        }
    }

    /** Like {@link #offerDocument}. */
    synchronized void offerWorkspace(ByteString key, WorkspaceRow row, long readVersion) {
        if (row.getLatestVersion() != 0
                && row.getLatestVersion() <= readVersion
                && isUnchangedSince(key, readVersion)) {
            workspaces.putRow(key, row);
        }
    }

    synchronized @Nullable WorkspaceRow findWorkspace(ByteString key) {
        return workspaces.findRow(key);
    }

    public synchronized void removeVersion(long version) {
        getBitmap(version).remove((int) version);
    }

    /**
     * Returns the workspace's row, or null if it is not in memory. Otherwise it also copies each candidate version that is
     * current in that same state to {@code versions}.
     */
    synchronized @Nullable WorkspaceRow findVersions(CheckVersionsRequest request, long[] versions) {
        WorkspaceRow workspace = workspaces.findRow(request.getWorkspaceKey());
        if (workspace != null && request.getCandidateVersionsCount() == versions.length) {
            for (int index = 0; index < versions.length; index++) {
                long candidate = request.getCandidateVersions(index);
                versions[index] = getBitmap(candidate).contains((int) candidate) ? candidate : 0;
            }
        }
        return workspace;
    }

    private void addVersion(long version) {
        if (version != 0) {
            getBitmap(version).add((int) version);
        }
    }

    private RoaringBitmap getBitmap(long version) {
        return liveVersions.computeIfAbsent((int) (version >>> Integer.SIZE), _ -> new RoaringBitmap());
    }
}
