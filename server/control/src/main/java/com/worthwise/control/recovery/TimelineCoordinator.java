package com.worthwise.control.recovery;

import com.google.protobuf.BoolValue;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.consensus.replica.RecoveryAuthority;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.RandomIds;
import com.worthwise.protocol.TimelineMethods;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.AdoptNodeRequest;
import com.worthwise.protocol.message.BackupReport;
import com.worthwise.protocol.message.JoinTimelineRequest;
import com.worthwise.protocol.message.LocatePartitionRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.ReplacePartitionRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartTimelineRequest;
import com.worthwise.protocol.message.StringList;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.protocol.message.Timeline;
import com.worthwise.protocol.message.WitnessRecord;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts timelines and moves nodes between them, on the log node that has received an operator's command. Thread-safe. */
public final class TimelineCoordinator implements RecoveryAuthority {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimelineCoordinator.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(20);

    private static final Duration BACKUP_TIMEOUT = Duration.ofSeconds(25);

    /** A node that joins can have to flush and quarantine all of its log replicas. */
    private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

    private final NodeContext context;
    private final Transport transport;
    private final ReplicaGroupClient controller;
    private final ClusterDiscovery discovery;

    public TimelineCoordinator(NodeContext context, ClusterDiscovery discovery) {
        this.context = context;
        this.discovery = discovery;
        transport = context.environment().getTransport();
        controller = context.controllerLink().getController();
    }

    public void registerHandlers(RaftHost host) {
        host.setRecoveryAuthority(this);
        transport.registerHandler(
                TimelineMethods.ADOPT_NODE,
                request -> discovery.discoverCluster().thenCompose(cluster -> adoptNode(cluster, request)));
        transport.registerHandler(TimelineMethods.START_TIMELINE, request -> startTimeline(request.getSuperseded()));
    }

    @Override
    public CompletableFuture<?> resolveTimelineConflict(boolean dataLossAccepted) {
        return discovery.discoverCluster().thenCompose(cluster -> resolveTimelineConflict(cluster, dataLossAccepted));
    }

