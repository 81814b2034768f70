package com.worthwise.system.topology;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.LogMethods;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedNetwork.Message;
import com.worthwise.system.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One directed fault at a time in a whole simulated cluster, under checked traffic. */
@Execution(ExecutionMode.CONCURRENT)
class ClusterFaultTest {
    private static final String BUSY = LoadedCluster.BUSY_WORKSPACE_ID;
    private static final String FAILED_OUTCOME = ".* (429|5..)";

    private LoadedCluster loaded;
    private SimulatedCluster cluster;

    @Test
    void servesNoStaleHitFromStoresThatAreCutOffFromTheLog() {
        startTraffic(Map.of());

        // Only complete responses are checked for missing hits, and each round has few.
        long completeCount = 0;
        for (int round = 0; round < 4 && completeCount <= 20; round++) {
            completeCount += cutOffStores();
        }

        assertThat(completeCount).isGreaterThan(20);
        loaded.checkPromises();
    }

    /** Drops the feed for 20 s and lets the stores catch up. Returns the number of complete searches during those 20 s. */
    private long cutOffStores() {
        dropMessages(message -> LogMethods.FEED_METHODS.contains(message.method()));
        long completeCount = countOutcomes("search 200");
        long partialCount = countOutcomes("search partial");
        runSeconds(20);

        loaded.checkViolations();
        // A search is partial once a candidate's page has changed since the stores were cut off.
        assertThat(countOutcomes("search partial")).isGreaterThan(partialCount);
        assertThat(countOutcomes("search (200|partial)")).isGreaterThan(completeCount + partialCount + 100);
        long addedCompleteCount = countOutcomes("search 200") - completeCount;
        dropMessages(_ -> false);
        runSeconds(10);
        return addedCompleteCount;
    }

    @Test
    void keepsAcknowledgedWritesWhenEveryNodeLosesPower() {
        startTraffic(Map.of());
        List<String> names = Stream.of("log", "text", "metadata", "vector", "gateway")
                .flatMap(role -> cluster.listNodes(role).stream())
                .toList();
        for (int round = 0; round < 3; round++) {
            names.forEach(cluster::killNode);
            names.forEach(cluster::startNode);
            loaded.operator.waitUntilHealthy();
            runSeconds(3);
        }
        loaded.checkPromises();
    }

    /** Only log-1 and log-2 have the latest writes. Then log-2 loses them, and forms a majority with log-3. */
    @Test
    void keepsAcknowledgedWritesWhenAVoterReturnsWithAnOldDisk() {
        startTraffic(Map.of());
        cluster.saveDisk("log-2");
        cluster.pauseNode("log-3");
        dropMessages(message -> message.receiver().startsWith("log-3"));
        runSeconds(15);
        cluster.killNode("log-1");
        cluster.killNode("log-2");
        cluster.restoreDisk("log-2");
        dropMessages(_ -> false);
        cluster.resumeNode("log-3");
        cluster.startNode("log-2");
        runSeconds(15);

        loaded.checkViolations();
        cluster.startNode("log-1");
        loaded.operator.waitUntilHealthy();
        loaded.checkPromises();
    }

