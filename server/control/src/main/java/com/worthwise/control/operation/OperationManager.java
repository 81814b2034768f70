package com.worthwise.control.operation;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.SplitProgress;
import com.worthwise.control.message.SweepProgress;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.planner.ClusterView.PendingSplit;
import com.worthwise.control.planner.Step;
import com.worthwise.control.planner.StepTarget;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ErasureRequest;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Starts operations, and runs those that the durable state lists as running. */
public final class OperationManager {
    private static final int MAX_REQUESTED_OPERATIONS = 256;
    private static final int MAX_OPERATION_ID_LENGTH = 128;

    private final ClusterObserver cluster;
    private final LeaderContext context;
    /** In the order in which they started. */
    private final Map<String, Operation> operations = new LinkedHashMap<>();

    /** The final statuses of this term that have more than their durable record. */
    private final Map<String, OperationStatus> fullStatuses = new HashMap<>();

    private final SplitBackoff splitBackoff;
    private final ErasureRequests erasureRequests;
    private final RemovedNodes removedNodes;
    private final Reembeddings reembeddings;
    private final Set<String> startingDrainAddresses = new HashSet<>();
    private int startingCount;
    private long scannedIndex = -1;

    public OperationManager(ClusterObserver cluster) {
        this.cluster = cluster;
        context = cluster.context();
        splitBackoff = new SplitBackoff(context);
        erasureRequests = new ErasureRequests(context.state);
        removedNodes = new RemovedNodes(cluster);
        reembeddings = new Reembeddings(cluster, operations.values());
        adoptOperations();
    }

    /** Returns once the operation is durable. Throws REJECTED if it cannot start. */
    public CompletableFuture<OperationStatus> startRequestedOperation(StartOperationRequest request) {
        String operationId = request.getOperationId();
        if (operationId.isEmpty() || operationId.length() > MAX_OPERATION_ID_LENGTH) {
            throw createRejection("operation_id has " + operationId.length() + " characters: expected 1 to "
                    + MAX_OPERATION_ID_LENGTH);
        }
        if (context.state.findOperation(operationId) != null) {
            return CompletableFuture.completedFuture(getStatus(operationId));
        }
        if (startingCount
                        + operations.values().stream()
                                .filter(operation -> !operation.record.getAutomatic())
                                .count()
                >= MAX_REQUESTED_OPERATIONS) {
            throw new RpcException(RpcStatus.OVERLOADED, MAX_REQUESTED_OPERATIONS + " operations are running already");
        }
        CompletableFuture<String> joined =
                request.hasReembedding() ? reembeddings.joinRunningOperation(request.getReembedding()) : null;
        if (joined != null) {
            return joined.thenApply(this::getStatus);
        }
        OperationRecord.Builder record = createRecord(request);
        record.getStatusBuilder().setOperationId(operationId);
        String drainedAddress = record.getDrainedAddress();
        startingCount++;
        startingDrainAddresses.add(drainedAddress);
        return startOperation(record).whenComplete((_, _) -> {
            startingCount--;
            startingDrainAddresses.remove(drainedAddress);
        });
    }

    public CompletableFuture<OperationStatus> startAutomaticSplit(Step.StartSplit step) {
        KeyRange range = step.workspaceKey().isEmpty() ? step.range() : Keys.getPrefixRange(step.workspaceKey());
        OperationRecord.Builder record = createRecord("split", step.reason())
                .setAutomatic(true)
                .setSplit(SplitProgress.newBuilder()
                        .setStore(step.store())
                        .setRange(range)
                        .setWorkspaceKey(step.workspaceKey())
                        .setPartCount(step.partCount())
                        .setWorkShare((float) step.workShare()));
        record.getStatusBuilder().setOperationId("split-" + context.createRandomId());
        return startOperation(record);
    }

