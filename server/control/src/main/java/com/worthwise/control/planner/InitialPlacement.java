package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;

/** Lays out a new cluster: equal ranges of the workspace hash, spread evenly over the nodes and failure domains, in {@link PlacementGroups}. */
public final class InitialPlacement {
    /** {@code addresses} starts with the embedding owner. */
    public record ShardLayout(Role store, KeyRange range, List<String> addresses) {}

    public record PartitionLayout(KeyRange range, List<String> addresses, List<ShardLayout> shards) {}

    /** Empty replicas need neither copies nor disk space. */
    private static final PlannerLimits NO_LIMITS = new PlannerLimits(0, 0, 0, 0, 0, Integer.MAX_VALUE, 0, 0, 0, 0);

    private static final int MAX_ATTEMPT_COUNT = 16;

    private InitialPlacement() {}

    /** Returns the partitions in key order. {@code nodes} are all up, and include the log role and each store role. */
    public static List<PartitionLayout> createLayout(List<NodeView> nodes, int partitionCount) {
        Map<Role, List<List<String>>> setsByRole = new EnumMap<>(Role.class);
        List<List<String>> vectorSets = placeSets(
                StoreTrait.SCANS.getStore(),
                nodes,
                createEmptyShards(StoreTrait.SCANS.getStore(), nodes, partitionCount));
        for (Role store : ShardTables.STORE_ROLES) {
            setsByRole.put(
                    store,
                    sharesVectorNodes(store, nodes)
                            ? vectorSets
                            : placeSets(store, nodes, createEmptyShards(store, nodes, partitionCount)));
        }
        List<List<String>> memberSets = placeSets(
                Role.LOG,
                nodes,
                sharesVectorNodes(Role.LOG, nodes) && vectorSets.size() == partitionCount
                        ? vectorSets
                        : Collections.nCopies(partitionCount, List.of()));
        List<PartitionLayout> partitions = new ArrayList<>();
        for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
            List<ShardLayout> shards = new ArrayList<>();
            for (Map.Entry<Role, List<List<String>>> store : setsByRole.entrySet()) {
                List<List<String>> sets = store.getValue();
                int shardCount = sets.size() / partitionCount;
                for (int index = partitionIndex * shardCount; index < (partitionIndex + 1) * shardCount; index++) {
                    shards.add(new ShardLayout(store.getKey(), createHashRange(index, sets.size()), sets.get(index)));
                }
            }
            partitions.add(new PartitionLayout(
                    createHashRange(partitionIndex, partitionCount), memberSets.get(partitionIndex), shards));
        }
        return partitions;
    }

    /** Returns the addresses for the members of one partition, among {@code nodes}, which are all up. */
    public static List<String> placeMembers(List<NodeView> nodes) {
        return placeSets(Role.LOG, nodes, List.of(List.of())).getFirst();
    }

    private static boolean sharesVectorNodes(Role role, List<NodeView> nodes) {
        return nodes.stream()
                .allMatch(node -> node.roles().contains(role) == node.roles().contains(StoreTrait.SCANS.getStore()));
    }

    /** Returns the fewest shards, equally many for each partition, that can be spread evenly. */
    private static List<List<String>> createEmptyShards(Role store, List<NodeView> nodes, int partitionCount) {
        NodePool pool = new NodePool(store, nodes, NO_LIMITS);
        int shardCount = partitionCount;
        while (!NodePool.canSpreadEvenly(
                (long) shardCount * pool.getAchievableReplicaCount(),
                pool.getLoads().size())) {
            shardCount += partitionCount;
        }
        return Collections.nCopies(shardCount, List.of());
    }

    /** Completes {@code partialSets}. The last greedy choices can be forced, so it keeps the most even of several tries. */
    private static List<List<String>> placeSets(Role role, List<NodeView> nodes, List<List<String>> partialSets) {
        List<List<String>> bestSets = List.of();
        int bestDifference = Integer.MAX_VALUE;
        for (int seed = 0; seed < MAX_ATTEMPT_COUNT && bestDifference > 1; seed++) {
            NodePool pool = new NodePool(role, nodes, NO_LIMITS);
            List<List<String>> sets = completeSets(pool, partialSets, new SplittableRandom(seed));
            IntSummaryStatistics counts =
                    pool.getLoads().stream().mapToInt(load -> load.replicaCount).summaryStatistics();
            if (counts.getMax() - counts.getMin() < bestDifference) {
                bestDifference = counts.getMax() - counts.getMin();
                bestSets = sets;
            }
        }
        return bestSets;
    }

    /** Among equally full nodes it avoids earlier peers, so that the load and repair of a failed node fall on many. */
    private static List<List<String>> completeSets(
            NodePool pool, List<List<String>> partialSets, SplittableRandom random) {
        Map<String, List<String>> peersByAddress = new HashMap<>();
        List<List<String>> sets = new ArrayList<>();
        for (List<String> partialSet : partialSets) {
            sets.add(new ArrayList<>());
            partialSet.forEach(address -> addReplica(pool, sets.getLast(), address, peersByAddress));
        }
        List<NodeLoad> candidates = new ArrayList<>(pool.getLoads());
        for (List<String> set : sets) {
            while (set.size() < pool.getAchievableReplicaCount()) {
                Collections.shuffle(candidates, random);
                Optional<NodeLoad> best = candidates.stream()
                        .filter(load -> !set.contains(load.getAddress()) && pool.hasDomainCapacity(load, set))
                        .min(Comparator.<NodeLoad>comparingInt(load -> load.replicaCount)
                                .thenComparingLong(
                                        load -> peersByAddress.getOrDefault(load.getAddress(), List.of()).stream()
                                                .filter(set::contains)
                                                .count()));
                if (best.isEmpty()) {
                    break;
                }
                addReplica(pool, set, best.get().getAddress(), peersByAddress);
            }
            set.sort(Comparator.comparingInt(pool::getLeaderCount));
            set.stream().findFirst().ifPresent(leader -> pool.countLeader(leader, 1, ReplicaLoad.EMPTY));
        }
        return sets;
    }

    private static void addReplica(
            NodePool pool, List<String> set, String address, Map<String, List<String>> peersByAddress) {
        peersByAddress.computeIfAbsent(address, _ -> new ArrayList<>()).addAll(set);
        set.forEach(peer ->
                peersByAddress.computeIfAbsent(peer, _ -> new ArrayList<>()).add(address));
        set.add(address);
        pool.countReplica(address, 1, ReplicaLoad.EMPTY);
    }

    private static KeyRange createHashRange(int index, int count) {
        return KeyRanges.createRange(createHashBoundary(index, count), createHashBoundary(index + 1, count));
    }

    /** Returns the key at {@code index / count} of the hash space. Equal fractions give equal keys. */
    private static ByteString createHashBoundary(int index, int count) {
        if (index == 0 || index == count) {
            return ByteString.EMPTY;
        }
        int prefix = (int) (((long) index << Integer.SIZE) / count);
        return ByteString.copyFrom(
                ByteBuffer.allocate(Integer.BYTES).putInt(prefix).array());
    }
}
