package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.Role;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Lays out a new cluster: equal ranges of the workspace hash, spread evenly over the nodes and failure domains. */
public final class InitialPlacement {
    /** {@code addresses} starts with the embedding owner. */
    public record ShardLayout(Role store, KeyRange range, List<String> addresses) {}

    public record PartitionLayout(KeyRange range, List<String> addresses, List<ShardLayout> shards) {}

    /** Empty replicas need neither copies nor disk space. */
    private static final PlannerLimits NO_LIMITS = new PlannerLimits(0, 0, 0, 0, 0, Integer.MAX_VALUE, 0, 0, 0, 0);

    private InitialPlacement() {}

    /** Returns the partitions in key order. {@code nodes} are all up, and include the log role and each store role. */
    public static List<PartitionLayout> createLayout(List<NodeView> nodes, int partitionCount) {
        List<List<ShardLayout>> shardsByPartition = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) {
            shardsByPartition.add(new ArrayList<>());
        }
        for (Role store : ShardTables.STORE_ROLES) {
            NodePool pool = new NodePool(store, nodes, NO_LIMITS);
            int shardsPerPartition = 1;
            while (!NodePool.canSpreadEvenly(
                    (long) partitionCount * shardsPerPartition * pool.getAchievableReplicaCount(),
                    pool.getLoads().size())) {
                shardsPerPartition++;
            }
            int shardCount = partitionCount * shardsPerPartition;
            for (int index = 0; index < shardCount; index++) {
                shardsByPartition
                        .get(index / shardsPerPartition)
                        .add(new ShardLayout(store, createHashRange(index, shardCount), placeReplicas(pool)));
            }
        }
        NodePool logPool = new NodePool(Role.LOG, nodes, NO_LIMITS);
        return IntStream.range(0, partitionCount)
                .mapToObj(index -> new PartitionLayout(
                        createHashRange(index, partitionCount), placeReplicas(logPool), shardsByPartition.get(index)))
                .toList();
    }

    /** Returns the addresses for the members of one partition, among {@code nodes}, which are all up. */
    public static List<String> placeMembers(List<NodeView> nodes) {
        return placeReplicas(new NodePool(Role.LOG, nodes, NO_LIMITS));
    }

    private static List<String> placeReplicas(NodePool pool) {
        List<String> addresses = pool.chooseReplicaSet(ReplicaLoad.EMPTY, List.of());
        // Pseudorandom sizes break the ties between equal counts, so that a node shares its shards with many peers.
        addresses.forEach(address -> pool.countReplica(
                address,
                1,
                ReplicaLoad.ofSize(
                        new SplittableRandom(address.hashCode() * 31L + pool.getReplicaCount(address)).nextInt(1000))));
        addresses.stream().findFirst().ifPresent(leader -> pool.countLeader(leader, 1, ReplicaLoad.EMPTY));
        return addresses;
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
