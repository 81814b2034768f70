package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Elections and reads. Durations are in virtual time. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class FailoverTest {
    private final RaftCluster cluster;

    FailoverTest(long seed) {
        cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, A);
        cluster.writeCommands(GROUP, 5);
        cluster.runFor(cluster.simulation.getRandom().nextLong(1000));
    }

    @Test
    void replacesAKilledLeaderWithoutWaitingForTheTimeout() {
        cluster.getNode(A).kill();
        assertThat(awaitOtherLeader(A)).isLessThan(Duration.ofMillis(100));
    }

    @Test
    void replacesAPausedLeaderWhichThenRefusesReads() {
        cluster.getNode(A).pause();
        assertThat(awaitOtherLeader(A)).isLessThan(Duration.ofMillis(600));
        cluster.writeCommands(GROUP, 1);

        assertThat(cluster.getGroup(A).isLeader()).isTrue();
        CompletableFuture<?> read = cluster.getGroup(A).awaitReadBarrier();
        cluster.getNode(A).resume();
        assertThat(cluster.awaitStatus(read)).isEqualTo(RpcStatus.NOT_LEADER);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(6);
    }

    @Test
    void acceptsCommandsDuringATransferToAFollowerThatHasJustFailed() {
        cluster.getNode(B).pause();
        cluster.runFor(20);
        RaftGroup leader = cluster.getGroup(A);
        CompletableFuture<?> transfer = leader.changeMembership(
                Action.TRANSFER_LEADERSHIP,
                cluster.findMember(GROUP, B),
                leader.getMembership().index());
        for (int index = 0; index < 30; index++) {
            assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, A, 0))).isNull();
            cluster.runFor(30);
        }
        assertThat(transfer).isDone();
        assertThat(cluster.awaitStatus(transfer)).isEqualTo(RpcStatus.OUTCOME_UNKNOWN);
    }

    @Test
    void survivesTwoQuickFailovers() {
        cluster.getNode(A).crash();
        awaitOtherLeader(A);
        cluster.writeCommands(GROUP, 1);
        cluster.startNode(A);
        cluster.waitUntil("A serves", () -> cluster.isServing(GROUP, A));
        String second = cluster.awaitLeader(GROUP);
        cluster.getNode(second).crash();

        assertThat(awaitOtherLeader(second)).isLessThan(Duration.ofMillis(700));
        cluster.writeCommands(GROUP, 1);
        cluster.startNode(second);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(7);
    }

    @Test
    void replacesALeaderThatCanSendButNotReceive() {
        cluster.network.blockLink(B, A);
        cluster.network.blockLink(C, A);
        assertThat(awaitOtherLeader(A)).isLessThan(Duration.ofSeconds(3));
    }

    @Test
    void keepsTheLeaderWhenAFollowerWasCutOffOrPaused() {
        long term = cluster.getGroup(A).getStatus().term();
        cluster.network.isolateMachine(B);
        cluster.runFor(5000);
        cluster.network.healPartitions();
        cluster.runFor(1000);
        cluster.getNode(C).pause();
        cluster.runFor(5000);
        cluster.getNode(C).resume();
        cluster.runFor(1000);

        assertThat(cluster.getGroup(A).isLeader()).isTrue();
        assertThat(cluster.getGroup(A).getStatus().term()).isEqualTo(term);
    }

    @Test
    void electsALeaderWhenEveryVoteTakesLongerThanTheTimeout() {
        cluster.network.setInterceptor((message, deliver) -> {
            boolean followsFsync = message.payload() instanceof RaftEnvelope envelope
                    && (envelope.hasVoteRequest() || envelope.hasVoteGranted());
            cluster.simulation.schedule(
                    Duration.ofMillis(followsFsync ? 700 : 0), () -> deliver.accept(message.payload()));
        });
        cluster.getNode(A).kill();
        assertThat(awaitOtherLeader(A)).isLessThan(Duration.ofSeconds(30));
    }

    @Test
    void electsTheLongerLogAlthoughTheShorterHasALaterTerm() {
        cluster.network.blockLink(A, C);
        cluster.writeCommands(GROUP, 1);
        // Forged votes raise the term of C, as failed elections would.
        boolean[] forged = {false};
        cluster.network.setInterceptor((message, deliver) -> {
            if (!forged[0]
                    && message.payload() instanceof RaftEnvelope envelope
                    && envelope.hasPreVoteGranted()
                    && message.sender().equals(B)
                    && message.receiver().equals(C)) {
                forged[0] = true;
                deliver.accept(envelope.toBuilder()
                        .setTerm(envelope.getTerm() + 5)
                        .setVoteRequest(RaftEnvelope.VoteRequest.getDefaultInstance())
                        .build());
            } else {
                deliver.accept(message.payload());
            }
        });
        cluster.waitUntil(
                "C has the later term",
                () -> cluster.getGroup(C).getStatus().term()
                        > cluster.getGroup(B).getStatus().term() + 1);
        cluster.getNode(A).kill();

        awaitOtherLeader(A);
        assertThat(cluster.findLeader(GROUP)).isEqualTo(B);
    }

    @Test
    void refusesACommandThatTheNextLeaderOverwrote() {
        cluster.network.isolateMachine(A);
        CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, A, 0);
        awaitOtherLeader(A);
        cluster.network.healPartitions();

        assertThat(cluster.awaitStatus(proposal)).isEqualTo(RpcStatus.NOT_LEADER);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void reportsAnUnknownOutcomeForACommandThatCommitsElsewhere() {
        cluster.network.blockLink(B, A);
        cluster.network.blockLink(C, A);
        assertThat(cluster.awaitStatus(cluster.proposeCommand(GROUP, A, 0))).isEqualTo(RpcStatus.OUTCOME_UNKNOWN);
        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(6);
    }

    @Test
    void namesTheLeaderInARefusal() {
        CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, B, 0);
        assertThat(cluster.awaitStatus(proposal)).isEqualTo(RpcStatus.NOT_LEADER);
        assertThat(RpcException.fromFailure(proposal.exceptionNow())
                        .getDetails()
                        .toStringUtf8())
                .isEqualTo(A);
    }

    @Test
    void confirmsManyReadsWithTwoRounds() {
        int[] requestCount = {0};
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.method().equals(ConsensusMethods.CONFIRM_TERM) && !message.response()) {
                requestCount[0]++;
            }
            deliver.accept(message.payload());
        });
        List<? extends CompletableFuture<?>> reads = IntStream.range(0, 100)
                .mapToObj(_ -> cluster.getGroup(A).awaitReadBarrier())
                .toList();

        assertThat(reads).allMatch(read -> cluster.awaitStatus(read) == null);
        assertThat(requestCount[0]).isEqualTo(2);
    }

    @Test
    void handsOverLeadershipBeforeItStops() {
        List<CompletableFuture<Long>> proposals = IntStream.range(0, 20)
                .mapToObj(_ -> cluster.proposeCommand(GROUP, A, 0))
                .toList();
        cluster.runFor(1);
        cluster.simulation.waitForResult(cluster.getReplicas(A).stopGracefully());

        assertThat(proposals).noneMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(awaitOtherLeader(A)).isLessThan(Duration.ofMillis(20));
        cluster.restartNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(25);
    }

    private Duration awaitOtherLeader(String formerLeader) {
        long startNanos = cluster.simulation.getNowNanos();
        cluster.waitUntil(
                "another replica leads",
                () -> RaftCluster.listFoundersExcept(formerLeader).contains(String.valueOf(cluster.findLeader(GROUP))));
        return Duration.ofNanos(cluster.simulation.getNowNanos() - startNanos);
    }
}
