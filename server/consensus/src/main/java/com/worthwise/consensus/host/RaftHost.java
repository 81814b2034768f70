package com.worthwise.consensus.host;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.consensus.message.ConfirmTermRequest;
import com.worthwise.consensus.message.FenceRequest;
import com.worthwise.consensus.message.FenceResponse;
import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.message.QuarantineResponse;
import com.worthwise.consensus.message.QuarantinedReplica;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.ReplicaRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReplicaSummaries;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.recovery.LossReport;
import com.worthwise.consensus.recovery.LostNodeRecovery;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.ConsensusMetrics;
import com.worthwise.consensus.replica.ConsensusSettings;
import com.worthwise.consensus.replica.EpochRegistry;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.NodeEpochs;
import com.worthwise.consensus.replica.RecoveryAuthority;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.consensus.replica.SealFile;
import com.worthwise.consensus.replica.SoleVoterGuard;
import com.worthwise.consensus.state.ReplicaFiles;
import com.worthwise.consensus.wal.WriteAheadLog;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.DatabaseSelector;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.LogHealth;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.transfer.FileTransfers;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hosts the Raft groups of a node on one write-ahead log. Thread-safe. */
public final class RaftHost {
    public static final long CONTROLLER_GROUP_ID = ReplicaContext.CONTROLLER_GROUP_ID;

    private static final Logger LOGGER = LoggerFactory.getLogger(RaftHost.class);
    private static final Duration WAL_SIZING_INTERVAL = Duration.ofSeconds(1);

    private final ReplicaFiles files;
    private final HostContext host;
    private final Map<Long, LocalReplica<?>> replicasByGroupId = new ConcurrentSkipListMap<>();
    private final Map<Long, ReplicaLog> unopenedLogsByGroupId = new TreeMap<>();
    private final Map<LongPredicate, ReplicaSet<?>> replicaSetsByGroupFilter = new ConcurrentHashMap<>();
    private volatile Consumer<String> reportRequestListener = _ -> {};

    /** Replays the write-ahead log, so it blocks on the disk. */
    public RaftHost(NodeEnvironment environment, FileTransfers fileTransfers, EpochRegistry registry) {
        ConsensusMetrics metrics = new ConsensusMetrics(environment.getMeterRegistry());
        AtomicLong retainedBytes = new AtomicLong();
        files = new ReplicaFiles(environment.getDisk(), metrics);
        Map<Long, LogContent> contentsByLogId = new HashMap<>();
        for (long groupId : files.listLiveGroupIds()) {
            contentsByLogId.put(getRecord(groupId).getLogId(), new LogContent(retainedBytes));
        }
        long checkpointBytes = environment.getSettings().get(ConsensusSettings.WAL_CHECKPOINT_BYTES);
        boolean hasPeers = files.listLiveGroupIds().stream()
                .map(this::getRecord)
                .anyMatch(record -> record.getInitialMembersCount() > 1 || record.getSeedAddressesCount() > 1);
        WriteAheadLog wal = new WriteAheadLog(
                environment, checkpointBytes, hasPeers, contentsByLogId.keySet(), metrics.walSyncs, record -> {
                    LogContent content = contentsByLogId.get(record.getLogId());
                    if (content != null) {
                        content.applyRecord(record);
                    }
                });
        if (!wal.wasIntactAtStart()) {
            metrics.corruptions.increment();
        }
        for (long groupId : files.listLiveGroupIds()) {
            long logId = getRecord(groupId).getLogId();
            LogContent content = Objects.requireNonNull(contentsByLogId.get(logId));
            content.finishReplay();
            unopenedLogsByGroupId.put(groupId, new ReplicaLog(wal, logId, content, wal.getFirstSegment()));
        }
        wal.startReclaiming();
        environment
                .getTimer()
                .scheduleRepeatedly(
                        WAL_SIZING_INTERVAL,
                        () -> wal.limitSize(replicasByGroupId.values().stream()
                                .mapToLong(LocalReplica::getSizeBytes)
                                .sum()));
        NodeEpochs epochs = new NodeEpochs(environment, registry);
        SealFile seal = new SealFile(environment.getDisk(), epochs, contentsByLogId);
        host = new HostContext(
                environment, fileTransfers, wal, epochs, seal, metrics, retainedBytes, replicasByGroupId::size);
        metrics.registerGauges(
                retainedBytes::get,
                wal::getSegmentCount,
                this::countWaitingReplicas,
                () -> listQuarantinedReplicas().size());
        registerHandlers(environment.getTransport());
        fileTransfers.registerSource(
                DatabaseSelector.OwnerCase.RAFT_GROUP,
                selector -> getReplica(selector.getRaftGroup().getGroupId())
                        .getServingDatabase(selector.getRaftGroup().getTerm()));
        new FailureDetector(host, replicasByGroupId).start();
    }

