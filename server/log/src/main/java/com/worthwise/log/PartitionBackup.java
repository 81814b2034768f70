package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.worthwise.log.copy.BackupDocuments;
import com.worthwise.log.copy.BackupSnapshot;
import com.worthwise.log.copy.JournalExport;
import com.worthwise.log.copy.RestoreSteps;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.repair.TextRepair;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.DamagedTextException;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.state.PartitionState;
import com.worthwise.log.write.LeaderWriter;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupJournal;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.FencedWriteRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.RestoreState;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The backup's and the restores' access to one replica of a partition, while it leads. Thread-safe. */
final class PartitionBackup implements BackupReplica {
    private static final Duration SNAPSHOT_RELEASE_INTERVAL = Duration.ofSeconds(2);

    private final PartitionReplica replica;
    private final Database database;
    private final PartitionState state;
    private final TextRepair textRepair;
    private final Executor readExecutor;
    private final NodeEnvironment environment;
    private final BackupJournal journal;
    private final List<BackupSnapshot> openSnapshots = new CopyOnWriteArrayList<>();

    PartitionBackup(
            PartitionReplica replica,
            Database database,
            PartitionState state,
            TextRepair textRepair,
            LogContext context) {
        this.replica = replica;
        this.database = database;
        this.state = state;
        this.textRepair = textRepair;
        readExecutor = context.getBacklogExecutor();
        environment = context.getEnvironment();
        journal = context.getBackupJournals().createJournal();
    }

    /** Call it before the database has the rows of {@code outcomes}, so that the journal is never behind a snapshot. */
    void recordOutcomes(WriteOutcomes outcomes) {
        journal.appendRecord(outcomes.getPreviousVersion(), outcomes.getLastVersion(), outcomes);
    }

    void stopJournal() {
        journal.stopRecording();
    }

    void expireJournal() {
        journal.expireRecords();
    }

    void close() {
        journal.close();
    }

    /** Returns {@code erasure}, which waits for every snapshot. Until it ends, the exports continue from new snapshots. */
    <T> CompletableFuture<T> releaseSnapshotsUntil(CompletableFuture<T> erasure) {
        environment.getTimer().schedule(SNAPSHOT_RELEASE_INTERVAL, () -> {
            if (!erasure.isDone()) {
                openSnapshots.forEach(
                        snapshot -> environment.getBackgroundExecutor().execute(snapshot::releaseSnapshot));
                releaseSnapshotsUntil(erasure);
            }
        });
        return erasure;
    }

    @Override
    public CompletableFuture<?> prepareExport() {
        return replica.getGroup().awaitReadBarrier();
    }

    @Override
    public Optional<BlockReader> openExport(@Nullable ObjectChain previous) {
        if (previous != null) {
            journal.releaseRecords(previous.getVersion());
        }
        return openChanges(previous);
    }

    @Override
    public Optional<BlockReader> openCatchUp(ObjectChain base) {
        return openChanges(base);
    }

    private Optional<BlockReader> openChanges(@Nullable ObjectChain previous) {
        journal.startRecording();
        return BackupSnapshot.openSnapshot(database, previous).map(snapshot -> {
            ObjectChain chain = snapshot.describeChain();
            Optional<BackupJournal.Reader> records =
                    previous == null ? Optional.empty() : journal.openReader(previous.getVersion(), chain.getVersion());
            if (records.isEmpty()) {
                return new RepairingReader(snapshot);
            }
            snapshot.close();
            return new JournalExport(records.get(), chain);
        });
    }

