package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.GetChunkTextsRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchVectorsRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches that need several scans of a shard. All times are virtual. */
class SearchRefillSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of());
    private final TestWorkspace workspace = api.workspace;

    @Test
    void countsARejectedChunkOnce() {
        rejectOneChunk(workspace);
        workspace.putText("long", TestWorkspace.createPage("apple", 300));

        Reply reply = workspace.searchLatest("{'query': 'apple', 'max_hits_per_document': 1}");

        assertThat(api.readCounter("search.refills")).isPositive();
        assertThat(reply.getFreshness("rejected_chunk_count")).isEqualTo(1);
    }

    @Test
    void silentShardReportsNothingOfAnotherWorkspace() {
        writeShortPages(200);
        api.splitShard("vector");
        for (int index = 0; index < 40; index++) {
            rejectOneChunk(new TestWorkspace(api.client, "other" + index));
        }
        long[] answeringReplicaId = {0};
        api.dropMessages(message -> {
            if (!(message.payload() instanceof SearchVectorsRequest request)) {
                return false;
            }
            if (answeringReplicaId[0] == 0) {
                answeringReplicaId[0] = request.getTarget().getReplicaId();
            }
            return request.getTarget().getReplicaId() != answeringReplicaId[0];
        });

        Reply reply = workspace.searchDocuments("{'query': 'apple'}");

        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.getFreshness("rejected_chunk_count")).isZero();
    }

    @ParameterizedTest
    @CsvSource({"text, keyword, 9", "text, keyword, 17", "vector, vector, 17"})
    void waitsUntilTheTimeoutIfNoShardAnswers(String store, String mode, int pauseSeconds) {
        writeShortPages(200);
        api.splitShard(store);
        api.cluster.listNodes(store).forEach(api.cluster::pauseNode);

        CompletableFuture<Reply> search =
                workspace.startSearch(Map.of("query", "apple", "mode", mode, "timeout_ms", 20_000));
        api.simulation.runFor(Duration.ofSeconds(pauseSeconds));
        api.cluster.listNodes(store).forEach(api.cluster::resumeNode);

        Reply reply = api.client.waitForReply(search);
        assertThat(reply.listHitValues("document_id")).hasSize(10);
        assertThat(reply.isPartial()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyword", "hybrid"})
    void textShardThatMissesTheStatisticsReadIsSearchedWithTheSameScores(String mode) {
        writeShortPages(200);
        api.splitShard("text");
        Map<String, Object> query = Map.of("query", "apple 7", "mode", mode, "top_k", 200, "timeout_ms", 10_000);
        List<String> expectedScores = workspace.searchDocuments(query).listHitValues("score");
        long resumeMillis = api.getNowMillis() + 3000;
        dropKeywordReadsOfOneShard(_ -> api.getNowMillis() < resumeMillis);

        Reply reply = workspace.searchDocuments(query);

        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.listHitValues("score")).hasSize(200).isEqualTo(expectedScores);
    }

    @ParameterizedTest
    @CsvSource({"keyword, false", "keyword, true", "hybrid, false"})
    void textShardThatIsSilentAgainLeavesTheHitsOfTheOther(String mode, boolean returnsStatistics) {
        writeShortPages(200);
        api.splitShard("text");
        api.waitUntilSettled();
        long resumeMillis = returnsStatistics ? api.getNowMillis() + 3000 : Long.MAX_VALUE;
        dropKeywordReadsOfOneShard(request -> api.getNowMillis() < resumeMillis || request.getCandidateCount() > 0);

        Reply reply = workspace.searchDocuments(Map.of("query", "apple", "mode", mode, "timeout_ms", 10_000));

        assertThat(reply.isPartial()).isTrue();
        assertThat(reply.listHitValues("document_id")).hasSize(10);
    }

    /** Leaves each shard one replica. The one that gets the first read always answers. */
    private void dropKeywordReadsOfOneShard(Predicate<SearchKeywordsRequest> selector) {
        api.cluster.killNode("text-2");
        long[] answeringReplicaId = {0};
        api.dropMessages(message -> {
            if (!(message.payload() instanceof SearchKeywordsRequest request)
                    || !message.receiver().startsWith("text-1")) {
                return false;
            }
            if (answeringReplicaId[0] == 0) {
                answeringReplicaId[0] = request.getTarget().getReplicaId();
            }
            return request.getTarget().getReplicaId() != answeringReplicaId[0] && selector.test(request);
        });
    }

    @Test
    void findsShortPagesBehindMoreChunksOfFullDocumentsThanAScanReturns() {
        writeShortPages(20);
        String text = IntStream.range(0, 5000)
                .mapToObj(index -> "apple ".repeat(110) + index)
                .collect(Collectors.joining("\n\n"));
        int chunkCount = 0;
        for (int index = 0; chunkCount < 70_000; index++) {
            chunkCount += workspace
                    .putDocument("long" + index, Map.of("text", text))
                    .requireSuccess()
                    .required("chunk_count")
                    .asInt();
            workspace.searchLatest("{'query': 'apple'}");
        }
        workspace.searchDocuments("{'query': 'apple', 'mode': 'keyword'}");
        api.simulation.runFor(Duration.ofSeconds(30));

        for (String mode : List.of("vector", "keyword", "hybrid")) {
            Reply reply = workspace.searchLatest(
                    Map.of("query", "apple", "mode", mode, "top_k", 100, "max_hits_per_document", 1));
            assertThat(reply.listHitValues("document_id"))
                    .as(mode)
                    .doesNotHaveDuplicates()
                    .filteredOn(id -> id.startsWith("short"))
                    .hasSize(20);
            assertThat(reply.isPartial()).as(mode).isFalse();
        }
    }

    @Test
    void droppedCandidatesDoNotCountAgainstTheLimitOnMetadata() {
        int pageCount = 63_000;
        writeShortPages(pageCount);
        api.stallFeed("vector");
        writeBatches(pageCount, "delete");

        Reply reply = workspace.searchDocuments("{'query': 'apple', 'timeout_ms': 60000}");

        assertThat(reply.listHitValues("document_id")).isEmpty();
        assertThat(api.readCounter("search.stale.candidates")).isEqualTo(pageCount);
    }

    /** The store's first answers claim growing sizes, as they do while the rows are rewritten. */
    @ParameterizedTest
    @CsvSource({"59, 200", "20 30 40, 200", "61, 413"})
    void appliesTheLimitOnMetadataToTheLastReportedSize(String requiredMibs, int expectedStatus) {
        writeShortPages(3);
        Iterator<String> sizes = List.of(requiredMibs.split(" ", -1)).iterator();
        api.simulation
                .getNetwork()
                .setInterceptor((message, deliver) -> deliver.accept(
                        message.payload() instanceof GetMetadataResponse response && sizes.hasNext()
                                ? response.toBuilder()
                                        .clearRows()
                                        .setRequiredBytes(Long.parseLong(sizes.next()) << 20)
                                        .build()
                                : message.payload()));

        api.client.waitForReply(workspace.startSearch(Map.of("query", "apple"))).requireStatus(expectedStatus);

        assertThat(sizes).isExhausted();
    }

    @ParameterizedTest
    @CsvSource({"vector, 2000", "keyword, 2000", "hybrid, 3000"})
    void doesNotListAllChunksOfDocumentsThatHaveTheirHits(String mode, int maxRequestedCount) {
        int pageCount = 5;
        for (int page = 0; page < pageCount; page++) {
            String paragraph = "apple ".repeat(110 - 20 * page) + "other ".repeat(20 * page);
            workspace.putText(
                    "long" + page,
                    IntStream.range(0, 2000)
                            .mapToObj(index -> paragraph + index)
                            .collect(Collectors.joining("\n\n")));
        }
        workspace.searchLatest(Map.of("query", "apple", "mode", mode));
        api.waitUntilSettled();
        List<Integer> requestedCounts = new ArrayList<>();
        api.dropMessages(message -> {
            switch (message.payload()) {
                case SearchVectorsRequest request -> requestedCounts.add(request.getCandidateCount());
                case SearchKeywordsRequest request -> requestedCounts.add(request.getCandidateCount());
                case GetChunkTextsRequest request -> requestedCounts.add(request.getChunksCount());
                default -> {}
            }
            return false;
        });

        Reply reply = workspace.searchDocuments(Map.of("query", "apple", "mode", mode, "max_hits_per_document", 1));

        assertThat(reply.listHitValues("document_id")).hasSize(pageCount).doesNotHaveDuplicates();
        assertThat(reply.isPartial()).isFalse();
        assertThat(requestedCounts.stream().mapToInt(Integer::intValue).sum()).isLessThan(maxRequestedCount);
    }

    private void rejectOneChunk(TestWorkspace target) {
        api.cluster.getOperator().configureEmbedder(Map.of("failing_text", "refusedword"));
        target.putText("refused", "refusedword");
        assertThat(target.searchAllChunks().getFreshness("rejected_chunk_count"))
                .isEqualTo(1);
    }

    private void writeShortPages(int count) {
        writeBatches(count, "put", "text", "an apple among many other fruits");
        workspace.searchLatest("{'query': 'apple'}");
        api.simulation.runFor(Duration.ofSeconds(3));
    }

    private void writeBatches(int count, String kind, Object... fields) {
        for (int start = 0; start < count; start += 1000) {
            int offset = start;
            workspace.writeOperations(
                    Math.min(1000, count - start),
                    index -> workspace.createOperation(kind, "short" + (offset + index), fields));
        }
    }
}