    /** Starts the stored replica of the controller group, if any. Call it once. */
    public <S extends StateMachine> LocalReplicas<S> openControllerReplicas(
            StateMachineFactory<S> factory, SoleVoterGuard guard) {
        host.soleVoterGuard = guard;
        ReplicaSet<S> replicas = openReplicas(groupId -> groupId == CONTROLLER_GROUP_ID, factory);
        host.controllerFounder = replicas::forceEmptyReplica;
        return replicas;
    }

    /** Registers the node and starts the stored replicas of all other groups. Call it once. */
    public <S extends StateMachine> LocalReplicas<S> openPartitionReplicas(StateMachineFactory<S> factory) {
        host.descriptionParser = factory::parseDescription;
        host.epochs.registerAbove(0);
        return openReplicas(groupId -> groupId != CONTROLLER_GROUP_ID, factory);
    }

    /** While {@code source} returns true, this node resigns from each group that has a majority without it, and campaigns late. */
    public void setImpairmentSource(BooleanSupplier source) {
        host.impairmentSource = source;
    }

    public Duration getWalSyncDuration() {
        return host.wal.getSyncDuration();
    }

    /** Takes the controller's recent epochs of this node and of the log nodes that are silent, which leaders fence. */
    public void observeNodeEpochs(long ownEpoch, Map<String, Long> silentEpochsByAddress) {
        host.epochs.observeEpochs(ownEpoch, silentEpochsByAddress);
    }

    /** Takes the membership that a leader of the controller group has reported to this process or an earlier one. */
    public void observeControllerMembership(GroupMembership membership) {
        host.epochs.recordedMemberships.setControllerMembership(membership);
    }

    /** Sets how an operator's recovery finds the log nodes and the partitions' recorded memberships. */
    public void setDirectoryReader(Supplier<CompletableFuture<RecoveryDirectory>> reader) {
        host.epochs.recordedMemberships.setDirectoryReader(reader);
    }

    /** {@code listener} receives the address of each replica that asks this node about its group. It must not block. */
    public void setReportRequestListener(Consumer<String> listener) {
        reportRequestListener = listener;
    }

    /**
     * Makes every group that has a member at {@code lostAddress} continue without it. Fails with REJECTED if a node
     * answers at that address.
     *
     * @param directory a recent result of the directory reader
     * @param report the losses of earlier attempts, to which this one adds its own
     */
    public CompletableFuture<RecoverLostNodeResponse> recoverFromLostNode(
            String lostAddress, RecoveryDirectory directory, boolean dataLossAccepted, LossReport report) {
        return new LostNodeRecovery(host, lostAddress, dataLossAccepted, report).start(directory);
    }

    public void setRecoveryAuthority(RecoveryAuthority authority) {
        host.recoveryAuthority = authority;
    }

    /** Quarantines the open replicas, of any kind, whose group matches {@code groupIds}. */
    public CompletableFuture<?> quarantineReplicas(LongPredicate groupIds, String reason) {
        return CompletableFuture.allOf(replicasByGroupId.values().stream()
                .filter(replica -> groupIds.test(replica.getGroupId()))
                .map(replica -> replica.owner.quarantineReplica(replica.getGroupId(), reason))
                .toArray(CompletableFuture<?>[]::new));
    }

    /** Registers for a new node epoch, because the controller of another timeline has issued the current one. */
    public void renewRegistration() {
        host.epochs.registerAbove(host.epochs.getEpoch());
    }

    /**
     * Completes once no file of the write-ahead log holds an entry that a local replica had applied at this call. Fails with
     * UNAVAILABLE while a damaged database is kept, because nothing can be erased from that.
     */
    public CompletableFuture<Boolean> eraseAppliedEntries() {
        return host.wal
                .eraseAppliedRecords()
                .thenApplyAsync(
                        _ -> {
                            List<String> firstStatePaths = files.listFirstStatePaths();
                            if (!firstStatePaths.isEmpty()) {
                                throw new RpcException(RpcStatus.UNAVAILABLE, "a split still needs " + firstStatePaths);
                            }
                            List<String> retainedPaths = files.listRetainedPaths();
                            if (!retainedPaths.isEmpty()) {
                                throw new RpcException(
                                        RpcStatus.UNAVAILABLE,
                                        "the damaged databases " + retainedPaths
                                                + " are kept until they are replaced: delete one whose partition has moved to other nodes");
                            }
                            return true;
                        },
                        host.environment.getBackgroundExecutor());
    }

