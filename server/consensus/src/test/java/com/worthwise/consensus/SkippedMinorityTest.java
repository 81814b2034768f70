package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.E;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import com.worthwise.consensus.replica.ConsensusMethods;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** B restarts in a partition of five voters, of which D and E are silent. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class SkippedMinorityTest {
    private final RaftCluster cluster;

    SkippedMinorityTest(long seed) {
        cluster = new RaftCluster(seed);
        for (String address : List.of(D, E)) {
            cluster.startNode(address);
            cluster.addVoter(GROUP, address);
        }
        cluster.moveLeadership(GROUP, A);
        cluster.getNode(D).crash();
        cluster.runFor(5000);
        cluster.getNode(E).crash();
    }

    @Test
    void skipsTwoFencedVoters() {
        cluster.runFor(5000);
        cluster.restartNode(B);

        assertThat(isServingAfterDelay()).isTrue();
    }

    @Test
    void skipsTwoVotersWithASeal() {
        cluster.stopNodes(B);
        cluster.startNode(B);

        assertThat(isServingAfterDelay()).isTrue();
    }

    @Test
    void doesNotSkipAnUnfencedVoterBesideAFencedOne() {
        cluster.restartNode(B);

        assertThat(isServingAfterDelay()).isFalse();
    }

    @Test
    void operatorsTrustCoversOnlyTheTimeOfTheRequest() {
        trustDisksOfB();
        cluster.getNode(C).crash();
        cluster.restartNode(B);
        cluster.runFor(3000);
        trustDisksOfB();
        assertThat(isServingAfterDelay()).as("without a majority").isFalse();
        cluster.startNode(C);
        assertThat(isServingAfterDelay()).as("after the request").isFalse();

        trustDisksOfB();

        assertThat(isServingAfterDelay()).isTrue();
    }

    @Test
    void emptyDiskIsNoPartOfATrustedMajority() {
        cluster.restartEmpty(B);
        cluster.runFor(3000);

        trustDisksOfB();

        assertThat(isServingAfterDelay()).isFalse();
    }

    private void trustDisksOfB() {
        cluster.simulation.waitForResult(cluster.getNode(A)
                .getTransport()
                .call(B, ConsensusMethods.TRUST_LOCAL_DISK, Empty.getDefaultInstance(), RaftCluster.TIMEOUT));
    }

    private boolean isServingAfterDelay() {
        cluster.runFor(10_000);
        return cluster.isServing(GROUP, B);
    }
}
