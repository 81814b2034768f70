package com.worthwise.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.recovery.ClusterDiscovery;
import com.worthwise.control.recovery.LostNodeHandler;
import com.worthwise.control.recovery.SeedHistory;
import com.worthwise.control.recovery.SoleSeedGuard;
import com.worthwise.control.recovery.TimelineCoordinator;
import com.worthwise.control.state.ControlMetrics;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.ControllerEraser;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.ControllerStateMachine;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.CreatePartitionReplicaResponse;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.LocatePartitionRequest;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.erasure.ClosedReplica;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.node.RoleService;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's part of a log node. It hosts the node's replica of the controller group, if the node is a member,
 * runs a {@link ControllerLeader} while that replica leads, and otherwise redirects callers. Thread-safe.
 */
public final class ControllerService implements RoleService {
    private static final Logger LOGGER = LoggerFactory.getLogger(ControllerService.class);
    private static final long GROUP_ID = RaftHost.CONTROLLER_GROUP_ID;
    /** Long enough for the leader to add a learner that was just created. */
    private static final long MEMBERSHIP_CHECK_DELAY_MILLIS = 10_000;

    private final NodeContext context;
    private final NodeEnvironment environment;
    private final RaftHost host;
    private final EventLoop loop;
    private final ControlMetrics metrics;
    private final SeedHistory seedHistory;
    private final SoleSeedGuard seedGuard;
    private volatile GroupMembership witnessedMembership = GroupMembership.getDefaultInstance();
    private volatile @Nullable LocalReplicas<ControllerStateMachine> replicas;

    private volatile Supplier<Optional<NodeProblem>> backupProblemSource = Optional::empty;

    // Confined to the loop.
    private @Nullable ControllerLeader leader;

    public ControllerService(NodeContext context, RaftHost host, SeedHistory seedHistory) {
        this.seedHistory = seedHistory;
        this.context = context;
        this.host = host;
        environment = context.environment();
        loop = environment.createDedicatedLoop("controller");
        metrics = new ControlMetrics(environment.getMeterRegistry());
        seedGuard = new SoleSeedGuard(
                environment.getAddress(),
                context.controllerLink().getSeedAddresses(),
                environment.getSettings().get(ControlSettings.EXPECTED_NODE_COUNT),
                seedHistory);
    }

    /** Call it before {@link #start}. {@code source} is called only while this node leads. */
    public void setBackupProblemSource(Supplier<Optional<NodeProblem>> source) {
        backupProblemSource = source;
    }

    /** Returns true if the node has no history. */
    public boolean needsWitness() {
        return seedHistory.readMembership().getMembersCount() == 0;
    }

    /** Call it before {@link #start}. {@code membership} then stands in for a missing history. */
    public void setWitnessedMembership(GroupMembership membership) {
        // Every disk has at least the first membership, whose index is 1.
        if (membership.getIndex() > 1) {
            witnessedMembership = membership;
        }
    }

