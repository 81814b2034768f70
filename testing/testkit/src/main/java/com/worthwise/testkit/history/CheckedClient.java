package com.worthwise.testkit.history;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.Document;
import com.worthwise.client.model.SearchResponse;
import com.worthwise.testkit.check.FakeModels;
import com.worthwise.testkit.check.Promise;
import com.worthwise.testkit.history.ApiConnection.Reply;
import com.worthwise.testkit.history.HistoryChecker.ReadStart;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/** Sends requests and passes every outcome to a {@link HistoryChecker}. Call it on the loop of its connection. */
public final class CheckedClient {
    private static final Set<Integer> REFUSAL_STATUSES = Set.of(ApiConnection.NOT_SENT, 404, 410, 412, 429, 503);
    private static final Set<Integer> UNKNOWN_STATUSES = Set.of(ApiConnection.NO_RESPONSE, 504);
    private static final Set<Integer> FAILED_READ_STATUSES =
            Set.of(ApiConnection.NOT_SENT, ApiConnection.NO_RESPONSE, 429, 503);

    private final ApiConnection connection;
    private final HistoryChecker checker;
    private final int dimensions;
    private final Map<String, Long> outcomeCounts = new TreeMap<>();
    private final Map<String, Long> writeFailureCounts = new TreeMap<>();
    private final Histogram searchLatencyMillis = new Histogram(3);
    private final Histogram intervalLatencyMillis = new Histogram(3);
    private Map<String, Long> previousOutcomeCounts = Map.of();
    private volatile boolean latencyRecording;

    public CheckedClient(ApiConnection connection, HistoryChecker checker, int dimensions) {
        this.connection = connection;
        this.checker = checker;
        this.dimensions = dimensions;
    }

    public ApiConnection getConnection() {
        return connection;
    }

    public HistoryChecker getChecker() {
        return checker;
    }

    /** Returns the number of finished operations by outcome, such as {@code write 200} or {@code search partial}. */
    public Map<String, Long> getOutcomeCounts() {
        return new TreeMap<>(outcomeCounts);
    }

    /** Returns the number of writes with status 429 or above by the response's detail, without its numbers. */
    public Map<String, Long> getWriteFailureCounts() {
        return new TreeMap<>(writeFailureCounts);
    }

    /** Turns the recording of the latency of searches without {@code min_version} on or off, from any thread. */
    public void setLatencyRecording(boolean enabled) {
        latencyRecording = enabled;
    }

    public long getSearchLatencyMillis(double percentile) {
        return searchLatencyMillis.getValueAtPercentile(percentile);
    }

    /** Describes the outcomes and the search latency since the previous call. */
    public String finishInterval() {
        Map<String, Long> counts = getOutcomeCounts();
        counts.replaceAll((outcome, count) -> count - previousOutcomeCounts.getOrDefault(outcome, 0L));
        counts.values().removeIf(count -> count == 0);
        previousOutcomeCounts = getOutcomeCounts();
        String description = "search p50=" + intervalLatencyMillis.getValueAtPercentile(50) + " p99="
                + intervalLatencyMillis.getValueAtPercentile(99) + " ms " + counts;
        intervalLatencyMillis.reset();
        return description;
    }

    /** Sends a write that the checker has begun, and returns the status. */
    public CompletableFuture<Integer> sendWrite(Write write) {
        String method = write.kind.isDeletion() ? "DELETE" : write.kind.name();
        String uri = write.document == null ? getPath(write.workspace) : getPath(write.document);
        return handleReply(
                connection.sendRequest(
                        method, uri, write.kind.isDeletion() ? null : createFields(write), write.ifVersion),
                reply -> recordOutcome(write, reply.status(), reply.parseTree()));
    }

    /** Sends writes of distinct documents as one batch, and returns their statuses. */
    public CompletableFuture<List<Integer>> sendBatch(List<Write> writes) {
        List<Map<String, Object>> operations =
                writes.stream().map(CheckedClient::createOperation).toList();
        return handleReply(connection.sendRequest("POST", "/v1/batch", Map.of("operations", operations)), reply -> {
            JsonNode results = reply.parseTree().path("results");
            List<Integer> statuses = new ArrayList<>();
            for (int index = 0; index < writes.size(); index++) {
                int status = reply.status() == 200
                        ? results.path(index).path("status").asInt(Integer.MAX_VALUE)
                        : reply.status();
                statuses.add(recordOutcome(writes.get(index), status, results.path(index)));
            }
            return statuses;
        });
    }

    /** Reopens {@code workspace} if {@code deletedVersion} is its current deletion, and returns the status. */
    public CompletableFuture<Integer> reopenWorkspace(WorkspaceHistory workspace, long deletedVersion) {
        return handleReply(
                connection.sendRequest("PUT", getPath(workspace), null, deletedVersion),
                reply -> countOutcome("reopen", reply.status()));
    }

