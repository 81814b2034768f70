package com.worthwise.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedDisk;
import com.worthwise.simulator.SimulatedObjectStore;
import com.worthwise.system.operations.DataDirectorySearch;
import com.worthwise.system.simulation.SimulatedCluster;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages of workspaces with the same document IDs share a few reader lists, which differ only in their last reader. */
@Execution(ExecutionMode.CONCURRENT)
class ReaderListSimulationTest {
    private static final List<String> WORKSPACE_IDS = List.of("first", "second");
    private static final int DOCUMENT_COUNT = 16;
    private static final int LIST_COUNT = 5;

    private final SimulatedObjectStore bucket = new SimulatedObjectStore();

    /** By workspace and document ID. A deleted document keeps its list, which applies if it is put again without one. */
    private final Map<String, Map<String, Page>> pages = new TreeMap<>();

    private record Page(int listNumber, boolean live) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void keepsEachPagesReadersThroughCrashesSplitsCopiesErasureAndRestore(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        BackupCluster source = new BackupCluster(
                seed,
                "all=3",
                bucket,
                "backup.url",
                BackupCluster.URL,
                "log.initial_partition_count",
                "1",
                "copy.min_file_copy_size",
                seed % 2 == 0 ? "0" : "1TiB");
        source.putDocument("first", "page-0", Map.of("text", "shared", "readers", createReaders(LIST_COUNT)));
        source.putDocument("first", "page-0", Map.of("text", "shared", "readers", createReaders(0)));
        assertThat(isStored(source, LIST_COUNT)).isTrue();
        WORKSPACE_IDS.forEach(workspaceId -> pages.put(workspaceId, new TreeMap<>()));
        pages.get("first").put("page-0", new Page(0, true));
        for (String store : List.of("metadata", "text", "vector", "log")) {
            editPages(source, random);
            source.requireOutcome("succeeded", "splits", Map.of("store", store, "workspace_id", "first"));
            editPages(source, random);
            String nodeName = source.listAllNodes().get(random.nextInt(3));
            source.cluster.killNode(nodeName);
            if (store.equals("text")) {
                source.cluster.emptyDisk(nodeName);
            }
            source.cluster.startNode(nodeName);
            source.waitUntilEmbedded();
            source.requireOutcome("succeeded", "compactions", Map.of());
            assertReaders(source);
        }
        source.verifyStores();
        assertThat(isStored(source, LIST_COUNT)).isFalse();
        source.flushBackup();

        BackupCluster target = new BackupCluster(seed + 10, "all=3", bucket);
        target.restoreBackup(RestoreRequest.ofCluster(BackupCluster.URL, null, false));
        editPages(target, random);
        target.verifyStores();
        assertReaders(target);
    }

    private void editPages(BackupCluster cluster, SplittableRandom random) {
        for (int step = 0; step < 30; step++) {
            String workspaceId = WORKSPACE_IDS.get(random.nextInt(WORKSPACE_IDS.size()));
            String documentId = "page-" + random.nextInt(DOCUMENT_COUNT);
            String uri = "/v1/workspaces/" + workspaceId + "/documents/" + documentId;
            Page page = pages.get(workspaceId).get(documentId);
            int listNumber = random.nextInt(LIST_COUNT);
            if (page == null || random.nextInt(4) == 0) {
                cluster.requireSuccess("PUT", uri, Map.of("text", "shared", "readers", createReaders(listNumber)));
                page = new Page(listNumber, true);
            } else if (!page.live()) {
                cluster.requireSuccess("PUT", uri, Map.of("text", "shared"));
                page = new Page(page.listNumber(), true);
            } else if (random.nextBoolean()) {
                cluster.requireSuccess("PATCH", uri, Map.of("readers", createReaders(listNumber)));
                page = new Page(listNumber, true);
            } else {
                cluster.requireSuccess("DELETE", uri, null);
                page = new Page(page.listNumber(), false);
            }
            pages.get(workspaceId).put(documentId, page);
        }
    }

    private void assertReaders(BackupCluster cluster) {
        pages.forEach((workspaceId, documents) -> {
            documents.forEach((documentId, page) -> {
                if (page.live()) {
                    String uri = "/v1/workspaces/" + workspaceId + "/documents/" + documentId;
                    assertThat(cluster.requireSuccess("GET", uri, null).path("readers"))
                            .extracting(JsonNode::asText)
                            .isEqualTo(createReaders(page.listNumber()));
                }
            });
            for (int listNumber = 0; listNumber < LIST_COUNT; listNumber++) {
                Page readablePage = new Page(listNumber, true);
                for (String mode : List.of("vector", "keyword")) {
                    List<String> principals = List.of(createReaders(listNumber).getLast());
                    JsonNode response = cluster.requireSuccess(
                            "POST",
                            "/v1/workspaces/" + workspaceId + "/search",
                            Map.of("query", "shared", "mode", mode, "top_k", 50, "principals", principals));
                    assertThat(response.path("hits"))
                            .extracting(hit -> hit.path("document_id").asText())
                            .containsExactlyInAnyOrderElementsOf(documents.keySet().stream()
                                    .filter(id -> documents.get(id).equals(readablePage))
                                    .toList());
                }
            }
        });
    }

    private static boolean isStored(BackupCluster cluster, int listNumber) {
        return cluster.listAllNodes().stream().anyMatch(name -> {
            SimulatedDisk disk = cluster.cluster.getSimulation().getDisk(SimulatedCluster.getAddress(name));
            return disk.listPaths().stream()
                    .anyMatch(path -> DataDirectorySearch.decodeContent(disk.readPath(path))
                            .contains(createReaders(listNumber).getLast()));
        });
    }

    private static List<String> createReaders(int listNumber) {
        return IntStream.range(0, 30)
                .mapToObj(index -> index < 29 ? "user:common-" + index : "user:only-in-list-" + listNumber)
                .toList();
    }
}
