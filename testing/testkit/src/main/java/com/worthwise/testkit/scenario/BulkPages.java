package com.worthwise.testkit.scenario;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.testkit.history.HistoryChecker;
import com.worthwise.testkit.load.BulkWrites;
import com.worthwise.testkit.workload.TextGenerator;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Numbered pages of one workspace, whose text is derived from the number, so that millions need no history. */
final class BulkPages {
    static final int PARAGRAPHS_PER_PAGE = 8;
    /** The attribute that holds the number of a page. */
    static final String NUMBER_ATTRIBUTE = "number";

    /** The revision whose letters are all substituted, so that it shares no word with the others. */
    static final int NEW_TOPICS_REVISION = 1000;

    /** Shorter paragraphs would share a chunk, so they get padding, which takes no space after compression. */
    private static final int MIN_PARAGRAPH_BYTES = 660;

    private static final int BATCH_SIZE = 200;
    private static final int GROUP_COUNT = 4;

    private final ScenarioRun run;
    private final String workspaceId;
    private final List<ApiConnection> connections;
    private final LongAdder chunkCount = new LongAdder();
    private final LongAdder refusedCount = new LongAdder();

    BulkPages(ScenarioRun run, String workspaceId, int parallelism) {
        this.run = run;
        this.workspaceId = workspaceId;
        connections = Stream.generate(run.cluster::createConnection)
                .limit(parallelism)
                .toList();
    }

    /** Returns the number of chunks in all pages sent, each revision counted whole. */
    long getChunkCount() {
        return chunkCount.sum();
    }

    /** Returns the number of chunks that the cluster reports for the workspace. */
    long readStoredChunkCount() {
        return run.operator
                .sendRequest("GET", "/v1/workspaces/" + workspaceId, null)
                .parseTree()
                .path("chunk_count")
                .asLong();
    }

    /** Returns the number of operations that had to be sent again. */
    long getRefusedCount() {
        return refusedCount.sum();
    }

    /** Returns the number of pages that have about {@code totalChunkCount} chunks. */
    int countPagesFor(double totalChunkCount) {
        double chunksPerPage = IntStream.range(0, 2000)
                .map(number -> splitPage(number, 0).size())
                .average()
                .orElseThrow();
        return (int) Math.ceil(1.005 * totalChunkCount / chunksPerPage);
    }

    /** A later revision has another first paragraph. */
    String renderPage(int number, int revision) {
        return IntStream.range(0, PARAGRAPHS_PER_PAGE)
                .mapToObj(index -> TextGenerator.createParagraph(
                        number, index == 0 ? revision * PARAGRAPHS_PER_PAGE : index, run.options.paragraphBytes))
                .map(paragraph -> revision == NEW_TOPICS_REVISION ? substituteLetters(paragraph) : paragraph)
                .map(paragraph -> new String(paragraph, StandardCharsets.US_ASCII)
                        + ".".repeat(Math.max(0, MIN_PARAGRAPH_BYTES - paragraph.length)))
                .collect(Collectors.joining("\n\n"));
    }

    List<String> splitPage(int number, int revision) {
        String text = renderPage(number, revision);
        ChunkList chunks = Chunker.splitText(text.getBytes(StandardCharsets.US_ASCII));
        return IntStream.range(0, chunks.getChunkCount())
                .mapToObj(index -> text.substring(
                        chunks.getStartByte(index), chunks.getStartByte(index) + chunks.getLengthBytes(index)))
                .toList();
    }

    /** Writes the pages [{@code start}, {@code end}) in the background, and resends each until it is acknowledged. */
    CompletableFuture<?> putPages(int start, int end, int revision) {
        return sendOperations(start, end, number -> {
            String text = renderPage(number, revision);
            chunkCount.add(
                    Chunker.splitText(text.getBytes(StandardCharsets.US_ASCII)).getChunkCount());
            return Map.of(
                    "op", "put", "text", text, "source_version", revision, "attributes", createAttributes(number));
        });
    }

