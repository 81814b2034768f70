package com.worthwise.log;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.RaftGroup;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.log.copy.CopyReader;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.SurvivingPartitions;
import com.worthwise.log.query.MemberComparison;
import com.worthwise.log.repair.MemberCopies;
import com.worthwise.log.rows.LogTables;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.CreatePartitionReplicaResponse;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ReportBacklogsRequest;
import com.worthwise.protocol.message.ReportBacklogsResponse;
import com.worthwise.protocol.message.ResolveOverlapRequest;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.erasure.ClosedReplica;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.node.RoleService;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.format.StoredFormat;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcHandler;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The log role of a node: it hosts partition replicas and serves {@link LogMethods}. Thread-safe. */
public final class LogService implements RoleService {
    private final NodeContext nodeContext;
    private final NodeEnvironment environment;
    private final RaftHost raftHost;
    private final LeaderDelays leaderDelays;
    private final LogContext context;
    private final ReplacementGuard replacementGuard;
    private volatile @Nullable LocalReplicas<PartitionReplica> replicas;
    private volatile @Nullable ReplicaReconciler reconciler;

    public LogService(NodeContext nodeContext, RaftHost raftHost) {
        this.nodeContext = nodeContext;
        this.raftHost = raftHost;
        leaderDelays = new LeaderDelays(nodeContext.environment(), raftHost);
        environment = nodeContext.environment();
        replacementGuard = new ReplacementGuard(nodeContext);
        context = new LogContext(environment, nodeContext.meter(), nodeContext.backupJournals());
    }

    @Override
    public void start() {
        replicas = raftHost.openPartitionReplicas(new StateMachineFactory<PartitionReplica>() {
            @Override
            public RowFormat getRowFormat() {
                return new RowFormat(
                        StoredFormat.LOG_ROWS,
                        Map.of(
                                1,
                                RowMigration.COMPATIBLE,
                                2,
                                RowMigration.COMPATIBLE,
                                3,
                                RowMigration.COMPATIBLE,
                                4,
                                RowMigration.COMPATIBLE));
            }

            @Override
            public List<Table> getTables() {
                return LogTables.ALL;
            }

            @Override
            public PartitionReplica createStateMachine(RaftGroup group, Database database) {
                return new PartitionReplica(context, group, database);
            }

            @Override
            public ByteString readDamagedCopyBatch(Database database, ByteString request) {
                return CopyReader.readBatch(database, request, true);
            }

            @Override
            public PartitionLocation parseDescription(ByteString description) {
                return RecoveryCommands.parseDescription(description).getCurrent();
            }

            @Override
            public List<StateMachine.Split> readDamagedSplits(Database database) {
                return PartitionReplica.listSplits(CopyReader.readPartition(database));
            }

            @Override
            public ByteString readRepairRows(Database database, ByteString query) {
                return MemberCopies.readRepairRows(database, query);
            }

            @Override
            public Optional<ByteString> describeLog(
                    Collection<ByteString> unappliedCommands, long lastIndex, ByteString query) {
                return Optional.of(MemberCopies.describeLog(unappliedCommands, lastIndex, query));
            }
        });
        registerHandlers();
        nodeContext.router().setConfirmationSource(partitionId -> {
            PartitionReplica replica = getReplicas().findStateMachine(partitionId);
            return replica == null
                    ? ReadConfirmation.getDefaultInstance()
                    : replica.getGroup().createReadConfirmation();
        });
        reconciler = new ReplicaReconciler(nodeContext, raftHost, getReplicas());
        nodeContext.controllerLink().addParticipant(reconciler);
        nodeContext.controllerLink().addParticipant(leaderDelays);
        nodeContext.controllerLink().addParticipant(replacementGuard);
        nodeContext.problems().addSource(context::findLostDocuments);
        nodeContext.controllerLink().addParticipant(new ControllerLink.Participant() {
            @Override
            public void handleHeartbeatResponse(HeartbeatResponse response) {
                context.setDeclaredLostAddresses(List.copyOf(response.getDeclaredLostAddressesList()));
            }
        });
    }

    @Override
    public boolean isReady() {
        ReplicaReconciler current = reconciler;
        return current != null
                && current.hasAssignedReplicas()
                && getReplicas().listStatuses().stream().allMatch(ReplicaStatus::serving);
    }