    /** Returns the replicas that wait for an operator's decision, in the order of their names. Does not block. */
    public List<QuarantinedReplica> listQuarantinedReplicas() {
        return files.quarantine.listReplicas();
    }

    /** Returns the splits that the open replicas have applied. Does not block. */
    public Map<Long, Long> getParentIdsByChildId() {
        Map<Long, Long> parentIdsByChildId = new TreeMap<>();
        replicasByGroupId.forEach((groupId, replica) -> {
            StateMachine machine = replica.findStateMachine();
            if (machine != null) {
                machine.listSplits().forEach(split -> parentIdsByChildId.put(split.childGroupId(), groupId));
            }
        });
        return parentIdsByChildId;
    }

    public LogHealth getLogHealth() {
        return LogHealth.newBuilder()
                .setPartitionAvailable(replicasByGroupId.values().stream()
                        .anyMatch(replica -> replica.getGroupId() != CONTROLLER_GROUP_ID
                                && !replica.getLeaderAddress().isEmpty()))
                .setStallReason(findStallReason())
                .build();
    }

    /** Returns why a local replica, preferably the controller's, cannot continue without silent voters, or an empty string. */
    public String findStallReason() {
        return replicasByGroupId.values().stream()
                .filter(replica -> !replica.getStallReason().isEmpty())
                .findFirst()
                .map(replica -> (replica.getGroupId() == CONTROLLER_GROUP_ID
                                ? "the controller"
                                : "partition " + replica.getGroupId())
                        + " on " + host.environment.getAddress() + " is " + replica.getStallReason())
                .orElse("");
    }

    /** A node without a replica witnesses no fence. */
    private CompletableFuture<FenceResponse> exchangeFence(FenceRequest request) {
        ReplicaRecord record = files.findRecord(CONTROLLER_GROUP_ID);
        // An emptied seed first creates a founder, which the group removes if it knows the node by another replica ID.
        if ((record == null || record.getState() != ReplicaRecord.State.LIVE) && request.getMembersCount() > 0) {
            getReplicaSet(CONTROLLER_GROUP_ID)
                    .recoverReplica(CONTROLLER_GROUP_ID, Memberships.toReplicas(request.getMembersList()));
        }
        return record != null && record.getState() == ReplicaRecord.State.LIVE
                ? getReplica(CONTROLLER_GROUP_ID).exchangeFence(request)
                : CompletableFuture.completedFuture(FenceResponse.getDefaultInstance());
    }

    private CompletableFuture<QuarantineResponse> manageQuarantine(QuarantineRequest request) {
        CompletableFuture<?> action = switch (request.getActionCase()) {
            case RESTORED_NAME -> restoreQuarantinedReplica(request.getRestoredName());
            case DELETED_NAME ->
                CompletableFuture.runAsync(
                        () -> deleteQuarantinedReplica(request.getDeletedName()),
                        host.environment.getBackgroundExecutor());
            case ACTION_NOT_SET -> CompletableFuture.completedFuture(true);
        };
        return action.thenApply(_ -> QuarantineResponse.newBuilder()
                .addAllReplicas(listQuarantinedReplicas())
                .build());
    }

    private CompletableFuture<?> restoreQuarantinedReplica(String name) {
        long groupId = files.quarantine.getReplica(name).getGroupId();
        host.recoveryAuthority.requireRestorable(groupId);
        return getReplicaSet(groupId).restoreReplica(name);
    }

    private ReplicaSet<?> getReplicaSet(long groupId) {
        return replicaSetsByGroupFilter.entrySet().stream()
                .filter(entry -> entry.getKey().test(groupId))
                .findAny()
                .orElseThrow(() -> new RpcException(RpcStatus.UNAVAILABLE, "the node is starting"))
                .getValue();
    }

    private void deleteQuarantinedReplica(String name) {
        synchronized (files) {
            files.quarantine.deleteReplica(name);
        }
        LOGGER.warn("an operator has deleted the quarantined replica {}", name);
    }

    private <S extends StateMachine> ReplicaSet<S> openReplicas(
            LongPredicate groupIds, StateMachineFactory<S> factory) {
        ReplicaSet<S> replicas = new ReplicaSet<>(host, files, factory, replicasByGroupId);
        synchronized (files) {
            unopenedLogsByGroupId.forEach((groupId, log) -> {
                if (groupIds.test(groupId)) {
                    replicas.openReplica(groupId, getRecord(groupId), log, false);
                }
            });
            unopenedLogsByGroupId.keySet().removeIf(groupIds::test);
        }
        replicaSetsByGroupFilter.put(groupIds, replicas);
        return replicas;
    }