    /** Throws REJECTED if the operation is unknown. */
    public OperationStatus getStatus(String operationId) {
        OperationRecord record = context.state.findOperation(operationId);
        if (record == null) {
            throw createRejection("operation " + operationId + " is unknown, or finished too long ago");
        }
        Operation operation = operations.get(operationId);
        if (operation == null) {
            return fullStatuses.getOrDefault(operationId, record.getStatus());
        }
        if (ControllerState.isRunning(record)) {
            return operation.getRunningStatus();
        }
        return operation.isRunning() ? record.getStatus() : operation.record.getStatus();
    }

    public List<OperationStatus> listRunningStatuses() {
        return Stream.concat(
                        operations.keySet().stream()
                                .filter(operationId -> context.state.findOperation(operationId) != null)
                                .map(this::getStatus),
                        context.state.getOperations().stream()
                                .filter(OperationRecord::hasRestore)
                                .map(OperationRecord::getStatus))
                .filter(status -> status.getState() == OperationStatus.State.RUNNING)
                .toList();
    }

    /** Returns the {@code count} operations that finished last, the latest first. */
    public List<OperationStatus> listFinishedStatuses(int count) {
        return context.state.getOperations().stream()
                .filter(record -> !ControllerState.isRunning(record))
                .sorted(Comparator.comparingLong(OperationRecord::getUpdateIndex)
                        .reversed())
                .limit(count)
                .map(OperationRecord::getStatus)
                .toList();
    }

    public void advanceOperations() {
        adoptOperations();
        removeFinishedOperations();
        reembeddings.endObsoleteWork();
        Set<List<Object>> splitWorkspaces = new HashSet<>();
        for (Operation operation : operations.values()) {
            SplitProgress split = operation.record.getSplit();
            // Two requests for the same workspace would otherwise choose the same key.
            if (split.getWorkspaceKey().isEmpty()
                    || splitWorkspaces.add(List.of(split.getStoreValue(), split.getWorkspaceKey()))) {
                operation.runRound();
            }
        }
        context.metrics.runningOperationCount.set(operations.size());
    }

    public Reembeddings getReembeddings() {
        return reembeddings;
    }

    public Set<String> listDrainingAddresses() {
        Set<String> addresses = new HashSet<>(startingDrainAddresses);
        for (Operation operation : operations.values()) {
            if (operation instanceof DrainOperation && ControllerState.isRunning(operation.getSavedRecord())) {
                addresses.add(operation.record.getDrainedAddress());
            }
        }
        return addresses;
    }

    /** Returns the erasure that the sender of {@code heartbeat} owes for its drain or for a compaction. */
    public Optional<ErasureRequest> findErasureRequest(HeartbeatRequest heartbeat) {
        for (Operation operation : operations.values()) {
            if (operation instanceof DrainOperation drain
                    && drain.isErasing(heartbeat.getNode().getAddress())) {
                return Optional.of(ErasureRequest.newBuilder()
                        .setOperationId(drain.record.getStatus().getOperationId())
                        .build());
            }
        }
        return removedNodes
                .advanceErasure(heartbeat)
                .or(() -> Optional.ofNullable(erasureRequests.findRequest(heartbeat.getErasure())));
    }

    public List<PendingSplit> listPendingSplits() {
        List<PendingSplit> splits = new ArrayList<>();
        for (Operation operation : operations.values()) {
            if (operation instanceof SplitOperation split) {
                splits.addAll(split.listPendingSplits());
            }
        }
        return splits;
    }

    public Set<StepTarget> listUnsplittableStepTargets() {
        return splitBackoff.listStepTargets();
    }

    private CompletableFuture<OperationStatus> startOperation(OperationRecord.Builder record) {
        return context.proposeCommand(ControllerCommand.newBuilder().setStartedOperation(record))
                .thenApply(_ -> {
                    adoptOperations();
                    return getStatus(record.getStatus().getOperationId());
                });
    }

