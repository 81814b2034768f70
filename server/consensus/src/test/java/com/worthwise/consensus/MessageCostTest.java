package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.simulator.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts the messages of writes and reads, keepalives aside, and checks what the savings must not cost. */
@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class MessageCostTest {
    private static final int TICK_COUNT = 100;

    private final RaftCluster cluster;
    private final List<SimulatedNetwork.Message> messages = new ArrayList<>();

    MessageCostTest(long seed) {
        cluster = new RaftCluster(seed);
        cluster.moveLeadership(GROUP, A);
        cluster.runFor(1000);
        cluster.network.setInterceptor((message, deliver) -> {
            if (!message.method().equals(ConsensusMethods.KEEPALIVE)) {
                messages.add(message);
            }
            deliver.accept(message.payload());
        });
    }

    @Test
    void idleGroupSendsNothing() {
        cluster.runFor(5000);
        assertThat(messages).isEmpty();
    }

    @Test
    void busyGroupSendsOneRequestAndOneAcknowledgmentForAnEntry() {
        proposeOnEveryTick(1);
        assertThat(messages).hasSizeLessThan(2 * TICK_COUNT + 10);
        cluster.runFor(30);
        assertThat(FOUNDERS)
                .allMatch(address -> cluster.findMachine(GROUP, address).getCommandCount() == TICK_COUNT);
    }

    @Test
    void followersStillTakeTurnsInTheLongRoundsOfABusyNode() {
        cluster.simulation.setCpuUtilization(1);
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, A, 1000);
            cluster.runFor(40);
            assertThat(proposal).isCompleted();
        }
        assertThat(messages).hasSizeLessThan(2 * TICK_COUNT + 10);
        cluster.runFor(110);
        assertThat(FOUNDERS)
                .allMatch(address -> cluster.findMachine(GROUP, address).getCommandCount() == TICK_COUNT);
    }

    @Test
    void groupsOfOnePairOfNodesShareTheirMessages() {
        for (long groupId = 2; groupId <= 12; groupId++) {
            cluster.createGroup(groupId, FOUNDERS);
            cluster.moveLeadership(groupId, A);
        }
        cluster.runFor(1000);
        messages.clear();
        proposeOnEveryTick(12);
        assertThat(messages).hasSizeLessThan(4 * TICK_COUNT + 10);
    }

    @Test
    void followerWithAStalledDiskDelaysACommitByOneTickAtMost() {
        proposeOnEveryTick(1);
        cluster.setWalStalled(B, true);
        proposeOnEveryTick(1);
    }

    @Test
    void stateCopyKeepsSeveralRequestsInFlightToEveryLivePeer() {
        cluster.writeCommands(GROUP, 1000);
        cluster.runFor(2000);
        cluster.network.isolateMachine(C);
        List<String> sourceAddresses = new ArrayList<>();
        List<Integer> inFlightCounts = new ArrayList<>(List.of(0));
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.method().equals(ConsensusMethods.FETCH_STATE)) {
                inFlightCounts.add(inFlightCounts.getLast() + (message.response() ? -1 : 1));
                sourceAddresses.add(message.response() ? message.sender() : message.receiver());
            }
            deliver.accept(message.payload());
        });
        cluster.startNode(RaftCluster.D);
        cluster.addVoter(GROUP, RaftCluster.D);

        assertThat(sourceAddresses).containsOnly(A, B);
        assertThat(inFlightCounts).contains(8).doesNotContain(9);
        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(1000);
    }

    @Test
    void repeatsALostCommitIndex() {
        cluster.writeCommands(GROUP, 1);
        cluster.runFor(10);
        cluster.dropEnvelopes((_, _) -> true);
        cluster.runFor(100);
        assertThat(cluster.findMachine(GROUP, B).getCommandCount()).isZero();
        cluster.network.removeInterceptor();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(1);
    }

    @Test
    void readAsksOneFollowerAndAvoidsASilentOne() {
        assertThat(cluster.awaitStatus(cluster.getGroup(A).awaitReadBarrier())).isNull();
        assertThat(messages).hasSize(2);
        String silentAddress = messages.getFirst().receiver();
        cluster.getNode(silentAddress).pause();
        CompletableFuture<Void> hedgedRead = cluster.getGroup(A).awaitReadBarrier();
        cluster.runFor(15);
        assertThat(hedgedRead).isCompleted();

        messages.clear();
        assertThat(cluster.awaitStatus(cluster.getGroup(A).awaitReadBarrier())).isNull();
        assertThat(messages).hasSize(2).noneMatch(message -> message.receiver().equals(silentAddress));
    }

    @Test
    void readSendsNothingAfterAFollowerOrAnAppendHasConfirmedIt() {
        RaftGroup leader = cluster.getGroup(A);
        assertThat(leader.awaitReadBarrier(cluster.getGroup(B).createReadConfirmation()))
                .isCompleted();
        ReadConfirmation confirmation = leader.createReadConfirmation();
        cluster.writeCommands(GROUP, 1);
        assertThat(leader.awaitReadBarrier(confirmation)).isCompleted();
        assertThat(messages).noneMatch(message -> message.method().equals(ConsensusMethods.CONFIRM_TERM));
    }

    @Test
    void deposedLeaderAcceptsNoConfirmation() {
        List<Runnable> heldDeliveries = new ArrayList<>();
        cluster.network.setInterceptor((message, deliver) -> {
            if (!message.receiver().equals(A)) {
                deliver.accept(message.payload());
            } else if (message.payload() instanceof RaftEnvelope envelope && envelope.hasAppendSuccess()) {
                heldDeliveries.add(() -> deliver.accept(envelope));
            }
        });
        cluster.proposeCommand(GROUP, A, 0);
        cluster.runFor(20);
        cluster.network.blockLink(A, B);
        cluster.network.blockLink(A, C);
        cluster.waitUntil("another replica leads", () -> !A.equals(cluster.findLeader(GROUP)));
        cluster.writeCommands(GROUP, 1);
        RaftGroup deposed = cluster.getGroup(A);
        List<ReadConfirmation> confirmations = FOUNDERS.stream()
                .map(address -> cluster.getGroup(address).createReadConfirmation())
                .toList();
        heldDeliveries.forEach(Runnable::run);
        cluster.runFor(5);
        assertThat(deposed.isLeader()).isTrue();

        assertThat(confirmations.stream().map(deposed::awaitReadBarrier).toList())
                .allMatch(read -> cluster.awaitStatus(read) == RpcStatus.NOT_LEADER);
    }

    /** Proposes in each group every 10 ms, as busy partitions do. Each command must commit within two such ticks. */
    private void proposeOnEveryTick(int groupCount) {
        List<CompletableFuture<Long>> previousProposals = List.of();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            List<CompletableFuture<Long>> proposals = new ArrayList<>();
            for (long groupId = 1; groupId <= groupCount; groupId++) {
                proposals.add(cluster.proposeCommand(groupId, A, 1000));
            }
            cluster.runFor(10);
            previousProposals.forEach(proposal -> assertThat(proposal).isCompleted());
            previousProposals = proposals;
        }
    }
}
