package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.consensus.message.FetchLogRequest;
import com.worthwise.consensus.message.FetchLogResponse;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.consensus.message.FetchStateResponse;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.ReadRowsResponse;
import com.worthwise.consensus.microraft.Replication;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.state.DamagedState;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Answers the requests of a {@link CatchUp} or a {@code RepairSource}. Called on the replica's event loop. */
final class CopySource {
    private CopySource() {}

    static void readLog(ReplicaContext context, FetchLogRequest request, CompletableFuture<FetchLogResponse> response) {
        LogContent content = context.getContent();
        if (!content.coversPosition(request.getTarget())) {
            response.completeExceptionally(new RpcException(
                    RpcStatus.REJECTED,
                    "the log lacks entry " + request.getTarget().getIndex() + " of term "
                            + request.getTarget().getTerm() + ": " + context.describeReplica()));
            return;
        }
        long previousIndex = request.getPrevious().getIndex();
        LogPosition beforeEntries = content.findPositionBeforeEntries();
        int previousTerm = beforeEntries != null && beforeEntries.getIndex() == previousIndex
                ? beforeEntries.getTerm()
                : content.getTermAt(previousIndex);
        FetchLogResponse.Builder batch = FetchLogResponse.newBuilder().setTerm(content.getTerm());
        int targetTerm = content.getTermAt(request.getTarget().getIndex());
        // Only a receiver that applies the spilled entries has the heap for them.
        boolean spilled = previousIndex < content.getSpilledIndex();
        // A snapshot covers the target also if another entry was committed at its index.
        if (previousTerm == LogContent.UNKNOWN_TERM
                || (spilled && !request.getAppliesCommitted())
                || targetTerm != request.getTarget().getTerm()) {
            batch.setSnapshot(content.getSnapshot());
        } else if (previousTerm == request.getPrevious().getTerm()) {
            batch.setCommitted(spilled)
                    .addAllEntries(context.log()
                            .readEntries(
                                    previousIndex + 1, request.getTarget().getIndex(), Replication.MAX_BATCH_BYTES));
            if (spilled && batch.getEntriesCount() == 0) {
                batch.setSnapshot(content.getSnapshot());
            }
        }
        response.complete(batch.build());
    }

    static void readState(
            ReplicaContext context,
            ReplicaState state,
            @Nullable DamagedState damagedState,
            FetchStateRequest request,
            CompletableFuture<FetchStateResponse> response) {
        RpcException unavailable = new RpcException(
                RpcStatus.UNAVAILABLE,
                "the state is incomplete or below index " + request.getMinStateIndex() + ": "
                        + context.describeReplica());
        boolean sufficient = state.hasApplied(request.getMinStateIndex());
        DamagedState fallback = sufficient ? null : damagedState;
        if (!sufficient && fallback == null) {
            response.completeExceptionally(unavailable);
            return;
        }
        long copiedBatchCount = state.getCopiedBatchCount();
        CompletableFuture<ByteString> batch = CompletableFuture.supplyAsync(
                () -> fallback == null
                        ? state.machine.readCopyBatch(request.getCopyRequest())
                        : fallback.readCopyBatch(request.getCopyRequest()),
                context.host().environment.getBackgroundExecutor());
        Futures.handleOnLoop(
                batch,
                context.loop(),
                bytes -> {
                    LogContent content = context.getContent();
                    if (fallback != null || state.getCopiedBatchCount() == copiedBatchCount) {
                        response.complete(FetchStateResponse.newBuilder()
                                .setBatch(bytes)
                                .setDamaged(fallback != null)
                                .setTerm(content.getTerm())
                                .setCommitted(content.getPositionAt(content.getCommitIndex()))
                                .build());
                    } else {
                        response.completeExceptionally(unavailable);
                    }
                },
                failure -> handleReadFailure(failure, response));
    }

    static void readRows(
            ReplicaContext context,
            StateMachineFactory<?> factory,
            ReplicaState state,
            @Nullable DamagedState damagedState,
            ByteString query,
            CompletableFuture<ReadRowsResponse> response) {
        boolean advancing = !state.isAwaitingCopy() && !context.getContent().isEmpty();
        Collection<ByteString> commands =
                state.listUnappliedCommands(context.getContent()).values();
        // The entries after damage in the WAL can still join the log.
        long lastIndex = Math.max(
                context.getContent().getLastIndex(),
                context.log().getLostPosition().getIndex());
        CompletableFuture<ReadRowsResponse> read = CompletableFuture.supplyAsync(
                () -> {
                    ReadRowsResponse.Builder answers = ReadRowsResponse.newBuilder();
                    answers.addAnswersBuilder()
                            .setRows(factory.readRepairRows(state.database, query))
                            .setAdvancing(advancing);
                    if (damagedState != null) {
                        damagedState
                                .readRepairRows(query)
                                .ifPresent(rows -> answers.addAnswersBuilder().setRows(rows));
                    }
                    factory.describeLog(commands, lastIndex, query)
                            .ifPresent(rows -> answers.addAnswersBuilder().setRows(rows));
                    return answers.build();
                },
                context.host().environment.getBackgroundExecutor());
        Futures.handleOnLoop(read, context.loop(), response::complete, failure -> handleReadFailure(failure, response));
    }

    private static void handleReadFailure(Throwable failure, CompletableFuture<?> response) {
        response.completeExceptionally(failure);
        if (!(failure instanceof RpcException)) {
            throw failure instanceof DiskException disk ? disk : new IllegalStateException(failure);
        }
    }
}
