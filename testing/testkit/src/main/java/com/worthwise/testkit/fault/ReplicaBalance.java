package com.worthwise.testkit.fault;

import com.worthwise.client.model.ClusterStatus;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;

/** Measures how evenly a cluster's replicas are spread. */
public final class ReplicaBalance {
    private static final double MAX_DEVIATION = 0.2;
    private static final List<String> STORES = List.of("log", "text", "metadata", "vector");

    private ReplicaBalance() {}

    /** Returns whether, for each store, every node with that role has within 20% of the mean number of replicas. */
    public static boolean isBalanced(ClusterStatus status) {
        return computeMaxDeviation(status, _ -> 1) <= MAX_DEVIATION;
    }

    /** Like {@link #isBalanced}, for the bytes of the replicas' files. */
    public static boolean hasBalancedBytes(ClusterStatus status) {
        return computeMaxDeviation(status, ClusterStatus.Replica::sizeBytes) <= MAX_DEVIATION;
    }

    /** Returns the largest distance of a node's total {@code weight} in a store from the mean, as a share of the mean. */
    public static double computeMaxDeviation(ClusterStatus status, ToLongFunction<ClusterStatus.Replica> weight) {
        double maxDeviation = 0;
        for (String store : STORES) {
            List<ClusterStatus.Replica> replicas = status.shards().stream()
                    .filter(shard -> shard.store().equals(store))
                    .flatMap(shard -> shard.replicas().stream())
                    .toList();
            long[] totals = status.nodes().stream()
                    .filter(node -> node.roles().contains(store))
                    .mapToLong(node -> replicas.stream()
                            .filter(replica -> replica.node().equals(node.name()))
                            .mapToLong(weight)
                            .sum())
                    .toArray();
            double mean = Arrays.stream(totals).average().orElse(0);
            for (long total : totals) {
                maxDeviation = Math.max(maxDeviation, mean == 0 ? 0 : Math.abs((double) total - mean) / mean);
            }
        }
        return maxDeviation;
    }
}
