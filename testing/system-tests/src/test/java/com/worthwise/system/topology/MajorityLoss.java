package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Destroys members of a random partition while {@link VersionedTraffic} writes, and forces its recovery. That stops the writes. */
public final class MajorityLoss {
    private final SimulatedCluster cluster;
    private final ClusterOperator operator;
    private final VersionedTraffic traffic;
    private final List<String> workspaceIds;
    private final RandomGenerator random;

    public MajorityLoss(
            SimulatedCluster cluster, VersionedTraffic traffic, List<String> workspaceIds, RandomGenerator random) {
        this.cluster = cluster;
        this.traffic = traffic;
        this.workspaceIds = workspaceIds;
        this.random = random;
        operator = cluster.getOperator();
    }

    /** Returns the workspaces of the partitions that the recovery has reported as lossy. */
    public Set<String> recoverFromLostMajority() {
        Map<String, ClusterStatus.Shard> partitionsByWorkspace = new TreeMap<>();
        workspaceIds.forEach(workspaceId -> partitionsByWorkspace.put(workspaceId, getPartition(workspaceId)));
        String workspaceId = workspaceIds.get(random.nextInt(workspaceIds.size()));
        ClusterStatus.Shard partition = partitionsByWorkspace.get(workspaceId);
        List<String> lostNames = new ArrayList<>(
                partition.replicas().stream().map(ClusterStatus.Replica::node).toList());
        Collections.shuffle(lostNames, random);
        String survivorName = random.nextInt(3) == 0 ? lostNames.getFirst() : partition.leader();
        lostNames.remove(survivorName);

        if (random.nextBoolean()) {
            operator.tryStartOperation("splits", new TreeMap<>(Map.of("store", "log", "workspace_id", workspaceId)));
            cluster.waitFor(Duration.ofMillis(random.nextInt(3000)));
        }
        cluster.separateNodes(List.of(survivorName), cluster.listNodes("log"));
        cluster.waitFor(Duration.ofMillis(random.nextInt(10_000)));
        lostNames.forEach(cluster::destroyNode);
        if (random.nextBoolean()) {
            cluster.killNode(survivorName);
            cluster.startNode(survivorName);
        }
        cluster.healPartitions();
        traffic.stopWrites();
        System.out.println(
                "recovering partition " + partition.shardId() + " from " + survivorName + " without " + lostNames);

        RecoverLostNodeResponse losses = declareNodesLost(survivorName, lostNames);
        lostNames.forEach(_ -> cluster.addNode("log"));
        cluster.waitFor(Duration.ofSeconds(20));
        partitionsByWorkspace.entrySet().removeIf(entry -> !reportsLoss(losses, entry.getKey(), entry.getValue()));
        return partitionsByWorkspace.keySet();
    }

    /** Destroys every member of one partition. The cluster needs a further log node, and a backup that fills the replacement. */
    public void recoverFromLostPartition() {
        ClusterStatus.Shard partition = getPartition(workspaceIds.get(random.nextInt(workspaceIds.size())));
        List<String> lostNames =
                partition.replicas().stream().map(ClusterStatus.Replica::node).toList();
        lostNames.forEach(cluster::destroyNode);
        traffic.stopWrites();
        System.out.println("replacing partition " + partition.shardId() + " without " + lostNames);

        assertThat(declareNodesLost(cluster.listNodes("log").getFirst(), lostNames)
                        .getLossyGroupIdsList())
                .contains(Long.parseLong(partition.shardId()));
        cluster.updateSeeds();
        lostNames.forEach(_ -> cluster.addNode("log"));
        cluster.waitFor(Duration.ofSeconds(20));
    }

    /** A split can have moved the workspace out of {@code earlierPartition}. */
    private static boolean reportsLoss(
            RecoverLostNodeResponse losses, String workspaceId, ClusterStatus.Shard earlierPartition) {
        return losses.getLossyGroupIdsList().contains(Long.parseLong(earlierPartition.shardId()))
                || losses.getReplacementsList().stream()
                        .anyMatch(replacement -> losses.getLossyGroupIdsList().contains(replacement.getPartitionId())
                                && KeyRanges.containsKey(replacement.getRange(), Keys.createWorkspaceKey(workspaceId)));
    }

    /** Returns the merged responses. */
    private RecoverLostNodeResponse declareNodesLost(String calledName, List<String> lostNames) {
        RecoverLostNodeResponse first = cluster.declareLost(calledName, lostNames);
        RecoverLostNodeResponse repeated = cluster.declareLost(calledName, lostNames);
        assertThat(repeated.getPendingGroupIdsList()).as("%s", repeated).isEmpty();
        return first.toBuilder().mergeFrom(repeated).build();
    }

    private ClusterStatus.Shard getPartition(String workspaceId) {
        return cluster.waitForPartition(workspaceId, shard -> shard.replicas().size() == 3 && shard.leader() != null);
    }
}
