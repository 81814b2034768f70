package com.worthwise.log.versionmap;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.protocol.message.CheckVersionsRequest;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.runtime.disk.DatabaseReader;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers one version check from one state: from the {@link VersionMap}, and from the rows for what that lacks. */
public final class VersionCheck {
    /** Bounds the memory of a check, because a row can have hundreds of KiB. */
    private static final int MAX_READ_ROW_COUNT = 16;

    private final CheckVersionsRequest request;
    private final VersionMap versionMap;
    /** The live version of each document, or 0 while it is unknown. */
    private final long[] versions;

    private @Nullable WorkspaceRow workspace;

    public VersionCheck(CheckVersionsRequest request, VersionMap versionMap) {
        this.request = request;
        this.versionMap = versionMap;
        versions = new long[request.getDocumentKeysCount()];
        workspace = versionMap.findVersions(request, versions);
    }

    public boolean isAnsweredFromMemory() {
        for (long version : versions) {
            if (version == 0) {
                return false;
            }
        }
        return workspace != null;
    }

    /**
     * Reads the unknown rows from {@code database}, which includes {@code appliedVersion}. Returns false, with everything
     * unknown again, if the workspace changed meanwhile.
     */
    public boolean readRows(DatabaseReader database, long appliedVersion) {
        ByteString workspaceKey = request.getWorkspaceKey();
        WorkspaceRow before = workspace != null ? workspace : new PartitionReader(database).readWorkspace(workspaceKey);
        IntStream.range(0, versions.length)
                .filter(index -> versions[index] == 0)
                .boxed()
                .gather(Gatherers.windowFixed(MAX_READ_ROW_COUNT))
                .forEach(indexes -> readVersions(database, indexes, appliedVersion));
        // Every change of a document raises its workspace's latest version, so equal versions enclose a single state.
        if (new PartitionReader(database).readWorkspace(workspaceKey).getLatestVersion() != before.getLatestVersion()) {
            workspace = null;
            Arrays.fill(versions, 0);
            return false;
        }
        versionMap.offerWorkspace(workspaceKey, before, appliedVersion, true);
        workspace = before;
        return true;
    }

    public CheckVersionsResponse.Builder createResponse() {
        WorkspaceRow row = Objects.requireNonNull(workspace);
        CheckVersionsResponse.Builder response = CheckVersionsResponse.newBuilder()
                .setWorkspace(Changes.createWorkspaceState(row))
                .setMinChangeLogTimeMillis(row.getCreatedLogTimeMillis());
        for (long version : versions) {
            response.addVersions(version > row.getDeletedVersion() ? version : 0);
        }
        return response;
    }

    private void readVersions(DatabaseReader database, List<Integer> indexes, long appliedVersion) {
        List<byte[]> keys = indexes.stream()
                .map(index -> request.getDocumentKeys(index).toByteArray())
                .toList();
        Iterator<byte @Nullable []> values =
                database.getValues(LogTables.ROWS, keys).iterator();
        for (int index : indexes) {
            byte[] value = values.next();
            versions[index] = value == null ? 0 : LogTables.decodeLong(value);
            versionMap.offerDocument(request.getDocumentKeys(index), versions[index], appliedVersion);
        }
    }
}