    @Test
    void servesRequestsAndFailsOverWhileTheControllerIsUnreachable() {
        startTraffic(Map.of());
        String leaderName = loaded.listShards("log", BUSY).getFirst().leader();
        int controlBlock = ControlMethods.HEARTBEAT.id() / 100;
        dropMessages(message -> message.method().id() / 100 == controlBlock);
        runSeconds(60);

        assertThat(loaded.operator.findStatus("")).isEmpty();
        assertThat(countOutcomes(FAILED_OUTCOME)).isZero();

        List.of(leaderName, "text-1", "metadata-1", "vector-1").forEach(cluster::killNode);
        runSeconds(15);
        requireNoFailedRequestFor(10);
        loaded.load.stopTraffic();
        loaded.load.auditWorkspaces();

        dropMessages(_ -> false);
        List.of(leaderName, "text-1", "metadata-1", "vector-1").forEach(cluster::startNode);
        loaded.waitUntilSettled();
        loaded.checkPromises();
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-1", "text-1", "metadata-1", "vector-1"})
    void continuesWithoutANodeWhoseFsyncFails(String name) {
        startTraffic(Map.of("store.flush_interval", "2s"));
        getDisk(name).setSyncFailing(true);
        waitUntilWithdrawn(name);

        requireNoFailedRequestFor(5);
        getDisk(name).setSyncFailing(false);
        checkRecoveryAndRestart(name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"log-1", "text-1", "metadata-1", "vector-1"})
    void continuesWithoutANodeWhoseDiskIsFull(String name) {
        startTraffic(Map.of("store.flush_interval", "2s"));
        long totalBytes = getDisk(name).getTotalBytes();
        getDisk(name).setTotalBytes(1);
        waitUntilWithdrawn(name);

        requireNoFailedRequestFor(5);
        getDisk(name).setTotalBytes(totalBytes);
        checkRecoveryAndRestart(name);
    }

    @Test
    void acknowledgesNothingWhileFsyncFailsOnTwoLogNodes() {
        startTraffic(Map.of());
        List<String> names = List.of("log-1", "log-2");
        names.forEach(name -> getDisk(name).setSyncFailing(true));
        cluster.waitFor(Duration.ofMillis(100));
        long ackCount = countOutcomes("write 200");
        runSeconds(15);

        assertThat(countOutcomes("write 200")).isEqualTo(ackCount);
        names.forEach(name -> getDisk(name).setSyncFailing(false));
        restartAndCheck(names);
    }

    @Test
    void refusesPutsButNotDeletesWhileTheLogDisksAreNearlyFull() {
        startTraffic(Map.of());
        String uri = "/v1/workspaces/other/documents/page";
        long totalBytes = getDisk("log-1").getTotalBytes();
        cluster.listNodes("log").forEach(name -> getDisk(name).setTotalBytes(512L << 20));
        runSeconds(5);

        assertThat(loaded.operator.sendRequest("PUT", uri, Map.of("text", "a")).status())
                .isEqualTo(429);
        assertThat(loaded.operator.sendRequest("DELETE", uri, null).status()).isEqualTo(200);
        cluster.listNodes("log").forEach(name -> getDisk(name).setTotalBytes(totalBytes));
        runSeconds(5);
        requireNoFailedRequestFor(5);
        loaded.checkPromises();
    }

    /** The other two stores apply the writes that this one misses. */
    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void acceptsWritesWhileAWholeStoreIsDown(String store) {
        startTraffic(Map.of());
        cluster.listNodes(store).forEach(cluster::killNode);
        runSeconds(20);

        assertThat(countOutcomes("(write|read) (429|5..)")).isZero();
        restartAndCheck(cluster.listNodes(store));
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void convergesAfterEveryReplicaOfAStoreIsRolledBackAndThenWiped(String store) {
        startTraffic(Map.of("store.flush_interval", "2s"));
        List<String> names = cluster.listNodes(store);
        names.forEach(cluster::saveDisk);
        runSeconds(10);
        names.forEach(cluster::killNode);
        names.forEach(cluster::restoreDisk);
        restartAndCheck(names);

        names.forEach(cluster::killNode);
        names.forEach(cluster::emptyDisk);
        restartAndCheck(names);
    }

    @Test
    void losesNoChunkWhoseEmbeddingFailedBeforeARestart() {
        startTraffic(Map.of("store.flush_interval", "1s"));
        loaded.operator.configureEmbedder(Map.of("error_rate", 0.5));
        runSeconds(10);
        cluster.listNodes("vector").forEach(cluster::killNode);
        cluster.listNodes("vector").forEach(cluster::startNode);
        runSeconds(10);
        loaded.operator.configureEmbedder(Map.of("error_rate", 0));
        loaded.checkPromises();
    }

    @Test
    void embedsNoChunkOfAWorkspaceThatWasDeletedDuringAStall() {
        startTraffic(Map.of());
        loaded.checkPromises();
        loaded.operator.configureEmbedder(Map.of("max_inputs_per_second", 0));
        for (int index = 0; index < 300; index++) {
            String uri = "/v1/workspaces/" + (index % 30 == 0 ? "kept" : "deleted") + "/documents/page-" + index;
            assertThat(loaded.operator
                            .sendRequest("PUT", uri, Map.of("text", "page " + index))
                            .status())
                    .isEqualTo(200);
        }
        assertThat(loaded.operator
                        .sendRequest("DELETE", "/v1/workspaces/deleted", null)
                        .status())
                .isEqualTo(200);
        // The embedder refuses a call after 20 s, so none from before the deletion remains in flight.
        runSeconds(25);
        long embeddedCount = loaded.operator.getEmbeddedChunkCount();
        loaded.operator.configureEmbedder(Map.of("max_inputs_per_second", 1_000_000));
        runSeconds(40);
        assertThat(loaded.operator.getEmbeddedChunkCount() - embeddedCount).isEqualTo(10);
    }

    /** The old owner never learns of the cut-over, and the gateways can still reach it. */
    @Test
    void fencesAnOldOwnerThatWakesWithoutTheLog() {
        startTraffic(Map.of());
        loaded.joinNode("vector");
        runSeconds(20);
        ClusterStatus.Shard shard = loaded.listShards("vector", BUSY).getFirst();
        cluster.listNodes("log").forEach(name -> cluster.blockLink(name, shard.leader()));
        cluster.pauseNode(shard.leader());
        loaded.waitForSuccess(loaded.startSplit("vector"));
        cluster.resumeNode(shard.leader());
        runSeconds(15);

        assertThat(loaded.listShards("vector", BUSY)).allMatch(child -> child.epoch() > shard.epoch());
        loaded.load.stopTraffic();
        loaded.load.auditWorkspaces();
        cluster.healPartitions();
        loaded.waitUntilSettled();
        loaded.checkPromises();
    }

    @Test
    void splitsMovesAndCompactsAtOnceWithSlowCopies() {
        startTraffic(Map.of("copy.max_bytes_per_second", "32KiB"));
        LoadedCluster.STORES.forEach(loaded::joinNode);

        LoadedCluster.STORES.stream()
                .flatMap(store -> Stream.of(
                        loaded.startSplit(store),
                        loaded.startDrain(store + "-1"),
                        loaded.operator.startOperation("compactions", Map.of())))
                .toList()
                .forEach(loaded::waitForSuccess);

        loaded.waitUntilSettled();
        assertThat(countOutcomes("write (429|5..)")).isZero();
        loaded.checkPromises();
    }

    private void startTraffic(Map<String, String> settings) {
        loaded = new LoadedCluster(Long.getLong("simulation.first_seed", 1), SimulatedCluster.SEPARATE_ROLES, settings);
        cluster = loaded.cluster;
        cluster.getSimulation().allowHalts(DiskException.class::isInstance);
        loaded.load.startTraffic();
        runSeconds(5);
    }

    /** A log node halts. A store node closes its replicas and keeps trying to reopen them. */
    private void waitUntilWithdrawn(String name) {
        loaded.waitForStatus(
                "a replica on " + name + " to stop serving",
                status -> status.shards().stream()
                        .flatMap(shard -> shard.replicas().stream())
                        .anyMatch(replica -> replica.node().equals(name) && !replica.isServing()));
        runSeconds(15);
        assertThat(cluster.findProcess(name) == null).isEqualTo(name.startsWith("log"));
    }

    /** A store node must recover without a restart. What any node wrote meanwhile must then survive a power loss. */
    private void checkRecoveryAndRestart(String name) {
        restartAndCheck(List.of(name));
        cluster.killNode(name);
        restartAndCheck(List.of(name));
    }

    private void restartAndCheck(List<String> names) {
        names.forEach(cluster::startNode);
        runSeconds(5);
        loaded.waitUntilSettled();
        loaded.checkPromises();
    }

    private void requireNoFailedRequestFor(int seconds) {
        long failedCount = countOutcomes(FAILED_OUTCOME);
        long writeCount = countOutcomes("write 200");
        long searchCount = countOutcomes("search 200");
        runSeconds(seconds);
        assertThat(countOutcomes(FAILED_OUTCOME)).isEqualTo(failedCount);
        assertThat(countOutcomes("write 200")).isGreaterThan(writeCount);
        assertThat(countOutcomes("search 200")).isGreaterThan(searchCount);
    }

    private long countOutcomes(String pattern) {
        return loaded.load.getOutcomeCounts().entrySet().stream()
                .filter(outcome -> outcome.getKey().matches(pattern))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    private void dropMessages(Predicate<Message> selector) {
        cluster.getSimulation().getNetwork().setInterceptor((message, deliver) -> {
            if (!selector.test(message)) {
                deliver.accept(message.payload());
            }
        });
    }

    private SimulatedDisk getDisk(String name) {
        return cluster.getSimulation().getDisk(SimulatedCluster.getAddress(name));
    }

    private void runSeconds(int seconds) {
        cluster.waitFor(Duration.ofSeconds(seconds));
    }
}