    /** Reads {@code document} and returns the status. */
    public CompletableFuture<Integer> readDocument(DocumentHistory document) {
        ReadStart start = checker.beginRead(document.workspace);
        return handleReply(connection.sendRequest("GET", getPath(document), null), reply -> {
            if (reply.status() == 200 || reply.status() == 404 || reply.status() == 410) {
                checker.checkDocument(document, start, reply.status() == 200 ? reply.parseBody(Document.class) : null);
            } else {
                checkFailedRead(reply);
            }
            return countOutcome("read", reply.status());
        });
    }

    /** Returns the response, or empty if the search failed. */
    public CompletableFuture<Optional<SearchResponse>> runSearch(Probe probe) {
        WorkspaceHistory workspace = probe.document().workspace;
        ReadStart start = checker.beginRead(workspace);
        return handleReply(
                connection.sendRequest("POST", getPath(workspace) + "/search", probe.createBody()), reply -> {
                    if (probe.minVersion() == 0) {
                        recordSearchLatency(checker.getElapsedMillis(start));
                    }
                    if (reply.status() != 200) {
                        checkFailedRead(reply);
                        countOutcome("search", reply.status());
                        return Optional.empty();
                    }
                    SearchResponse response = reply.parseBody(SearchResponse.class);
                    new SearchCheck(checker, probe, start, response)
                            .runChecks(FakeModels.parseDimensions(response.embedder(), dimensions));
                    outcomeCounts.merge(response.partial() ? "search partial" : "search 200", 1L, Long::sum);
                    return Optional.of(response);
                });
    }

    private void recordSearchLatency(long millis) {
        intervalLatencyMillis.recordValue(millis);
        if (latencyRecording) {
            searchLatencyMillis.recordValue(millis);
        }
    }

    /** A response that the checks cannot even read is a violation too, not a silently failed future. */
    private <T> CompletableFuture<T> handleReply(CompletableFuture<Reply> reply, Function<Reply, T> handler) {
        return reply.thenApply(handler).whenComplete((_, failure) -> {
            if (failure != null) {
                checker.getViolations()
                        .addViolation(Promise.RESPONSE_FOLLOWS_API, "cannot check a response: " + failure);
            }
        });
    }

    private int recordOutcome(Write write, int status, JsonNode body) {
        if (status == 200) {
            checker.recordAck(write, body.path("version").asLong());
        } else if (REFUSAL_STATUSES.contains(status)) {
            checker.recordRefusal(write, status == 404 || status == 410);
        } else if (!UNKNOWN_STATUSES.contains(status)) {
            checker.getViolations()
                    .addViolation(Promise.RESPONSE_FOLLOWS_API, write + " got status " + status + ": " + body);
        }
        if (status >= 429) {
            writeFailureCounts.merge(
                    status + " " + body.path("detail").asText().replaceAll("\\d+", "N"), 1L, Long::sum);
        }
        return countOutcome("write", status);
    }

    private void checkFailedRead(Reply reply) {
        if (!FAILED_READ_STATUSES.contains(reply.status())) {
            checker.getViolations()
                    .addViolation(
                            Promise.RESPONSE_FOLLOWS_API,
                            "a read got status " + reply.status() + ": " + reply.parseTree());
        }
    }

    private int countOutcome(String operation, int status) {
        String outcome = status == ApiConnection.NOT_SENT
                ? "not sent"
                : status == ApiConnection.NO_RESPONSE ? "no response" : String.valueOf(status);
        outcomeCounts.merge(operation + " " + outcome, 1L, Long::sum);
        return status;
    }

    private static Map<String, Object> createOperation(Write write) {
        Map<String, Object> operation = write.kind.isDeletion() ? new LinkedHashMap<>() : createFields(write);
        operation.put("op", write.kind.name().toLowerCase(Locale.ROOT));
        operation.put("workspace_id", write.workspace.getId());
        operation.put("document_id", Objects.requireNonNull(write.document).getId());
        if (write.ifVersion != 0) {
            operation.put("if_version", write.ifVersion);
        }
        return operation;
    }

    private static Map<String, Object> createFields(Write write) {
        Map<String, Object> fields = new LinkedHashMap<>();
        if (write.kind == Write.Kind.PUT) {
            fields.put("text", write.content.renderText());
            fields.put("title", String.valueOf(write.id));
        }
        fields.put("readers", write.access.listReaders());
        fields.put(
                "attributes",
                new TreeMap<>(Map.of(
                        HistoryChecker.WRITE_ATTRIBUTE,
                        write.id,
                        HistoryChecker.GROUP_ATTRIBUTE,
                        write.access.group())));
        return fields;
    }

    private static String getPath(WorkspaceHistory workspace) {
        return "/v1/workspaces/" + workspace.getId();
    }

    private static String getPath(DocumentHistory document) {
        return getPath(document.workspace) + "/documents/" + document.getId();
    }
}