    @Override
    public CompletableFuture<@Nullable Void> stopGracefully() {
        return getReplicas().stopGracefully();
    }

    @Override
    public List<ErasureTarget> listErasureTargets() {
        List<ErasureTarget> targets = new ArrayList<>();
        for (ReplicaStatus status : getReplicas().listStatuses()) {
            PartitionReplica replica = getReplicas().findStateMachine(status.groupId());
            targets.add(
                    replica == null
                            ? new ClosedReplica("log partition " + status.groupId(), KeyRanges.ALL_KEYS)
                            : replica.getEraser());
        }
        raftHost.listQuarantinedReplicas()
                .forEach(replica -> targets.add(new QuarantinedFiles(replica.getName(), environment.getAddress())));
        targets.add(new WalEraser(raftHost, context));
        return targets;
    }

    /** Returns the local replica of a partition, or throws UNAVAILABLE. */
    public BackupReplica getBackupReplica(long partitionId) {
        return getReplica(partitionId).getBackup();
    }

    private void registerHandlers() {
        register(LogMethods.PING, CompletableFuture::completedFuture);
        register(LogMethods.GET_LOG_HEALTH, _ -> CompletableFuture.completedFuture(raftHost.getLogHealth()));
        registerForClients(
                LogMethods.WRITE,
                request -> request.getPartitionId(),
                request -> getReplica(request.getPartitionId()).getBackup().submitUnfencedWrite(request));
        register(
                LogMethods.FIND_BASES,
                request -> getReplica(request.getPartitionId()).getWriter().findBases(request));
        register(
                BackupMethods.WRITE_FENCED,
                request -> getReplica(request.getWrite().getPartitionId())
                        .getBackup()
                        .submitFencedWrite(request));
        register(
                BackupMethods.APPLY_RESTORE_STEP,
                step -> getReplica(step.getPartitionId()).getBackup().applyStep(step));
        registerForClients(
                LogMethods.CHECK_VERSIONS,
                request -> request.getPartitionId(),
                request -> leaderDelays.trackVersionCheck(
                        getReads(request.getPartitionId()).checkVersions(request)));
        registerForClients(
                LogMethods.GET_DOCUMENT,
                request -> request.getPartitionId(),
                request -> getReads(request.getPartitionId()).getDocument(request));
        registerForClients(
                LogMethods.LIST_DOCUMENTS,
                request -> request.getPartitionId(),
                request -> getReads(request.getPartitionId()).listDocuments(request));
        registerForClients(
                LogMethods.LIST_RECORDS,
                request -> request.getPartitionId(),
                request -> getReads(request.getPartitionId()).listRecords(request));
        registerForClients(
                LogMethods.LIST_WORKSPACES,
                request -> request.getPartitionId(),
                request -> getReads(request.getPartitionId()).listWorkspaces(request));
        register(
                TenantMethods.LIST_LARGEST_WORKSPACES,
                request -> getReads(request.getPartitionId()).listLargestWorkspaces(request));
        register(
                LogMethods.GET_PARTITION,
                request -> getReads(request.getPartitionId()).getPartition(request));
        register(
                LogMethods.FETCH_CHANGES,
                request -> getReads(request.getPartitionId()).fetchChanges(request));
        register(
                LogMethods.FETCH_DOCUMENTS,
                request -> getReads(request.getPartitionId()).fetchDocuments(request));
        register(
                LogMethods.SCAN_DOCUMENTS,
                request -> getReads(request.getPartitionId()).scanDocuments(request));
        register(
                LogMethods.VERIFY_PARTITION,
                request -> MemberComparison.compareMembers(
                        environment.getTransport(), environment.getBackgroundExecutor(), request));
        register(
                LogMethods.POLL_CHANGES,
                request -> FeedPoll.startPoll(environment.getClock(), request, this::getReads));
        register(LogMethods.REPORT_BACKLOGS, this::submitReports);
        register(LogMethods.REPORT_BACKLOG, request -> {
            getReplica(request.getPartitionId()).getWriter().submitReport(request);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
        register(
                LogMethods.CHANGE_PARTITION,
                request -> getReplica(request.getPartitionId()).changePartition(request));
        register(LogMethods.CREATE_PARTITION_REPLICA, this::createReplica);
        register(LogMethods.CHANGE_MEMBERSHIP, this::changeMembership);
        register(LogMethods.RESOLVE_OVERLAP, this::resolveOverlap);
        register(LogMethods.FORCE_RECOVERY, request -> getReplicas().forceRecovery(request.getPartitionId()));
    }

    private CompletableFuture<ReportBacklogsResponse> submitReports(ReportBacklogsRequest request) {
        ReportBacklogsResponse.Builder response = ReportBacklogsResponse.newBuilder();
        for (int index = 0; index < request.getReportsCount(); index++) {
            ReportBacklogRequest report = request.getReports(index);
            try {
                getReplica(report.getPartitionId()).getWriter().submitReport(report);
            } catch (RpcException _) {
                response.addRefusedIndexes(index);
            }
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private CompletableFuture<CreatePartitionReplicaResponse> createReplica(CreatePartitionReplicaRequest request) {
        CompletableFuture<Replica> replica = request.getInitialMembersCount() > 0
                ? getReplicas().createInitialReplica(request.getPartitionId(), request.getInitialMembersList())
                : getReplicas().createLearner(request.getPartitionId(), request.getMemberAddressesList());
        return replica.thenApply(created ->
                CreatePartitionReplicaResponse.newBuilder().setReplica(created).build());
    }

    private CompletableFuture<PartitionDescriptor> resolveOverlap(ResolveOverlapRequest request) {
        PartitionReplica replica = getReplica(request.getPartitionId());
        LogCommand command = RecoveryCommands.createCommand(
                environment,
                SurvivingPartitions.newBuilder()
                        .addAllLocations(request.getSurvivingChildrenList())
                        .setHighestKnownEpoch(request.getHighestKnownEpoch()));
        return CompletableFuture.completedFuture(command)
                .thenComposeAsync(
                        replica.getWriter()::proposeRecovery, replica.getGroup().getEventLoop())
                .thenApply(_ -> replica.getPartition());
    }

    private CompletableFuture<Empty> changeMembership(ChangeMembershipRequest request) {
        return getReplica(request.getPartitionId())
                .getGroup()
                .changeMembership(request.getAction(), request.getReplica(), request.getExpectedMembershipIndex())
                .thenApply(_ -> Empty.getDefaultInstance());
    }

    private <Q extends MessageLite, R extends MessageLite> void register(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        environment.getTransport().registerHandler(method, request -> {
            CompletableFuture<R> response;
            try {
                response = handler.handleRequest(request);
            } catch (RpcException refusal) {
                response = CompletableFuture.failedFuture(refusal);
            }
            response.whenComplete((_, failure) -> recordFailure(failure));
            return response;
        });
    }

    private <Q extends MessageLite, R extends MessageLite> void registerForClients(
            RpcMethod<Q, R> method, ToLongFunction<Q> partitionIdGetter, RpcHandler<Q, R> handler) {
        register(method, request -> {
            long partitionId = partitionIdGetter.applyAsLong(request);
            return replacementGuard.isConfirmed(partitionId)
                    ? handler.handleRequest(request)
                    : replacementGuard
                            .confirmPartition(getReplica(partitionId).getPartition())
                            .thenCompose(_ -> handler.handleRequest(request));
        });
    }

    private void recordFailure(@Nullable Throwable failure) {
        if (failure != null && Futures.unwrapFailure(failure) instanceof RpcException refusal) {
            if (refusal.getStatus() == RpcStatus.OVERLOADED) {
                context.getMetrics().recordOverloadedRequest();
            } else if (refusal.getStatus() == RpcStatus.MOVED) {
                context.getMetrics().recordMovedRequest();
            }
        }
    }

    private PartitionReads getReads(long partitionId) {
        return getReplica(partitionId).getReads();
    }

    private PartitionReplica getReplica(long partitionId) {
        return getReplicas().getServingStateMachine(partitionId);
    }

    private LocalReplicas<PartitionReplica> getReplicas() {
        return Objects.requireNonNull(replicas, "the log service has not started");
    }
}
