package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.Operation;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.system.simulation.SimulationSeeds;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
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

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(6);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void issuesNoVersionTwiceAndLosesOnlyTheWritesThatItReports(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        SimulatedCluster cluster = new SimulatedCluster(
                seed,
                "log=" + (seed % 2 == 0 ? 3 : 5) + ",text=2,metadata=2,vector=2,gateway=2",
                Map.of("log.initial_partition_count", "1", "repair.delay", "10m"));
        ClusterOperator operator = cluster.getOperator();
        VersionedTraffic traffic = new VersionedTraffic(cluster, WORKSPACE_IDS, random.split());
        RandomFaults faults = new RandomFaults(
                cluster, random.split(), FAULT_KINDS, WORKSPACE_IDS, Duration.ofSeconds(6), System.out::println);

        for (int round = 0; round < 2; round++) {
            traffic.startWrites();
            faults.injectFaults(Duration.ofSeconds(8));
            cluster.waitFor(Duration.ofSeconds(3));
            operator.waitUntilStable();
            Set<String> lossyWorkspaceIds =
                    new MajorityLoss(cluster, traffic, WORKSPACE_IDS, random).recoverFromLostMajority();
            operator.waitUntilHealthy();
            traffic.checkWorkspaces(lossyWorkspaceIds);
        }

        Operation verification = operator.waitForOperation(
                operator.startOperation("verifications", Map.of()), ClusterOperator.RECOVERY_TIMEOUT);
        assertThat(verification.result().checkedDocumentCount()).isPositive();
        assertThat(verification.result().countDifferences()).isZero();
    }
}
