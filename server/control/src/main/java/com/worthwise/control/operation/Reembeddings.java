package com.worthwise.control.operation;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.ReembeddingProgress;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Admits requests for reembeddings, so that one runs at a time, and removes the backfills that no operation needs. */
public final class Reembeddings {
    private final ClusterObserver cluster;
    private final Collection<Operation> operations;
    private final BackfillChanges changes;

    /** {@code operations} is a view of the leader's operations, in the order in which they started. */
    Reembeddings(ClusterObserver cluster, Collection<Operation> operations) {
        this.cluster = cluster;
        this.operations = operations;
        changes = new BackfillChanges(cluster);
    }

    Operation createOperation(OperationRecord record) {
        return new ReembeddingOperation(cluster, record, changes);
    }

    /**
     * If the running operation does what {@code request} asks for, gives it the request's rate limit and completes with its ID.
     * Otherwise returns null.
     */
    @Nullable
    CompletableFuture<String> joinRunningOperation(StartOperationRequest.Reembedding request) {
        ReembeddingOperation running = findRunningOperation();
        if (running == null) {
            return null;
        }
        StartOperationRequest.Reembedding current = running.getRequest();
        boolean same = request.getCancel()
                ? current.getCancel()
                : current.getEmbedder().equals(request.getEmbedder())
                        && current.getRangesList().equals(request.getRangesList());
        if (!same) {
            return null;
        }
        running.record
                .getReembeddingBuilder()
                .getRequestBuilder()
                .setMaxChunksPerSecond(request.getMaxChunksPerSecond());
        return cluster.context()
                .proposeCommand(ControllerCommand.newBuilder().setUpdatedOperation(running.record))
                .thenApply(_ -> running.record.getStatus().getOperationId());
    }

    /** Returns the record of the operation that {@code request} starts, or throws REJECTED. */
    ReembeddingProgress validateRequest(StartOperationRequest.Reembedding request) {
        ReembeddingOperation running = findRunningOperation();
        if (request.getCancel()) {
            if (running == null) {
                throw new RpcException(RpcStatus.REJECTED, "no reembedding is running");
            }
            // Nothing may prevent a cancellation. The operation waits for settings or disk space that it lacks.
            String previous = running.record.getReembedding().getPreviousEmbedder();
            return ReembeddingProgress.newBuilder()
                    .setRequest(request.toBuilder().setEmbedder(previous))
                    .setPreviousEmbedder(previous)
                    .build();
        }
        // A cancellation can be replaced, because it cannot finish if the previous embedder has failed for good.
        if (running != null && !running.getRequest().getCancel()) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "operation " + running.record.getStatus().getOperationId() + " is reembedding with embedder "
                            + EmbedderNames.formatName(running.getRequest().getEmbedder())
                            + ": wait for it, or cancel it");
        }
        if (!cluster.registry().isLivenessKnown()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "some nodes have not reported to the new leader yet");
        }
        ReembeddingChecks checks = new ReembeddingChecks(cluster, request);
        String problem = checks.findSettingProblem();
        problem = problem != null ? problem : checks.findDiskProblem();
        if (problem != null) {
            throw new RpcException(RpcStatus.REJECTED, problem);
        }
        // During a cancellation, some partitions still have the abandoned embedder.
        String previous = running != null
                ? running.record.getReembedding().getPreviousEmbedder()
                : checks.listUnswitchedPartitions().stream()
                        .map(ShardTables::getEmbedder)
                        .findFirst()
                        .orElse(request.getEmbedder());
        return ReembeddingProgress.newBuilder()
                .setRequest(request)
                .setPreviousEmbedder(previous)
                .build();
    }

    /** Fails the operations that a later one has replaced, and drops each backfill that the running one does not need. */
    void endObsoleteWork() {
        ReembeddingOperation running = findRunningOperation();
        for (Operation operation : operations) {
            if (running != null && operation instanceof ReembeddingOperation && !operation.equals(running)) {
                operation.finishOperation(
                        OperationStatus.State.FAILED,
                        (running.getRequest().getCancel() ? "cancelled" : "replaced") + " by operation "
                                + running.record.getStatus().getOperationId());
            }
        }
        for (TrackedPartition partition : cluster.partitions().getPartitions()) {
            PartitionDescriptor descriptor = partition.descriptor;
            if (descriptor != null
                    && descriptor.getBackfillShardsCount() > 0
                    && (running == null
                            || !descriptor
                                    .getBackfillShards(0)
                                    .getEmbedder()
                                    .equals(running.getRequest().getEmbedder()))) {
                changes.startChange(descriptor, shards -> shards.dropBackfill(descriptor));
            }
        }
    }

    public void paceBackfill(HeartbeatRequest heartbeat, HeartbeatResponse.Builder response) {
        ReembeddingOperation running = findRunningOperation();
        if (running != null) {
            running.paceBackfill(heartbeat, response);
        }
    }

    private @Nullable ReembeddingOperation findRunningOperation() {
        ReembeddingOperation latest = null;
        for (Operation operation : operations) {
            if (operation instanceof ReembeddingOperation reembedding) {
                latest = reembedding;
            }
        }
        return latest != null && latest.isRunning() ? latest : null;
    }
}
