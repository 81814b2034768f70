package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.QuarantinedReplica;
import com.worthwise.consensus.message.RecoveryStep;
import com.worthwise.consensus.message.ReplicaRecord;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.recovery.GroupRecovery;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.consensus.state.DamagedState;
import com.worthwise.consensus.state.Quarantine;
import com.worthwise.consensus.state.ReplicaFiles;
import com.worthwise.consensus.state.ReplicaState;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.transfer.FileImport;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, opens and deletes the replicas of one kind. Thread-safe: every change holds the lock of the files. */
final class ReplicaSet<S extends StateMachine> implements LocalReplicas<S> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSet.class);

    final StateMachineFactory<S> factory;
    private final HostContext host;
    private final ReplicaFiles files;
    private final RandomGenerator random;
    private final NavigableMap<Long, LocalReplica<S>> replicasByGroupId = new ConcurrentSkipListMap<>();
    private final Map<Long, LocalReplica<?>> nodeReplicasByGroupId;
    private final Set<Long> locallySplitGroupIds = ConcurrentHashMap.newKeySet();
    /** The trusted children that splits have created during the graceful stop. */
    private final Map<Long, LogContent> unopenedChildrenByLogId = new ConcurrentHashMap<>();

    private boolean stopped;

    ReplicaSet(
            HostContext host,
            ReplicaFiles files,
            StateMachineFactory<S> factory,
            Map<Long, LocalReplica<?>> nodeReplicasByGroupId) {
        this.nodeReplicasByGroupId = nodeReplicasByGroupId;
        this.host = host;
        this.files = files;
        this.factory = factory;
        this.random = host.environment.createRandom();
    }

    @Override
    public @Nullable S findStateMachine(long groupId) {
        LocalReplica<S> replica = replicasByGroupId.get(groupId);
        return replica == null ? null : replica.findStateMachine();
    }

    @Override
    public S getServingStateMachine(long groupId) {
        LocalReplica<S> replica = getReplica(groupId, RpcStatus.UNAVAILABLE);
        S machine = replica.findStateMachine();
        if (machine == null || !replica.isServing()) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "not serving: " + replica.context.describeReplica() + ": "
                            + replica.getStatus().waitReason());
        }
        return machine;
    }

    @Override
    public List<ReplicaStatus> listStatuses() {
        return replicasByGroupId.values().stream().map(LocalReplica::getStatus).toList();
    }

    @Override
    public CompletableFuture<Replica> createInitialReplica(long groupId, List<Replica> initialMembers) {
        List<Member> members = Memberships.toMembers(initialMembers);
        return changeInBackground(() -> {
            LocalReplica<S> existing = replicasByGroupId.get(groupId);
            if (existing != null) {
                return Memberships.toReplica(existing.context.self());
            }
            Member self = findSelf(members)
                    .filter(_ -> areDistinct(members))
                    .orElseThrow(() -> new RpcException(
                            RpcStatus.REJECTED,
                            "the initial members of group " + groupId + " must have distinct addresses and nonzero"
                                    + " replica IDs, and include " + host.environment.getAddress()));
            if (wasRemoved(groupId, self)) {
                throw new RpcException(
                        RpcStatus.REJECTED, "group " + groupId + " has removed replica " + self.getReplicaId());
            }
            createEmptyReplica(
                    groupId,
                    createRecord(groupId, self.getReplicaId(), Memberships.listAddresses(members))
                            .addAllInitialMembers(members),
                    false);
            return Memberships.toReplica(self);
        });
    }

    @Override
    public CompletableFuture<@Nullable Void> recoverReplica(long groupId, List<Replica> replicas) {
        List<Member> members = Memberships.toMembers(replicas);
        List<String> addresses = Memberships.listAddresses(members);
        Member self = findSelf(members).orElse(null);
        LocalReplica<S> existing = replicasByGroupId.get(groupId);
        if (existing != null && !existing.isServing()) {
            existing.addMemberHints(addresses);
        }
        if (self == null || existing != null || wasRemoved(groupId, self)) {
            return CompletableFuture.completedFuture(null);
        }
        return changeInBackground(() -> {
                    if (!replicasByGroupId.containsKey(groupId) && !wasRemoved(groupId, self)) {
                        createEmptyReplica(groupId, createRecord(groupId, self.getReplicaId(), addresses), false);
                    }
                    return true;
                })
                .<@Nullable Void>thenApply(_ -> null);
    }

    @Override
    public void reportNewChild(long groupId) {
        host.splitChildRegistry.addNewGroup(groupId);
    }

    @Override
    public CompletableFuture<Replica> createLearner(long groupId, List<String> memberAddresses) {
        // A replica that does not know of its removal must not be added again under its old ID.
        return deleteReplicaIfRemoved(groupId, memberAddresses)
                .thenCompose(_ -> changeInBackground(() -> {
                    if (!replicasByGroupId.containsKey(groupId)) {
                        createEmptyReplica(groupId, createRecord(groupId, drawReplicaId(), memberAddresses), true);
                    }
                    LocalReplica<S> replica = getReplica(groupId, RpcStatus.INTERNAL);
                    if (!replica.isTrusted()
                            || replica.getStatus().lastPosition().getIndex() != 0) {
                        throw new RpcException(
                                RpcStatus.REJECTED,
                                "the node has a replica that is or was a member: " + replica.context.describeReplica());
                    }
                    return Memberships.toReplica(replica.context.self());
                }));
    }

    @Override
    public CompletableFuture<Boolean> deleteReplicaIfRemoved(long groupId, List<String> memberAddresses) {
        LocalReplica<S> replica = replicasByGroupId.get(groupId);
        return replica == null
                ? CompletableFuture.completedFuture(true)
                : replica.checkMembershipStatus(memberAddresses)
                        .thenApply(_ -> !replicasByGroupId.containsKey(groupId));
    }

    @Override
    public List<Long> listUnrecordedGroupIds() {
        return files.listUnrecordedGroupIds();
    }

    @Override
    public void quarantineUnrecordedDatabase(long groupId) {
        changeInBackground(() -> {
            if (files.listUnrecordedGroupIds().contains(groupId)) {
                // The record keeps a later replica from counting as the node's first one.
                moveToQuarantine(
                        QuarantinedReplica.newBuilder()
                                .setName(Quarantine.formatName(groupId, random.nextLong()))
                                .setGroupId(groupId)
                                .setReason("its replica record was lost, and its group has other members")
                                .build(),
                        List.of(),
                        ReplicaRecord.newBuilder().setState(ReplicaRecord.State.ABANDONED));
            }
            return true;
        });
    }

    @Override
    public void deleteReplicaIfEmpty(long groupId) {
        Optional.ofNullable(replicasByGroupId.get(groupId)).ifPresent(LocalReplica::deleteIfEmpty);
    }

    @Override
    public CompletableFuture<?> quarantineReplica(long groupId, String reason) {
        return changeInBackground(() -> Optional.ofNullable(replicasByGroupId.get(groupId)))
                .thenCompose(replica -> {
                    if (replica.isEmpty()) {
                        return CompletableFuture.completedFuture(true);
                    }
                    replica.get().quarantineReplica(reason);
                    // A replica that was closing for another reason can have been opened again.
                    return replica.get()
                            .closeFuture
                            .thenCompose(_ -> quarantineReplica(groupId, reason).thenApply(_ -> true));
                });
    }

    /** Continues the group of {@code step} without any state. An existing replica, which is incomplete, is quarantined. */
    CompletableFuture<?> forceEmptyReplica(RecoveryStep step) {
        long groupId = step.getGroupId();
        return quarantineReplica(groupId, "a forced recovery has founded its group again")
                .thenCompose(_ -> changeInBackground(() -> {
                    if (replicasByGroupId.containsKey(groupId)) {
                        throw new RpcException(
                                RpcStatus.UNAVAILABLE, "a replica of group " + groupId + " has just been created");
                    }
                    Member self = Member.newBuilder()
                            .setReplicaId(drawReplicaId())
                            .setAddress(host.environment.getAddress())
                            .build();
                    ReplicaRecord record = createRecord(groupId, self.getReplicaId(), List.of())
                            .clearMembershipAtDeletion()
                            .build();
                    files.markDatabaseDamaged(groupId);
                    files.writeRecord(groupId, record);
                    ReplicaLog log = createLog(record);
                    log.installSnapshot(Memberships.createFirstSnapshot(List.of(self), 0));
                    openReplica(groupId, record, log, false);
                    return getReplica(groupId, RpcStatus.INTERNAL).forceRecovery(step, true);
                }))
                .thenCompose(recovery -> recovery.thenApply(_ -> true));
    }

    private long drawReplicaId() {
        return random.nextLong(1L << 32, Long.MAX_VALUE);
    }

    /** Makes the quarantined replica {@code name} a stored one again, which starts under the restart rule. */
    CompletableFuture<?> restoreReplica(String name) {
        return changeInBackground(() -> {
            QuarantinedReplica quarantined = files.quarantine.getReplica(name);
            long groupId = quarantined.getGroupId();
            if (replicasByGroupId.containsKey(groupId)
                    || files.listUnrecordedGroupIds().contains(groupId)) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "cannot restore " + name + ", since the node has another replica of group " + groupId);
            }
            List<WalRecord> logRecords = files.quarantine.readLog(quarantined);
            ReplicaRecord record = quarantined.getRecord().toBuilder()
                    .setLogId(random.nextLong())
                    .setQuarantineName(name)
                    .build();
            ReplicaLog log = createLog(record);
            log.importRecords(logRecords);
            // After a crash, the first record returns the databases to the quarantine.
            files.writeRecord(
                    groupId,
                    record.toBuilder().setState(ReplicaRecord.State.ABANDONED).build());
            files.moveDatabasesFromQuarantine(groupId, name);
            files.writeRecord(groupId, record);
            files.quarantine.deleteIfUnused(name);
            LOGGER.warn("an operator has restored the quarantined replica {}", name);
            openReplica(groupId, record, log, false);
            return true;
        });
    }

    @Override
    public CompletableFuture<PartitionReplacement> forceRecovery(long groupId) {
        return GroupRecovery.forceGroup(host, groupId);
    }

    @Override
    public CompletableFuture<List<ByteString>> listRecentCommands(long groupId) {
        try {
            return getReplica(groupId, RpcStatus.UNAVAILABLE).listRecentCommands();
        } catch (RpcException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    @Override
    public CompletableFuture<@Nullable Void> stopGracefully() {
        return changeInBackground(() -> {
                    stopped = true;
                    replicasByGroupId.values().forEach(LocalReplica::stopGracefully);
                    return replicasByGroupId.values().stream()
                            .map(replica -> replica.closeFuture)
                            .toArray(CompletableFuture<?>[]::new);
                })
                .thenCompose(CompletableFuture::allOf)
                .thenRunAsync(this::sealLogs, host.environment.getBackgroundExecutor())
                .<@Nullable Void>thenApply(_ -> null);
    }

    private void sealLogs() {
        Map<Long, LogContent> contentsByLogId = new TreeMap<>(unopenedChildrenByLogId);
        for (LocalReplica<S> replica : replicasByGroupId.values()) {
            if (replica.isTrusted() && replica.context.usesNodeEpochs()) {
                contentsByLogId.put(replica.record.getLogId(), replica.context.getContent());
            }
        }
        host.wal.syncNow();
        host.seal.writeSeal(contentsByLogId);
    }

    /** Opens a replica whose record is stored. */
    void openReplica(long groupId, ReplicaRecord record, ReplicaLog log, boolean trusted) {
        LocalReplica<S> replica = new LocalReplica<>(host, this, groupId, record, log);
        replica.start(trusted);
        replicasByGroupId.put(groupId, replica);
        nodeReplicasByGroupId.put(groupId, replica);
    }

    /** Reopens a closed replica as that of the new group of {@code step}, where it runs that forced recovery. */
    void renameReplica(LocalReplica<S> closed, RecoveryStep step, boolean logComplete) {
        LOGGER.warn("continuing as group {}: {}", step.getNewGroupId(), closed.context.describeReplica());
        synchronized (files) {
            ReplicaRecord record = closed.record.toBuilder()
                    .clearInitialMembers()
                    .clearMembershipAtDeletion()
                    .build();
            files.renameReplica(record.toBuilder().setPendingRecovery(step).build());
            if (logComplete) {
                // Before the rename, a leader of the former group could still have replaced the uncommitted entries.
                closed.context
                        .log()
                        .storeCommitIndex(closed.context.getContent().getLastIndex());
            }
            nodeReplicasByGroupId.remove(closed.getGroupId());
            replicasByGroupId.remove(closed.getGroupId());
            if (!stopped) {
                openReplica(step.getNewGroupId(), record, closed.context.log(), false);
            }
        }
    }

    Optional<RecoveryStep> findPendingRecovery(long groupId) {
        return Optional.ofNullable(files.findRecord(groupId))
                .filter(ReplicaRecord::hasPendingRecovery)
                .map(ReplicaRecord::getPendingRecovery);
    }

    void clearPendingRecovery(long groupId) {
        synchronized (files) {
            files.writeRecord(
                    groupId,
                    Objects.requireNonNull(files.findRecord(groupId)).toBuilder()
                            .clearPendingRecovery()
                            .build());
        }
    }

    Database openDatabase(String path) {
        return factory.getRowFormat().openDatabase(host.environment.getDisk(), path, ReplicaState.listTables(factory));
    }

    /** Returns the database that the group's replica is replacing, or null. */
    @Nullable
    DamagedState openDamagedState(long groupId) {
        return files.hasDamagedDatabase(groupId)
                ? new DamagedState(host.environment.getDisk(), groupId, factory)
                : null;
    }

    /** Deletes the damaged database whose replacement {@code replica} has flushed, unless that has been closed since. */
    void deleteDamagedDatabase(LocalReplica<S> replica) {
        synchronized (files) {
            if (replica.findStateMachine() != null) {
                files.deleteDamagedDatabase(replica.getGroupId());
                LOGGER.info("replaced a damaged database: {}", replica.context.describeReplica());
            }
        }
    }

    /** Returns the status of the group's replica, or null if there is none. Throws UNAVAILABLE until a stored one is open. */
    @Nullable
    ReplicaStatus findStatus(long groupId) {
        ReplicaRecord record = files.findRecord(groupId);
        return record == null || record.getState() != ReplicaRecord.State.LIVE
                ? null
                : getReplica(groupId, RpcStatus.UNAVAILABLE).getStatus();
    }

    /**
     * Stores the first state of a split's child, unless a majority of the child is known to have a later one. After a crash
     * the parent replays the split. It can then find an empty replica, which is given the state as well.
     */
    void createChildReplica(
            long groupId, SnapshotManifest snapshot, Database parent, Consumer<Database> initializer, boolean trusted) {
        List<Member> members = snapshot.getMembership().getVotersList();
        synchronized (files) {
            Member self = findSelf(members).orElse(null);
            if (self == null || hasAdvanced(groupId, self)) {
                return;
            }
            // Under the group's name, the parent's rows could be taken for a damaged state of the child after a crash.
            parent.createCheckpoint(ReplicaFiles.STAGING_PATH);
            try (Database database = openDatabase(ReplicaFiles.STAGING_PATH)) {
                initializer.accept(database);
                ReplicaState.storeCheckpoint(
                        database,
                        groupId,
                        WalRecord.newBuilder().setSnapshot(snapshot).build());
                database.flush();
            }
            locallySplitGroupIds.add(groupId);
            LocalReplica<S> existing = replicasByGroupId.get(groupId);
            ReplicaRecord previous = files.findRecord(groupId);
            if (previous != null && previous.getState() == ReplicaRecord.State.LIVE) {
                files.keepStagedFirstState(groupId);
                if (existing != null && !stopped) {
                    existing.checkFirstState();
                }
                return;
            }
            // A database is here if its record was corrupt, and can have later writes.
            files.markDatabaseDamaged(groupId);
            boolean trustedStart = trusted && previous == null && !files.hasDamagedDatabase(groupId);
            ReplicaRecord record = createRecord(groupId, self.getReplicaId(), Memberships.listAddresses(members))
                    .build();
            // The record comes first, because nothing would ever delete a database without one.
            files.writeRecord(groupId, record);
            host.environment.getDisk().renamePath(ReplicaFiles.STAGING_PATH, ReplicaFiles.getDatabasePath(groupId));
            ReplicaLog log = createLog(record);
            log.installSnapshot(snapshot);
            log.syncNow();
            LOGGER.info("created the child of a split: group={} trusted={}", groupId, trustedStart);
            if (!stopped) {
                openReplica(groupId, record, log, trustedStart);
            } else if (trustedStart) {
                unopenedChildrenByLogId.put(record.getLogId(), log.getContent());
            }
        }
    }

    /** Returns true if this process has derived a first state of the group from its parent, or installed a stored one. */
    boolean wasSplitLocally(long groupId) {
        return hasFirstState(groupId) || locallySplitGroupIds.contains(groupId);
    }

    boolean hasFirstState(long groupId) {
        return files.hasFirstState(groupId);
    }

    void deleteFirstState(long groupId) {
        synchronized (files) {
            files.deleteFirstState(groupId);
        }
    }

    /** Reopens a closed replica that had no complete state with the first state of its group. */
    void installFirstState(LocalReplica<S> closed) {
        synchronized (files) {
            locallySplitGroupIds.add(closed.getGroupId());
            files.installFirstState(closed.getGroupId());
            LOGGER.info("filled the empty child of a split from its parent: {}", closed.context.describeReplica());
            if (!stopped) {
                openReplica(closed.getGroupId(), closed.record, closed.context.log(), closed.isTrusted());
            }
        }
    }

    /**
     * Reopens a closed replica with an empty database, which it fills from the others and from the damaged one. Unless
     * that was {@code flushed}, the entries since the last checkpoint are read back, since no database may have them.
     */
    void rebuildReplica(LocalReplica<S> closed, DiskException cause, boolean flushed) {
        LOGGER.error("rebuilding a replica whose database is corrupt: {}", closed.context.describeReplica(), cause);
        host.metrics.corruptions.increment();
        synchronized (files) {
            files.markDatabaseDamaged(closed.getGroupId());
            if (!stopped) {
                ReplicaLog log = getCompleteLog(closed, flushed);
                openReplica(closed.getGroupId(), closed.record, log, flushed && closed.isTrusted());
            }
        }
    }

    /** Reopens a closed replica with the database of {@code copiedFiles} in place of its empty one. */
    void installDatabase(LocalReplica<S> closed, FileImport copiedFiles) {
        synchronized (files) {
            try (copiedFiles) {
                copiedFiles.installDatabase(ReplicaFiles.getDatabasePath(closed.getGroupId()));
            }
            if (!stopped) {
                openReplica(closed.getGroupId(), closed.record, closed.context.log(), closed.isTrusted());
            }
        }
    }

    /** Deletes the database of a closed replica that has no log, and reopens the replica. */
    void reopenEmpty(LocalReplica<S> closed, String reason) {
        LOGGER.warn("starting a copy again, because {}: {}", reason, closed.context.describeReplica());
        synchronized (files) {
            files.deleteDatabase(closed.getGroupId());
            if (!stopped) {
                openReplica(closed.getGroupId(), closed.record, closed.context.log(), closed.isTrusted());
            }
        }
    }

    /** Deletes a closed replica. {@code finalRecord} stays, so that starting replicas still learn of its membership. */
    void deleteReplica(LocalReplica<S> closed, ReplicaRecord.Builder finalRecord) {
        LOGGER.info("deleting a replica that is not a member: {}", closed.context.describeReplica());
        long groupId = closed.getGroupId();
        synchronized (files) {
            files.writeRecord(groupId, finalRecord.build());
            files.deleteAllDatabases(groupId);
            releaseReplica(groupId, closed.context.log());
        }
    }

    /** Like {@link #deleteReplica}, but keeps the data. {@code flushed} is as in {@link #rebuildReplica}. */
    void quarantineClosedReplica(
            LocalReplica<S> closed, ReplicaRecord.Builder finalRecord, String reason, boolean flushed) {
        long groupId = closed.getGroupId();
        synchronized (files) {
            ReplicaLog log = getCompleteLog(closed, flushed);
            moveToQuarantine(
                    QuarantinedReplica.newBuilder()
                            .setName(Quarantine.formatName(groupId, log.getLogId()))
                            .setGroupId(groupId)
                            .setReason(reason)
                            .setLast(log.getContent().getLastPosition())
                            .setRecord(closed.record)
                            .build(),
                    log.exportRecords(),
                    finalRecord);
            releaseReplica(groupId, log);
        }
    }

    private void moveToQuarantine(
            QuarantinedReplica replica, List<WalRecord> logRecords, ReplicaRecord.Builder finalRecord) {
        files.quarantine.storeReplica(replica, logRecords);
        files.writeRecord(
                replica.getGroupId(),
                finalRecord.setQuarantineName(replica.getName()).build());
        files.moveDatabasesToQuarantine(replica.getGroupId(), replica.getName());
        LOGGER.warn("quarantined a replica, since {}: name={}", replica.getReason(), replica.getName());
    }

    private ReplicaLog getCompleteLog(LocalReplica<S> closed, boolean flushed) {
        return flushed ? closed.context.log() : closed.context.log().reloadLog(new LogContent(host.retainedBytes));
    }

    private void releaseReplica(long groupId, ReplicaLog log) {
        log.releaseResources();
        nodeReplicasByGroupId.remove(groupId);
        replicasByGroupId.remove(groupId);
    }

    /** Deletes a closed replica that no membership has removed, unless its parent has just supplied its first state. */
    void deleteAbandonedReplica(LocalReplica<S> closed) {
        synchronized (files) {
            if (hasFirstState(closed.getGroupId())) {
                installFirstState(closed);
            } else {
                deleteReplica(closed, closed.createFinalRecord(false, closed.record.getMembershipAtDeletion()));
            }
        }
    }

    private void createEmptyReplica(long groupId, ReplicaRecord.Builder builder, boolean trusted) {
        ReplicaRecord record = builder.build();
        // A database is here if its record was corrupt.
        files.markDatabaseDamaged(groupId);
        if (files.findRecord(groupId) == null && !files.hasDamagedDatabase(groupId)) {
            host.splitChildRegistry.addFirstLog(record.getLogId());
        }
        files.writeRecord(groupId, record);
        openReplica(groupId, record, createLog(record), trusted);
    }

    private ReplicaRecord.Builder createRecord(long groupId, long replicaId, List<String> seedAddresses) {
        ReplicaRecord.Builder record = ReplicaRecord.newBuilder()
                .setReplicaId(replicaId)
                .setLogId(random.nextLong())
                .addAllSeedAddresses(seedAddresses);
        ReplicaRecord previous = files.findRecord(groupId);
        return previous == null ? record : record.setMembershipAtDeletion(previous.getMembershipAtDeletion());
    }

    private ReplicaLog createLog(ReplicaRecord record) {
        return new ReplicaLog(
                host.wal, record.getLogId(), new LogContent(host.retainedBytes), host.wal.getCurrentSegment());
    }

    /** Returns true if the child of a split has committed an entry, such as the removal of its first member {@code self}. */
    private boolean hasAdvanced(long groupId, Member self) {
        ReplicaRecord record = files.findRecord(groupId);
        LocalReplica<S> replica = replicasByGroupId.get(groupId);
        return record != null
                && record.getState() != ReplicaRecord.State.ABANDONED
                && (record.getState() == ReplicaRecord.State.REMOVED
                        || record.getReplicaId() != self.getReplicaId()
                        || (replica != null && SplitHandover.isReplicated(replica.getStatus())));
    }

    private boolean wasRemoved(long groupId, Member self) {
        ReplicaRecord record = files.findRecord(groupId);
        return record != null
                && record.getState() == ReplicaRecord.State.REMOVED
                && record.getReplicaId() == self.getReplicaId();
    }

    private Optional<Member> findSelf(List<Member> members) {
        return members.stream()
                .filter(member -> member.getAddress().equals(host.environment.getAddress()))
                .findFirst();
    }

    private static boolean areDistinct(List<Member> members) {
        long idCount = members.stream()
                .mapToLong(Member::getReplicaId)
                .filter(id -> id != 0)
                .distinct()
                .count();
        return idCount == members.size()
                && members.stream().map(Member::getAddress).distinct().count() == members.size();
    }

    private LocalReplica<S> getReplica(long groupId, RpcStatus statusIfAbsent) {
        LocalReplica<S> replica = replicasByGroupId.get(groupId);
        if (replica == null) {
            throw new RpcException(
                    statusIfAbsent, "node " + host.environment.getAddress() + " has no replica of group " + groupId);
        }
        return replica;
    }

    /** Runs {@code change} under the lock. Any exception but {@link RpcException} halts the node. */
    private <T> CompletableFuture<T> changeInBackground(Supplier<T> change) {
        CompletableFuture<T> future = new CompletableFuture<>();
        host.environment.getBackgroundExecutor().execute(() -> {
            T result;
            try {
                synchronized (files) {
                    if (stopped) {
                        throw new RpcException(RpcStatus.UNAVAILABLE, "the node is stopping");
                    }
                    result = change.get();
                }
            } catch (RpcException e) {
                future.completeExceptionally(e);
                return;
            }
            future.complete(result);
        });
        return future;
    }
}
