package com.worthwise.store.replica;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaManifest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus.State;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.erasure.ClosedReplica;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaFiles;
import com.worthwise.store.copy.RebuildSources;
import com.worthwise.store.feed.PartitionTracker;
import com.worthwise.store.shared.StoreContext;
import com.worthwise.transfer.FileImport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, opens, reopens and deletes the store replicas of a node, on a loop of its own. Lookups are thread-safe.
 *
 * <p>The controller's assignment is only a hint: a replica is created once the partition's leader lists it, and deleted
 * once it has seen a descriptor that retires it.
 */
final class ReplicaRegistry implements StoreReplica.Listener {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaRegistry.class);
    private static final Duration REOPEN_DELAY = Duration.ofSeconds(2);

    private final NodeContext node;
    private final Map<Role, StoreContext> stores;
    private final ReplicaFiles files;
    private final EventLoop loop;
    private final DiskProbe diskProbe;
    private final Map<Long, Entry> entries = new ConcurrentSkipListMap<>();
    private final List<Entry> entriesWithoutRole = new CopyOnWriteArrayList<>();
    private final Set<Long> confirmingPartitionIds = new HashSet<>();
    private final Map<Long, RepeatedFailures> failuresByReplicaId = new HashMap<>();
    private volatile boolean assignmentsKnown;
    private volatile boolean confirming;
    private volatile boolean stopping;

    /** A replica that has a manifest. {@code replica} is null while its database is closed, or is {@code discarded} for lack of space. */
    private record Entry(ReplicaManifest manifest, @Nullable StoreReplica replica, boolean discarded) {
        Entry(ReplicaManifest manifest, @Nullable StoreReplica replica) {
            this(manifest, replica, false);
        }

        StoreReplicaStatus getStatus() {
            return replica == null ? StoreReplica.describeClosedReplica(manifest) : replica.getStatus();
        }

        ErasureTarget getErasureTarget() {
            ShardDescriptor shard = manifest.getShard();
            if (discarded) {
                return new DiscardedReplica(ReplicaEraser.formatName(shard));
            }
            return replica == null
                    ? new ClosedReplica(ReplicaEraser.formatName(shard), shard.getRange())
                    : replica.getEraser();
        }

        boolean isReady() {
            return replica != null
                    && (replica.getState() == State.SERVING
                            || replica.getState() == State.RETIRED
                            || replica.isTransitionTarget()
                            || replica.getShard().getBackfill());
        }
    }

    ReplicaRegistry(NodeContext node, Map<Role, StoreContext> stores) {
        this.node = node;
        this.stores = stores;
        files = new ReplicaFiles(node.environment().getDisk());
        loop = node.environment().createEventLoop("store-registry");
        diskProbe = new DiskProbe(node.environment(), loop);
    }

    /** Reads the manifests and starts to open the replicas. */
    void openReplicas() {
        for (ReplicaManifest manifest : files.loadManifests()) {
            if (stores.containsKey(manifest.getShard().getStore())) {
                entries.put(manifest.getReplicaId(), new Entry(manifest, null));
                loop.execute(() -> openReplica(manifest));
            } else {
                entriesWithoutRole.add(new Entry(manifest, null));
                loop.execute(() -> deleteWhenReplaced(manifest));
                LOGGER.warn(
                        "keeping a replica closed, because the node lacks its role: replicaId={} role={}",
                        manifest.getReplicaId(),
                        ShardTables.formatRole(manifest.getShard().getStore()));
            }
        }
        assignmentsKnown = !entries.isEmpty();
    }

    /** Returns the open replica with {@code replicaId}, or throws UNAVAILABLE. */
    StoreReplica getReplica(long replicaId) {
        Entry entry = entries.get(replicaId);
        StoreReplica replica = entry == null ? null : entry.replica();
        if (replica == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "replicaId=" + replicaId + " is not open on this node");
        }
        return replica;
    }

    Stream<StoreReplicaStatus> streamStatuses(Role store) {
        return entries.values().stream()
                .filter(entry -> entry.manifest().getShard().getStore() == store)
                .map(Entry::getStatus);
    }

    List<ErasureTarget> listErasureTargets() {
        return Stream.concat(entries.values().stream(), entriesWithoutRole.stream())
                .map(Entry::getErasureTarget)
                .toList();
    }

    /** Returns true if every replica that is in a shard table serves, those that are only assigned included. */
    boolean isReady() {
        return assignmentsKnown
                && !confirming
                && !stopping
                && entries.values().stream().allMatch(Entry::isReady);
    }

    void handleAssignments(List<Assignment> assignments) {
        if (assignments.stream().anyMatch(this::hasMissingReplica)) {
            confirming = true;
            loop.execute(() -> assignments.forEach(this::confirmAssignment));
        } else {
            confirming = false;
        }
        assignmentsKnown = true;
    }

    CompletableFuture<@Nullable Void> stopGracefully() {
        stopping = true;
        CompletableFuture<@Nullable Void> stopped = new CompletableFuture<>();
        loop.execute(() -> {
            List<CompletableFuture<@Nullable Void>> closings = new ArrayList<>();
            for (Entry entry : entries.values()) {
                StoreReplica replica = entry.replica();
                if (replica != null) {
                    closings.add(replica.stopGracefully());
                }
            }
            CompletableFuture.allOf(closings.toArray(new CompletableFuture<?>[0]))
                    .whenComplete((_, _) -> stopped.complete(null));
        });
        return stopped;
    }

    @Override
    public void handleFailure(ReplicaManifest manifest, DiskException failure) {
        loop.execute(() -> recoverReplica(manifest, failure));
    }

    @Override
    public void handleCopiedFiles(ReplicaManifest manifest, FileImport copiedFiles) {
        loop.execute(() -> {
            try (copiedFiles) {
                copiedFiles.installDatabase(ReplicaFiles.getDatabasePath(manifest.getReplicaId()));
            } catch (DiskException e) {
                recoverReplica(manifest, e);
                return;
            }
            openReplica(manifest);
        });
    }

    @Override
    public void handleRetirement(long replicaId) {
        loop.execute(() -> {
            try {
                files.deleteReplica(replicaId);
                entries.remove(replicaId);
                failuresByReplicaId.remove(replicaId);
                entriesWithoutRole.removeIf(entry -> entry.manifest().getReplicaId() == replicaId);
                LOGGER.info("deleted a retired replica: replicaId={}", replicaId);
            } catch (DiskException e) {
                LOGGER.error("cannot delete a retired replica: replicaId={} {}", replicaId, e.getMessage());
                loop.schedule(REOPEN_DELAY, () -> handleRetirement(replicaId));
            }
        });
    }

    @Override
    public CompletableFuture<Boolean> handleDiscard(ReplicaManifest manifest, long sizeBytes) {
        long replicaId = manifest.getReplicaId();
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        files.deleteDatabase(replicaId);
                    } catch (DiskException e) {
                        recoverReplica(manifest, e);
                        throw e;
                    }
                    entries.put(replicaId, new Entry(manifest, null, true));
                    openWhenSpaceAllows(manifest, sizeBytes);
                    return true;
                },
                loop);
    }

    private void openWhenSpaceAllows(ReplicaManifest manifest, long sizeBytes) {
        if (node.environment().getDisk().getSpace().hasSpaceForCopy(sizeBytes)) {
            openReplica(manifest);
        } else {
            deleteIfReplaced(manifest, () -> openWhenSpaceAllows(manifest, sizeBytes));
        }
    }

    /** Deletes a replica of a role or an embedder that the node lacks, once its partition no longer lists it. */
    private void deleteWhenReplaced(ReplicaManifest manifest) {
        deleteIfReplaced(manifest, () -> deleteWhenReplaced(manifest));
    }

    /** Deletes a closed replica if its partition no longer lists it, and otherwise runs {@code nextAttempt} after a delay. */
    private void deleteIfReplaced(ReplicaManifest manifest, Runnable nextAttempt) {
        ByteString startKey = manifest.getShard().getRange().getStartKey();
        CompletableFuture<Boolean> replaced = node.router()
                .callWithRoute(
                        startKey,
                        route -> PartitionTracker.readPartition(route).thenApply(response -> {
                            PartitionDescriptor partition = response.getPartition();
                            node.router().learnDescriptor(partition);
                            return KeyRanges.containsKey(partition.getRange(), startKey)
                                    && partition.getEpoch()
                                            > manifest.getLocation().getEpoch()
                                    && PartitionTracker.createManifest(partition, route, manifest.getReplicaId())
                                            == null;
                        }));
        Runnable retry = () -> loop.schedule(REOPEN_DELAY, nextAttempt);
        Futures.handleOnLoop(
                replaced,
                loop,
                isReplaced -> {
                    if (isReplaced) {
                        handleRetirement(manifest.getReplicaId());
                    } else {
                        retry.run();
                    }
                },
                _ -> retry.run());
    }

    private boolean hasMissingReplica(Assignment assignment) {
        return !entries.keySet().containsAll(assignment.getStoreReplicaIdsList());
    }

    private void confirmAssignment(Assignment assignment) {
        long partitionId = assignment.getLocation().getPartitionId();
        if (!hasMissingReplica(assignment) || !confirmingPartitionIds.add(partitionId)) {
            return;
        }
        PartitionRoute route = node.router().learnLocation(assignment.getLocation());
        Futures.handleOnLoop(
                PartitionTracker.readPartition(route),
                loop,
                response -> {
                    confirmingPartitionIds.remove(partitionId);
                    for (long replicaId : assignment.getStoreReplicaIdsList()) {
                        ReplicaManifest manifest =
                                PartitionTracker.createManifest(response.getPartition(), route, replicaId);
                        if (manifest != null) {
                            createReplica(manifest);
                        }
                    }
                },
                _ -> confirmingPartitionIds.remove(partitionId));
    }

    private void createReplica(ReplicaManifest manifest) {
        Replica local = Replica.newBuilder()
                .setReplicaId(manifest.getReplicaId())
                .setAddress(node.environment().getAddress())
                .build();
        if (stopping
                || entries.containsKey(manifest.getReplicaId())
                || !stores.containsKey(manifest.getShard().getStore())
                || !manifest.getShard().getReplicasList().contains(local)) {
            return;
        }
        try {
            files.writeManifest(manifest);
        } catch (DiskException e) {
            LOGGER.error("cannot create a replica: replicaId={} {}", manifest.getReplicaId(), e.getMessage());
            diskProbe.recordFailure(e);
            return;
        }
        entries.put(manifest.getReplicaId(), new Entry(manifest, null));
        openReplica(manifest);
    }

    private void openReplica(ReplicaManifest manifest) {
        if (stopping) {
            return;
        }
        StoreContext context = getContext(manifest);
        String embedder = manifest.getShard().getEmbedder();
        if (!context.factory().supportsEmbedder(embedder)) {
            LOGGER.error(
                    "keeping a replica closed, because the node lacks its embedder: replicaId={} missingSetting={}",
                    manifest.getReplicaId(),
                    EmbedderNames.formatKey(embedder, "document_url"));
            deleteWhenReplaced(manifest);
            return;
        }
        try {
            ReplicaDatabase database = files.openDatabase(manifest.getReplicaId(), context.factory(), embedder);
            StoreReplica replica = new StoreReplica(context, files, manifest, database, this);
            entries.put(manifest.getReplicaId(), new Entry(manifest, replica));
            replica.start();
        } catch (DiskException e) {
            recoverReplica(manifest, e);
        }
    }

    /** Reopens a closed replica later: empty if it is corrupt or keeps failing, and otherwise at its last flush. */
    private void recoverReplica(ReplicaManifest manifest, DiskException failure) {
        long replicaId = manifest.getReplicaId();
        if (failure.getKind() == DiskException.Kind.UNSUPPORTED_FORMAT) {
            node.environment().halt("store replica " + replicaId + " has an unsupported format", failure);
        }
        entries.put(replicaId, new Entry(manifest, null));
        getContext(manifest).metrics().diskFailures.increment();
        diskProbe.recordFailure(failure);
        LOGGER.error(
                "closed a replica after a disk failure: replicaId={} kind={} {}",
                replicaId,
                failure.getKind(),
                failure.getMessage());
        if (failure.getKind() == DiskException.Kind.CORRUPT && !failure.isReadError()) {
            reopenReplica(manifest, failure, true);
            return;
        }
        RepeatedFailures.Recovery recovery = getFailures(replicaId)
                .recordFailure(failure, getContext(manifest).getNowMillis());
        if (recovery == RepeatedFailures.Recovery.REOPEN) {
            reopenReplica(manifest, failure, false);
            return;
        }
        // The replica stays closed meanwhile, so two replicas cannot each rely on the other.
        Futures.handleOnLoop(
                RebuildSources.confirmSource(
                        getContext(manifest),
                        manifest,
                        loop,
                        recovery == RepeatedFailures.Recovery.REBUILD_FROM_PEER_OR_LOG),
                loop,
                confirmed -> reopenReplica(manifest, failure, confirmed),
                scanFailure -> {
                    LOGGER.error(
                            "keeping a failing text replica, because no peer serves and the log cannot supply all its documents: replicaId={} {}",
                            replicaId,
                            scanFailure.getMessage());
                    reopenReplica(manifest, failure, false);
                });
    }

    private void reopenReplica(ReplicaManifest manifest, DiskException failure, boolean empty) {
        long replicaId = manifest.getReplicaId();
        if (empty) {
            try {
                files.discardDatabase(replicaId);
                getFailures(replicaId).recordRebuild();
                getContext(manifest).metrics().rebuilds.increment();
            } catch (DiskException e) {
                LOGGER.error("cannot delete a corrupt replica: replicaId={} {}", replicaId, e.getMessage());
                loop.schedule(REOPEN_DELAY, () -> recoverReplica(manifest, failure));
                return;
            }
        }
        loop.schedule(REOPEN_DELAY, () -> openReplica(manifest));
    }

    private RepeatedFailures getFailures(long replicaId) {
        return failuresByReplicaId.computeIfAbsent(replicaId, _ -> new RepeatedFailures());
    }

    private StoreContext getContext(ReplicaManifest manifest) {
        return Objects.requireNonNull(stores.get(manifest.getShard().getStore()));
    }
}
