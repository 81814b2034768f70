package com.worthwise.control;

import com.google.protobuf.Empty;
import com.worthwise.consensus.Membership;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.node.FaultyNodeDetector;
import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.OverloadedNodeDetector;
import com.worthwise.control.operation.OperationManager;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.planner.ClusterView;
import com.worthwise.control.planner.ClusterView.PartitionView;
import com.worthwise.control.planner.OptimizationBudget;
import com.worthwise.control.planner.Planner;
import com.worthwise.control.planner.SplitBackoff;
import com.worthwise.control.recovery.DirectoryRebuild;
import com.worthwise.control.recovery.OverlapResolver;
import com.worthwise.control.recovery.PartitionReplacer;
import com.worthwise.control.recovery.RestoreRegistry;
import com.worthwise.control.recovery.TimelineMonitor;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.EpochTable;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyHolders;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.protocol.message.ClusterDirectory;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.DeclareNodeLostRequest;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.protocol.message.ReplacePartitionRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.VersionStatus;
import com.worthwise.routing.health.ClusterProblems;
import com.worthwise.routing.health.ProblemMonitor;
import com.worthwise.routing.node.NodeTimeline;
import com.worthwise.routing.queue.GatewayLoads;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The controller during one term of leadership: it answers requests, and plans four times a second. */
final class ControllerLeader {
    private static final Duration PLANNING_INTERVAL = Duration.ofMillis(250);
    private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofSeconds(2);
    private static final long PROBLEM_CHECK_INTERVAL_MILLIS = 2000;
    /** How long a status request is refused for want of a partition's first report. */
    private static final long FIRST_REPORT_TIMEOUT_MILLIS = 2000;

    private final LeaderContext context;
    private final List<String> seedAddresses;
    private final ClusterObserver cluster;
    private final NodeRegistry registry;
    private final PartitionTracker partitions;
    private final ClusterBootstrap bootstrap;
    private final OperationManager operations;
    private final StepRunner steps;
    private final ApiKeyRegistry apiKeys;
    private final TimelineMonitor timelines;
    private final UpgradeCoordinator upgrades;
    private final OverlapResolver overlaps;
    private final FaultyNodeDetector faultyNodes;
    private final long spreadDelayMillis;
    private final OptimizationBudget budget;
    private final SplitBackoff splitBackoff = new SplitBackoff();
    private final Map<String, Long> sentVersionsByAddress = new HashMap<>();
    private final ProblemMonitor problems;
    private final Supplier<Optional<NodeProblem>> backupProblemSource;
    private long nextProblemCheckMillis;
    private boolean awaitsRestore;
    private final GatewayLoads gatewayLoads = new GatewayLoads();
    private GatewayLoads.Summary gatewaySummary = GatewayLoads.Summary.UNKNOWN;
    private long overloadEndMillis = Long.MIN_VALUE;
    private Map<String, Long> silentNodeEpochs = Map.of();
    private List<String> declaredLostAddresses = List.of();

    ControllerLeader(
            LeaderContext context,
            List<String> seedAddresses,
            NodeTimeline timeline,
            ProblemMonitor problems,
            Supplier<Optional<NodeProblem>> backupProblemSource) {
        this.problems = problems;
        this.backupProblemSource = backupProblemSource;
        this.seedAddresses = seedAddresses;
        this.context = context;
        cluster = ClusterObserver.createObserver(context);
        registry = cluster.registry();
        partitions = cluster.partitions();
        upgrades = new UpgradeCoordinator(
                registry.getNodes(),
                node -> registry.getHealth(node.descriptor.getAddress()).isUp());
        bootstrap = new ClusterBootstrap(context, registry, partitions, upgrades::requireNewestVersion);
        operations = new OperationManager(cluster);
        steps = new StepRunner(context, partitions, cluster.controllerGroup(), operations);
        apiKeys = new ApiKeyRegistry(context);
        overlaps = new OverlapResolver(context, partitions);
        faultyNodes = new FaultyNodeDetector(context, registry);
        timelines = new TimelineMonitor(context, registry, timeline);
        budget = new OptimizationBudget(context.limits.loadWindowMillis());
        spreadDelayMillis = context.settings.get(ControlSettings.SPREAD_DELAY).toMillis();
    }

    void start() {
        context.metrics.leader.set(1);
        runRound();
        announceToDownNodes();
        faultyNodes.start();
        new OverloadedNodeDetector(context, registry).start();
    }

    void stop() {
        context.endTerm();
        context.metrics.resetGauges();
        problems.setClusterProblems(List.of());
    }

