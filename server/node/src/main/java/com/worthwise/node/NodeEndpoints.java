package com.worthwise.node;

import com.worthwise.runtime.ProcessEnvironment;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.memory.FairPool;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves the probes and metrics that every node has, and passes other requests to its gateway, if it has one. */
final class NodeEndpoints implements HttpHandler {
    private static final HttpResponse OK = HttpResponse.ofText(200, "ok\n");
    private static final HttpResponse NOT_READY = HttpResponse.ofText(503, "not ready\n");
    /** The probe needs no key, so it names no node. */
    private static final HttpResponse STALLED = HttpResponse.ofText(
            503, "not ready: every log partition waits for missing nodes; the log nodes' warnings name them\n");

    /** The launcher recognizes the command's name. */
    private static final HttpResponse RESTORING =
            HttpResponse.ofText(503, "not ready: every log partition waits for `worthwise restore`\n");

    private static final HttpResponse NO_GATEWAY =
            HttpResponse.ofProblem(404, "not_found", "this node does not have the gateway role", false);
    private static final HttpResponse STARTING =
            HttpResponse.ofProblem(503, "unavailable", "this node is starting", true);
    private static final Map<String, String> METRICS_HEADERS =
            Map.of("content-type", "text/plain; version=0.0.4; charset=utf-8");

    private final ProcessEnvironment environment;
    private final Node node;
    private final StartSaturation saturation;

    NodeEndpoints(ProcessEnvironment environment, Node node, StartSaturation saturation) {
        this.saturation = saturation;
        this.environment = environment;
        this.node = node;
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        int queryStart = request.uri().indexOf('?');
        return switch (queryStart < 0 ? request.uri() : request.uri().substring(0, queryStart)) {
            case "/healthz" -> CompletableFuture.completedFuture(OK);
            case "/readyz" -> CompletableFuture.completedFuture(createReadinessResponse(isReadyForRequests()));
            case "/readyz/replicas" ->
                CompletableFuture.completedFuture(createReadinessResponse(node.areReplicasReady()));
            case "/metrics" -> CompletableFuture.supplyAsync(this::scrapeMetrics, environment.getWorkerExecutor());
            default -> {
                HttpHandler gateway = node.getGateway();
                yield gateway != null && node.isStarted()
                        ? gateway.handleRequest(request)
                        : CompletableFuture.completedFuture(gateway == null ? NO_GATEWAY : STARTING);
            }
        };
    }

    @Override
    public void recordResponseDelay(long delayNanos) {
        HttpHandler gateway = node.getGateway();
        if (gateway != null) {
            gateway.recordResponseDelay(delayNanos);
        }
    }

    @Override
    public @Nullable HttpResponse screenRequest(HttpRequest head) {
        HttpHandler gateway = node.getGateway();
        return gateway == null ? NO_GATEWAY : gateway.screenRequest(head);
    }

    @Override
    public void recordRefusal(HttpRequest head, HttpResponse refusal) {
        HttpHandler gateway = node.getGateway();
        if (gateway != null) {
            gateway.recordRefusal(head, refusal);
        }
    }

    @Override
    public FairPool getMemoryPool() {
        HttpHandler gateway = node.getGateway();
        return gateway == null ? HttpHandler.super.getMemoryPool() : gateway.getMemoryPool();
    }

    private HttpResponse createReadinessResponse(boolean ready) {
        if (!ready
                && node.describeTimelineConflict().isEmpty()
                && !node.getStallReason().isEmpty()) {
            return STALLED;
        }
        String reason = node.describeTimelineConflict().isEmpty() ? node.getFault() : node.describeTimelineConflict();
        if (!reason.isEmpty()) {
            return HttpResponse.ofText(503, "not ready: " + reason + "\n");
        }
        return ready ? OK : node.awaitsRestore() ? RESTORING : NOT_READY;
    }

    private boolean isReadyForRequests() {
        return node.isReadyForRequests() && (!saturation.isSaturated() || node.areReplicasReady());
    }

    private HttpResponse scrapeMetrics() {
        return new HttpResponse(
                200, METRICS_HEADERS, environment.getMeterRegistry().scrape().getBytes(StandardCharsets.UTF_8));
    }
}
