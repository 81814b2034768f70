package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.testkit.fault.ClusterOperator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches while stores lag or nodes fail. All times are virtual. */
class SearchSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of());
    private final TestWorkspace workspace = api.workspace;

    @ParameterizedTest
    @ValueSource(strings = {"delete", "put", "patch"})
    void refillsPast1000StaleCandidates(String kind) {
        workspace.writeOperations(
                1000, index -> workspace.createOperation("put", "near" + index, "text", "apple banana cherry"));
        workspace.writeOperations(
                12,
                index -> workspace.createOperation(
                        "put", "far" + index, "text", "other words" + index, "attributes", Map.of("index", index)));
        api.waitUntilSettled();
        api.stallFeed("vector");
        Object[] fields = switch (kind) {
            case "put" -> new Object[] {"text", "replaced"};
            case "patch" -> new Object[] {"readers", List.of("ann")};
            default -> new Object[0];
        };
        workspace.writeOperations(1000, index -> workspace.createOperation(kind, "near" + index, fields));

        Reply reply = workspace.searchDocuments("{'query': 'apple banana cherry'}");
        assertThat(reply.listHitValues("document_id")).hasSize(10).allMatch(id -> id.startsWith("far"));
        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.getFreshness("searchable_version")).isLessThan(reply.getFreshness("committed_version"));
        assertThat(api.readCounter("search.stale.candidates")).isEqualTo(1000);

        Reply all = workspace.searchDocuments("{'query': 'apple banana cherry', 'top_k': 50}");
        assertThat(all.listHitValues("document_id")).hasSize(12);
        assertThat(all.isPartial()).isFalse();
        assertThat(workspace
                        .searchDocuments("{'query': 'apple', 'filter': {'index': 7}}")
                        .listHitValues("document_id"))
                .containsExactly("far7");
    }

    @ParameterizedTest
    @ValueSource(strings = {"vector-1", "vector-2"})
    void failoverFindsAFrequentlySearchedWorkspaceCached(String pausedNode) {
        for (String prefix : List.of("a", "b")) {
            workspace.writeOperations(
                    1000, index -> workspace.createOperation("put", prefix + index, "text", "apple" + index));
        }
        api.waitUntilSettled();
        for (int count = 0; count < 40; count++) {
            workspace.searchDocuments("{'query': 'apple7'}").requireSuccess();
        }
        long readCount = api.cluster.sumCounter("worthwise.vector.extents.reads");
        assertThat(readCount).isPositive();

        api.cluster.pauseNode(pausedNode);

        assertThat(workspace.searchDocuments("{'query': 'apple7'}").listHitValues("document_id"))
                .contains("a7", "b7");
        assertThat(api.cluster.sumCounter("worthwise.vector.extents.reads")).isEqualTo(readCount);
    }

    @Test
    void documentKeepsOneVersionAcrossRefillRounds() {
        String page = "apple banana ".repeat(55) + "\n\n" + "apple other words ".repeat(40);
        long version = workspace
                .putDocument("page", Map.of("text", page, "title", "first"))
                .getVersion();
        workspace.putText("stale", "apple banana apple banana cherry");
        api.waitUntilSettled();
        api.stallFeed("vector");
        workspace.deleteDocument("stale").requireSuccess();

        // The first round takes the page's first chunk and the stale one. Hold its text response while the page
        // changes.
        List<Runnable> heldResponses = new ArrayList<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.response() && message.method().equals(StoreMethods.GET_CHUNK_TEXTS)) {
                heldResponses.add(() -> deliver.accept(message.payload()));
            } else if (!LogMethods.FEED_METHODS.contains(message.method())
                    || !message.receiver().startsWith("vector")) {
                deliver.accept(message.payload());
            }
        });
        CompletableFuture<Reply> search =
                workspace.startSearch("{'query': 'apple banana', 'top_k': 2, 'timeout_ms': 10000}");
        api.simulation.runFor(Duration.ofMillis(200));
        workspace.patchDocument("page", "{'title': 'second'}").requireSuccess();
        api.simulation.runFor(Duration.ofMillis(500));
        assertThat(search).isNotDone();
        api.stallFeed("vector");
        heldResponses.forEach(Runnable::run);

        Reply reply = api.client.waitForReply(search);
        assertThat(api.readCounter("search.stale.candidates")).isEqualTo(1);
        assertThat(reply.listHitValues("chunk_index")).containsExactly("0", "1");
        assertThat(reply.listHitValues("version")).containsOnly(String.valueOf(version));
        assertThat(reply.listHitValues("title")).containsOnly("first");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata"})
    void laggingStoreLowersFreshnessInsteadOfServingOldContent(String store) {
        workspace.putText("kept", "apple kept");
        workspace.putText("edited", "apple old");
        api.waitUntilSettled();
        api.stallFeed(store);
        long version = workspace.putText("edited", "apple new");
        api.simulation.runFor(Duration.ofSeconds(3));

        Reply reply = workspace.searchDocuments("{'query': 'apple'}");
        assertThat(reply.listHitValues("text")).containsExactly("apple kept");
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.getFreshness("searchable_version")).isLessThan(version);
        assertThat(reply.getFreshness("lag_ms")).isBetween(3000L, 9000L);
        assertThat(workspace.getWorkspace().getFreshness("searchable_version")).isLessThan(version);
        workspace
                .searchDocuments(Map.of("query", "apple", "min_version", version))
                .requireProblem(503, "version_not_searchable");
        api.simulation.getNetwork().removeInterceptor();
        assertThat(workspace.searchAllChunks().listHitValues("text"))
                .containsExactlyInAnyOrder("apple kept", "apple new");
    }

    @ParameterizedTest
    @ValueSource(strings = {"text-1", "text-2", "metadata-1", "metadata-2", "vector-1", "vector-2"})
    void pausedOrKilledStoreNodeCostsOneHedgeDelay(String node) {
        workspace.putText("page", "apple");
        api.waitUntilSettled();
        api.cluster.pauseNode(node);
        checkSearchesWithin(100);
        assertThat(api.readCounter("hedged.reads")).isLessThan(10);
        api.cluster.killNode(node);
        checkSearchesWithin(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"text-1", "text-2", "metadata-1", "metadata-2", "vector-1", "vector-2"})
    void avoidsReplicaThatIsCutOffFromTheLog(String node) {
        workspace.putText("page", "old");
        api.waitUntilSettled();
        api.stallFeed(node);
        workspace.putText("page", "apple");
        for (int index = 0; index < 100; index++) {
            workspace.searchDocuments("{'query': 'apple'}").requireSuccess();
            api.simulation.runFor(Duration.ofMillis(100));
        }
        checkSearchesWithin(100);
        api.simulation.runFor(Duration.ofSeconds(2));
        checkSearchesWithin(100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void searchesThroughAnElection(boolean killed) {
        workspace.putText("page", "apple");
        api.waitUntilSettled();
        if (killed) {
            api.cluster.killNode(api.findLogLeader());
        } else {
            api.cluster.pauseNode(api.findLogLeader());
        }
        checkSearchesWithin(1000);
    }

    /** A search that starts at once can end before the second poll is due. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unansweredFeedPollsDoNotStallASearch(boolean waitsForBothPolls) {
        workspace.putText("page", "apple");
        api.waitUntilSettled();
        Set<String> stalledNodes = new HashSet<>();
        api.dropMessages(message -> hasChanges(message.payload())
                && message.receiver().startsWith("metadata")
                && stalledNodes.add(message.receiver()));
        workspace.patchDocument("page", "{'title': 'new'}").requireSuccess();
        if (waitsForBothPolls) {
            api.simulation.runFor(Duration.ofMillis(150));
            assertThat(stalledNodes).hasSize(2);
        }
        long startMillis = api.getNowMillis();

        assertThat(workspace.searchDocuments("{'query': 'apple'}").listHitValues("title"))
                .containsExactly("new");
        assertThat(api.getNowMillis() - startMillis).isLessThan(200);
        assertThat(stalledNodes).isNotEmpty();
    }

    @Test
    void missingShardIsPartialAndMissingVersionMapOrVectorStoreIsUnavailable() {
        workspace.writeOperations(
                40, index -> workspace.createOperation("put", "d" + index, "text", "apple number" + index));
        api.waitUntilSettled();
        api.splitShard("vector");
        assertThat(workspace.searchAllChunks().listHitValues("text"))
                .hasSize(40)
                .doesNotHaveDuplicates();

        ByteString documentKey = Keys.createDocumentKey(Keys.createWorkspaceKey(workspace.id()), "d0");
        api.dropMessages(message -> message.payload() instanceof SearchVectorsResponse response
                && response.getCandidatesList().stream()
                        .anyMatch(candidate -> candidate.getDocumentKey().equals(documentKey)));
        Reply reply = workspace.searchDocuments("{'query': 'apple', 'top_k': 100}");
        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.listHitValues("document_id")).isNotEmpty().doesNotContain("d0");

        for (RpcMethod<?, ?> method : List.of(StoreMethods.GET_METADATA, StoreMethods.GET_CHUNK_TEXTS)) {
            api.dropMessages(message -> message.method().equals(method));
            assertThat(workspace.searchDocuments("{'query': 'apple'}").isPartial())
                    .isTrue();
        }
        for (RpcMethod<?, ?> method : List.of(StoreMethods.SEARCH_VECTORS, LogMethods.CHECK_VERSIONS)) {
            api.dropMessages(message -> message.method().equals(method));
            long startMillis = api.getNowMillis();
            workspace.searchDocuments("{'query': 'apple', 'timeout_ms': 700}").requireProblem(503, "unavailable");
            assertThat(api.getNowMillis() - startMillis).isLessThan(750);
        }
    }

    @Test
    void shardThatHoldsAllResultsIsScannedAgainForMoreThanItsShare() {
        workspace.writeOperations(
                200, index -> workspace.createOperation("put", "d" + index, "text", "apple number" + index));
        StringBuilder page = new StringBuilder();
        for (int index = 0; index < 12; index++) {
            page.append("apple banana ".repeat(55)).append("part").append(index).append("\n\n");
        }
        workspace.putText("page", page.toString());
        api.waitUntilSettled();
        for (int count = 0; count < 4; count++) {
            api.splitShard("vector");
        }
        api.waitUntilSettled();
        double previousRefillCount = api.readCounter("search.refills");
        List<Integer> requestedCounts = new ArrayList<>();
        api.simulation.getNetwork().setInterceptor((message, deliver) -> {
            if (message.payload() instanceof SearchVectorsRequest request) {
                requestedCounts.add(request.getCandidateCount());
            }
            deliver.accept(message.payload());
        });

        Reply reply = workspace.searchDocuments("{'query': 'apple banana'}");
        assertThat(reply.listHitValues("document_id")).hasSize(10).containsOnly("page");
        assertThat(reply.isPartial()).isFalse();
        assertThat(requestedCounts).containsExactly(7, 7, 7, 7, 7, 15);
        assertThat(api.readCounter("search.refills")).isEqualTo(previousRefillCount + 1);

        api.dropMessages(message ->
                message.payload() instanceof SearchVectorsRequest request && request.getCandidateCount() == 15);
        assertThat(workspace.searchDocuments("{'query': 'apple banana'}").isPartial())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata", "vector"})
    void lagOfAShardThatNeverAnsweredIsTheAgeOfTheWorkspace(String store) {
        api.simulation.runFor(Duration.ofSeconds(30));
        long createdMillis = api.getNowMillis();
        workspace.putText("page", "apple");
        api.cluster.listNodes(store).forEach(api.cluster::killNode);
        api.simulation.runFor(Duration.ofSeconds(2));

        assertThat(workspace.getWorkspace().getFreshness("lag_ms"))
                .isBetween(2000L, api.getNowMillis() - createdMillis + 100);
        if (!store.equals("vector")) {
            assertThat(workspace.searchDocuments("{'query': 'apple'}").getFreshness("lag_ms"))
                    .isBetween(2000L, api.getNowMillis() - createdMillis + 100);
        }
    }

    @Test
    void patchDoesNotResetTheLagOfAnEditThatWaitsForTheEmbedder() {
        workspace.putText("page", "old");
        api.waitUntilSettled();
        new ClusterOperator(api.cluster).configureEmbedder(Map.of("max_inputs_per_second", 0));
        workspace.putText("page", "apple");
        api.simulation.runFor(Duration.ofSeconds(3));
        workspace.patchDocument("page", "{'title': 'renamed'}").requireSuccess();
        api.simulation.runFor(Duration.ofSeconds(1));

        for (Reply reply : List.of(workspace.searchDocuments("{'query': 'apple'}"), workspace.getWorkspace())) {
            assertThat(reply.getFreshness("lag_ms")).isBetween(4000L, 4500L);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"text", "metadata"})
    void searchWithALongTimeoutWaitsForALaggingStore(String store) {
        workspace.putText("page", "apple old");
        api.waitUntilSettled();
        api.stallFeed(store);
        workspace.putText("page", "apple new");
        api.simulation.runFor(Duration.ofSeconds(1));
        api.simulation.schedule(Duration.ofSeconds(4), api.simulation.getNetwork()::removeInterceptor);

        Reply reply = workspace.searchDocuments("{'query': 'apple', 'timeout_ms': 60000}");

        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.listHitValues("text")).containsExactly("apple new");
    }

    @Test
    void lagIsZeroOnlyWhileAnAnsweringReplicaHasTheChange() {
        workspace.putText("page", "old");
        api.waitUntilSettled();
        api.stallFeed("vector-2");
        workspace.putText("page", "apple");
        api.cluster.pauseNode("vector-2");
        api.simulation.runFor(Duration.ofSeconds(3));
        assertThat(workspace.getWorkspace().getFreshness("lag_ms")).isZero();
        assertThat(workspace.searchDocuments("{'query': 'apple'}").listHitValues("text"))
                .containsExactly("apple");

        api.cluster.resumeNode("vector-2");
        api.cluster.killNode("vector-1");
        assertThat(workspace.getWorkspace().getFreshness("lag_ms")).isBetween(3000L, 8000L);
        assertThat(workspace.searchDocuments("{'query': 'apple'}").listHitValues("text"))
                .isEmpty();
    }

    private void checkSearchesWithin(long maxMillis) {
        for (int index = 0; index < 50; index++) {
            long startMillis = api.getNowMillis();
            Reply reply = workspace.searchDocuments("{'query': 'apple'}");
            assertThat(reply.listHitValues("text")).containsExactly("apple");
            assertThat(reply.isPartial()).isFalse();
            assertThat(api.getNowMillis() - startMillis).isLessThanOrEqualTo(maxMillis);
            api.simulation.runFor(Duration.ofMillis(50));
        }
    }

    private static boolean hasChanges(Object payload) {
        return payload instanceof PollChangesResponse poll
                ? poll.getBatchesList().stream().anyMatch(SearchSimulationTest::hasChanges)
                : payload instanceof FetchChangesResponse batch && batch.getChangesCount() > 0;
    }
}
