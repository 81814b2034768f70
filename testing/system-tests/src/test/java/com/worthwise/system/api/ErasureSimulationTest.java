package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.system.operations.DataDirectorySearch;
import com.worthwise.system.simulation.SimulatedCluster;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All times are virtual. */
class ErasureSimulationTest {
    private static final String SECRET = "Q7xK2pLm9VtZ4hR8";
    private static final long MAX_DELAY_SECONDS = 120;

    private SimulatedApi api;

    @ParameterizedTest
    @ValueSource(strings = {"0", "1TiB"})
    void movesToNewNodesDoNotExtendTheDeadline(String minFileCopySize) {
        api = new SimulatedApi(
                1, Map.of("erasure.max_delay", MAX_DELAY_SECONDS + "s", "copy.min_file_copy_size", minFileCopySize));
        String text = TestWorkspace.createPage("a", 12);
        api.workspace.putText("page", SECRET + " " + text);
        api.waitUntilSettled();
        runOperation("compactions", Map.of());
        // The edit is a delta, so the secret stays in the base text, which a row copy transfers too.
        api.workspace.putText("page", "harmless " + text);
        long editMillis = api.getNowMillis();

        List<String> nodeNames = api.cluster.listNodes("text");
        assertThat(nodeNames).allMatch(this::holdsSecret);
        for (long moveSeconds : List.of(36L, 75L)) {
            runUntilMillis(editMillis + 1000 * moveSeconds);
            List<String> oldNames = nodeNames;
            nodeNames = oldNames.stream().map(_ -> api.cluster.addNode("text")).toList();
            api.simulation.runFor(Duration.ofSeconds(2));
            oldNames.forEach(name -> runOperation("drains", Map.of("node", name)));
        }
        runUntilMillis(editMillis + 1000 * MAX_DELAY_SECONDS);

        assertThat(nodeNames).noneMatch(this::holdsSecret);
    }

    /** The sources have the default delay, which stands for earlier moves that each preceded an erasure. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "1TiB"})
    void logReplicaNearItsDeadlineIsErasedBeforeItsMoveEnds(String minFileCopySize) {
        api = new SimulatedApi(
                1, Map.of("copy.min_file_copy_size", minFileCopySize, "log.initial_partition_count", "1"));
        putPages(1, SECRET);
        compactCluster();
        putPages(1, "harmless");
        api.simulation.runFor(Duration.ofSeconds(540));
        assertThat(api.cluster.listNodes("log")).allMatch(this::holdsSecret);
        api.cluster.changeSetting(ClusterSettings.ERASURE_MAX_DELAY, "600s");
        String targetName = api.cluster.addNode("log");
        List<Boolean> secretsAtPromotions = new ArrayList<>();
        long leaderReachableMillis = api.getNowMillis() + 6000;
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            // This delays the erasure, as the rewrite of a large replica would.
            if (message.payload() instanceof GetPartitionRequest
                    && message.sender().startsWith(targetName)
                    && api.getNowMillis() < leaderReachableMillis) {
                return;
            }
            if (message.payload() instanceof ChangeMembershipRequest request
                    && request.getAction() == ChangeMembershipRequest.Action.PROMOTE_LEARNER
                    && request.getPartitionId() != 0) {
                secretsAtPromotions.add(holdsSecret(targetName));
            }
            deliver.accept(message.payload());
        });
        api.simulation.runFor(Duration.ofSeconds(2));

        runOperation("drains", Map.of("node", "log-1"));

        assertThat(secretsAtPromotions).containsOnly(false);
    }

    /** The copy takes several times the delay. The pages are edited after it has started again, and has received some of them. */
    @ParameterizedTest
    @CsvSource({"text,64,40,false", "log,1KiB,1000,false", "log,1KiB,1000,true"})
    void copyOfRowsThatSpansTwoDeadlinesMeetsTheSecond(
            String role, String bytesPerSecond, int pageCount, boolean emptiesNode) {
        api = new SimulatedApi(
                1,
                Map.of(
                        "erasure.max_delay", MAX_DELAY_SECONDS + "s",
                        "copy.min_file_copy_size", "1TiB",
                        "copy.max_bytes_per_second", bytesPerSecond,
                        "store.batch_size", "4KiB",
                        "log.initial_partition_count", "1"));
        putPages(pageCount, SECRET);
        compactCluster();
        String targetName = emptiesNode ? role + "-1" : api.cluster.addNode(role);
        if (emptiesNode) {
            api.cluster.killNode(targetName);
            api.cluster.emptyDisk(targetName);
            api.cluster.startNode(targetName);
        } else {
            api.simulation.runFor(Duration.ofSeconds(2));
            api.client.sendRequest("POST", "/v1/admin/drains", Map.of("node", role + "-1"));
        }
        api.simulation.runFor(Duration.ofSeconds(MAX_DELAY_SECONDS + 20));
        api.simulation.runUntil("the copy has the secret", Duration.ofMinutes(5), () -> holdsSecret(targetName));

        putPages(pageCount, "harmless");
        api.simulation.runFor(Duration.ofSeconds(MAX_DELAY_SECONDS));

        assertThat(holdsSecret(targetName)).isFalse();
        assertThat(api.client
                        .sendRequest("GET", "/v1/admin/cluster", "")
                        .requireSuccess()
                        .toString())
                .contains("keeps starting again");
    }

