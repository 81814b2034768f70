package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class SplitDuringStopTest {
    private static final long CHILD = 2;

    @ParameterizedTest
    @MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
    void childThatIsCreatedDuringAGracefulStopServesWithoutALostNode(long seed) {
        RaftCluster cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, A);
        cluster.writeCommands(GROUP, 5);
        // The split commits while A waits to hand over its leadership.
        cluster.network.setInterceptor((message, deliver) -> cluster.simulation.schedule(
                Duration.ofMillis(message.receiver().equals(A) ? 30 : 0), () -> deliver.accept(message.payload())));
        CompletableFuture<Long> split = cluster.proposeNamed(GROUP, A, "split " + CHILD, 0);
        cluster.runFor(10);
        assertThat(split).isNotDone();
        cluster.stopNodes(A);
        assertThat(split).isCompleted();
        cluster.network.removeInterceptor();
        cluster.runFor(500);
        cluster.getNode(C).crash();

        cluster.startNode(A);

        cluster.writeCommands(CHILD, 1);
        assertThat(cluster.isServing(CHILD, A)).isTrue();
    }
}
