package com.worthwise.routing.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.protocol.message.Role;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterProblemsTest {
    private final ClusterStatus.Builder status = ClusterStatus.newBuilder();
    private final ClusterStatus.Node.Builder node = status.addNodesBuilder().setState("up");

    @ParameterizedTest
    @CsvSource({
        "LOG, a, false, serving serving serving, ''",
        "LOG, a, false, serving serving serving learner, ''",
        "LOG, a, false, serving serving learner, redundancy_reduced",
        "LOG, a, false, serving serving stalled, redundancy_reduced",
        "LOG, '', false, serving down down, partition_unavailable",
        "LOG, '', false, starting starting starting, partition_unavailable",
        "LOG, '', false, serving serving unknown, state_unknown",
        "LOG, '', true, starting starting starting, ''",
        "LOG, '', true, down down down, partition_unavailable",
        "TEXT, '', false, ready_for_cut_over retired, ''",
        "TEXT, '', false, serving catching_up, redundancy_reduced",
        "TEXT, '', false, down copying, shard_unavailable"
    })
    void classifiesAShardByItsReplicas(Role store, String leader, boolean isNew, String states, String expectedKind) {
        addShard(store, states).setLeaderName(leader).setAwaitsFirstReports(isNew);

        assertThat(formatKinds()).isEqualTo(expectedKind);
    }

    @Test
    void clusterWithoutPartitionsIsNotHealthy() {
        assertThat(formatKinds()).isEqualTo("partition_unavailable");
    }

    @Test
    void partitionWithoutKnownReplicasIsUnavailable() {
        status.addShardsBuilder().setStore(Role.LOG).setAwaitsFirstReports(true);

        assertThat(formatKinds()).isEqualTo("partition_unavailable");
    }

    @Test
    void listsTheProblemsOfANodeWhoseReplicasServe() {
        addShard(Role.TEXT, "serving").getReplicasBuilder(0).setLagMillis(7500);
        node.setFreeDiskBytes(1000)
                .setTotalDiskBytes(1L << 40)
                .addQuarantinedReplicas("1-2")
                .addProblems(ProblemKind.ERASURE_OVERDUE.createNodeProblem("late"))
                .addProblems(NodeProblem.newBuilder().setKind("of_a_later_release"))
                .getTrafficBuilder()
                .setEmbedderFailing(true)
                .setModelMismatch("another model")
                .setWritesPerSecond(50)
                .setFailuresPerSecond(1);

        assertThat(listProblems())
                .extracting(Problem::summary)
                .containsExactly(
                        "Partly unknown",
                        "Embedder model mismatch",
                        "Embedder failing",
                        "Requests failing",
                        "Lag 7 s",
                        "Disk nearly full",
                        "Erasure overdue",
                        "Replica quarantined");
    }

    @Test
    void countsEveryOccurrenceAndNamesTheFirstOnes() {
        ClusterStatus.Shard.Builder partition = addShard(Role.LOG, "serving").setLeaderName("a");
        List.of("w1", "w2", "w3", "w4", "w5")
                .forEach(workspaceId -> partition.addFencedWorkspaceKeys(Keys.createWorkspaceKey(workspaceId)));

        assertThat(listProblems()).singleElement().satisfies(problem -> {
            assertThat(problem.kind()).isEqualTo(ProblemKind.RESTORE_INCOMPLETE);
            assertThat(problem.count()).isEqualTo(5);
            assertThat(problem.detail()).contains("\"w3\"").endsWith("and 2 more");
        });
    }

    private ClusterStatus.Shard.Builder addShard(Role store, String states) {
        ClusterStatus.Shard.Builder shard = status.addShardsBuilder().setStore(store);
        List.of(states.split(" ")).forEach(state -> shard.addReplicasBuilder().setState(state));
        return shard;
    }

    private List<Problem> listProblems() {
        return ClusterProblems.listProblems(status.build());
    }

    private String formatKinds() {
        return listProblems().stream()
                .map(problem -> problem.kind().formatName())
                .collect(Collectors.joining(" "));
    }
}
