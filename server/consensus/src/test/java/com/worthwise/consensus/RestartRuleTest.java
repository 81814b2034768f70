package com.worthwise.consensus;

import static com.worthwise.consensus.RaftCluster.A;
import static com.worthwise.consensus.RaftCluster.B;
import static com.worthwise.consensus.RaftCluster.C;
import static com.worthwise.consensus.RaftCluster.D;
import static com.worthwise.consensus.RaftCluster.FOUNDERS;
import static com.worthwise.consensus.RaftCluster.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.ReportRequest;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

@ParameterizedClass
@MethodSource("com.worthwise.consensus.RaftCluster#listSeeds")
final class RestartRuleTest {
    private static final long CHILD = 2;

    private final RaftCluster cluster;

    RestartRuleTest(long seed) {
        cluster = new RaftCluster(seed, seed % 2 == 0 ? RaftCluster.SMALL_LOGS : Settings.DEFAULTS);
        cluster.moveLeadership(GROUP, A);
    }

    @Test
    void recoversByItselfAfterAllNodesLosePower() {
        cluster.writeCommands(GROUP, 200);
        FOUNDERS.forEach(address -> cluster.getNode(address).crash());
        FOUNDERS.forEach(cluster::startNode);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(200);
    }

    @Test
    void waitsForEveryOtherVoterAndSaysForWhom() {
        cluster.network.isolateMachine(C);
        cluster.writeCommands(GROUP, 5);
        cluster.getNode(A).crash();
        cluster.restartEmpty(B);
        cluster.network.healPartitions();
        cluster.runFor(5000);

        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(cluster.getGroup(B).getStatus().waitReason()).contains(A);
        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void asksTheVotersOfTheNewestMembership() {
        cluster.startNode(D);
        cluster.addVoter(GROUP, D);
        cluster.removeMember(GROUP, C);
        cluster.waitUntil("C deletes its replica", () -> cluster.findMachine(GROUP, C) == null);
        cluster.network.isolateMachine(B);
        cluster.writeCommands(GROUP, 5);

        cluster.network.healPartitions();
        cluster.network.isolateMachine(D);
        cluster.restartEmpty(A);
        cluster.runFor(5000);

        assertThat(cluster.isServing(GROUP, A)).isFalse();
        assertThat(cluster.getGroup(A).getStatus().waitReason()).contains(D);
        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void discardsReportsForAnEarlierIncarnation() {
        Map<String, MessageLite> oldReportsBySender = new HashMap<>();
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.method().equals(ConsensusMethods.GET_REPORT) && message.response()) {
                oldReportsBySender.put(message.sender(), message.payload());
            }
            deliver.accept(message.payload());
        });
        cluster.restartNode(B);
        cluster.awaitConvergence(GROUP);
        cluster.network.blockLink(A, C);
        cluster.network.blockLink(B, C);
        cluster.writeCommands(GROUP, 5);

        cluster.network.setInterceptor((message, deliver) -> {
            if (message.method().equals(ConsensusMethods.GET_REPORT) && message.response()) {
                deliver.accept(oldReportsBySender.getOrDefault(message.sender(), message.payload()));
            } else if (!message.sender().equals(A)) {
                deliver.accept(message.payload());
            }
        });
        cluster.network.healPartitions();
        cluster.restartEmpty(B);
        cluster.runFor(5000);

