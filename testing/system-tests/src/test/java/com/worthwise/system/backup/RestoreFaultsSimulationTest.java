package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.consensus.message.FetchStateRequest;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.rows.LogTables;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.simulator.Simulation;
import com.worthwise.system.simulation.SimulationSeeds;
import com.worthwise.system.topology.MajorityLoss;
import com.worthwise.system.topology.VersionedTraffic;
import com.worthwise.testkit.fault.FaultKind;
import com.worthwise.testkit.fault.RandomFaults;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs forced recoveries, restores and take-overs in a random order, between and during random faults, and checks what each promises
 * when it succeeds. One {@link VersionedTraffic} follows the successive clusters, so no version may be issued twice by any of them.
 */
@Execution(ExecutionMode.CONCURRENT)
class RestoreFaultsSimulationTest {
    private static final List<String> WORKSPACE_IDS = List.of("w0", "w1", "w2", "w3");
    private static final String COPY_ID = "copy";
    private static final int TRIAL_WORKSPACE_COUNT = 30;
    private static final int LARGE_PAGE_COUNT = 100;
    private static final Duration SHORT_RETENTION = Duration.ofMinutes(8);
    private static final SimulatedObjectStore.Faults RESTORE_BUCKET_FAULTS =
            new SimulatedObjectStore.Faults(0.05, Duration.ofSeconds(1), false);
    private static final List<FaultKind> RESTORE_FAULT_KINDS = List.of(
            FaultKind.KILL,
            FaultKind.KILL_ALL,
            FaultKind.PAUSE,
            FaultKind.PARTITION,
            FaultKind.MESSAGE_FAULTS,
            FaultKind.CLOCK_JUMP,
            FaultKind.SPLIT);

    private enum Step {
        LOSE_MAJORITY,
        LOSE_PARTITION,
        RESTORE_WORKSPACE,
        RESTORE_IN_DRILL,
        TAKE_OVER_RUNNING,
        TAKE_OVER_DESTROYED
    }

    /** A restore point without concurrent writes, and what the cluster had at it. */
    private record KnownPoint(String time, List<JsonNode> content, List<JsonNode> firstWorkspaceRecords) {}

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final List<KnownPoint> points = new ArrayList<>();
    private long seed;
    private SplittableRandom random;
    private boolean expiresPoints;
    private BackupCluster current;
    private VersionedTraffic traffic;