    @Override
    public void start() {
        haltIfMarkedAsLost();
        GroupMembership recorded = seedHistory.readMembership();
        host.observeControllerMembership(recorded.getMembersCount() > 0 ? recorded : witnessedMembership);
        replicas = host.openControllerReplicas(new Factory(), seedGuard);
        context.timeline()
                .setControllerTermSource(() -> getReplicas().listStatuses().stream()
                        .mapToLong(ReplicaStatus::term)
                        .max()
                        .orElse(0));
        createSeedReplica();
        context.controllerLink().addParticipant(new MembershipFollower());
        registerLeaderHandler(ControlMethods.HEARTBEAT, ControllerLeader::handleHeartbeat);
        registerLeaderHandler(ControlMethods.GET_CLUSTER_STATUS, ControllerLeader::getClusterStatus);
        registerLeaderHandler(ControlMethods.FINALIZE_UPGRADE, (current, _) -> current.finalizeUpgrade());
        registerLeaderHandler(ControlMethods.START_OPERATION, ControllerLeader::startOperation);
        registerLeaderHandler(ControlMethods.GET_OPERATION, ControllerLeader::getOperation);
        registerLeaderHandler(ControlMethods.RESOLVE_MODEL, ControllerLeader::resolveModel);
        registerLeaderHandler(ControlMethods.GET_API_KEY, ControllerLeader::getApiKey);
        registerLeaderHandler(ControlMethods.PUT_API_KEY, ControllerLeader::putApiKey);
        registerLeaderHandler(ControlMethods.LIST_API_KEYS, (current, _) -> current.listApiKeys());
        registerLeaderHandler(
                TenantMethods.PUT_LIMITS,
                (current, limits) -> current.getLimits().putLimits(limits));
        registerLeaderHandler(
                TenantMethods.GET_LIMITS,
                (current, request) -> current.getLimits().getLimits(request.getWorkspaceId()));
        registerLeaderHandler(
                TenantMethods.LIST_LIMITS, (current, _) -> current.getLimits().listLimits());
        registerLeaderHandler(ControlMethods.DECLARE_NODE_LOST, ControllerLeader::declareNodeLost);
        registerLeaderHandler(ControlMethods.REPLACE_PARTITION, ControllerLeader::replacePartition);
        registerLeaderHandler(ControlMethods.REBUILD_DIRECTORY, ControllerLeader::rebuildDirectory);
        registerLeaderHandler(ControlMethods.READMIT_NODE, ControllerLeader::readmitNode);
        registerLeaderHandler(ControlMethods.REGISTER_NODE, ControllerLeader::registerNode);
        registerLeaderHandler(
                BackupMethods.SAVE_RESTORE,
                (current, restore) -> current.getRestores().saveRestore(restore));
        registerLeaderHandler(
                BackupMethods.LIST_RUNNING_RESTORES,
                (current, _) -> current.getRestores().listRunningRestores());
        Transport transport = environment.getTransport();
        transport.registerHandler(ControlMethods.LOCATE_PARTITION, this::locatePartition);
        transport.registerHandler(
                ControlMethods.CREATE_CONTROLLER_LEARNER,
                request -> getReplicas()
                        .createLearner(GROUP_ID, request.getMemberAddressesList())
                        .thenApply(replica -> CreatePartitionReplicaResponse.newBuilder()
                                .setReplica(replica)
                                .build()));
        context.timeline().setReplicaQuarantiner(this::quarantineReplicas);
        ClusterDiscovery discovery = new ClusterDiscovery(context, getReplicas());
        discovery.registerHandlers(host);
        TimelineCoordinator timelines = new TimelineCoordinator(context, discovery);
        timelines.registerHandlers(host);
        new LostNodeHandler(context, host, discovery, timelines).registerHandler();
    }

    @Override
    public boolean isReady() {
        LocalReplicas<ControllerStateMachine> current = replicas;
        return current != null && current.listStatuses().stream().allMatch(ReplicaStatus::serving);
    }

    @Override
    public CompletableFuture<@Nullable Void> stopGracefully() {
        return getReplicas().stopGracefully();
    }

    @Override
    public List<ErasureTarget> listErasureTargets() {
        if (getReplicas().listStatuses().isEmpty()) {
            return List.of();
        }
        ControllerStateMachine machine = getReplicas().findStateMachine(GROUP_ID);
        return List.of(
                machine == null ? new ClosedReplica(ControllerEraser.NAME, KeyRanges.ALL_KEYS) : machine.getEraser());
    }

    private LocalReplicas<ControllerStateMachine> getReplicas() {
        return Objects.requireNonNull(replicas, "the controller service has not been started");
    }

    /** Releases without timelines left this file on the log nodes of a second cluster. */
    private void haltIfMarkedAsLost() {
        if (environment.getDisk().readRecord("declared-lost").isPresent()) {
            environment.halt(
                    "this node was declared lost before the upgrade, as the file declared-lost in its data directory records: start it with an empty data directory",
                    null);
        }
    }