    CompletableFuture<HeartbeatResponse> handleHeartbeat(HeartbeatRequest heartbeat) {
        timelines.requireOwnTimeline(heartbeat);
        NodeDescriptor node = heartbeat.getNode();
        if (registry.isLostNodeWithReplicas(heartbeat)) {
            // A deposed leader may not know that the address has joined again.
            return context.readLinearizably(() -> {
                if (!registry.isLostNodeWithReplicas(heartbeat)) {
                    throw new RpcException(RpcStatus.UNAVAILABLE, "node " + node.getAddress() + " has just joined");
                }
                return HeartbeatResponse.newBuilder().setDeclaredLost(true).build();
            });
        }
        registry.recordHeartbeat(heartbeat);
        apiKeys.recordHeartbeat(node);
        bootstrap.recordHeartbeat(heartbeat);
        context.metrics.heartbeats.increment();
        if (node.getRolesList().contains(Role.GATEWAY)) {
            gatewayLoads.recordReport(
                    node.getAddress(),
                    heartbeat.getOverloaded(),
                    heartbeat.getAdmissionLimit(),
                    context.getNowMillis());
        }
        timelines.recordHeartbeat(heartbeat);
        heartbeat.getPartitionReplicasList().forEach(status -> partitions.recordStatus(node.getAddress(), status));
        ReplicaStatus controllerStatus = context.group.getStatus();
        Membership controllers = controllerStatus.membership();
        NodeRecord stored = context.state.findNode(node.getAddress());
        HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder()
                .addAllAssignments(partitions.getAssignments(node.getAddress()))
                .addAllControllerAddresses(controllers.listAddresses())
                .putAllSilentNodeEpochs(silentNodeEpochs)
                .setLimitsDigest(context.state.getLimits().getDigest())
                .setFault(registry.getFault(node.getAddress()))
                .setAwaitsRestore(awaitsRestore)
                .setClusterOverloaded(gatewaySummary.overloaded())
                .setMinAdmissionLimit(gatewaySummary.minLimit())
                .setDrained(stored != null && stored.getDrained() && !stored.getLost())
                .setReembeddingIndex(context.state.getReembeddingIndex())
                .setVersions(upgrades.getVersions())
                .setTimelineStatus(timelines.getStatus());
        heartbeat.getPartitionReplicasList().stream()
                .filter(partitions::isReplaced)
                .forEach(status -> response.addReplacedPartitionIds(status.getPartitionId()));
        if (node.getRolesList().contains(Role.LOG)) {
            response.setControllerMembership(GroupMembership.newBuilder()
                            .setTerm(controllerStatus.membershipTerm())
                            .setIndex(controllers.index())
                            .addAllMembers(controllers.listMembers()))
                    .setNodeEpoch(context.state.getEpochs().getEpoch(node.getAddress()))
                    .addAllDeclaredLostAddresses(declaredLostAddresses);
        }
        for (NodeRecord record : context.state.getNodes()) {
            if (record.getNode().getFailureDomain().equals(node.getFailureDomain())) {
                response.addSameDomainAddresses(record.getNode().getAddress());
            }
        }
        Long sentVersion = sentVersionsByAddress.put(node.getAddress(), context.state.getDirectoryVersion());
        // A lossy recovery reuses versions, so one that another leader sent can stand for another directory.
        long knownVersion = sentVersion != null && sentVersion == heartbeat.getDirectoryVersion() ? sentVersion : 0;
        if (knownVersion != context.state.getDirectoryVersion()) {
            response.setDirectory(createDirectory(knownVersion));
        }
        response.setRestoreRunning(
                node.getAddress().equals(context.getAddress()) && getRestores().hasRunningRestore());
        operations.getReembeddings().paceBackfill(heartbeat, response);
        operations.findErasureRequest(heartbeat).ifPresent(response::setErasure);
        return CompletableFuture.completedFuture(response.build());
    }

    CompletableFuture<ClusterStatus> getClusterStatus(GetClusterStatusRequest request) {
        KeyRange range = Keys.getPrefixRange(request.getWorkspaceKey());
        return context.readLinearizably(() -> {
            List<TrackedPartition> selected = partitions.listPartitions(range);
            for (TrackedPartition partition : selected) {
                if (partition.descriptor == null
                        && context.getNowMillis() - partition.createdMillis < FIRST_REPORT_TIMEOUT_MILLIS) {
                    throw new RpcException(
                            RpcStatus.UNAVAILABLE, "partition " + partition.partitionId + " has not reported yet");
                }
            }
            return createStatus(selected, range).toBuilder()
                    .setClusterVersion(upgrades.getVersions().getActiveVersion())
                    .build();
        });
    }

