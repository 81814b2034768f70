package com.worthwise.backup.job;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.bucket.ObjectPipeline;
import com.worthwise.backup.task.Tasks;
import com.worthwise.log.copy.BackupDocuments;
import com.worthwise.log.copy.RestoreSteps;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupJobStatus;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.RestoreStep;
import com.worthwise.protocol.message.WorkspaceState;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.protocol.message.WriteResult;
import com.worthwise.routing.PartitionRouter;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.node.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/**
 * Writes the documents and tombstones of one workspace of a chain into a fenced workspace, as overwriting restores. Those are
 * idempotent, and the fence admits no other writer, so a write with an unknown outcome is sent again.
 */
final class WorkspaceReplay implements ErasureTarget {
    private static final int MAX_OPERATION_COUNT = 256;
    private static final int MAX_REQUEST_BYTES = 1 << 20;
    private static final int WRITE_CONCURRENCY = 4;
    private static final int MAX_ATTEMPT_COUNT = 20;
    private static final Duration FENCE_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration REFUSAL_DELAY = Duration.ofMillis(100);
    private static final Set<WriteResult.Outcome> RETRYABLE_OUTCOMES = EnumSet.of(
            WriteResult.Outcome.BACKLOG_FULL,
            WriteResult.Outcome.MOVED,
            WriteResult.Outcome.STORE_LAGGING,
            WriteResult.Outcome.DEFERRED);

    private final PartitionRouter router;
    private final Bucket bucket;
    private final BackupJob.Load request;
    private final LongConsumer progress;
    private final ByteString workspaceKey;
    private final WorkspaceScan scan;

    WorkspaceReplay(NodeContext node, Bucket bucket, BackupJob.Load request, LongConsumer progress) {
        this.bucket = bucket;
        this.request = request;
        this.progress = progress;
        router = node.router();
        workspaceKey = request.getChain().getRange().getStartKey();
        scan = new WorkspaceScan(
                node.environment().getDisk(),
                bucket.tasks().generateId(),
                request.getChain().getRange());
    }

    @Override
    public String getName() {
        return "the restore of workspace " + Keys.getWorkspaceId(request.getTargetWorkspaceKey());
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return request.getRestoreId() != 0
                && (KeyRanges.isOverlapping(range, request.getChain().getRange())
                        || KeyRanges.containsKey(range, request.getTargetWorkspaceKey()));
    }

    /** While the restore has its fence, the scan has only rows that the workspace gets. Afterwards the job can still wait for the bucket. */
    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        ByteString targetKey = request.getTargetWorkspaceKey();
        return router.resolveRoute(targetKey)
                .thenCompose(route -> route.getClient()
                        .callLeader(
                                BackupMethods.APPLY_RESTORE_STEP,
                                RestoreStep.newBuilder()
                                        .setPartitionId(route.getPartitionId())
                                        .setKey(targetKey)
                                        .build(),
                                FENCE_TIMEOUT,
                                FENCE_TIMEOUT))
                .thenAcceptAsync(
                        partition -> {
                            if (RestoreSteps.findFenceId(partition.getState(), targetKey) != request.getRestoreId()) {
                                scan.close();
                            }
                        },
                        bucket.executor());
    }

    /**
     * Returns the document counts. It fails as REJECTED unless the workspace is live at the end of the chain.
     *
     * @param openReplays has this replay until its scan is deleted
     */
    CompletableFuture<BackupJobStatus> replayWorkspace(List<ErasureTarget> openReplays) {
        openReplays.add(this);
        return Chains.listDataObjects(bucket, request.getChain().getObjectsList(), _ -> true)
                .thenCompose(objects -> ObjectPipeline.consumeObjects(
                        bucket,
                        objects.reversed(),
                        progress,
                        object -> bucket.runOnExecutor(() -> createBatches(object))
                                .thenCompose(batches ->
                                        bucket.tasks().runForEach(batches, WRITE_CONCURRENCY, this::writeBatch))))
                .whenComplete((_, _) -> bucket.executor().execute(() -> {
                    scan.close();
                    openReplays.remove(this);
                }))
                .thenApply(_ -> {
                    WorkspaceState state = BackupDocuments.describeWorkspace(scan.getWorkspace());
                    if (state.getLatestVersion() == 0 || state.getDeleted()) {
                        throw Tasks.createRejection("workspace " + Keys.getWorkspaceId(workspaceKey)
                                + (state.getDeleted()
                                        ? " is deleted at this restore point: choose an earlier time"
                                        : " does not exist at this restore point"));
                    }
                    return BackupJobStatus.newBuilder()
                            .setDocumentCount(scan.getLiveDocumentCount())
                            .setLostDocumentCount(scan.getLostDocumentCount())
                            .build();
                });
    }

    private List<List<WriteOperation>> createBatches(DataObject object) {
        List<List<WriteOperation>> batches = new ArrayList<>();
        long batchBytes = 0;
        for (DataBlock block : object.getBlocksList().reversed()) {
            CopyBatch rows = LogTables.parseMessage(CopyBatch.parser(), block.getRows());
            if (request.getRestoreId() == 0) {
                scan.scanWorkspaceRow(rows);
                continue;
            }
            for (CopyBatch.Document document : scan.scanBatch(rows)) {
                if (batches.isEmpty()
                        || batches.getLast().size() == MAX_OPERATION_COUNT
                        || batchBytes >= MAX_REQUEST_BYTES) {
                    batches.add(new ArrayList<>());
                    batchBytes = 0;
                }
                WriteOperation operation = BackupDocuments.createRestoreOperation(
                        document,
                        request.getTargetWorkspaceKey().concat(document.getKey().substring(workspaceKey.size())));
                batches.getLast().add(operation);
                batchBytes += operation.getSerializedSize();
            }
        }
        return batches;
    }

    /** Sends {@code operations}, and removes those that are applied, until none is left. */
    private CompletableFuture<Boolean> writeBatch(List<WriteOperation> operations) {
        Tasks tasks = bucket.tasks();
        return tasks.repeatStep(() -> tasks.<WriteResponse>retryStep(
                        MAX_ATTEMPT_COUNT,
                        () -> FencedWrites.sendOperations(tasks, router, request.getRestoreId(), operations))
                .thenCompose(response -> {
                    for (int index = operations.size() - 1; index >= 0; index--) {
                        WriteResult.Outcome outcome = response.getResults(index).getOutcome();
                        if (outcome == WriteResult.Outcome.APPLIED) {
                            operations.remove(index);
                        } else if (!RETRYABLE_OUTCOMES.contains(outcome)) {
                            throw Tasks.createRejection("the log refused document "
                                    + Keys.getDocumentId(operations.get(index).getKey()) + ": " + outcome);
                        }
                    }
                    return operations.isEmpty()
                            ? CompletableFuture.completedFuture(false)
                            : tasks.waitFor(REFUSAL_DELAY);
                }));
    }
}