    /** Also forgets the controller's membership, whose log position cannot be compared with those of another timeline. */
    private CompletableFuture<?> quarantineReplicas(List<Long> keptPartitionIds) {
        return host.quarantineReplicas(
                        groupId -> !keptPartitionIds.contains(groupId), "its node moved to another timeline")
                .thenRun(() -> {
                    host.observeControllerMembership(GroupMembership.getDefaultInstance());
                    seedHistory.recordMembership(GroupMembership.getDefaultInstance());
                    host.renewRegistration();
                });
    }

    private void createSeedReplica() {
        // Sorted, so that seeds which list each other in different orders agree on the replica IDs.
        List<String> seeds = List.copyOf(new TreeSet<>(context.controllerLink().getSeedAddresses()));
        if (!seeds.contains(environment.getAddress())) {
            return;
        }
        List<Replica> members = IntStream.range(0, seeds.size())
                .mapToObj(index -> Replica.newBuilder()
                        .setReplicaId(index + 1L)
                        .setAddress(seeds.get(index))
                        .build())
                .toList();
        Futures.handleOnLoop(
                getReplicas().createInitialReplica(GROUP_ID, members),
                loop,
                _ -> {},
                failure -> LOGGER.info("this seed is not an initial controller member: {}", failure.getMessage()));
    }

    private <Q extends MessageLite, R extends MessageLite> void registerLeaderHandler(
            RpcMethod<Q, R> method, BiFunction<ControllerLeader, Q, CompletableFuture<R>> handler) {
        environment.getTransport().registerHandler(method, request -> {
            CompletableFuture<R> response = new CompletableFuture<>();
            loop.execute(() -> {
                try {
                    if (leader == null) {
                        if (request instanceof HeartbeatRequest heartbeat) {
                            seedGuard.recordHeartbeat(heartbeat);
                            context.peerDiscovery()
                                    .addAddress(heartbeat.getNode().getAddress());
                        }
                        throw createRedirect();
                    }
                    Futures.forwardOutcome(handler.apply(leader, request), response);
                } catch (RpcException e) {
                    response.completeExceptionally(e);
                }
            });
            return response;
        });
    }

    /** A seed that has left the group still redirects, since new nodes know only the seeds. */
    private RpcException createRedirect() {
        String stallReason = host.findStallReason();
        ControllerStateMachine machine = getReplicas().findStateMachine(GROUP_ID);
        String leaderAddress = machine != null && machine.getGroup().isServing()
                ? machine.getGroup().getLeaderAddress()
                : context.controllerLink().getController().getLeaderAddress();
        if (!stallReason.isEmpty() && leaderAddress.isEmpty()) {
            // A caller reports this status in preference to its last failure, which can be a missing node's.
            return new RpcException(RpcStatus.UNAVAILABLE, stallReason);
        }
        return new RpcException(
                RpcStatus.NOT_LEADER,
                environment.getAddress() + " does not lead the controller group",
                ByteString.copyFromUtf8(leaderAddress.equals(environment.getAddress()) ? "" : leaderAddress));
    }

