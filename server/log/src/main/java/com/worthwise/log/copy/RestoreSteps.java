package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.rows.WorkspaceDeletions;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataBlockOrBuilder;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.RestoreStateOrBuilder;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Applies one {@link RestoreStep}, deterministically. Loaded blocks are in version order, so the applied version follows them
 * and a state copy works during a load. Only the rows of workspaces can be ahead of it, and a later block repeats those. Each step is one write batch.
 */
public final class RestoreSteps {
    private final DatabaseReader database;
    private final KeyRange range;
    private final PositionRow.Builder position;
    private final RestoreState.Builder state;
    private final WriteBatch batch;

    /** The rows in {@link #batch}, because the blocks of consecutive increments can have the same keys. */
    private final Map<ByteString, DocumentRow> writtenDocuments = new HashMap<>();

    private final Map<ByteString, WorkspaceRow> writtenWorkspaces = new HashMap<>();

    public RestoreSteps(DatabaseReader database, KeyRange range, PositionRow position, WriteBatch batch) {
        this.database = database;
        this.range = range;
        this.position = position.toBuilder();
        this.batch = batch;
        state = position.getRestore().toBuilder();
    }

    /** Returns the {@code restore_id} of the fence of {@code workspaceKey}, or 0. */
    public static long findFenceId(RestoreStateOrBuilder state, ByteString workspaceKey) {
        for (RestoreState.WorkspaceFence fence : state.getFencesList()) {
            if (fence.getWorkspaceKey().equals(workspaceKey)) {
                return fence.getRestoreId();
            }
        }
        return 0;
    }

