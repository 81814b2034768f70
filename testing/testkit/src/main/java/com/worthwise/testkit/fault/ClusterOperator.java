package com.worthwise.testkit.fault;

import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.testkit.history.ApiConnection;
import com.worthwise.testkit.history.ApiConnection.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Blocking requests to the gateways and the fake embedder of a {@link TestCluster}. */
public final class ClusterOperator {
    /** How long a cluster may take to recover before a scenario counts it as stuck. */
    public static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(5);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final TestCluster cluster;
    private final ApiConnection gateways;
    private final List<ApiConnection> embedders;
    private final Map<ApiConnection, Long> embeddedCounts = new HashMap<>();

    /** A condition did not hold in time. */
    public static final class WaitTimeoutException extends RuntimeException {
        WaitTimeoutException(String message) {
            super(message);
        }
    }

    public ClusterOperator(TestCluster cluster) {
        this.cluster = cluster;
        gateways = cluster.createConnection();
        embedders = new ArrayList<>(cluster.createEmbedderConnections());
    }

    public Reply sendRequest(String method, String uri, @Nullable Object body) {
        return cluster.runOnLoop(gateways.getLoop(), () -> gateways.sendRequest(method, uri, body));
    }

    /** Polls {@code attempt} until it has a value, or throws {@link WaitTimeoutException}. */
    public <T> T waitForValue(String description, Duration timeout, Supplier<Optional<T>> attempt) {
        long deadlineNanos = cluster.getClock().getMonotonicNanos() + timeout.toNanos();
        while (true) {
            Optional<T> value = attempt.get();
            if (value.isPresent()) {
                return value.get();
            }
            if (cluster.getClock().getMonotonicNanos() > deadlineNanos) {
                throw new WaitTimeoutException(
                        "timeout after " + timeout + " waiting for " + description + "; status: " + findStatus(""));
            }
            cluster.waitFor(POLL_INTERVAL);
        }
    }

    /** Returns the status of the cluster, or of one workspace unless {@code workspaceId} is empty. */
    public Optional<ClusterStatus> findStatus(String workspaceId) {
        Reply reply = sendRequest(
                "GET", "/v1/admin/cluster" + (workspaceId.isEmpty() ? "" : "?workspace_id=" + workspaceId), null);
        return reply.status() == 200 ? Optional.of(reply.parseBody(ClusterStatus.class)) : Optional.empty();
    }

    /** Waits for the nodes and replicas only, so that a scenario can keep the embedder or the backup failing. */
    public ClusterStatus waitUntilHealthy() {
        return waitForValue(
                "a healthy cluster",
                RECOVERY_TIMEOUT,
                () -> findStatus("").filter(ClusterStatus::isEveryReplicaServing));
    }

    /** Waits until every replica serves and no operation runs. A node may be down if it has been replaced. */
    public void waitUntilStable() {
        waitForValue(
                "serving replicas and no running operation",
                RECOVERY_TIMEOUT.multipliedBy(3),
                () -> findStatus("")
                        .filter(status -> status.operations().isEmpty()
                                && status.shards().stream()
                                        .flatMap(shard -> shard.replicas().stream())
                                        .allMatch(ClusterStatus.Replica::isServing)));
    }

    /** Starts an operation, such as one of {@code splits}, and returns its ID, or empty if the request failed. */
    public Optional<String> tryStartOperation(String collection, Map<String, ?> body) {
        Reply reply = sendRequest("POST", "/v1/admin/" + collection, body);
        return reply.status() == 202
                ? Optional.of(reply.parseTree().path("operation_id").asText())
                : Optional.empty();
    }

    public String startOperation(String collection, Map<String, ?> body) {
        return waitForValue(
                "the start of " + collection + " " + body, RECOVERY_TIMEOUT, () -> tryStartOperation(collection, body));
    }

    /** Returns the operation once it has succeeded or failed. */
    public Operation waitForOperation(String operationId, Duration timeout) {
        return waitForValue(
                "operation " + operationId,
                timeout,
                () -> Optional.of(sendRequest("GET", "/v1/admin/operations/" + operationId, null))
                        .filter(reply -> reply.status() == 200)
                        .map(reply -> reply.parseBody(Operation.class))
                        .filter(operation -> !operation.isRunning()));
    }

    /** Sets fields of the configuration of each fake embedder's document pool. */
    public void configureEmbedder(Map<String, ?> fields) {
        callEmbedders("PUT", "/config", Map.of("documents", fields));
    }

    /** Changes {@code fields} of the fake embedders' pool for queries. */
    public void configureQueryEmbedder(Map<String, ?> fields) {
        callEmbedders("PUT", "/config", Map.of("queries", fields));
    }

    /** Stops calling the fake embedders that do not answer now, because they were lost with their machines. Their last counts stay. */
    public void removeLostEmbedders() {
        embedders.removeIf(embedder -> {
            Reply reply = cluster.runOnLoop(embedder.getLoop(), () -> embedder.sendRequest("GET", "/stats", null));
            if (reply.status() == 200) {
                recordEmbeddedCount(embedder, reply);
            }
            return reply.status() != 200;
        });
    }

    public long getEmbeddedChunkCount() {
        List<Reply> replies = callEmbedders("GET", "/stats", null);
        for (int index = 0; index < replies.size(); index++) {
            recordEmbeddedCount(embedders.get(index), replies.get(index));
        }
        return embeddedCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    private void recordEmbeddedCount(ApiConnection embedder, Reply reply) {
        embeddedCounts.put(
                embedder,
                reply.parseTree().path("documents").path("input_count").asLong());
    }

    private List<Reply> callEmbedders(String method, String uri, @Nullable Object body) {
        if (embedders.isEmpty()) {
            throw new IllegalArgumentException("this scenario controls the fake embedders: give --embedder-url");
        }
        return embedders.stream()
                .map(embedder -> waitForValue(
                        method + " " + uri + " of a fake embedder",
                        RECOVERY_TIMEOUT,
                        () -> Optional.of(cluster.runOnLoop(
                                        embedder.getLoop(), () -> embedder.sendRequest(method, uri, body)))
                                .filter(reply -> reply.status() == 200)))
                .toList();
    }
}
