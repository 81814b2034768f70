package com.worthwise.routing.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.ErasureRequest;
import com.worthwise.protocol.message.ErasureStatus;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class NodeEraserTest {
    private static final Duration MAX_DELAY = Duration.ofMinutes(10);
    private static final Duration ERASURE_DURATION = Duration.ofSeconds(5);

    private final Simulation simulation = new Simulation(1);
    private final Target replica = new Target("replica", false);
    private final Target sharedFiles = new Target("shared files", true);
    private final List<ErasureTarget> targets = new ArrayList<>(List.of(sharedFiles, replica));
    private SimulatedNode node;
    private NodeEraser eraser;

    @BeforeEach
    void startNode() {
        node = simulation.startNode(
                "a:1", Settings.DEFAULTS.with(ClusterSettings.ERASURE_MAX_DELAY, MAX_DELAY.toMinutes() + "m"));
        eraser = new NodeEraser(node, () -> List.copyOf(targets));
        eraser.start();
    }

    @Test
    void reportsABlockedErasureBeforeItIsOverdue() {
        ErasureTarget closed = new ClosedReplica("closed replica", KeyRanges.ALL_KEYS);
        targets.add(closed);

        simulation.runFor(MAX_DELAY.minusMinutes(1));
        assertThat(eraser.findBlockedErasure().orElseThrow().getDetail()).contains("closed replica");
        assertThat(eraser.findOverdueErasure()).isEmpty();

        simulation.runFor(Duration.ofMinutes(2));
        assertThat(eraser.findOverdueErasure()).isPresent();

        targets.remove(closed);
        simulation.runFor(Duration.ofMinutes(2));
        assertThat(eraser.findBlockedErasure()).isEmpty();
        assertThat(eraser.findOverdueErasure()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true"})
    void meetsTheDeadlineDespiteRestartsOrFailingReplicas(boolean restarting, boolean othersFail) {
        if (othersFail) {
            IntStream.range(0, 10)
                    .forEach(index -> targets.addFirst(new ClosedReplica("closed " + index, KeyRanges.ALL_KEYS)));
        }
        for (int second = 1; second <= 3600; second++) {
            simulation.runFor(Duration.ofSeconds(1));
            assertThat(simulation.getNowNanos() - Math.min(replica.erasedBeforeNanos, sharedFiles.erasedBeforeNanos))
                    .isLessThan(MAX_DELAY.toNanos());
            if (restarting && second % 61 == 0) {
                restartNode();
            }
        }
        assertThat(replica.erasureCount)
                .as("passes at least 5/12 of the delay apart")
                .isLessThanOrEqualTo(14);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "true,true"})
    void spreadsLargeReplicasOverThePassAndMeetsTheDeadline(boolean busy, boolean restarting) {
        List<Target> replicas = IntStream.range(0, 8)
                .mapToObj(index -> new Target("large " + index, false))
                .toList();
        replicas.forEach(large -> large.sizeBytes = 10L << 30);
        targets.addAll(replicas);
        restartNode();
        for (int second = 1; second <= 3600; second++) {
            node.getBackgroundBudget().chargeBytes(busy ? 1 << 30 : 0);
            simulation.runFor(Duration.ofSeconds(1));
            for (ErasureTarget target : targets) {
                assertThat(simulation.getNowNanos() - ((Target) target).erasedBeforeNanos)
                        .isLessThan(MAX_DELAY.toNanos());
            }
            if (restarting && second % 61 == 0) {
                restartNode();
            }
            if (!restarting && replicas.getLast().erasureCount == 1 && replicas.getFirst().erasureCount == 1) {
                assertThat(Duration.ofNanos(
                                        replicas.getLast().erasedBeforeNanos - replicas.getFirst().erasedBeforeNanos)
                                .toSeconds())
                        .isBetween(busy ? 95L : 64L, busy ? 100L : 70L);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void slowPassContinuesAfterFailures(int failureCount) {
        Target slow = new Target("slow", false);
        slow.duration = MAX_DELAY.multipliedBy(6).dividedBy(10);
        slow.remainingFailureCount = failureCount;
        targets.add(slow);
        restartNode();

        simulation.runUntil("the slow erasure has ended", MAX_DELAY.multipliedBy(3), () -> slow.erasureCount > 0);
        simulation.runFor(ERASURE_DURATION.multipliedBy(2));

        assertThat(node.getMeterRegistry().counter("worthwise.erasure.passes").count())
                .isOne();
    }

    @ParameterizedTest
    @CsvSource({"1,0.95,false", "100,0.3,false", "100,0.95,true"})
    void onlyAPassThatTheLoadMakesLateReducesTheLoad(int durationSeconds, double cpuUtilization, boolean expected) {
        simulation.setCpuUtilization(cpuUtilization);
        for (int index = 0; index < 12; index++) {
            Target target = new Target("replica " + index, false);
            target.duration = Duration.ofSeconds(durationSeconds);
            targets.add(target);
        }
        restartNode();

        boolean starved = false;
        while (node.getMeterRegistry().counter("worthwise.erasure.passes").count() == 0) {
            simulation.runFor(Duration.ofSeconds(1));
            starved |= node.getBackgroundBudget().isStarved();
        }
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(starved).isEqualTo(expected);
        assertThat(node.getBackgroundBudget().isStarved()).isFalse();
    }

    @Test
    void confirmsARequestOnlyWhileEveryReplicaIsErased() {
        eraser.handleHeartbeatResponse(HeartbeatResponse.newBuilder()
                .setErasure(ErasureRequest.newBuilder().setOperationId("compaction"))
                .build());
        simulation.runUntil(
                "the request is confirmed", MAX_DELAY, () -> getStatus().getConfirmed());

        targets.add(new ClosedReplica("new replica", KeyRanges.ALL_KEYS));
        assertThat(getStatus().getConfirmed()).isFalse();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(getStatus().getWaitReason()).contains("new replica");
        Target opened = new Target("new replica", false);
        targets.set(2, opened);
        simulation.runUntil(
                "the request is confirmed again", MAX_DELAY, () -> getStatus().getConfirmed());

        assertThat(replica.erasureCount).isEqualTo(opened.erasureCount).isOne();
        assertThat(sharedFiles.erasedBeforeNanos)
                .isGreaterThanOrEqualTo(opened.erasedBeforeNanos + ERASURE_DURATION.toNanos());
        restartNode();
        assertThat(getStatus().getOperationId()).isEqualTo("compaction");
    }

    @ParameterizedTest
    @CsvSource({"new replica,false", "new replica,true", "replica,false"})
    void erasesAReceivedOrReplacedReplicaLongBeforeTheNextPass(String name, boolean restarting) {
        Target received = new Target(name, false);
        targets.removeIf(target -> target.getName().equals(name));
        targets.add(received);
        simulation.runFor(Duration.ofSeconds(1));
        if (restarting) {
            restartNode();
        }

        simulation.runFor(MAX_DELAY.dividedBy(8));

        assertThat(received.erasureCount).isOne();
        assertThat(sharedFiles.erasedBeforeNanos).isGreaterThan(received.erasedBeforeNanos);
        assertThat(replica.erasureCount).isEqualTo(restarting ? 1 : 0);
    }

    @Test
    void erasesAReplicaThatKeepsMovingBeforeItsReceiptPass() {
        assertThat(countErasuresDuringMoves(12, MAX_DELAY.dividedBy(50), ERASURE_DURATION))
                .isPositive();
    }

    @Test
    void unfinishedCopyDoesNotBlockThePeriodicPass() {
        simulation.runFor(MAX_DELAY.multipliedBy(2).dividedBy(5));
        Target copy = addCopy(Duration.ZERO);

        simulation.runFor(MAX_DELAY.multipliedBy(4).dividedBy(5));

        assertThat(copy.cancelCount).isZero();
        assertThat(node.getMeterRegistry().counter("worthwise.erasure.passes").count())
                .isPositive();
        assertThat(eraser.findOverdueErasure()).isEmpty();
    }

    @Test
    void cancelsACopyOnceBeforeTheDeadlineOfItsSource() {
        Target copy = addCopy(MAX_DELAY.minusMinutes(1));
        Target lateCopy = addCopy(MAX_DELAY);

        simulation.runFor(Duration.ofSeconds(45));
        assertThat(copy.cancelCount).isZero();
        simulation.runFor(Duration.ofSeconds(10));
        assertThat(copy.cancelCount).isOne();
        targets.remove(lateCopy);
        simulation.runFor(MAX_DELAY);

        assertThat(copy.cancelCount).isOne();
        assertThat(lateCopy.cancelCount).isZero();
        assertThat(eraser.findOverdueErasure()).isPresent();
    }

    @Test
    void erasesAReplicaAtOnceWhoseSourceWasDue() {
        simulation.runFor(Duration.ofSeconds(1));
        Target received = new Target("received", false);
        received.inheritedMillis = node.getClock().getWallClockMillis() - MAX_DELAY.toMillis() * 7 / 8;
        received.duration = Duration.ofMillis(100);
        targets.add(received);

        simulation.runFor(Duration.ofMillis(500));

        assertThat(received.erasureCount).isOne();
    }

    /** The moves last for the quarter of the delay that remains when the source's pass is due. The first source reports no time. */
    @Test
    void erasesALogReplicaThatNeverStaysOnANode() {
        node.getDisk().getClusterVersion().raiseVersions(ErasureAges.CLUSTER_VERSION, ErasureAges.CLUSTER_VERSION);

        assertThat(countErasuresDuringMoves(100, MAX_DELAY.dividedBy(400), Duration.ofMillis(100)))
                .isPositive();
    }

    @Test
    void erasesACopyThatSpansTwoDeadlines() {
        Target first = addCopy(MAX_DELAY.minusMinutes(1));
        simulation.runFor(Duration.ofMinutes(1));
        assertThat(first.cancelCount).isOne();
        targets.remove(first);
        Target second = addCopy(Duration.ZERO);

        simulation.runFor(MAX_DELAY);

        assertThat(second.cancelCount).isOne();
        assertThat(eraser.findBlockedErasure().orElseThrow().getDetail()).contains("keeps starting again");
    }

    @Test
    void copyThatIsTooSlowForTheDelayContinuesAfterFourRestarts() {
        assertThat(countRestartsOfASlowCopy()).isEqualTo(ReceivedReplicas.MAX_CANCEL_COUNT);
    }

    @Test
    @ExpectedToFail(
            value = "A copy starts again at most four times, so that a repair ends",
            withExceptions = KnownFailure.class)
    void erasesACopyThatSpansFiveDeadlines() {
        int restartCount = countRestartsOfASlowCopy();

        KnownFailure.runAssertion(() -> assertThat(restartCount).isEqualTo(5));
    }

    private int countRestartsOfASlowCopy() {
        int restartCount = 0;
        for (int attempt = 0; attempt < 5; attempt++) {
            Target copy = addCopy(Duration.ZERO);
            simulation.runFor(MAX_DELAY);
            restartCount += copy.cancelCount;
            targets.remove(copy);
        }
        return restartCount;
    }

    @Test
    void rebuildFromTheLogStartsAgainOnlyOnce() {
        for (int expectedCount : List.of(1, 0)) {
            Target rebuild = addCopy(Duration.ZERO);
            rebuild.inheritedMillis = 0;
            simulation.runFor(MAX_DELAY.multipliedBy(2));
            assertThat(rebuild.cancelCount).isEqualTo(expectedCount);
            targets.remove(rebuild);
        }
    }

    /** Each replica replaces the previous one, and inherits its time of erasure. */
    private int countErasuresDuringMoves(int moveCount, Duration moveInterval, Duration erasureDuration) {
        int erasureCount = 0;
        long inheritedMillis = 0;
        for (int moveIndex = 0; moveIndex < moveCount; moveIndex++) {
            Target received = new Target("move " + moveIndex, false);
            received.duration = erasureDuration;
            received.inheritedMillis = inheritedMillis;
            targets.add(received);
            simulation.runFor(moveInterval);
            inheritedMillis = received.inheritedMillis;
            erasureCount += received.erasureCount;
            targets.remove(received);
        }
        return erasureCount;
    }

    private void restartNode() {
        node.crash();
        startNode();
    }

    /** Adds a copy that never finishes, of a source that was erased {@code sourceAge} ago. */
    private Target addCopy(Duration sourceAge) {
        Target copy = new Target("copy " + targets.size(), false);
        copy.beingCopied = true;
        copy.remainingFailureCount = Integer.MAX_VALUE;
        copy.inheritedMillis = node.getClock().getWallClockMillis() - sourceAge.toMillis();
        targets.add(copy);
        return copy;
    }

    private ErasureStatus getStatus() {
        HeartbeatRequest.Builder heartbeat = HeartbeatRequest.newBuilder();
        eraser.addToHeartbeat(heartbeat);
        return heartbeat.getErasure();
    }

    private final class Target implements ErasureTarget {
        private final String name;
        private final boolean shared;
        long erasedBeforeNanos;
        int erasureCount;
        long sizeBytes;
        Duration duration = ERASURE_DURATION;
        int remainingFailureCount;
        long inheritedMillis;
        boolean beingCopied;
        int cancelCount;

        Target(String name, boolean shared) {
            this.name = name;
            this.shared = shared;
        }

        @Override
        public String getName() {
            return name;
        }

        @Override
        public boolean mayHoldKeys(KeyRange range) {
            return true;
        }

        @Override
        public long getSizeBytes() {
            return sizeBytes;
        }

        @Override
        public long getErasedBeforeMillis() {
            return inheritedMillis;
        }

        @Override
        public void assumeErasedBefore(long wallClockMillis) {
            inheritedMillis = wallClockMillis;
        }

        @Override
        public boolean wasOpenedIncomplete() {
            return beingCopied;
        }

        @Override
        public boolean isBeingCopied() {
            return beingCopied;
        }

        @Override
        public void cancelCopy() {
            cancelCount++;
        }

        @Override
        public boolean isShared() {
            return shared;
        }

        @Override
        public CompletableFuture<?> eraseRemovedContent() {
            if (remainingFailureCount-- > 0) {
                return CompletableFuture.failedFuture(new IllegalStateException("the replica knows no leader"));
            }
            long startNanos = simulation.getNowNanos();
            return Futures.createDelay(node.getTimer(), duration).thenRun(() -> {
                erasedBeforeNanos = startNanos;
                erasureCount++;
            });
        }
    }
}