    /** Throws UNAVAILABLE if the workspace of {@code key} has a fence in {@code position}. */
    public static void requireNoFence(PositionRow position, ByteString key) {
        if (position.getRestore().getFencesCount() > 0
                && findFenceId(position.getRestore(), Keys.getWorkspaceKey(key)) != 0) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the workspace is being restored from a backup");
        }
    }

    public static RpcException createOverwriteRejection(ByteString workspaceKey) {
        return createRejection("workspace " + Keys.getWorkspaceId(workspaceKey)
                + " exists or was deleted: replace it with --overwrite, or restore under another ID with --as");
    }

    /**
     * Returns {@code blocks} without the rows outside {@code range}. A larger cluster divides each chain among several partitions,
     * which would otherwise all replicate the whole chain.
     */
    public static DataObject selectRows(DataObject blocks, KeyRange range) {
        DataObject.Builder selected = blocks.toBuilder();
        for (DataBlock.Builder block : selected.getBlocksBuilderList()) {
            block.setRows(selectRows(block, range).toByteString());
        }
        return selected.build();
    }

    private static CopyBatch selectRows(DataBlockOrBuilder block, KeyRange range) {
        CopyBatch rows = LogTables.parseMessage(CopyBatch.parser(), block.getRows());
        return rows.toBuilder()
                .clearWorkspaces()
                .addAllWorkspaces(rows.getWorkspacesList().stream()
                        .filter(workspace -> KeyRanges.containsKey(range, workspace.getKey()))
                        .toList())
                .clearDocuments()
                .addAllDocuments(rows.getDocumentsList().stream()
                        .filter(document -> KeyRanges.containsKey(range, document.getKey()))
                        .toList())
                .build();
    }

    /** Returns the first position of a partition that replaces a lost one, and that the backup will fill. */
    public static PositionRow awaitBackup(PositionRow position) {
        return position.toBuilder()
                .setRestore(RestoreState.newBuilder().setLoading(true).setReplacesLostPartition(true))
                .build();
    }

    /** Returns the position after {@code step}. It throws REJECTED before it has added to the batch. */
    public PositionRow applyStep(RestoreStep step) {
        boolean loading = state.getLoading() && state.getRestoreId() == step.getRestoreId();
        switch (step.getKindCase()) {
            case BEGIN_SEQUENCE -> beginLoad(step);
            case ABORT -> {
                if (loading && state.getLoadedVersion() == 0 && !state.getReplacesLostPartition()) {
                    state.clear();
                }
            }
            case LOAD -> {
                requireValid(loading, "the partition is not loading this restore point");
                loadBlocks(step.getLoad().getBlocksList());
            }
            case FINISH_VERSION -> {
                if (loading) {
                    if (state.getReplacesLostPartition()) {
                        state.clear();
                    }
                    state.setLoading(false).addAllFences(step.getFencesList());
                    position.setAppliedVersion(Math.max(position.getAppliedVersion(), step.getFinishVersion()));
                }
            }
            case FENCE_WORKSPACE -> fenceWorkspace(step);
            case RELEASE_WORKSPACE -> {
                long fenceId = findFenceId(state, step.getKey());
                requireValid(fenceId == 0 || fenceId == step.getRestoreId(), "another restore has taken the workspace");
                retainFences(key -> !key.equals(step.getKey()));
            }
            case KIND_NOT_SET -> {}
        }
        retainFences(key -> KeyRanges.containsKey(range, key));
        return position.setRestore(state).build();
    }

    private static void requireValid(boolean valid, String reason) {
        if (!valid) {
            throw createRejection(reason);
        }
    }

    private static RpcException createRejection(String reason) {
        return new RpcException(RpcStatus.REJECTED, reason);
    }

    private void beginLoad(RestoreStep step) {
        requireValid(
                position.getAppliedVersion() == state.getLoadedVersion(),
                "this cluster has been written. Restore into a new cluster");
        requireValid(
                state.getSequence() == 0
                        || (state.getSequence() == step.getBeginSequence()
                                && state.getRestoreId() == step.getRestoreId()),
                "this cluster holds another restore point or backup");
        state.setRestoreId(step.getRestoreId())
                .setSequence(step.getBeginSequence())
                .setLoading(true);
    }

    private void fenceWorkspace(RestoreStep step) {
        requireValid(!state.getLoading(), "the whole partition is being restored");
        Supplier<WorkspaceRow> workspace = () -> new PartitionReader(database).readWorkspace(step.getKey());
        if (!step.getOverwrite()
                && findFenceId(state, step.getKey()) == 0
                && workspace.get().getLatestVersion() != 0) {
            throw createOverwriteRejection(step.getKey());
        }
        requireValid(
                !step.hasExpectedDeletedVersion()
                        || step.getExpectedDeletedVersion() == WorkspaceDeletions.getPublicVersion(workspace.get()),
                "the workspace was deleted or restored while this restore took its fence, so repeat the restore");
        retainFences(key -> !key.equals(step.getKey()));
        state.addFencesBuilder().setWorkspaceKey(step.getKey()).setRestoreId(step.getRestoreId());
    }

    private void retainFences(Predicate<ByteString> keyFilter) {
        List<RestoreState.WorkspaceFence> fences = state.getFencesList().stream()
                .filter(fence -> keyFilter.test(fence.getWorkspaceKey()))
                .toList();
        state.clearFences().addAllFences(fences);
    }

    private void loadBlocks(List<DataBlock> blocks) {
        List<DataBlock> newBlocks = blocks.stream()
                .filter(block -> block.getThroughVersion() > state.getLoadedVersion())
                .toList();
        long version = position.getAppliedVersion();
        for (DataBlock block : newBlocks) {
            requireValid(
                    block.getAfterVersion() == version,
                    "a block starts after version=" + block.getAfterVersion() + ": expected " + version);
            version = block.getThroughVersion();
        }
        for (DataBlock block : newBlocks) {
            // A split can have reduced the range since the leader selected the rows.
            CopyBatch rows = selectRows(block, range);
            rows.getWorkspacesList().forEach(this::loadWorkspace);
            rows.getDocumentsList().forEach(this::loadDocument);
        }
        state.setLoadedVersion(version);
        position.setAppliedVersion(version);
    }

    /** Log times are of another clock in the backup, so every row gets that of its command. */
    private void loadWorkspace(CopyBatch.Workspace workspace) {
        long logTimeMillis = position.getLogTimeMillis();
        WorkspaceRow stored =
                writtenWorkspaces.computeIfAbsent(workspace.getKey(), new PartitionReader(database)::readWorkspace);
        WorkspaceRow.Builder row = workspace.getRow().toBuilder();
        row.setCreatedLogTimeMillis(stored.getLatestVersion() == 0 ? logTimeMillis : stored.getCreatedLogTimeMillis())
                .setOpenedLogTimeMillis(
                        row.getOpenedVersion() == stored.getOpenedVersion()
                                ? stored.getOpenedLogTimeMillis()
                                : logTimeMillis)
                .setDeletedLogTimeMillis(
                        row.getDeletedVersion() == stored.getDeletedVersion()
                                ? stored.getDeletedLogTimeMillis()
                                : logTimeMillis);
        writtenWorkspaces.put(workspace.getKey(), row.build());
        LogTables.putWorkspace(batch, workspace.getKey().toByteArray(), stored, row.build());
    }

    /** A text that is in no block was lost before the backup, and stays marked as lost. */
    private void loadDocument(CopyBatch.Document document) {
        byte[] key = document.getKey().toByteArray();
        DocumentRow stored = writtenDocuments.computeIfAbsent(
                document.getKey(), _ -> LogTables.decodeDocument(database.getValue(LogTables.ROWS, key)));
        DocumentRow row = document.getRow().toBuilder()
                .setLogTimeMillis(position.getLogTimeMillis())
                .build();
        writtenDocuments.put(document.getKey(), row);
        LogTables.putDocument(batch, key, stored, row, StoredText.fromCopy(document));
        if (StateCopy.lacksPage(document, stored) || StateCopy.lacksLiterals(document, stored)) {
            StateCopy.markTextLost(batch, document, stored);
        }
    }
}
