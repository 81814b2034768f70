package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.worthwise.consensus.message.FetchLogResponse;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.replica.ConsensusMethods;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class InterruptedCopyTest {
    @ParameterizedTest
    @MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
    void emptiedReplicaReportsItsLogAsLostUntilItHasCopiedAllOfIt(long seed) {
        RaftCluster cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, A);
        cluster.dropEnvelopes((receiver, _) -> receiver.equals(C));
        cluster.writeCommands(GROUP, 5);
        // B receives a prefix of the log, as it does if the log takes several responses.
        long prefixIndex = cluster.getGroup(A).getStatus().lastPosition().getIndex() - 3;
        cluster.network.setInterceptor((message, deliver) -> {
            if (!(message.payload() instanceof FetchLogResponse response) || response.getEntriesCount() == 0) {
                deliver.accept(message.payload());
            } else if (response.getEntries(0).getIndex() <= prefixIndex) {
                deliver.accept(response.toBuilder()
                        .clearEntries()
                        .addEntries(response.getEntries(0))
                        .build());
            }
        });
        cluster.restartEmpty(B);
        cluster.runFor(100);
        cluster.getNode(A).crash();

        cluster.stopNodes(B);
        cluster.startNode(B);

        ReplicaSummary summary = getSummary(cluster);
        assertThat(summary.getComplete()).isTrue();
        assertThat(summary.getLogLost()).isTrue();
        cluster.network.removeInterceptor();
        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
        assertThat(getSummary(cluster).getLogLost()).isFalse();
    }

    private static ReplicaSummary getSummary(RaftCluster cluster) {
        return cluster.simulation
                .waitForResult(cluster.getNode(B)
                        .getTransport()
                        .call(B, ConsensusMethods.LIST_REPLICAS, Empty.getDefaultInstance(), RaftCluster.TIMEOUT))
                .getReplicas(0);
    }
}
