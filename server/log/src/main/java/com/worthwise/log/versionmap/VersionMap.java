package com.worthwise.log.versionmap;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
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
    private final WorkspaceTable workspaces;
    private final RecentChanges recentChanges = new RecentChanges();
    private VersionSet liveVersions = new VersionSet();
    private long resetCount;

    /** True once the live versions were read from their stored form or from all rows, or if the replica began empty. */
    private boolean loaded;

    /** The size of the deltas since the last pass of the {@code VersionMapWriter} began. It is huge if there is no stored base. */
    private long deltaBytes;

    /** A change of a document row. A {@code liveVersion} of 0 stands for a tombstone. */
    public record DocumentUpdate(ByteString key, long replacedVersion, long liveVersion) {}

    public VersionMap(WorkspaceBudget budget) {
        workspaces = new WorkspaceTable(budget);
    }

    public synchronized long getSizeBytes() {
        return workspaces.getSizeBytes() + liveVersions.getSizeBytes();
    }

    /** Returns false if a {@code VersionMapLoader} has to scan the rows. */
    public synchronized boolean isLoaded() {
        return loaded;
    }

    /** Empties the map. It accepts no row until {@link #resetState}. */
    public void close() {
        resetState(Long.MAX_VALUE);
    }

    /** Empties the map, for rows that have reached {@code appliedVersion} by other means than {@link #applyUpdates}. */
    public synchronized void resetState(long appliedVersion) {
        liveVersions = new VersionSet();
        resetCount++;
        loaded = false;
        deltaBytes = Long.MAX_VALUE / 2;
        workspaces.clear();
        recentChanges.resetVersions(appliedVersion);
    }

    /** Replaces the contents by the stored live versions of {@code database}, if it has those of its {@code appliedVersion}. */
    public void loadStoredVersions(DatabaseReader database, long appliedVersion) {
        StoredVersions.Contents stored = StoredVersions.readContents(database, appliedVersion);
        synchronized (this) {
            resetState(appliedVersion);
            loaded = appliedVersion == 0;
            if (stored != null) {
                liveVersions = stored.liveVersions();
                deltaBytes = stored.deltaBytes();
                loaded = true;
            }
        }
    }

    public synchronized long getResetCount() {
        return resetCount;
    }

    /** Records the end of a scan of all rows that began at {@code scanResetCount}. */
    public synchronized void markLoaded(long scanResetCount) {
        loaded |= scanResetCount == resetCount;
    }

    /** Returns true if the live versions should be stored now. The deltas are then counted from 0 again. */
    public synchronized boolean tryStartWrite(long minDeltaBytes) {
        boolean due = loaded && deltaBytes >= minDeltaBytes && deltaBytes >= liveVersions.getSizeBytes() / 2;
        deltaBytes = due ? 0 : deltaBytes;
        return due;
    }

    public synchronized long findNextVersion(long minVersion) {
        return liveVersions.findNextVersion(minVersion);
    }

    public synchronized RoaringBitmap copySegment(long firstVersion) {
        return liveVersions.copySegment(firstVersion, StoredVersions.SEGMENT_VERSION_COUNT);
    }

    /**
     * Applies the changes of one write batch, with the versions in ({@code previousVersion}, {@code appliedVersion}],
     * around {@code databaseWrite}, and adds their delta to {@code batch}. What the
     * batch makes obsolete goes first, so that a check never contradicts an earlier read of the rows.
     */
    public void applyUpdates(
            long previousVersion,
            long appliedVersion,
            List<DocumentUpdate> documents,
            Map<ByteString, WorkspaceRow> workspaceRows,
            WriteBatch batch,
            Consumer<WriteBatch> databaseWrite) {
        synchronized (this) {
            deltaBytes += StoredVersions.putDelta(batch, previousVersion, appliedVersion, documents);
            for (DocumentUpdate document : documents) {
                recentChanges.recordChange(document.key(), appliedVersion);
                liveVersions.removeVersion(document.replacedVersion());
            }
            workspaceRows.forEach((key, row) -> {
                recentChanges.recordChange(key, appliedVersion);
                if (row.getDeletedVersion() > previousVersion || row.getOpenedVersion() > previousVersion) {
                    workspaces.putRow(key, WorkspaceRow.getDefaultInstance(), false);
                }
            });
        }
        databaseWrite.accept(batch);
        synchronized (this) {
            documents.forEach(document -> liveVersions.addVersion(document.liveVersion()));
            workspaceRows.forEach((key, row) -> workspaces.putRow(key, row, true));
        }
    }

    /** Returns true if a row of {@code key} that was read after {@code readVersion} had been applied is still current. */
    public synchronized boolean isUnchangedSince(ByteString key, long readVersion) {
        return recentChanges.isUnchangedSince(key, readVersion);
    }

    /** Adds a document that was read after {@code readVersion} had been applied, unless it may have changed since. */
    public synchronized void offerDocument(ByteString key, long liveVersion, long readVersion) {
        if (liveVersion <= readVersion && isUnchangedSince(key, readVersion)) {
            liveVersions.addVersion(liveVersion);
        }
    }

    /** Like {@link #offerDocument}. Only a row that a request needed {@code evicts} others. */
    public synchronized void offerWorkspace(ByteString key, WorkspaceRow row, long readVersion, boolean evicts) {
        if (row.getLatestVersion() != 0
                && row.getLatestVersion() <= readVersion
                && isUnchangedSince(key, readVersion)) {
            workspaces.putRow(key, row, evicts);
        }
    }

    public synchronized @Nullable WorkspaceRow findWorkspace(ByteString key) {
        return workspaces.findRow(key);
    }

    /** Removes the version of a purged row. It has no delta, so the stored set keeps it until the next pass. */
    public synchronized void removeVersion(long version) {
        deltaBytes += Character.BYTES;
        liveVersions.removeVersion(version);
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
                // The stored set can still have a version that was purged after a deletion of its workspace.
                boolean live = candidate > workspace.getDeletedVersion() && liveVersions.containsVersion(candidate);
                versions[index] = live ? candidate : 0;
            }
        }
        return workspace;
    }
}