    /** The copy starts before its source's pass, and would last beyond the deadline. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "1TiB"})
    void slowMoveDoesNotExtendTheDeadline(String minFileCopySize) {
        api = new SimulatedApi(
                1,
                Map.of(
                        "erasure.max_delay",
                        MAX_DELAY_SECONDS + "s",
                        "copy.min_file_copy_size",
                        minFileCopySize,
                        "copy.max_bytes_per_second",
                        "256",
                        "store.batch_size",
                        "4KiB"));
        putPages(40, SECRET);
        compactCluster();
        long editMillis = api.getNowMillis();
        putPages(40, "harmless");
        // The move begins 5 s later, and the jitter can start a pass of its source after 50 s.
        runUntilMillis(editMillis + 40_000);
        // Balancing moves the workspace's shard to this node.
        String targetName = api.cluster.addNode("text");

        runUntilMillis(editMillis + 90_000);
        List<String> receivedPaths = listPaths(targetName).stream()
                .filter(path -> path.startsWith("transfers.tmp/"))
                .toList();
        assertThat(holdsSecret(targetName) || !receivedPaths.isEmpty()).isTrue();
        runUntilMillis(editMillis + 1000 * MAX_DELAY_SECONDS);

        assertThat(api.cluster.listNodes("text")).noneMatch(this::holdsSecret);
        assertThat(listPaths(targetName)).noneMatch(receivedPaths::contains);
        api.simulation.runFor(Duration.ofSeconds(5));
        assertThat(api.cluster.listNodes("text")).allMatch(name -> getOverdueSeconds(name) == 0);
    }

    @Test
    void eachPassErasesWhatTheEditsSinceTheLastOneHaveRemoved() {
        api = new SimulatedApi(1, Map.of());
        String text = TestWorkspace.createPage("a", 12) + "\n\n" + SECRET + " " + TestWorkspace.createPage("b", 12);
        api.workspace.putText("page", "first " + text);
        api.workspace.putText("page", "second " + text);
        api.waitUntilSettled();
        runOperation("compactions", Map.of());
        List<String> nodeNames = Stream.of("log", "text")
                .flatMap(role -> api.cluster.listNodes(role).stream())
                .toList();
        api.cluster.killNode(nodeNames.getFirst());
        api.workspace.putText("page", "second " + text.replace(SECRET, "harmless"));
        api.cluster.startNode(nodeNames.getFirst());
        api.waitUntilSettled();
        assertThat(nodeNames).allMatch(this::holdsSecret);

        runOperation("compactions", Map.of());

        assertThat(nodeNames).noneMatch(this::holdsSecret);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storeThatRegainsSpaceWritesNoPageThatWasErasedMeanwhile(boolean restarting) {
        api = new SimulatedApi(1, Map.of("store.batch_size", "4KiB", "placement.min_free_disk", "0"));
        api.workspace.putText("first", "harmless");
        api.waitUntilSettled();
        try (DiskFile file = api.cluster.findProcess("text-1").getDisk().openFile("other")) {
            file.write(0, ByteBuffer.allocate(16 << 20));
        }
        SimulatedDisk disk = api.simulation.getDisk(SimulatedCluster.getAddress("text-1"));
        // Under half of the minimum, which is a 25th of the disk.
        disk.setTotalBytes(disk.getUsedBytes() + (250 << 10));
        api.simulation.runFor(Duration.ofSeconds(1));
        api.workspace.putText("page", SECRET + " " + TestWorkspace.createPage("a", 12));
        api.workspace.putText("second", TestWorkspace.createPage("b", 12));
        api.workspace.deleteDocument("page").requireSuccess();
        runOperation("compactions", Map.of());
        assertThat(holdsSecret("text-1")).isFalse();

        List<Change> receivedChanges = new ArrayList<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof FetchChangesResponse batch
                    && message.receiver().startsWith("text-1")) {
                receivedChanges.addAll(batch.getChangesList());
            }
            deliver.accept(message.payload());
        });
        disk.setTotalBytes(Long.MAX_VALUE);
        if (restarting) {
            api.cluster.killNode("text-1");
            api.cluster.startNode("text-1");
        }
        api.simulation.runFor(Duration.ofSeconds(10));

        // The simulated row store keeps no obsolete values, so the disk would not show a text that was written and
        // deleted.
        assertThat(receivedChanges)
                .filteredOn(change -> change.getKind() == Change.Kind.DOCUMENT)
                .extracting(change -> Keys.getDocumentId(change.getKey()))
                .containsOnly("second");
        api.cluster.killNode("text-2");
        assertThat(api.workspace
                        .searchLatest("{'mode': 'keyword', 'query': 'b0'}")
                        .listHitValues("document_id"))
                .containsExactly("second");
    }

    private void putPages(int pageCount, String firstWord) {
        IntStream.range(0, pageCount)
                .mapToObj(index -> "page" + index)
                .forEach(id -> api.workspace.putText(id, firstWord + " " + TestWorkspace.createPage(id, 12)));
    }

    private void compactCluster() {
        api.waitUntilSettled();
        runOperation("compactions", Map.of());
    }

    private List<String> listPaths(String nodeName) {
        return List.copyOf(
                api.simulation.getDisk(SimulatedCluster.getAddress(nodeName)).listPaths());
    }

    private double getOverdueSeconds(String nodeName) {
        return api.cluster
                .findProcess(nodeName)
                .getMeterRegistry()
                .get("worthwise.erasure.overdue.seconds")
                .gauge()
                .value();
    }

    private boolean holdsSecret(String nodeName) {
        SimulatedDisk disk = api.simulation.getDisk(SimulatedCluster.getAddress(nodeName));
        return disk.listPaths().stream()
                .anyMatch(path ->
                        DataDirectorySearch.decodeContent(disk.readPath(path)).contains(SECRET));
    }

    private void runUntilMillis(long timeMillis) {
        api.simulation.runFor(Duration.ofMillis(timeMillis - api.getNowMillis()));
    }

    private void runOperation(String resource, Map<String, String> body) {
        api.waitForOperation(api.client.sendRequest("POST", "/v1/admin/" + resource, body));
    }
}
