package com.worthwise.control.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.consensus.LocalReplicas;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.message.PartitionRecord;
import com.worthwise.control.state.ControllerState;
import com.worthwise.control.state.ControllerStateMachine;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.KnownNodes;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PeerAddresses;
import com.worthwise.protocol.message.Role;
import com.worthwise.routing.PartitionIndex;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/** Collects what the running nodes know about the cluster, for an operator's recovery. It needs no controller leader. Thread-safe. */
public final class ClusterDiscovery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

    private final NodeContext context;
    private final LocalReplicas<ControllerStateMachine> replicas;

    /**
     * @param peers the answers of the reachable nodes on every timeline
     * @param known the records of the controller replicas on this node's timeline
     */
    record Result(List<PeerAddresses> peers, KnownNodes known, RecoveryDirectory directory) {}

    public ClusterDiscovery(NodeContext context, LocalReplicas<ControllerStateMachine> replicas) {
        this.context = context;
        this.replicas = replicas;
    }

    public void registerHandlers(RaftHost host) {
        host.setDirectoryReader(() -> discoverCluster().thenApply(Result::directory));
        host.setReportRequestListener(context.peerDiscovery()::addAddress);
        context.peerDiscovery().setSplitSource(host::getParentIdsByChildId);
        context.peerDiscovery().startListening();
        context.environment().getTransport().registerHandler(ControlMethods.LIST_KNOWN_NODES, _ -> listKnownNodes());
    }

    CompletableFuture<Result> discoverCluster() {
        return context.peerDiscovery().queryNodes().thenCompose(peers -> {
            Set<String> logAddresses = new TreeSet<>();
            addLogAddresses(peers.stream().map(PeerAddresses::getNode).toList(), logAddresses);
            return fetchKnownNodes(logAddresses).thenApply(known -> {
                addLogAddresses(known.getNodesList(), logAddresses);
                Set<Long> replacedIds = findReplacedPartitionIds(known.getPartitionLocationsList());
                return new Result(
                        peers,
                        known,
                        new RecoveryDirectory(
                                logAddresses,
                                known.getPartitionMembershipsList().stream()
                                        .filter(membership -> !replacedIds.contains(membership.getGroupId()))
                                        .toList(),
                                listRecoveredPartitions(peers).stream()
                                        .map(PartitionLocation::toByteString)
                                        .toList(),
                                replacedIds));
            });
        });
    }

    static List<PartitionLocation> listRecoveredPartitions(List<PeerAddresses> peers) {
        return peers.stream()
                .flatMap(peer -> peer.getRecoveredPartitionsList().stream())
                .distinct()
                .toList();
    }

    private static void addLogAddresses(List<NodeDescriptor> nodes, Set<String> logAddresses) {
        nodes.stream()
                .filter(node -> node.getRolesList().contains(Role.LOG))
                .forEach(node -> logAddresses.add(node.getAddress()));
    }

    private static Set<Long> findReplacedPartitionIds(List<PartitionLocation> locations) {
        Map<Long, PartitionLocation> newestById = new TreeMap<>();
        locations.forEach(location -> newestById.merge(
                location.getPartitionId(),
                location,
                BinaryOperator.maxBy(Comparator.comparingLong(PartitionLocation::getEpoch))));
        PartitionIndex<PartitionLocation> index =
                new PartitionIndex<>(PartitionLocation::getRange, PartitionLocation::getEpoch);
        newestById.values().forEach(index::putPartition);
        newestById.values().removeIf(location -> !index.isSuperseded(location));
        return newestById.keySet();
    }

    /** A child that no replica has reported has the addresses of its members, but not their replica IDs. */
    private static void addPartition(KnownNodes.Builder known, PartitionRecord partition) {
        GroupMembership.Builder membership = ControllerState.toMembership(partition).toBuilder();
        if (membership.getMembersCount() == 0) {
            partition
                    .getLocation()
                    .getMemberAddressesList()
                    .forEach(address -> membership.addMembersBuilder().setAddress(address));
        }
        known.addPartitionMemberships(membership).addPartitionLocations(partition.getLocation());
    }

    private CompletableFuture<KnownNodes> fetchKnownNodes(Set<String> addresses) {
        return Futures.collectResults(addresses.stream()
                        .map(address -> context.environment()
                                .getTransport()
                                .call(
                                        address,
                                        ControlMethods.LIST_KNOWN_NODES,
                                        Empty.getDefaultInstance(),
                                        CALL_TIMEOUT)
                                .exceptionally(_ -> KnownNodes.getDefaultInstance()))
                        .toList())
                .thenApply(responses -> {
                    KnownNodes.Builder merged = KnownNodes.newBuilder();
                    responses.forEach(merged::mergeFrom);
                    return merged.build();
                });
    }

    /** A replica that waits under the restart rule has applied nothing from its WAL, so that is read too. */
    private CompletableFuture<KnownNodes> listKnownNodes() {
        return replicas.listRecentCommands(RaftHost.CONTROLLER_GROUP_ID).thenApply(commands -> {
            Map<String, NodeRecord> recordsByAddress = new TreeMap<>();
            ControllerStateMachine machine = replicas.findStateMachine(RaftHost.CONTROLLER_GROUP_ID);
            KnownNodes.Builder known = KnownNodes.newBuilder();
            if (machine != null) {
                machine.getState().getPartitions().forEach(partition -> addPartition(known, partition));
                machine.getState()
                        .getNodes()
                        .forEach(record -> recordsByAddress.put(record.getNode().getAddress(), record));
            }
            for (ByteString bytes : commands) {
                ControllerCommand command = ControllerStateMachine.parseCommand(bytes);
                command.getNodesList()
                        .forEach(record -> recordsByAddress.put(record.getNode().getAddress(), record));
                if (command.hasPartition()) {
                    addPartition(known, command.getPartition());
                }
            }
            for (NodeRecord record : recordsByAddress.values()) {
                if (record.getDrained()) {
                    known.addRemovedNodes(record.getNode());
                } else {
                    known.addNodes(record.getNode());
                }
            }
            return known.build();
        });
    }

    /** Finds a node by its name or address, or else by its host. Throws REJECTED if that matches several addresses. */
    public static Optional<NodeDescriptor> findNode(List<NodeDescriptor> nodes, String nameOrAddress) {
        return findOnlyNode(
                        nodes,
                        nameOrAddress,
                        node -> node.getName().equals(nameOrAddress)
                                || node.getAddress().equals(nameOrAddress))
                .or(() -> findOnlyNode(
                        nodes,
                        nameOrAddress,
                        node -> node.getAddress()
                                .substring(0, Math.max(0, node.getAddress().lastIndexOf(':')))
                                .equalsIgnoreCase(nameOrAddress)));
    }

    private static Optional<NodeDescriptor> findOnlyNode(
            List<NodeDescriptor> nodes, String nameOrAddress, Predicate<NodeDescriptor> filter) {
        Map<String, NodeDescriptor> matchesByAddress = new TreeMap<>();
        nodes.stream().filter(filter).forEach(node -> matchesByAddress.put(node.getAddress(), node));
        if (matchesByAddress.size() > 1) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "\"" + nameOrAddress + "\" matches the nodes at " + matchesByAddress.keySet()
                            + ": give the address instead");
        }
        return matchesByAddress.values().stream().findFirst();
    }
}