    CompletableFuture<OperationStatus> startOperation(StartOperationRequest request) {
        if (!bootstrap.isFinished()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the initial placement has not finished");
        }
        return operations.startRequestedOperation(request);
    }

    CompletableFuture<VersionStatus> finalizeUpgrade() {
        if (!registry.isLivenessKnown()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "some nodes have not reported to the new leader yet");
        }
        return context.readLinearizably(upgrades::finalizeUpgrade);
    }

    CompletableFuture<OperationStatus> getOperation(GetOperationRequest request) {
        return context.readLinearizably(() -> operations.getStatus(request.getOperationId()));
    }

    LimitRegistry getLimits() {
        return new LimitRegistry(context);
    }

    RestoreRegistry getRestores() {
        return new RestoreRegistry(context);
    }

    CompletableFuture<ApiKey> getApiKey(ApiKey request) {
        return apiKeys.getApiKey(request.getKeyId());
    }

    CompletableFuture<ApiKeyHolders> putApiKey(ApiKey key) {
        return apiKeys.putApiKey(key);
    }

    CompletableFuture<RegisterNodeResponse> registerNode(RegisterNodeRequest request) {
        if (registry.isDeclaredLost(request.getAddress())) {
            throw new RpcException(RpcStatus.REJECTED, "node " + request.getAddress() + " was declared lost");
        }
        return context.proposeCommand(EpochTable.createCommand(request, context.getWallClockMillis()))
                .thenApply(_ -> context.state.getEpochs().createResponse(request).toBuilder()
                        .addAllPartitionMemberships(context.state.listPartitionMemberships())
                        .build());
    }

    CompletableFuture<Empty> declareNodeLost(DeclareNodeLostRequest request) {
        NodeDescriptor node = request.getNode();
        // The recovery can have read the directory from a lagging replica.
        for (TrackedPartition partition : partitions.getPartitions()) {
            if (!request.getAcceptDataLoss()
                    && partition.location.getMemberAddressesList().contains(node.getAddress())) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "partition " + partition.partitionId + " has not reported the removal of node " + node.getName()
                                + ": start its other members, and run the command again");
            }
        }
        ControllerCommand.Builder command = ControllerCommand.newBuilder();
        command.addNodesBuilder().setNode(node).setDrained(true).setLost(true);
        return context.proposeCommand(command).thenApply(_ -> {
            registry.removeNode(node.getAddress());
            return Empty.getDefaultInstance();
        });
    }

    CompletableFuture<ModelRecord> resolveModel(ModelRecord model) {
        ModelRecord stored = context.state.findModel(model);
        if (stored != null || model.getReferenceVectorCount() == 0) {
            return CompletableFuture.completedFuture(stored == null ? model : stored);
        }
        return context.proposeCommand(ControllerCommand.newBuilder().setModel(model))
                .thenApply(_ -> Objects.requireNonNull(context.state.findModel(model)));
    }

    CompletableFuture<PartitionReplacement> replacePartition(ReplacePartitionRequest request) {
        return new PartitionReplacer(cluster, overlaps).startReplacement(request);
    }

    CompletableFuture<Empty> rebuildDirectory(ReplacePartitionRequest request) {
        return new DirectoryRebuild(context, partitions).recordPartitions(request.getSurvivingPartitionsList());
    }

    CompletableFuture<Empty> readmitNode(NodeDescriptor node) {
        ControllerCommand.Builder command = ControllerCommand.newBuilder();
        if (registry.isDeclaredLost(node.getAddress())) {
            command.addForgottenAddresses(node.getAddress());
        }
        return context.proposeCommand(command).thenApply(_ -> Empty.getDefaultInstance());
    }

    CompletableFuture<ApiKeyList> listApiKeys() {
        return context.readLinearizably(() -> ApiKeyList.newBuilder()
                .addAllApiKeys(context.state.getApiKeys())
                .build());
    }

    private ClusterDirectory createDirectory(long knownVersion) {
        long version = context.state.getDirectoryVersion();
        boolean incremental = knownVersion > 0 && knownVersion < version;
        ClusterDirectory.Builder directory = ClusterDirectory.newBuilder()
                .setVersion(version)
                .setIncremental(incremental)
                .addAllApiKeys(apiKeys.listDirectoryKeys(incremental ? knownVersion : 0));
        context.state.getNodes().stream()
                .filter(node -> !node.getDrained())
                .forEach(node -> directory.addNodeAddresses(node.getNode().getAddress()));
        for (PartitionRecord record : context.state.getPartitionsChangedAfter(incremental ? knownVersion : 0)) {
            TrackedPartition partition =
                    partitions.findPartition(record.getLocation().getPartitionId());
            directory.addPartitions(record.getLocation().toBuilder()
                    .setLeaderAddress(partition == null ? "" : partition.group.getLeaderAddress()));
        }
        return directory.build();
    }

    private void announceToDownNodes() {
        context.schedule(ANNOUNCEMENT_INTERVAL, this::announceToDownNodes);
        registry.listDownAddresses().forEach(this::announceController);
    }

    private void announceController(String address) {
        StringList addresses = StringList.newBuilder()
                .addAllValues(context.group.getMembership().listAddresses())
                .build();
        context.sendToNode(address, ControlMethods.ANNOUNCE_CONTROLLER, addresses);
    }

    private void runRound() {
        context.schedule(PLANNING_INTERVAL, this::runRound);
        gatewaySummary = gatewayLoads.computeSummary(context.getNowMillis());
        if (gatewaySummary.overloaded()) {
            overloadEndMillis = context.getNowMillis() + context.limits.loadWindowMillis();
        }
        if (context.refreshSettings()) {
            registry.readDelays();
        }
        cluster.controllerGroup()
                .recordStatus(
                        context.getAddress(),
                        context.group.getStatus().toHeartbeatStatus().build());
        // Drained seeds that start with empty disks would otherwise found a second cluster after a second.
        seedAddresses.stream()
                .filter(address -> registry.findNode(address) == null)
                .forEach(this::announceController);
        partitions.synchronizePartitions();
        bootstrap.advancePlacement();
        upgrades.advanceVersions();
        faultyNodes.markFaultyNodes();
        silentNodeEpochs = registry.getSilentNodeEpochs();
        declaredLostAddresses = context.state.getNodes().stream()
                .map(record -> record.getNode().getAddress())
                .filter(registry::isDeclaredLost)
                .toList();
        timelines.callSilentNodes();
        awaitsRestore = !partitions.getPartitions().isEmpty()
                && partitions.getPartitions().stream()
                        .allMatch(partition -> partition.group.getStatus().getAwaitsRestore());
        updateProblems();
        if (!registry.isLivenessKnown()) {
            return;
        }
        registry.reportLiveness();
        registry.detectSlowNodes();
        overlaps.trimNextParent();
        operations.advanceOperations();
        if (bootstrap.isFinished()) {
            planSteps();
        }
    }

    private void updateProblems() {
        if (context.getNowMillis() >= nextProblemCheckMillis) {
            nextProblemCheckMillis = context.getNowMillis() + PROBLEM_CHECK_INTERVAL_MILLIS;
            problems.setClusterProblems(ClusterProblems.listProblems(
                    createStatus(partitions.listPartitions(KeyRanges.ALL_KEYS), KeyRanges.ALL_KEYS)));
        }
    }

    private ClusterStatus createStatus(List<TrackedPartition> selected, KeyRange range) {
        return new StatusReport(cluster, operations, timelines)
                .createStatus(selected, range, bootstrap.getWaitReason(), backupProblemSource.get());
    }

    private void planSteps() {
        List<PartitionView> partitionViews = new ArrayList<>();
        for (TrackedPartition partition : partitions.getPartitions()) {
            if (partition.descriptor != null) {
                partitionViews.add(partition.createView(registry));
            } else if (context.getNowMillis() - partition.createdMillis < FIRST_REPORT_TIMEOUT_MILLIS) {
                // Without this partition's replicas, the nodes would seem out of balance.
                return;
            }
        }
        context.metrics.updateShardGauges(partitionViews);
        List<ClusterView.NodeView> nodeViews = registry.createViews(operations.listDrainingAddresses());
        ClusterView view = new ClusterView(
                nodeViews,
                partitionViews,
                cluster.controllerGroup().createView(registry),
                steps.listRunningSteps(),
                operations.listPendingSplits(),
                operations.listUnsplittableStepTargets(),
                context.getNowMillis() - registry.getLastResizeMillis() >= spreadDelayMillis,
                context.getNowMillis() < overloadEndMillis);
        Planner.Plan plan = Planner.planSteps(view, context.limits);
        context.metrics.planningRounds.increment();
        context.metrics.plannerVisits.increment((double) plan.visitCount());
        budget.selectSteps(plan, context.getNowMillis()).stream()
                .filter(step -> splitBackoff.admitStep(step, context.getNowMillis()))
                .forEach(steps::startStep);
    }
}
