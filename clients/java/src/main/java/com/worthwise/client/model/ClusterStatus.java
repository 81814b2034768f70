package com.worthwise.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes, the shards (log partitions included), the running operations and the problems, which a gateway of release 0.2.0 omits. */
public record ClusterStatus(
        List<Node> nodes,
        List<Shard> shards,
        List<Operation> operations,
        List<FailureDomain> failureDomains,
        @Nullable Integer clusterVersion,
        @Nullable List<ClusterProblem> problems) {
    public ClusterStatus {
        operations = operations == null ? List.of() : operations;
        failureDomains = failureDomains == null ? List.of() : failureDomains;
    }

    /** All {@code count} occurrences of one {@code kind}. {@code severity} is warning or critical. */
    public record ClusterProblem(String kind, String severity, int count, String summary, String detail) {}

    /** Unless the cluster would keep serving without this domain, {@code detail} names one component that would not. */
    public record FailureDomain(
            String name, boolean survivesLoss, @Nullable String detail) {}

    /** {@code modelMismatch} is null unless the node embeds nothing, because its model is not that of the stored vectors. */
    public record Node(
            String name,
            List<String> roles,
            String state,
            @Nullable String address,
            @Nullable String version,
            @Nullable Integer maxClusterVersion,
            List<String> quarantinedReplicas,
            @Nullable String modelMismatch) {
        public Node {
            quarantinedReplicas = quarantinedReplicas == null ? List.of() : quarantinedReplicas;
        }
    }

    /** {@code leader} is a node name, or null where the store has none. */
    public record Shard(
            String store,
            String shardId,
            long epoch,
            @Nullable String startKey,
            @Nullable String endKey,
            @Nullable String leader,
            @Nullable String embedder,
            List<Replica> replicas) {}

    /**
     * {@code logTerm} and {@code logIndex} identify the last entry of a log replica, applied or not. The other replicas
     * of a partition can restart without one that is {@code fenced}.
     */
    public record Replica(
            String node,
            String state,
            long appliedVersion,
            long sizeBytes,
            long chunkCount,
            long pendingCount,
            long lagMs,
            long logTerm,
            long logIndex,
            boolean fenced) {
        @JsonIgnore
        public boolean isServing() {
            return state.equals("serving");
        }
    }

    /** Returns whether {@link #isEveryReplicaServing}, and the cluster has no other problem. */
    @JsonIgnore
    public boolean isHealthy() {
        return isEveryReplicaServing() && (problems == null || problems.isEmpty());
    }

    /** Returns whether there are shards, every node is up and every replica serves. */
    @JsonIgnore
    public boolean isEveryReplicaServing() {
        return !shards.isEmpty()
                && nodes.stream().allMatch(node -> node.state().equals("up"))
                && shards.stream().flatMap(shard -> shard.replicas().stream()).allMatch(Replica::isServing);
    }
}