        assertThat(cluster.getGroup(B).getStatus().waitReason()).contains(A, C);
        cluster.network.removeInterceptor();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void ignoresAcknowledgmentsOfAnEarlierIncarnation() {
        cluster.writeCommands(GROUP, 1);
        List<Runnable> heldAcknowledgments = new ArrayList<>();
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.payload() instanceof RaftEnvelope envelope && envelope.hasAppendSuccess()) {
                if (message.sender().equals(B)) {
                    heldAcknowledgments.add(() -> deliver.accept(envelope));
                }
            } else if (!message.method().equals(ConsensusMethods.FETCH_LOG)) {
                deliver.accept(message.payload());
            }
        });
        cluster.runFor(5);
        CompletableFuture<Long> proposal = cluster.proposeCommand(GROUP, A, 0);
        cluster.runFor(300);
        assertThat(heldAcknowledgments).isNotEmpty();

        cluster.restartEmpty(B);
        cluster.runFor(100);
        heldAcknowledgments.forEach(Runnable::run);
        cluster.runFor(100);

        assertThat(proposal).as("a command that only the leader has").isNotDone();
        cluster.network.removeInterceptor();
        cluster.awaitConvergence(GROUP);
    }

    @Test
    void doesNotCombineAForgottenAcknowledgmentWithALaterOne() {
        cluster.moveLeadership(GROUP, B);
        cluster.writeCommands(GROUP, 1);
        cluster.awaitConvergence(GROUP);
        // With an entry less, C would need the log of A, and so wait for it.
        cluster.runFor(50);
        SimulatedDisk oldDiskOfA = cluster.simulation.getDisk(A).createCopy();
        SimulatedDisk oldDiskOfC = cluster.simulation.getDisk(C).createCopy();
        cluster.setWalStalled(B, true);
        cluster.network.blockLink(B, A);
        cluster.proposeCommand(GROUP, B, 0);
        cluster.runFor(30);

        // C has acknowledged the command. It loses it, and A reports a log without it.
        cluster.network.blockLink(C, B);
        cluster.restartWithDisk(C, oldDiskOfC);
        cluster.runFor(30);
        cluster.network.healPartitions();
        cluster.network.isolateMachine(C);
        cluster.runFor(300);

        // A has acknowledged it too. B loses it, since it never fsynced, and completes the reports of C.
        cluster.network.healPartitions();
        cluster.network.isolateMachine(A);
        cluster.restartNode(B);
        cluster.waitUntil("C serves", () -> cluster.isServing(GROUP, C));
        cluster.restartWithDisk(A, oldDiskOfA);
        cluster.network.healPartitions();

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(1);
    }

    @Test
    void asksALearnerThatOneOfTwoVotersCanHavePromoted() {
        cluster.removeMember(GROUP, C);
        cluster.startNode(D);
        Replica learner =
                cluster.simulation.waitForResult(cluster.getReplicas(D).createLearner(GROUP, List.of(A, B)));
        cluster.changeMembership(GROUP, Action.ADD_LEARNER, learner);
        cluster.awaitConvergence(GROUP);
        SimulatedDisk oldDisk = cluster.simulation.getDisk(A).createCopy();
        cluster.network.isolateMachine(B);
        cluster.changeMembership(GROUP, Action.PROMOTE_LEARNER, learner);
        cluster.writeCommands(GROUP, 5);

        cluster.network.healPartitions();
        cluster.network.isolateMachine(D);
        cluster.restartWithDisk(A, oldDisk);
        cluster.runFor(5000);

        assertThat(cluster.findLeader(GROUP)).isNull();
        assertThat(cluster.getGroup(A).getStatus().waitReason()).contains(D);
        cluster.network.healPartitions();
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void learnsOfLaterVotersWithADiskOnWhichItIsTheOnlyOne() {
        cluster.removeMember(GROUP, B);
        cluster.removeMember(GROUP, C);
        cluster.runFor(100);
        SimulatedDisk oldDisk = cluster.simulation.getDisk(A).createCopy();
        for (String address : List.of(D, RaftCluster.E)) {
            cluster.startNode(address);
            cluster.addVoter(GROUP, address);
        }
        cluster.writeCommands(GROUP, 5);
        cluster.restartWithDisk(A, oldDisk);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void reportsOnlyWhatIsDurable() {
        cluster.writeCommands(GROUP, 1);
        cluster.network.blockLink(A, B);
        cluster.network.blockLink(A, C);
        long[] reportedIndex = {0};
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ReportRequest && message.receiver().equals(A)) {
                // Appends race with the request, so that some are still unsynced when it is handled.
                for (int delayMicros = 0; delayMicros < 700; delayMicros += 25) {
                    cluster.simulation.schedule(Duration.ofNanos(1000L * delayMicros), () -> {
                        if (cluster.findMachine(GROUP, A) != null) {
                            cluster.proposeCommand(GROUP, A, 0);
                        }
                    });
                }
            }
            if (message.payload() instanceof ReplicaReport report
                    && message.sender().equals(A)) {
                reportedIndex[0] = report.getLast().getIndex();
                cluster.getNode(A).crash();
            }
            deliver.accept(message.payload());
        });
        cluster.restartEmpty(B);
        cluster.waitUntil("A reports and crashes", () -> reportedIndex[0] > 0);
        cluster.runFor(1);

        long[] recoveredIndex = {0};
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.payload() instanceof ReplicaReport report
                    && message.sender().equals(A)) {
                recoveredIndex[0] = report.getLast().getIndex();
            } else if (!message.sender().equals(A)) {
                deliver.accept(message.payload());
            }
        });
        cluster.startNode(A);
        cluster.waitUntil("A reports again", () -> recoveredIndex[0] > 0);

        assertThat(recoveredIndex[0]).isGreaterThanOrEqualTo(reportedIndex[0]);
        cluster.network.removeInterceptor();
        cluster.network.healPartitions();
        cluster.awaitConvergence(GROUP);
    }

    @Test
    void asksAgainWhenTheBestLogDisappears() {
        cluster.writeCommands(GROUP, 5);
        cluster.awaitConvergence(GROUP);
        cluster.getNode(B).crash();
        cluster.getNode(C).crash();
        cluster.proposeCommand(GROUP, A, 0);
        cluster.runFor(10);
        List<String> fetchingAddresses = new ArrayList<>();
        cluster.network.setInterceptor((message, deliver) -> {
            if (message.method().equals(ConsensusMethods.FETCH_LOG)) {
                fetchingAddresses.add(message.sender());
            } else {
                deliver.accept(message.payload());
            }
        });
        cluster.startNode(B);
        cluster.startNode(C);
        cluster.waitUntil("both ask for the log of A", () -> fetchingAddresses.containsAll(List.of(B, C)));

        cluster.restartEmpty(A);
        cluster.network.removeInterceptor();

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(5);
    }

    @Test
    void copiesTheBestLogBeforeItVotes() {
        SimulatedDisk oldDisk = cluster.simulation.getDisk(B).createCopy();
        cluster.network.blockLink(A, C);
        cluster.writeCommands(GROUP, 200);
        cluster.restartWithDisk(B, oldDisk);
        cluster.waitUntil("B serves", () -> cluster.isServing(GROUP, B));
        cluster.getNode(A).crash();

        cluster.writeCommands(GROUP, 1);

        cluster.network.healPartitions();
        cluster.startNode(A);
        assertThat(cluster.awaitConvergence(GROUP)).hasSize(201);
    }

    @Test
    void catchesUpUnderTheSameLeaderAfterLosingItsDisk() {
        cluster.writeCommands(GROUP, 200);
        long term = cluster.getGroup(A).getStatus().term();
        cluster.restartEmpty(B);
        cluster.writeCommands(GROUP, 50);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(250);
        assertThat(cluster.getGroup(A).getStatus().term()).isEqualTo(term);
    }

    @Test
    void startsTheChildOfASplitWhileAMemberIsDown() {
        cluster.writeCommands(GROUP, 20);
        cluster.getNode(C).crash();
        assertThat(cluster.awaitStatus(cluster.proposeNamed(GROUP, A, "split 2", 0)))
                .isNull();
        cluster.writeCommands(CHILD, 3);

        cluster.startNode(C);
        assertThat(cluster.awaitConvergence(CHILD)).hasSize(23);
    }

    @Test
    void distrustsAChildThatAnOldDiskCreatesAgain() {
        cluster.writeCommands(GROUP, 5);
        // With an entry less, B would pass the split by copying state.
        cluster.runFor(50);
        SimulatedDisk oldDisk = cluster.simulation.getDisk(B).createCopy();
        // C lags, so the parent keeps the split record in its log and B replays it.
        cluster.network.isolateMachine(C);
        assertThat(cluster.awaitStatus(cluster.proposeNamed(GROUP, A, "split 2", 0)))
                .isNull();
        cluster.writeCommands(CHILD, 3);
        cluster.getNode(B).crash();
        cluster.network.setInterceptor((message, deliver) -> {
            boolean childMessage = switch (message.payload()) {
                case RaftEnvelope envelope -> envelope.getGroupId() == CHILD;
                case ReportRequest request -> request.getGroupId() == CHILD;
                default -> false;
            };
            boolean keepsLagging = message.payload() instanceof RaftEnvelope
                    && message.receiver().equals(C)
                    && cluster.findMachine(CHILD, B) == null;
            boolean reachesChildAtA = childMessage
                    && (message.sender().equals(A) || message.receiver().equals(A));
            if (!keepsLagging && !reachesChildAtA) {
                deliver.accept(message.payload());
            }
        });
        cluster.network.healPartitions();
        cluster.restartWithDisk(B, oldDisk);
        cluster.waitUntil("B replays the split", () -> cluster.findMachine(CHILD, B) != null);
        cluster.runFor(5000);

        assertThat(cluster.isServing(CHILD, C)).isTrue();
        assertThat(cluster.isServing(CHILD, B)).isFalse();
        assertThat(cluster.findLeader(CHILD)).isNull();
        cluster.network.removeInterceptor();
        assertThat(cluster.awaitConvergence(CHILD)).hasSize(8);
    }

    @Test
    void givesALaterLearnerOfAChildTheInheritedState() {
        cluster.writeCommands(GROUP, 40);
        assertThat(cluster.awaitStatus(cluster.proposeNamed(GROUP, A, "split 2", 0)))
                .isNull();
        cluster.writeCommands(CHILD, 1);
        cluster.startNode(D);
        cluster.addVoter(CHILD, D);
        cluster.moveLeadership(CHILD, D);

        assertThat(cluster.awaitConvergence(CHILD)).hasSize(41);
    }

    @Test
    void forcedRecoveryMakesTheSurvivorTheOnlyVoter() {
        cluster.writeCommands(GROUP, 20);
        cluster.awaitConvergence(GROUP);
        assertThat(cluster.awaitStatus(cluster.getReplicas(B).forceRecovery(GROUP)))
                .isEqualTo(RpcStatus.REJECTED);
        cluster.network.isolateMachine(B);
        cluster.writeCommands(GROUP, 5);
        FOUNDERS.forEach(address -> cluster.getNode(address).crash());
        cluster.network.healPartitions();
        cluster.forgetHistory();
        cluster.startNode(B);
        cluster.runFor(1000);

        assertThat(cluster.awaitStatus(cluster.getReplicas(B).forceRecovery(GROUP)))
                .isNull();
        cluster.writeCommands(GROUP, 1);
        cluster.restartNode(B);
        cluster.startNode(A);
        cluster.startNode(C);
        cluster.waitUntil(
                "the former voters delete their replicas",
                () -> cluster.getReplicas(A).listStatuses().isEmpty()
                        && cluster.getReplicas(C).listStatuses().isEmpty());
        cluster.addVoter(GROUP, A);
        cluster.addVoter(GROUP, C);

        assertThat(cluster.awaitConvergence(GROUP)).hasSize(21);
    }
}