    static LongStream listSeeds() {
        return SimulationSeeds.listSeeds(2);
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void keepsThePromiseOfEachOperationAndIssuesNoVersionTwice(long runSeed) {
        seed = runSeed;
        random = new SplittableRandom(seed);
        expiresPoints = random.nextBoolean();
        current = createCluster();
        traffic = new VersionedTraffic(current.cluster, WORKSPACE_IDS, random.split());
        traffic.mixWrites();
        writeLargePagesAmongTrials();
        List<Step> steps = new ArrayList<>(List.of(Step.values()));
        Collections.shuffle(steps, random);

        for (Step step : steps) {
            traffic.startWrites();
            bucket.setFaults(new SimulatedObjectStore.Faults(0.05, Duration.ofMillis(300), false));
            injectFaults(current, List.of(FaultKind.values()), 10);
            current.cluster.waitFor(Duration.ofSeconds(3));
            current.operator.waitUntilStable();
            logEvent(step.name());
            switch (step) {
                case LOSE_MAJORITY -> loseMajority();
                case LOSE_PARTITION -> losePartition();
                case RESTORE_WORKSPACE -> restoreWorkspace();
                case RESTORE_IN_DRILL -> restoreInDrill();
                case TAKE_OVER_RUNNING -> takeOver(false);
                case TAKE_OVER_DESTROYED -> takeOver(true);
            }
            current.verifyStores();
            recordPoint();
        }

        current.requireOutcome("succeeded", "backup/verifications", Map.of());
        BackupCluster last = new BackupCluster(seed, "all=1", bucket);
        last.cluster.adoptWallClock(current.cluster);
        last.restoreBackup(RestoreRequest.ofCluster(URL, null, false));
        requireContent(last, points.getLast());
        assertThat(last.countEmbeddedChunks()).isZero();
    }

    static LongStream listLoadSeeds() {
        return SimulationSeeds.listSeeds(4);
    }

    /** Only one step of the longer test, with a backup that starts after the writes and so is one full copy. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listLoadSeeds")
    void restoresAFullCopyToEveryReplica(long runSeed) {
        BackupCluster drill = createDrillOfAFullCopy(runSeed);

        runRestore(drill, RestoreRequest.ofCluster(URL, null, false));

        requireContent(drill, points.getLast());
    }

    /** The load then usually advances before the last request of a follower's state copy. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void restoresAFullCopyWhileStateCopiesAreDelayed(long runSeed) {
        BackupCluster drill = createDrillOfAFullCopy(runSeed);
        Simulation simulation = drill.cluster.getSimulation();
        simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof FetchStateRequest request && followsPlannedRanges(request)) {
                simulation.schedule(Duration.ofSeconds(14), () -> deliver.accept(request));
            } else {
                deliver.accept(message.payload());
            }
        });
        bucket.setFaults(new SimulatedObjectStore.Faults(0, Duration.ofSeconds(5), false));
        String operationId = drill.startOperation("restores", RestoreRequest.ofCluster(URL, null, false));
        drill.waitForOperation(operationId, operation -> operation.detail().contains("loading"));
        bucket.setFaults(new SimulatedObjectStore.Faults(0, Duration.ofSeconds(40), false));
        drill.cluster.waitForPartition(
                "large", shard -> shard.replicas().stream().anyMatch(replica -> replica.appliedVersion() > 0));

        emptyFollowerDuringLoad(drill);

        drill.requireRestored(operationId);
        drill.operator.waitUntilHealthy();
        requireContent(drill, points.getLast());
    }

    private static boolean followsPlannedRanges(FetchStateRequest request) {
        if (request.getGroupId() == 0) {
            return false;
        }
        CopyCursor cursor = LogTables.parseMessage(CopyCursor.parser(), request.getCopyRequest());
        return cursor.getAfterVersion() > 0 && cursor.getThroughVersion() == 0;
    }

    private BackupCluster createDrillOfAFullCopy(long runSeed) {
        seed = runSeed;
        random = new SplittableRandom(seed);
        current = new BackupCluster(seed, "all=1", bucket, "log.initial_partition_count", "1");
        writeLargePagesAmongTrials();
        current.changeBackupUrl(URL);
        current.restartNode("node-1");
        recordPoint();
        return createCluster();
    }

    /** Small limits make a follower that has missed a part of a restore copy state, and a late store read the write-ahead log. */
    private BackupCluster createCluster() {
        BackupCluster created = new BackupCluster(
                random.nextLong(),
                "log=5,text=2,metadata=2,vector=2,gateway=2",
                bucket,
                "backup.url",
                URL,
                "backup.interval",
                random.nextBoolean() ? "2s" : "10s",
                "backup.retention",
                expiresPoints ? SHORT_RETENTION.toSeconds() + "s" : "7d",
                "log.initial_partition_count",
                "1",
                "repair.delay",
                "10m",
                "raft.max_retained_bytes",
                "1MiB",
                "raft.wal_checkpoint_bytes",
                "1MiB",
                "copy.max_bytes_per_second",
                "1MiB");
        if (current != null) {
            created.cluster.adoptWallClock(current.cluster);
        }
        return created;
    }

    /** A full copy then has several objects, and its first block has workspaces whose deletions follow its last one. */
    private void writeLargePagesAmongTrials() {
        List<String> trialPaths = IntStream.range(0, TRIAL_WORKSPACE_COUNT)
                .mapToObj(index -> "/v1/workspaces/trial-" + index)
                .toList();
        trialPaths.forEach(path -> current.requireSuccess("PUT", path, null));
        current.putLargePages("large", LARGE_PAGE_COUNT, random);
        trialPaths.forEach(path -> current.requireSuccess("DELETE", path, null));
    }

    private void loseMajority() {
        Set<String> lossyWorkspaceIds = createLoss().recoverFromLostMajority();
        finishRecovery(lossyWorkspaceIds);
    }

    private void losePartition() {
        Map<String, Long> flushedVersions = flushDuringWrites();
        createLoss().recoverFromLostPartition();
        traffic.allowLossSince(flushedVersions);
        finishRecovery(Set.of());
    }

    private MajorityLoss createLoss() {
        return new MajorityLoss(current.cluster, traffic, WORKSPACE_IDS, random);
    }

    private void finishRecovery(Set<String> lossyWorkspaceIds) {
        current.cluster.updateSeeds();
        current.operator.waitUntilHealthy();
        current.operator.waitUntilStable();
        traffic.checkWorkspaces(lossyWorkspaceIds);
    }

    /** Returns the versions that the backup must have, after further writes. */
    private Map<String, Long> flushDuringWrites() {
        Map<String, Long> flushedVersions = traffic.getAcknowledgedVersions();
        current.requireOutcome("succeeded", "backup/flushes", Map.of());
        current.cluster.waitFor(Duration.ofMillis(random.nextInt(5000)));
        return flushedVersions;
    }

    private void restoreWorkspace() {
        KnownPoint point = choosePoint();
        long replacedVersion = current.putDocument(COPY_ID, "replaced", Map.of("text", "replaced"));

        runRestore(current, RestoreRequest.ofWorkspace(URL, point.time(), WORKSPACE_IDS.getFirst(), COPY_ID, true));

        traffic.stopWrites();
        assertThat(listRecordsWithoutWorkspace(COPY_ID))
                .containsExactlyInAnyOrderElementsOf(point.firstWorkspaceRecords());
        assertThat(current.requireSuccess("GET", "/v1/workspaces/" + COPY_ID + "/documents", null)
                        .required("documents"))
                .allMatch(document -> document.required("version").asLong() > replacedVersion);
        traffic.checkWorkspaces(Set.of());
    }

    private void restoreInDrill() {
        KnownPoint point = choosePoint();
        traffic.stopWrites();
        traffic.checkWorkspaces(Set.of());
        Set<String> objectNames = Set.copyOf(bucket.getObjects().keySet());
        BackupCluster drill = createCluster();

        runRestore(drill, RestoreRequest.ofCluster(URL, point.time(), false));

        requireContent(drill, point);
        assertThat(bucket.getObjects().keySet()).isEqualTo(objectNames);
    }

    /** A former cluster that runs takes writes until the take-over stops it, and the successor must have each of them. */
    private void takeOver(boolean destroysFormer) {
        BackupCluster former = current;
        Map<String, Long> flushedVersions = flushDuringWrites();
        if (destroysFormer) {
            former.listAllNodes().forEach(former.cluster::killNode);
        }
        BackupCluster successor = createCluster();
        successor.runAlongside(former);

        runRestore(successor, RestoreRequest.ofCluster(URL, null, true));

        traffic.stopWrites();
        assertThat(former.operator
                        .sendRequest("PUT", "/v1/workspaces/w0/documents/late", Map.of("text", "late"))
                        .status())
                .isNotEqualTo(200);
        former.listAllNodes().forEach(former.cluster::killNode);
        successor.cluster.adoptWallClock(former.cluster);
        if (destroysFormer) {
            traffic.allowLossSince(flushedVersions);
        }
        current = successor;
        traffic.connectTo(successor.cluster);
        traffic.checkWorkspaces(Set.of());
        assertThat(current.listRecords("large")).hasSize(LARGE_PAGE_COUNT);
    }

    /** A fault can fail a restore, and then the same request must continue it. */
    private void runRestore(BackupCluster target, RestoreRequest request) {
        bucket.setFaults(RESTORE_BUCKET_FAULTS);
        String operationId = target.startOperation("restores", request);
        if (request.workspaceId() == null) {
            boolean awaitsLoad = random.nextInt(4) > 0;
            boolean emptiesFollower = awaitsLoad && random.nextInt(4) > 0;
            if (emptiesFollower) {
                bucket.setFaults(
                        new SimulatedObjectStore.Faults(0, Duration.ofSeconds(request.takeOver() ? 2 : 10), false));
            }
            target.waitForOperation(
                    operationId, operation -> !awaitsLoad || operation.detail().contains("loading"));
            if (emptiesFollower) {
                emptyFollowerDuringLoad(target);
            }
        }
        injectFaults(target, RESTORE_FAULT_KINDS, 10);
        Operation operation = target.waitForOperation(operationId, _ -> false).orElseThrow();
        logEvent(operation.toString());
        if (!operation.isSucceeded()) {
            logEvent(target.restoreBackup(request));
        }
        target.operator.waitUntilHealthy();
    }

    /** A follower that has only restarted reads the leader's write-ahead log, but an empty one copies the partly loaded state. */
    private void emptyFollowerDuringLoad(BackupCluster target) {
        ClusterStatus.Shard partition = target.cluster.waitForPartition("large", _ -> true);
        String name = partition.replicas().stream()
                .map(ClusterStatus.Replica::node)
                .filter(node -> !node.equals(partition.leader()))
                .findFirst()
                .orElseThrow();
        target.cluster.killNode(name);
        target.cluster.emptyDisk(name);
        target.cluster.waitFor(Duration.ofMillis(random.nextInt(10_000)));
        logEvent("emptied " + name);
        target.cluster.startNode(name);
        target.cluster.waitFor(Duration.ofSeconds(20));
        bucket.setFaults(RESTORE_BUCKET_FAULTS);
    }

    private void requireContent(BackupCluster restored, KnownPoint point) {
        assertThat(restored.listContent()).containsExactlyElementsOf(point.content());
        restored.verifyStores();
    }

    private void recordPoint() {
        String time = current.flushBackup();
        points.add(new KnownPoint(time, current.listContent(), listRecordsWithoutWorkspace(WORKSPACE_IDS.getFirst())));
    }

    /** Returns a point that cannot expire during its restore. */
    private KnownPoint choosePoint() {
        Instant oldestTime = Instant.ofEpochMilli(current.cluster.getClock().getWallClockMillis())
                .minus(SHORT_RETENTION.dividedBy(2));
        points.removeIf(point -> expiresPoints && Instant.parse(point.time()).isBefore(oldestTime));
        if (points.isEmpty()) {
            traffic.stopWrites();
            recordPoint();
            traffic.startWrites();
        }
        return points.get(random.nextInt(points.size()));
    }

    private List<JsonNode> listRecordsWithoutWorkspace(String workspaceId) {
        return current.listRecords(workspaceId).stream()
                .<JsonNode>map(record -> ((ObjectNode) record).without("workspace_id"))
                .toList();
    }

    private void injectFaults(BackupCluster target, List<FaultKind> kinds, int durationSeconds) {
        new RandomFaults(target.cluster, random.split(), kinds, WORKSPACE_IDS, Duration.ofSeconds(8), this::logEvent)
                .injectFaults(Duration.ofSeconds(durationSeconds));
    }

    private void logEvent(String event) {
        System.out.println("seed " + seed + " at "
                + Instant.ofEpochMilli(current.cluster.getClock().getWallClockMillis()) + ": " + event);
    }
}
