package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.RecoverLostNodeRequest;
import com.worthwise.protocol.message.RecoverLostNodeResponse;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.system.simulation.SimulationSeeds;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Alternates random faults with the loss of two members of a partition, often during a split, and recovers from the third. That one
 * has usually been cut off, so its log can lag or conflict with the lost ones.
 */
@Execution(ExecutionMode.CONCURRENT)
class ForcedRecoverySimulationTest {
    private static final List<String> WORKSPACE_IDS = List.of("w0", "w1", "w2", "w3");
    private static final List<FaultKind> FAULT_KINDS = List.of(
            FaultKind.KILL,
            FaultKind.PAUSE,
            FaultKind.PARTITION,
            FaultKind.MESSAGE_FAULTS,
            FaultKind.CLOCK_JUMP,
            FaultKind.SPLIT);

    private SplittableRandom random;
    private SimulatedCluster cluster;
    private ClusterOperator operator;
    private VersionedTraffic traffic;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void issuesNoVersionTwiceAndLosesOnlyTheWritesThatItReports(long seed) {
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(
                seed,
                "log=" + (seed % 2 == 0 ? 3 : 5) + ",text=2,metadata=2,vector=2,gateway=2",
                Map.of("log.initial_partition_count", "1", "repair.delay", "10m"));
        operator = cluster.getOperator();
        traffic = new VersionedTraffic(cluster, WORKSPACE_IDS, random.split());
        RandomFaults faults = new RandomFaults(
                cluster, random.split(), FAULT_KINDS, WORKSPACE_IDS, Duration.ofSeconds(6), System.out::println);

        for (int round = 0; round < 2; round++) {
            traffic.startWrites();
            faults.injectFaults(Duration.ofSeconds(8));
            cluster.waitFor(Duration.ofSeconds(3));
            operator.waitUntilStable();
            Set<String> lossyWorkspaceIds = recoverFromLostMajority();
            operator.waitUntilHealthy();
            traffic.checkWorkspaces(lossyWorkspaceIds);
        }

        Operation verification = operator.waitForOperation(
                operator.startOperation("verifications", Map.of()), ClusterOperator.RECOVERY_TIMEOUT);
        assertThat(verification.result().checkedDocumentCount()).isPositive();
        assertThat(verification.result().countDifferences()).isZero();
    }

    /** Returns the workspaces of the partitions that the recovery has reported as lossy. */
    private Set<String> recoverFromLostMajority() {
        Map<String, ClusterStatus.Shard> partitionsByWorkspace = new TreeMap<>();
        WORKSPACE_IDS.forEach(workspaceId -> partitionsByWorkspace.put(workspaceId, getPartition(workspaceId)));
        String workspaceId = WORKSPACE_IDS.get(random.nextInt(WORKSPACE_IDS.size()));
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
        for (String name : cluster.listNodes("log")) {
            if (!name.equals(survivorName)) {
                cluster.blockLink(name, survivorName);
                cluster.blockLink(survivorName, name);
            }
        }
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
        RecoverLostNodeResponse.Builder merged = RecoverLostNodeResponse.newBuilder();
        for (int pass = 0; pass < 2; pass++) {
            for (String name : lostNames) {
                RecoverLostNodeResponse response = cluster.callNode(
                        calledName,
                        ControlMethods.RECOVER_LOST_NODE,
                        RecoverLostNodeRequest.newBuilder()
                                .setNode(name)
                                .setAcceptDataLoss(true)
                                .build());
                merged.mergeFrom(response);
                assertThat(pass == 0 || response.getPendingGroupIdsCount() == 0)
                        .as("%s", response)
                        .isTrue();
            }
        }
        return merged.build();
    }

    private ClusterStatus.Shard getPartition(String workspaceId) {
        return operator.waitForValue(
                "the partition of " + workspaceId,
                ClusterOperator.RECOVERY_TIMEOUT,
                () -> operator.findStatus(workspaceId).stream()
                        .flatMap(status -> status.shards().stream())
                        .filter(shard ->
                                shard.store().equals("log") && shard.replicas().size() == 3 && shard.leader() != null)
                        .findFirst());
    }
}