    private CompletableFuture<PartitionLocation> locatePartition(LocatePartitionRequest request) {
        ControllerStateMachine machine = getReplicas().findStateMachine(GROUP_ID);
        if (machine == null) {
            throw createRedirect();
        }
        PartitionRecord partition = request.getPartitionId() == 0
                ? machine.getState().findPartition(request.getKey())
                : machine.getState().findPartition(request.getPartitionId());
        if (partition == null) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "no such partition has been placed: key=" + KeyRanges.formatKey(request.getKey()) + " partitionId="
                            + request.getPartitionId());
        }
        return CompletableFuture.completedFuture(partition.getLocation());
    }

    private final class Factory
            implements StateMachineFactory<ControllerStateMachine>, ControllerStateMachine.LeadershipListener {
        @Override
        public RowFormat getRowFormat() {
            return new RowFormat(
                    StoredFormat.CONTROLLER_ROWS,
                    Map.of(1, RowMigration.COMPATIBLE, 2, RowMigration.COMPATIBLE, 3, RowMigration.COMPATIBLE));
        }

        @Override
        public List<Table> getTables() {
            return List.of(ControllerState.ROWS, ControllerState.SPARE_ROWS);
        }

        @Override
        public ControllerStateMachine createStateMachine(RaftGroup group, Database database) {
            return new ControllerStateMachine(group, database, environment.createRandom(), this);
        }

        @Override
        public ByteString readDamagedCopyBatch(Database database, ByteString request) {
            return ControllerStateMachine.readCopyBatch(ControllerState.readDamagedRows(database), request);
        }

        @Override
        public void onLeadershipAcquired(RaftGroup group, ControllerState state) {
            loop.execute(() -> {
                LOGGER.info("node {} leads the controller group", environment.getAddress());
                leader = new ControllerLeader(
                        new LeaderContext(environment, loop, group, state, metrics),
                        context.controllerLink().getSeedAddresses(),
                        context.timeline(),
                        context.problems(),
                        backupProblemSource);
                leader.start();
            });
        }

        @Override
        public void onLeadershipLost() {
            loop.execute(() -> {
                if (leader != null) {
                    leader.stop();
                    leader = null;
                }
            });
        }
    }

    /** Reports the local replica, recreates it after a lost disk, and deletes it after its removal from the group. */
    private final class MembershipFollower implements ControllerLink.Participant {
        private long nextDatabaseCheckMillis = Long.MIN_VALUE;
        private long lastConfirmedMillis = environment.getClock().getMonotonicMillis();

        @Override
        public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
            getReplicas()
                    .listStatuses()
                    .forEach(status -> heartbeat.setControllerReplica(
                            status.toHeartbeatStatus().setAppliedVersion(status.commitIndex())));
        }

        @Override
        public void handleHeartbeatResponse(HeartbeatResponse response) {
            host.observeNodeEpochs(response.getNodeEpoch(), response.getSilentNodeEpochsMap());
            host.observeControllerMembership(response.getControllerMembership());
            if (response.getReplacedPartitionIdsCount() > 0) {
                host.quarantineReplicas(
                        response.getReplacedPartitionIdsList()::contains,
                        "a forced recovery has replaced its partition");
            }
            List<Replica> members = response.getControllerMembership().getMembersList();
            seedHistory.recordMembership(response.getControllerMembership());
            getReplicas().recoverReplica(GROUP_ID, members);
            List<ReplicaStatus> statuses = getReplicas().listStatuses();
            long nowMillis = environment.getClock().getMonotonicMillis();
            checkUnrecordedDatabase(nowMillis);
            if (statuses.isEmpty()
                    || members.stream()
                            .anyMatch(member ->
                                    member.getReplicaId() == statuses.getFirst().replicaId())) {
                lastConfirmedMillis = nowMillis;
            } else if (nowMillis - lastConfirmedMillis > MEMBERSHIP_CHECK_DELAY_MILLIS) {
                lastConfirmedMillis = nowMillis;
                getReplicas().deleteReplicaIfRemoved(GROUP_ID, response.getControllerAddressesList());
            }
        }

        /** Corrupt records leave such a database. Unlike a heartbeat response, the status is a linearizable read. */
        private void checkUnrecordedDatabase(long nowMillis) {
            if (nowMillis < nextDatabaseCheckMillis
                    || !getReplicas().listUnrecordedGroupIds().contains(GROUP_ID)) {
                return;
            }
            nextDatabaseCheckMillis = nowMillis + MEMBERSHIP_CHECK_DELAY_MILLIS;
            ControllerLink link = context.controllerLink();
            link.getController()
                    .callLeader(
                            ControlMethods.GET_CLUSTER_STATUS,
                            GetClusterStatusRequest.getDefaultInstance(),
                            LeaderContext.CALL_TIMEOUT,
                            LeaderContext.CALL_TIMEOUT)
                    .thenAccept(status -> {
                        // The status names an unregistered node by its address.
                        if (Collections.disjoint(
                                status.getControllerVoterNamesList(),
                                List.of(link.getNode().getName(), environment.getAddress()))) {
                            getReplicas().quarantineUnrecordedDatabase(GROUP_ID);
                        }
                    });
        }
    }
}
