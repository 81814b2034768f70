package com.worthwise.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.runtime.settings.Setting;
import com.worthwise.testkit.fault.ClusterOperator;
import com.worthwise.testkit.history.ApiConnection;
import java.time.Duration;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients see when the embedding server changes its model or truncates its inputs, or a prefix changes. */
class EmbeddingServerTest {
    private static final int WORKSPACE_COUNT = 8;

    private SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.SEPARATE_ROLES, Map.of("embedder.dimensions", "768"));
    private ClusterOperator operator = cluster.getOperator();

    @Test
    void changedModelStopsEmbeddingAndTextQueriesUntilItReturns() {
        long version = putPage("first", "budget review");
        assertThat(getBestScore("first", "budget review", version)).isGreaterThan(0.98);
        transformInputs(input -> new StringBuilder(input).reverse().toString());
        // Some of these workspaces are in shards, and on a node, without any vector.
        List<Long> versions = IntStream.range(0, WORKSPACE_COUNT)
                .mapToObj(index -> putPage("w" + index, "holiday calendar"))
                .toList();
        cluster.waitFor(Duration.ofMinutes(3));

        assertMismatchIsReported("does not run the model of the stored vectors");

        transformInputs(UnaryOperator.identity());
        cluster.waitFor(Duration.ofSeconds(3));
        for (int index = 0; index < WORKSPACE_COUNT; index++) {
            assertThat(getBestScore("w" + index, "holiday calendar", versions.get(index)))
                    .isGreaterThan(0.98);
        }
        assertThat(runVerification().isSucceeded()).isTrue();
    }

    /** The gateway embeds the query before it knows of the record, which the first reference vector creates. */
    @ParameterizedTest
    @ValueSource(strings = {"vector", "hybrid"})
    void firstSearchOfAClusterIsRefusedIfItsQueryHadAnotherModel(String mode) {
        AtomicBoolean recorded = new AtomicBoolean();
        transformInputs(
                input -> input.equals("review budget") || (input.contains("ferries") && recorded.getAndSet(true))
                        ? new StringBuilder(input).reverse().toString()
                        : input);
        long version = putPage("first", "budget review");

        assertThat(sendSearch(
                                "first",
                                Map.of(
                                        "query",
                                        "review budget",
                                        "mode",
                                        mode,
                                        "min_version",
                                        version,
                                        "timeout_ms",
                                        20_000))
                        .status())
                .isEqualTo(503);
    }

    /** Vectors without a record, as earlier releases left them, come from a server that refuses the reference text. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void nodeWithoutVectorsRecordsNoOtherModelThanThatOfTheOlderVectors(boolean olderVectorsAreDown) {
        cluster = new SimulatedCluster(
                1,
                "log=3,text=2,metadata=2,vector=4,gateway=2",
                Map.of("embedder.dimensions", "768", "log.initial_partition_count", "2"));
        operator = cluster.getOperator();
        List<String> olderNodeNames = listVectorNodes("first");
        String otherId = IntStream.range(0, 100)
                .mapToObj(index -> "w" + index)
                .filter(id -> Collections.disjoint(listVectorNodes(id), olderNodeNames))
                .findFirst()
                .orElseThrow();
        transformInputs(input -> input.contains("ferries") ? null : input);
        assertThat(getBestScore("first", "budget review", putPage("first", "budget review")))
                .isGreaterThan(0.98);
        if (olderVectorsAreDown) {
            cluster.stopNodes(olderNodeNames);
        }

        transformInputs(input -> new StringBuilder(input).reverse().toString());
        long version = putPage(otherId, "holiday calendar");
        cluster.waitFor(Duration.ofSeconds(10));
        if (olderVectorsAreDown) {
            olderNodeNames.forEach(cluster::startNode);
        }
        cluster.waitFor(Duration.ofSeconds(10));
        assertThat(sendSearch("first", Map.of("query", "budget")).status()).isEqualTo(503);

        transformInputs(UnaryOperator.identity());
        cluster.waitFor(Duration.ofSeconds(10));
        assertThat(getBestScore("first", "budget review", 0)).isGreaterThan(0.98);
        assertThat(getBestScore(otherId, "holiday calendar", version)).isGreaterThan(0.98);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void changedPrefixStopsEmbeddingAndTextQueriesUntilItIsRestored(boolean ofDocuments) {
        Setting<String> prefix = ofDocuments ? EmbedderSettings.DOCUMENT_PREFIX : EmbedderSettings.QUERY_PREFIX;
        getBestScore("first", "budget review", putPage("first", "budget review"));
        restartWithSetting(prefix, "passage:");
        long version = putPage("second", "holiday calendar");
        cluster.waitFor(Duration.ofSeconds(10));

        assertMismatchIsReported(prefix.key() + " is \"passage:\"");

        restartWithSetting(prefix, "");
        assertThat(getBestScore("second", "holiday calendar", version)).isGreaterThan(0.98);
    }

    @Test
    void endOfAChunkIsSearchableAlthoughTheServerTruncates() {
        transformInputs(input -> input.substring(0, Math.min(input.length(), 500)));
        long version = putPage("first", "|-|-|-|\n".repeat(80) + "escalate unanswered alerts");

        // The last of four parts gives a score of at least 0.32, and an unrelated vector one of 0 ± 0.04.
        assertThat(getBestScore("first", "escalate unanswered alerts", version)).isGreaterThan(0.25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"~", "~~~~~~~~~~~~~~~~", "a~b~c~d~e~"})
    void pageOrQueryOfOnlyARefusedCharacterDelaysNothing(String text) {
        getBestScore("first", "budget review", putPage("first", "budget review"));
        transformInputs(input -> input.contains("~") ? null : input);

        long version = putDocument("first", "refused", text);

        assertThat(getBestScore("first", "budget review", version)).isGreaterThan(0.98);
        assertThat(sendSearch("first", Map.of("query", text)).status()).isEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void hourlyCheckAcceptsChunksThatWereEmbeddedInParts(boolean truncates) {
        transformInputs(input -> input.length() <= 300 ? input : truncates ? input.substring(0, 300) : null);
        putLongPages("");

        cluster.waitFor(Duration.ofMinutes(61));

        assertThat(getBestScore("first", "holiday calendar", putPage("first", "holiday calendar")))
                .isGreaterThan(0.98);
        assertThat(runVerification().isSucceeded()).isTrue();
    }

    /** Vectors without a record come from a server that refuses the reference text. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recordsOnlyTheModelOfOlderVectorsThatWereDividedOrAreBesideImages(boolean hasImages) {
        UnaryOperator<String> truncation = input -> input.substring(0, Math.min(input.length(), 300));
        transformInputs(input -> input.contains("ferries") ? null : truncation.apply(input));
        byte[] image = new byte[60_000];
        new SplittableRandom(1).nextBytes(image);
        putLongPages(
                hasImages
                        ? "\n\n![Flow](data:image/png;base64,"
                                + Base64.getEncoder().encodeToString(image) + ")"
                        : "");

        transformInputs(input -> new StringBuilder(input).reverse().toString());
        long version = putPage("first", "holiday calendar");
        cluster.waitFor(Duration.ofSeconds(30));
        assertThat(sendSearch("first", Map.of("query", "budget")).status()).isEqualTo(503);

        transformInputs(truncation);
        cluster.waitFor(Duration.ofSeconds(15));
        assertThat(getBestScore("first", "holiday calendar", version)).isGreaterThan(0.98);
    }

    @Test
    void inlineImageIsNeitherEmbeddedNorIndexed() {
        byte[] image = new byte[200_000];
        new SplittableRandom(1).nextBytes(image);
        String text = "Checkout steps\n\n![Flow](data:image/png;base64,"
                + Base64.getEncoder().encodeToString(image) + ")\n\nRefund rules\n";
        long version = putPage("first", text);

        assertThat(getBestScore("first", "refund rules", version)).isGreaterThan(0.6);
        assertThat(operator.getEmbeddedChunkCount()).isEqualTo(2);
        assertThat(sendSearch("first", Map.of("query", "HR", "mode", "keyword", "min_version", version))
                        .parseTree()
                        .required("hits"))
                .isEmpty();
        assertThat(operator.sendRequest("GET", "/v1/workspaces/first/documents/page", null)
                        .parseTree()
                        .path("text")
                        .asText())
                .isEqualTo(text);
        assertThat(runVerification().result().countDifferences()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false,6", "true,15"})
    void receivesEverySaveOfATypingSessionOnlyIfSearchesWaitForIt(boolean withMinVersion, int expectedCount) {
        for (int save = 0; save < 15; save++) {
            long version = putPage("first", "draft " + save);
            Map<String, ?> search =
                    Map.of("query", "draft", "min_version", withMinVersion ? version : 0, "timeout_ms", 700);
            assertThat(sendSearch("first", search).status()).isEqualTo(200);
            cluster.waitFor(Duration.ofMillis(withMinVersion ? 500 : 950));
        }
        cluster.waitFor(Duration.ofSeconds(2));

        assertThat(operator.getEmbeddedChunkCount()).isEqualTo(expectedCount);
    }

    private void assertMismatchIsReported(String expectedCause) {
        for (String mode : List.of("vector", "hybrid")) {
            ApiConnection.Reply reply = sendSearch("first", Map.of("query", "budget", "mode", mode));
            assertThat(reply.status()).isEqualTo(503);
            assertThat(reply.parseTree().path("detail").asText()).contains(expectedCause);
        }
        for (Map<String, ?> body : List.of(
                Map.of("query", "budget", "mode", "keyword"),
                Map.of("vector", FakeEmbedding.embedText("budget", cluster.getDimensions())))) {
            assertThat(sendSearch("first", body).parseTree().path("hits")).hasSize(1);
        }
        assertThat(operator.waitUntilHealthy().nodes())
                .filteredOn(node -> node.roles().contains("vector"))
                .hasSize(2)
                .allSatisfy(node -> assertThat(node.modelMismatch()).contains(expectedCause));
        assertThat(cluster.findProcess("vector-1")
                        .getMeterRegistry()
                        .get("worthwise.embedder.model.mismatch")
                        .gauge()
                        .value())
                .isEqualTo(1);
        Operation verification = runVerification();
        assertThat(verification.isSucceeded()).isFalse();
        assertThat(verification.detail()).contains(expectedCause);
    }

    private void restartWithSetting(Setting<String> setting, String value) {
        List<String> names = List.of("vector-1", "vector-2", "gateway-1", "gateway-2");
        cluster.changeSetting(setting, value);
        cluster.stopNodes(names);
        names.forEach(cluster::startNode);
        cluster.waitFor(Duration.ofSeconds(5));
        operator.waitUntilHealthy();
    }

    /** The response's {@code model} stays the same. A request fails with 400 if {@code transformation} returns null for an input. */
    private void transformInputs(UnaryOperator<String> transformation) {
        cluster.transformEmbedderInputs(transformation);
    }

    private List<String> listVectorNodes(String workspaceId) {
        return operator.findStatus(workspaceId).orElseThrow().shards().stream()
                .filter(shard -> shard.store().equals("vector"))
                .flatMap(shard -> shard.replicas().stream())
                .map(ClusterStatus.Replica::node)
                .toList();
    }

    private Operation runVerification() {
        return operator.waitForOperation(operator.startOperation("verifications", Map.of()), Duration.ofMinutes(1));
    }

    /** Returns once the pages are searchable. */
    private void putLongPages(String suffix) {
        SplittableRandom random = new SplittableRandom(1);
        long version = 0;
        for (int index = 0; index < 20; index++) {
            String text =
                    random.ints(180, 1000, 10_000).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));
            version = putDocument("first", "long-" + index, text + suffix);
        }
        cluster.waitFor(Duration.ofMinutes(2));
        getBestScore("first", "w1000", version);
    }

    private long putPage(String workspaceId, String text) {
        return putDocument(workspaceId, "page", text);
    }

    private long putDocument(String workspaceId, String documentId, String text) {
        return operator.sendRequest(
                        "PUT", "/v1/workspaces/" + workspaceId + "/documents/" + documentId, Map.of("text", text))
                .parseTree()
                .required("version")
                .asLong();
    }

    private double getBestScore(String workspaceId, String query, long minVersion) {
        return sendSearch(workspaceId, Map.of("query", query, "min_version", minVersion, "timeout_ms", 20_000))
                .parseTree()
                .requiredAt("/hits/0/score")
                .asDouble();
    }

    private ApiConnection.Reply sendSearch(String workspaceId, Map<String, ?> body) {
        return operator.sendRequest("POST", "/v1/workspaces/" + workspaceId + "/search", body);
    }
}