    static Map<String, Integer> createAttributes(int number) {
        return Map.of(NUMBER_ATTRIBUTE, number, "group", number % GROUP_COUNT);
    }

    CompletableFuture<?> patchTitles(int start, int end, String title) {
        return sendOperations(start, end, _ -> Map.of("op", "patch", "title", title));
    }

    Reply searchPages(Map<String, ?> request) {
        run.bulkOperationCount.increment();
        return run.operator.sendRequest("POST", "/v1/workspaces/" + workspaceId + "/search", request);
    }

    /** Blocks until every change that was acknowledged before the call is searchable. */
    void waitUntilSearchable() {
        String uri = "/v1/workspaces/" + workspaceId;
        long version = run.operator.waitForValue(
                "the state of " + workspaceId,
                ScenarioRun.LONG_TIMEOUT,
                () -> findVersion(run.operator.sendRequest("GET", uri, null), "committed_version"));
        run.operator.waitForValue(
                "the embedding of " + workspaceId,
                ScenarioRun.LONG_TIMEOUT,
                () -> findVersion(run.operator.sendRequest("GET", uri, null), "searchable_version")
                        .filter(searchable -> searchable >= version));
    }

    private static byte[] substituteLetters(byte[] text) {
        for (int index = 0; index < text.length; index++) {
            if (text[index] >= 'a') {
                text[index] = (byte) ('a' + 'z' - text[index]);
            }
        }
        return text;
    }

    private static Optional<Long> findVersion(Reply reply, String field) {
        return reply.status() == 200
                ? Optional.of(reply.parseTree().path("freshness").path(field).asLong())
                : Optional.empty();
    }

    private CompletableFuture<?> sendOperations(int start, int end, IntFunction<Map<String, Object>> createFields) {
        AtomicInteger nextNumber = new AtomicInteger(start);
        return CompletableFuture.allOf(connections.stream()
                .map(connection -> CompletableFuture.runAsync(
                        () -> {
                            for (int first = nextNumber.getAndAdd(BATCH_SIZE);
                                    first < end;
                                    first = nextNumber.getAndAdd(BATCH_SIZE)) {
                                writeBatch(
                                        connection,
                                        IntStream.range(first, Math.min(end, first + BATCH_SIZE))
                                                .mapToObj(number -> {
                                                    Map<String, Object> operation =
                                                            new HashMap<>(createFields.apply(number));
                                                    operation.put("workspace_id", workspaceId);
                                                    operation.put(
                                                            "document_id", HistoryChecker.UNTRACKED_ID_PREFIX + number);
                                                    return operation;
                                                })
                                                .toList());
                            }
                        },
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void writeBatch(ApiConnection connection, List<Map<String, Object>> operations) {
        BulkWrites.sendUntilAcknowledged(operations, remaining -> sendBatch(connection, remaining));
    }

    /** Returns the operations that must be sent again. */
    private List<Map<String, Object>> sendBatch(ApiConnection connection, List<Map<String, Object>> remaining) {
        Map<String, Object> body = Map.of("operations", remaining);
        Reply reply =
                run.cluster.runOnLoop(connection.getLoop(), () -> connection.sendRequest("POST", "/v1/batch", body));
        JsonNode results = reply.parseTree().path("results");
        List<Map<String, Object>> failed = new ArrayList<>();
        for (int index = 0; index < remaining.size(); index++) {
            int status =
                    reply.status() == 200 ? results.path(index).path("status").asInt() : reply.status();
            if (status >= 400 && status < 429) {
                run.violations.addViolation(Promise.RESPONSE_FOLLOWS_API, "a bulk write got status " + status);
            } else if (status != 200) {
                failed.add(remaining.get(index));
            }
        }
        run.bulkOperationCount.add(remaining.size());
        refusedCount.add(failed.size());
        return failed;
    }
}