    private void registerHandlers(Transport transport) {
        transport.registerHandler(ConsensusMethods.RAFT_MESSAGE, envelope -> receiveEnvelopes(List.of(envelope)));
        transport.registerHandler(ConsensusMethods.RAFT_BATCH, batch -> receiveEnvelopes(batch.getEnvelopesList()));
        transport.registerHandler(ConsensusMethods.CONFIRM_TERM, this::confirmTerm);
        transport.registerHandler(ConsensusMethods.GET_REPORT, this::getReport);
        transport.registerHandler(
                ConsensusMethods.FETCH_LOG,
                request -> getReplica(request.getGroupId()).fetchLog(request));
        transport.registerHandler(
                ConsensusMethods.FETCH_STATE,
                request -> getReplica(request.getGroupId()).fetchState(request));
        transport.registerHandler(
                ConsensusMethods.READ_ROWS,
                request -> getReplica(request.getGroupId()).readRows(request.getQuery()));
        transport.registerHandler(ConsensusMethods.EXCHANGE_FENCE, this::exchangeFence);
        transport.registerHandler(
                ConsensusMethods.GET_PROCESS_ID, _ -> CompletableFuture.completedFuture(Int64Value.of(host.processId)));
        new TrustDisksHandler(host, replicasByGroupId).registerHandlers(transport);
        transport.registerHandler(ConsensusMethods.MANAGE_QUARANTINE, this::manageQuarantine);
        transport.registerHandler(ConsensusMethods.LIST_REPLICAS, _ -> listReplicas());
        transport.registerHandler(
                ConsensusMethods.DESCRIBE_HISTORY,
                groupId -> getReplica(groupId.getValue()).describeHistory());
        transport.registerHandler(
                BackupMethods.READ_UNAPPLIED_BLOCK,
                request -> getReplica(request.getPartitionId()).createBackupBlock(request.getAfterVersion()));
        transport.registerHandler(
                ConsensusMethods.RUN_RECOVERY_STEP,
                step -> getReplica(step.getGroupId()).runRecoveryStep(step).thenApply(_ -> Empty.getDefaultInstance()));
        transport.registerHandler(
                ConsensusMethods.FORCE_COMPLETE_LOG,
                step -> getReplica(step.getGroupId())
                        .forceRecovery(step, true)
                        .thenApply(_ -> Empty.getDefaultInstance()));
    }

    private CompletableFuture<ReplicaSummaries> listReplicas() {
        return Futures.collectResults(files.listLiveGroupIds().stream()
                        .map(groupId -> getReplica(groupId).getSummary())
                        .toList())
                .thenApply(replicas -> ReplicaSummaries.newBuilder()
                        .addAllReplicas(replicas)
                        .setRecordedControllerMembership(
                                host.epochs.recordedMemberships.getMembership(CONTROLLER_GROUP_ID))
                        .build());
    }

    private CompletableFuture<Empty> receiveEnvelopes(List<RaftEnvelope> envelopes) {
        for (RaftEnvelope envelope : envelopes) {
            LocalReplica<?> replica = replicasByGroupId.get(envelope.getGroupId());
            if (replica != null) {
                replica.handleEnvelope(envelope);
            }
        }
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }

    private CompletableFuture<Empty> confirmTerm(ConfirmTermRequest request) {
        if (!getReplica(request.getGroupId()).confirmsTerm(request)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "cannot confirm term " + request.getTerm() + " of group " + request.getGroupId());
        }
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }

    private CompletableFuture<ReplicaReport> getReport(ReportRequest request) {
        reportRequestListener.accept(request.getSenderAddress());
        ReplicaRecord record = files.findRecord(request.getGroupId());
        if (record != null && record.getState() == ReplicaRecord.State.LIVE) {
            return getReplica(request.getGroupId()).getReport(request);
        }
        ReplicaReport.Builder report = ReplicaReport.newBuilder()
                .setIncarnation(request.getIncarnation())
                .setRecordedMembership(host.epochs.recordedMemberships.getMembership(request.getGroupId()));
        if (record != null) {
            report.setCommittedMembership(record.getMembershipAtDeletion());
        }
        return CompletableFuture.completedFuture(report.build());
    }

    private LocalReplica<?> getReplica(long groupId) {
        LocalReplica<?> replica = replicasByGroupId.get(groupId);
        if (replica == null) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "node " + host.environment.getAddress() + " has no open replica of group " + groupId);
        }
        return replica;
    }

    private ReplicaRecord getRecord(long groupId) {
        return Objects.requireNonNull(files.findRecord(groupId));
    }

    private long countWaitingReplicas() {
        return replicasByGroupId.values().stream()
                .filter(replica -> !replica.isServing())
                .count();
    }
}