    @Override
    public long prepareLoad(BackupJob.Load load) {
        AppliedState applied = state.getApplied();
        if (!KeyRanges.containsRange(
                load.getChain().getRange(), applied.partition().getRange())) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "partitionId=" + applied.partition().getPartitionId()
                            + " would combine two partitions of the backup");
        }
        return applied.position().getRestore().getLoadedVersion();
    }

    @Override
    public CompletableFuture<?> loadBlocks(BackupJob.Load load, DataObject blocks) {
        KeyRange range = replica.getPartition().getRange();
        return proposeStep(RestoreStep.newBuilder()
                .setRestoreId(load.getRestoreId())
                .setKey(range.getStartKey())
                .setLoad(RestoreSteps.selectRows(blocks, range))
                .build());
    }

    CompletableFuture<RestoreStepResponse> applyStep(RestoreStep step) {
        if (replica.getPartition().getEpoch() == 0) {
            state.getApplied().requireReadable();
        }
        CompletableFuture<?> applied = step.getKindCase() == RestoreStep.KindCase.KIND_NOT_SET
                ? replica.getGroup().awaitReadBarrier()
                : proposeStep(step);
        return applied.thenApplyAsync(_ -> createResponse(step.getKey()), readExecutor);
    }

    /** Submits the operations of a client. Those of a fenced workspace get WORKSPACE_RESTORING. */
    CompletableFuture<WriteResponse> submitUnfencedWrite(WriteRequest request) {
        LeaderWriter writer = replica.getWriter();
        RestoreState restore = state.getApplied().position().getRestore();
        if (restore.getFencesCount() == 0) {
            return writer.submitWrite(request);
        }
        // After a split the parent can still list a fence of the child, and must redirect instead.
        KeyRange range = replica.getPartition().getRange();
        Predicate<WriteOperation> isFenced = operation -> KeyRanges.containsKey(range, operation.getKey())
                && RestoreSteps.findFenceId(restore, Keys.getWorkspaceKey(operation.getKey())) != 0;
        List<WriteOperation> admitted =
                request.getOperationsList().stream().filter(isFenced.negate()).toList();
        CompletableFuture<WriteResponse> written = admitted.isEmpty()
                ? CompletableFuture.completedFuture(WriteResponse.getDefaultInstance())
                : writer.submitWrite(request.toBuilder()
                        .clearOperations()
                        .addAllOperations(admitted)
                        .build());
        return written.thenApply(response -> {
            Iterator<WriteResult> results = response.getResultsList().iterator();
            WriteResponse.Builder merged = response.toBuilder().clearResults();
            for (WriteOperation operation : request.getOperationsList()) {
                merged.addResults(
                        isFenced.test(operation)
                                ? WriteResult.newBuilder()
                                        .setOutcome(WriteResult.Outcome.WORKSPACE_RESTORING)
                                        .build()
                                : results.next());
            }
            return merged.build();
        });
    }

    CompletableFuture<WriteResponse> submitFencedWrite(FencedWriteRequest request) {
        LeaderWriter writer = replica.getWriter();
        ByteString workspaceKey =
                Keys.getWorkspaceKey(request.getWrite().getOperations(0).getKey());
        return replica.getGroup().awaitReadBarrier().thenCompose(_ -> {
            AppliedState applied = state.getApplied();
            applied.requireKey(workspaceKey);
            if (RestoreSteps.findFenceId(applied.position().getRestore(), workspaceKey) != request.getRestoreId()) {
                throw new RpcException(
                        RpcStatus.REJECTED, "the restore was cancelled, or another one has taken the workspace");
            }
            return writer.submitWrite(request.getWrite());
        });
    }

    private CompletableFuture<?> proposeStep(RestoreStep step) {
        LeaderWriter writer = replica.getWriter();
        CompletableFuture<Object> proposal = new CompletableFuture<>();
        replica.getGroup()
                .getEventLoop()
                .execute(() -> Futures.forwardOutcome(writer.proposeRestoreStep(step), proposal));
        return proposal.thenAccept(result -> {
            if (result instanceof RpcException refusal) {
                throw refusal;
            }
        });
    }

    private RestoreStepResponse createResponse(ByteString key) {
        RestoreStepResponse.Builder response = RestoreStepResponse.newBuilder();
        if (key.equals(Keys.findWorkspaceKey(key))) {
            response.setWorkspace(BackupDocuments.describeWorkspace(
                    LogTables.parseMessage(WorkspaceRow.parser(), state.readStoredRow(key))));
        }
        AppliedState applied = state.getApplied();
        applied.requireKey(key);
        return response.setState(applied.position().getRestore())
                .setAppliedVersion(applied.getAppliedVersion())
                .setPartition(applied.partition())
                .build();
    }

    /** Starts the repair of the damage that fails an export, so that a later export succeeds. */
    private final class RepairingReader implements BlockReader {
        private final BackupSnapshot snapshot;

        RepairingReader(BackupSnapshot snapshot) {
            this.snapshot = snapshot;
            openSnapshots.add(snapshot);
        }

        @Override
        public @Nullable DataBlock readBlock() {
            try {
                return snapshot.readBlock();
            } catch (DamagedTextException e) {
                textRepair.repairText(e.getDocumentKey());
                throw new RpcException(RpcStatus.UNAVAILABLE, "a damaged text is being repaired");
            } catch (DiskException e) {
                replica.getGroup().reportDiskFailure(e);
                throw e;
            }
        }

        @Override
        public ObjectChain describeChain() {
            return snapshot.describeChain();
        }

        @Override
        public void close() {
            openSnapshots.remove(snapshot);
            snapshot.close();
        }
    }
}