    /** A running log node on a conflicting timeline can have later writes, so only an adoption that names it gives that up. */
    CompletableFuture<Timeline> resolveTimelineConflict(ClusterDiscovery.Result cluster, boolean dataLossAccepted) {
        for (PeerAddresses peer : cluster.peers()) {
            if (Timelines.conflictsWith(getOwnTimeline(), getTimeline(peer))
                    && (isLogNode(peer) || hasController(peer))) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "node " + peer.getNode().getName() + " is running on timeline "
                                + Timelines.formatId(getTimeline(peer))
                                + ", and --node is on timeline " + Timelines.formatId(getOwnTimeline())
                                + ". Give a --node on the timeline to keep. Stop the log nodes of the other one, or move them with --adopt-node");
            }
        }
        return abandonConflictingTimelines(cluster, dataLossAccepted);
    }

    /** The sole voter of an abandoned recovery would lead at once, with a higher term and epoch than the current group. */
    @Override
    public void requireRestorable(long groupId) {
        if (groupId == RaftHost.CONTROLLER_GROUP_ID
                ? context.timeline().getStatus().getControllerRunning()
                : context.router().canDisplaceOwner(groupId)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "cannot restore a replica of group " + groupId + ": it could displace a group of timeline "
                            + Timelines.formatId(getOwnTimeline()) + ", and hide that group's acknowledged writes");
        }
    }

    @Override
    public CompletableFuture<?> startTimeline(String survivorAddress) {
        Timeline parent = getOwnTimeline();
        return transport
                .call(
                        survivorAddress,
                        TimelineMethods.START_TIMELINE,
                        StartTimelineRequest.getDefaultInstance(),
                        JOIN_TIMEOUT.multipliedBy(2))
                .thenCompose(child -> moveOwnNode(parent, child));
    }

    private CompletableFuture<Empty> moveOwnNode(Timeline parent, Timeline child) {
        return transport.call(
                context.environment().getAddress(),
                TimelineMethods.JOIN_TIMELINE,
                JoinTimelineRequest.newBuilder()
                        .setTimeline(child)
                        .setExpectedTimelineId(parent.getTimelineId())
                        .build(),
                JOIN_TIMEOUT);
    }

    /** An interrupted attempt can have left log nodes on the parent timeline, and their partitions need them. */
    private CompletableFuture<Timeline> startTimeline(Timeline superseded) {
        return discovery
                .discoverCluster()
                .thenCompose(cluster -> moveToNewTimeline(
                        cluster,
                        superseded,
                        peer -> getOwnTimeline()
                                        .getAncestorIdsList()
                                        .contains(getTimeline(peer).getTimelineId())
                                && !isRemoved(cluster, peer)));
    }

    @Override
    public CompletableFuture<PartitionReplacement> startReplacement(long partitionId) {
        // A survivor can continue while the controller is down, under an ID that no controller has allocated.
        return allocateReplacementId(partitionId).exceptionally(failure -> {
            RpcException cause = RpcException.fromFailure(failure);
            if (cause.getStatus() == RpcStatus.REJECTED) {
                throw cause;
            }
            return PartitionReplacement.newBuilder()
                    .setPartitionId(partitionId)
                    .setNewPartitionId(RandomIds.drawId(context.environment().createRandom()))
                    .build();
        });
    }

    @Override
    public CompletableFuture<PartitionReplacement> replaceLostPartition(
            long partitionId, List<PartitionLocation> survivors) {
        ReplacePartitionRequest.Builder request =
                ReplacePartitionRequest.newBuilder().setPartitionId(partitionId).addAllSurvivingPartitions(survivors);
        return selectSource().thenCompose(source -> createEmptyPartition(request.setSource(source)));
    }

    @Override
    public CompletableFuture<Optional<PartitionReplacement>> replaceOutdatedSurvivor(
            SurvivorHistory survivor, List<String> logAddresses) {
        ReplacePartitionRequest.Builder request = ReplacePartitionRequest.newBuilder()
                .setPartitionId(survivor.getLocation().getPartitionId())
                .setSource(ReplacePartitionRequest.Source.BACKUP)
                .setOutdatedSurvivor(survivor.getLocation())
                .addRecoveredPartitions(survivor.getLocation())
                .addAllSurvivingPartitions(survivor.getOtherSurvivorsList());
        return callBackupNode(logAddresses, BackupMethods.COMPARE_SURVIVOR, survivor)
                .thenCompose(newer -> !newer.map(BoolValue::getValue).orElse(false)
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : createEmptyPartition(request).handle((replacement, failure) -> {
                            if (failure != null) {
                                RpcException cause = RpcException.fromFailure(failure);
                                throw new RpcException(
                                        cause.getStatus(),
                                        "the backup is newer than every replica of partition "
                                                + request.getPartitionId()
                                                + ", but the controller has not replaced that: " + cause.getMessage());
                            }
                            return Optional.of(replacement.toBuilder()
                                    .setSurvivorOutdated(true)
                                    .build());
                        }));
    }

    @Override
    public CompletableFuture<PartitionReplacement> runWithWitness(
            PartitionLocation partition,
            List<String> logAddresses,
            Supplier<CompletableFuture<PartitionReplacement>> recovery) {
        WitnessRecord.Replacement.Builder entry = WitnessRecord.Replacement.newBuilder()
                .setPartitionId(partition.getPartitionId())
                .setEpoch(partition.getEpoch());
        if (partition.hasRange()) {
            entry.setRange(partition.getRange());
        }
        return requireControllerIfBackedUp(partition.getPartitionId())
                .thenCompose(_ -> callBackupNode(logAddresses, BackupMethods.ANNOUNCE_REPLACEMENT, entry.build()))
                .thenCompose(announced -> recovery.get().whenComplete((_, failure) -> {
                    if (announced.isPresent()
                            && (failure == null
                                    || RpcException.fromFailure(failure).getStatus() == RpcStatus.REJECTED)) {
                        callBackupNode(
                                logAddresses,
                                BackupMethods.ANNOUNCE_REPLACEMENT,
                                entry.setEnded(true).build());
                    }
                }));
    }

    /** The request changes nothing but the next ID. The controller rejects it if the partition has a leader. */
    private CompletableFuture<?> requireControllerIfBackedUp(long partitionId) {
        if (!context.timeline().hasBackup()) {
            return CompletableFuture.completedFuture(true);
        }
        return allocateReplacementId(partitionId).exceptionally(failure -> {
            RpcException cause = RpcException.fromFailure(failure);
            throw cause.getStatus() == RpcStatus.REJECTED
                    ? cause
                    : new RpcException(
                            RpcStatus.REJECTED,
                            "no controller answers, so this node can be cut off from a cluster that still serves partition "
                                    + partitionId
                                    + ". If the controller has lost its majority, first run `recover --controller`");
        });
    }

    private CompletableFuture<PartitionReplacement> allocateReplacementId(long partitionId) {
        return callController(
                ControlMethods.REPLACE_PARTITION,
                ReplacePartitionRequest.newBuilder()
                        .setPartitionId(partitionId)
                        .setSource(ReplacePartitionRequest.Source.SURVIVOR)
                        .build());
    }

    /** Calls the first of {@code logAddresses} that has {@code backup.url}. Returns nothing if none has. */
    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<Optional<R>> callBackupNode(
            List<String> logAddresses, RpcMethod<Q, R> method, Q request) {
        if (logAddresses.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return transport
                .call(logAddresses.getFirst(), method, request, BACKUP_TIMEOUT)
                .thenApply(Optional::of)
                .exceptionallyCompose(
                        failure -> RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE
                                ? callBackupNode(logAddresses.subList(1, logAddresses.size()), method, request)
                                : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<PartitionReplacement> createEmptyPartition(ReplacePartitionRequest.Builder request) {
        return context.peerDiscovery()
                .queryNodes()
                .thenApply(this::requireNoForeignLogNode)
                .thenCompose(peers -> callController(
                        ControlMethods.REPLACE_PARTITION,
                        request.addAllRecoveredPartitions(ClusterDiscovery.listRecoveredPartitions(peers))
                                .build()));
    }

    /** This node can lack {@code backup.url} although the other log nodes have it. */
    private CompletableFuture<ReplacePartitionRequest.Source> selectSource() {
        if (context.timeline().hasBackup()) {
            return CompletableFuture.completedFuture(ReplacePartitionRequest.Source.BACKUP);
        }
        return callController(BackupMethods.GET_REPORT, Empty.getDefaultInstance())
                .thenApply(report -> report.getState() == BackupReport.State.DISABLED
                        ? ReplacePartitionRequest.Source.NOTHING
                        : ReplacePartitionRequest.Source.BACKUP);
    }

    @Override
    public CompletableFuture<?> publishEmptyController(List<PartitionLocation> survivors) {
        StringList addresses = StringList.newBuilder()
                .addValues(context.environment().getAddress())
                .build();
        return context.peerDiscovery().queryNodes().thenCompose(peers -> {
            peers.forEach(
                    peer -> transport.send(peer.getNode().getAddress(), ControlMethods.ANNOUNCE_CONTROLLER, addresses));
            return callController(
                    ControlMethods.REBUILD_DIRECTORY,
                    ReplacePartitionRequest.newBuilder()
                            .addAllSurvivingPartitions(survivors)
                            .build());
        });
    }

    @Override
    public CompletableFuture<?> publishReplacement(PartitionReplacement replacement, String survivorAddress) {
        long partitionId = replacement.getNewPartitionId();
        if (replacement.hasRange()) {
            return callController(
                    ControlMethods.LOCATE_PARTITION,
                    LocatePartitionRequest.newBuilder()
                            .setPartitionId(partitionId)
                            .build());
        }
        return context.peerDiscovery().announcePartition(partitionId, survivorAddress);
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callController(
            RpcMethod<Q, R> method, Q request) {
        return controller.callLeader(method, request, CALL_TIMEOUT, CONTROLLER_TIMEOUT);
    }

    private CompletableFuture<Timeline> adoptNode(ClusterDiscovery.Result cluster, AdoptNodeRequest request) {
        List<NodeDescriptor> nodes =
                cluster.peers().stream().map(PeerAddresses::getNode).toList();
        NodeDescriptor node = ClusterDiscovery.findNode(nodes, request.getNode())
                .orElseThrow(() ->
                        new RpcException(RpcStatus.REJECTED, "no running node is named \"" + request.getNode() + "\""));
        PeerAddresses peer = cluster.peers().get(nodes.indexOf(node));
        Timeline former = getTimeline(peer);
        if (Timelines.areDifferent(getOwnTimeline(), former)
                && !Timelines.canJoin(getOwnTimeline(), former)
                && !former.equals(Timelines.UNREADABLE)) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "node " + node.getName() + " is on timeline " + Timelines.formatId(former)
                            + " of a cluster that was founded separately, or recovered before the upgrade: start it with an empty data directory");
        }
        if (cluster.directory().partitionMemberships().isEmpty()) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "no controller replica on timeline " + Timelines.formatId(getOwnTimeline()) + " is reachable");
        }
        return abandonConflictingTimelines(cluster, request.getAcceptDataLoss()).thenCompose(timeline -> {
            CompletableFuture<?> readmission = isRemoved(cluster, peer)
                    ? callController(ControlMethods.READMIT_NODE, node)
                    : CompletableFuture.completedFuture(true);
            return readmission
                    .thenCompose(_ -> moveNode(cluster, peer, timeline, true))
                    .thenApply(_ -> timeline);
        });
    }

    /** Returns this node's timeline, which is a new one if any other conflicted with it. */
    private CompletableFuture<Timeline> abandonConflictingTimelines(
            ClusterDiscovery.Result cluster, boolean dataLossAccepted) {
        List<Timeline> conflicting = listConflictingTimelines(cluster);
        if (conflicting.isEmpty()) {
            return CompletableFuture.completedFuture(getOwnTimeline());
        }
        if (!dataLossAccepted) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "continuing timeline " + Timelines.formatId(getOwnTimeline())
                            + " of --node gives up the writes of timeline " + Timelines.formatId(conflicting.getFirst())
                            + ": add --accept-data-loss, or give a --node on that timeline");
        }
        return moveToNewTimeline(cluster, Timeline.getDefaultInstance(), _ -> false);
    }

    private List<Timeline> listConflictingTimelines(ClusterDiscovery.Result cluster) {
        return cluster.peers().stream()
                .flatMap(peer ->
                        Stream.of(getTimeline(peer), peer.getTimelineStatus().getConflictingTimeline()))
                .filter(other -> Timelines.conflictsWith(getOwnTimeline(), other))
                .distinct()
                .toList();
    }

    /**
     * Moves the nodes of this timeline to a new child of it. Of the cluster's other timelines, it takes the nodes that have no running
     * controller, and that have no log or match {@code keepsLogReplicas}.
     */
    private CompletableFuture<Timeline> moveToNewTimeline(
            ClusterDiscovery.Result cluster, Timeline superseded, Predicate<PeerAddresses> keepsLogReplicas) {
        Timeline parent = getOwnTimeline();
        List<Timeline> abandoned = new ArrayList<>(listConflictingTimelines(cluster));
        abandoned.add(superseded);
        Timeline child =
                Timelines.createChild(parent, abandoned, context.environment().createRandom());
        LOGGER.warn("starting timeline {} with parent {}", Timelines.formatId(child), Timelines.formatId(parent));
        // This node moves first, so that a repeat of the command here supersedes the child and completes the move.
        return moveOwnNode(parent, child).thenCompose(_ -> {
            List<CompletableFuture<Boolean>> moves = new ArrayList<>();
            for (PeerAddresses peer : cluster.peers()) {
                boolean foreign = Timelines.areDifferent(parent, getTimeline(peer));
                if (foreign && (hasController(peer) || !Timelines.canJoin(parent, getTimeline(peer)))) {
                    continue;
                }
                if (!isLogNode(peer)) {
                    moves.add(moveNode(cluster, peer, child, foreign).exceptionally(failure -> {
                        LOGGER.warn(
                                "node {} stays on its timeline: {}",
                                peer.getNode().getName(),
                                Futures.unwrapFailure(failure).getMessage());
                        return false;
                    }));
                } else if (!foreign || keepsLogReplicas.test(peer)) {
                    moves.add(moveNode(cluster, peer, child, false));
                }
            }
            return Futures.collectResults(moves).thenApply(_ -> child);
        });
    }

    /** @param diverged true if {@code peer} can have followed a history that {@code timeline} lacks */
    private CompletableFuture<Boolean> moveNode(
            ClusterDiscovery.Result cluster, PeerAddresses peer, Timeline timeline, boolean diverged) {
        String address = peer.getNode().getAddress();
        JoinTimelineRequest.Builder request = JoinTimelineRequest.newBuilder()
                .setTimeline(timeline)
                .setExpectedTimelineId(getTimeline(peer).getTimelineId());
        if (diverged) {
            request.setDirectory(JoinDirectories.createDirectory(cluster, address));
        }
        return transport
                .call(address, TimelineMethods.JOIN_TIMELINE, request.build(), JOIN_TIMEOUT)
                .thenApply(_ -> {
                    if (diverged) {
                        transport.send(
                                address,
                                ControlMethods.ANNOUNCE_CONTROLLER,
                                StringList.newBuilder()
                                        .addAllValues(controller.getMemberAddresses())
                                        .build());
                    }
                    return true;
                });
    }

    /** A log node that has missed a recovery can have the last replica of a partition that seems lost. */
    private List<PeerAddresses> requireNoForeignLogNode(List<PeerAddresses> peers) {
        for (PeerAddresses peer : peers) {
            if (isLogNode(peer) && Timelines.areDifferent(getOwnTimeline(), getTimeline(peer))) {
                throw new RpcException(
                        RpcStatus.REJECTED,
                        "node " + peer.getNode().getName()
                                + " is on another timeline, and can have a replica of the lost partition: move it with --adopt-node, or stop it");
            }
        }
        return peers;
    }

    private Timeline getOwnTimeline() {
        return context.timeline().getTimeline();
    }

    private static Timeline getTimeline(PeerAddresses peer) {
        return peer.getTimelineStatus().getTimeline();
    }

    private static boolean hasController(PeerAddresses peer) {
        return peer.getTimelineStatus().getControllerRunning();
    }

    private static boolean isLogNode(PeerAddresses peer) {
        return peer.getNode().getRolesList().contains(Role.LOG);
    }

    private static boolean isRemoved(ClusterDiscovery.Result cluster, PeerAddresses peer) {
        return ClusterDiscovery.findNode(
                        cluster.known().getRemovedNodesList(), peer.getNode().getAddress())
                .isPresent();
    }
}