    /** Also picks up an operation whose start committed after its proposal had timed out. */
    private void adoptOperations() {
        long previousIndex = scannedIndex;
        scannedIndex = context.state.getAppliedIndex();
        if (scannedIndex == previousIndex) {
            return;
        }
        context.state.getOperations().stream()
                .filter(record -> ControllerState.isRunning(record) && !record.hasRestore())
                .sorted(Comparator.comparingLong(OperationRecord::getStartIndex))
                .forEach(record ->
                        operations.computeIfAbsent(record.getStatus().getOperationId(), _ -> createOperation(record)));
    }

    private void removeFinishedOperations() {
        for (Operation operation : List.copyOf(operations.values())) {
            OperationStatus status = operation.record.getStatus();
            if (!ControllerState.isRunning(operation.getSavedRecord())) {
                operations.remove(status.getOperationId());
                if (!status.equals(operation.getSavedRecord().getStatus())) {
                    fullStatuses.put(status.getOperationId(), status);
                }
            }
        }
        fullStatuses.keySet().removeIf(operationId -> context.state.findOperation(operationId) == null);
    }

    private Operation createOperation(OperationRecord record) {
        return switch (record.getKindCase()) {
            case SPLIT -> new SplitOperation(cluster, record, splitBackoff);
            case VERIFICATION -> new VerificationOperation(cluster, record);
            case COMPACTION -> new CompactionOperation(cluster, record, removedNodes);
            case DRAINED_ADDRESS -> new DrainOperation(cluster, record, this::listDrainingAddresses);
            case REEMBEDDING -> reembeddings.createOperation(record);
            case RESTORE, KIND_NOT_SET ->
                throw new IllegalStateException(
                        "operation " + record.getStatus().getOperationId() + " has kind=" + record.getKindCase());
        };
    }

    private OperationRecord.Builder createRecord(StartOperationRequest request) {
        return switch (request.getKindCase()) {
            case SPLIT -> {
                StartOperationRequest.Split split = request.getSplit();
                if (split.getStore() != Role.LOG && !ShardTables.STORE_ROLES.contains(split.getStore())) {
                    throw createRejection("store is " + ShardTables.formatRole(split.getStore())
                            + ": expected log, text, metadata or vector");
                }
                if (split.getSplitKeysCount() > 0) {
                    yield createRecord("split", "waiting to start")
                            .setSplit(SplitProgress.newBuilder()
                                    .setStore(split.getStore())
                                    .addAllSplitKeys(split.getSplitKeysList()));
                }
                if (split.getWorkspaceKey().isEmpty()) {
                    throw createRejection("a split needs a workspace");
                }
                yield createRecord("split", "waiting to start")
                        .setSplit(SplitProgress.newBuilder()
                                .setStore(split.getStore())
                                .setRange(Keys.getPrefixRange(split.getWorkspaceKey()))
                                .setWorkspaceKey(split.getWorkspaceKey()));
            }
            case VERIFICATION -> {
                OperationRecord.Builder record = createRecord("verification", "comparing the stores with the log")
                        .setVerification(SweepOperation.createProgress(
                                cluster, request.getVerification().getWorkspaceKey()));
                record.getStatusBuilder().setVerification(VerificationCounts.getDefaultInstance());
                yield record;
            }
            case COMPACTION ->
                createRecord("compaction", "waiting to start")
                        .setCompaction(SweepProgress.newBuilder()
                                .setWorkspaceKey(request.getCompaction().getWorkspaceKey()));
            case DRAIN ->
                createRecord("drain", "waiting to start")
                        .setDrainedAddress(DrainOperation.validateDrain(
                                cluster, request.getDrain().getNodeName(), listDrainingAddresses()));
            case REEMBEDDING ->
                createRecord("reembedding", "waiting to start")
                        .setReembedding(reembeddings.validateRequest(request.getReembedding()));
            case KIND_NOT_SET -> throw createRejection("the request names no kind of operation");
        };
    }

    private static OperationRecord.Builder createRecord(String kind, String detail) {
        return OperationRecord.newBuilder()
                .setStatus(OperationStatus.newBuilder().setKind(kind).setDetail(detail));
    }

    private static RpcException createRejection(String message) {
        return new RpcException(RpcStatus.REJECTED, message);
    }
}
