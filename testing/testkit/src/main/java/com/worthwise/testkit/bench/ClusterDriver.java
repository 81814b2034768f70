package com.worthwise.testkit.bench;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.worthwise.client.Json;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.WorthwiseException;
import com.worthwise.client.model.SearchRequest;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.testkit.fault.ClusterAccess;
import com.worthwise.testkit.workload.Edit;
import com.worthwise.testkit.workload.EditKind;
import com.worthwise.testkit.workload.Page;
import com.worthwise.testkit.workload.Search;
import com.worthwise.testkit.workload.SearchResult;
import com.worthwise.testkit.workload.WriteOutcome;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Drives a Worthwise cluster through its HTTP API. Generated IDs need no percent-encoding. */
public final class ClusterDriver implements SystemUnderTest {
    private static final Duration BATCH_TIMEOUT = Duration.ofMinutes(1);
    private static final byte[] EMPTY_BODY = {};

    private final NetworkThreads threads;
    private final GatewayBalancer gateways;
    private final WorthwiseClient client;
    private final ClusterMetrics metrics;
    private final Duration requestTimeout;

    public ClusterDriver(ClusterAccess access, int threadCount, Duration requestTimeout) {
        this.client = WorthwiseClient.builder()
                .setGateways(access.gatewayUrls())
                .setApiKey(access.apiKey())
                .setCaFile(access.caFile())
                .build();
        this.threads = new NetworkThreads(threadCount, Duration.ofMillis(1));
        this.gateways = new GatewayBalancer(access, threads);
        this.metrics = new ClusterMetrics(access, gateways, threads);
        this.requestTimeout = requestTimeout;
    }

    /** Fails unless the cluster answers a search with a vector of {@code dimensions}. */
    void checkDimensions(int dimensions) {
        try {
            client.searchWorkspace("bench", SearchRequest.ofVector(FakeEmbedding.embedText("bench", dimensions)));
        } catch (WorthwiseException e) {
            throw e.getStatus() == 400
                    ? new BenchmarkException(
                            "the cluster refused --dimensions=" + dimensions + ": " + e.getMessage(), e)
                    : e;
        }
    }

    @Override
    public List<WriteOutcome> loadPages(List<Edit> pages) {
        return gateways.sendRequest("POST", "/v1/batch", ApiCodec.encodeBatch(pages), BATCH_TIMEOUT)
                .handle((response, failure) -> {
                    if (failure != null) {
                        return Collections.nCopies(pages.size(), convertFailure(failure));
                    }
                    JsonNode body = readJson(response);
                    if (response.status() != 200 || body.path("results").size() != pages.size()) {
                        return Collections.nCopies(pages.size(), convertLoadResult(response.status(), body));
                    }
                    return body.path("results")
                            .valueStream()
                            .map(result ->
                                    convertLoadResult(result.path("status").asInt(), result))
                            .toList();
                })
                .join();
    }

    @Override
    public boolean containsPage(Page page) {
        return client.getDocument(page.getWorkspaceId(), page.getDocumentId()).isPresent();
    }

    @Override
    public boolean isSearchable(String workspaceId) {
        try {
            return client.getWorkspace(workspaceId)
                    .map(workspace -> workspace.freshness().searchableVersion()
                            == workspace.freshness().committedVersion())
                    .orElse(true);
        } catch (WorthwiseException e) {
            if (e.getProblem().retryable()) {
                return false;
            }
            throw e;
        }
    }

    @Override
    public CompletableFuture<WriteOutcome> sendEdit(Edit edit) {
        return sendTracedEdit(edit, _ -> {});
    }

    @Override
    public CompletableFuture<WriteOutcome> sendTracedEdit(Edit edit, Consumer<String> onGateway) {
        String uri = "/v1/workspaces/" + edit.page().getWorkspaceId() + "/documents/"
                + edit.page().getDocumentId();
        CompletableFuture<HttpResponse> sent = edit.kind() == EditKind.DELETE
                ? gateways.sendRequest("DELETE", uri, EMPTY_BODY, requestTimeout, onGateway)
                : gateways.sendRequest(
                        edit.kind() == EditKind.PATCH ? "PATCH" : "PUT",
                        uri,
                        ApiCodec.encodeEdit(edit),
                        requestTimeout,
                        onGateway);
        return sent.handle((response, failure) ->
                failure == null ? convertResult(response.status(), readJson(response)) : convertFailure(failure));
    }

    @Override
    public CompletableFuture<SearchResult> sendSearch(Search search) {
        return sendTracedSearch(search, _ -> {});
    }

    @Override
    public CompletableFuture<SearchResult> sendTracedSearch(Search search, Consumer<String> onGateway) {
        String uri = "/v1/workspaces/" + search.getWorkspaceId() + "/search";
        return gateways.sendRequest("POST", uri, ApiCodec.encodeSearch(search), requestTimeout, onGateway)
                .handle((response, failure) -> {
                    if (failure != null) {
                        throw new SearchFailedException(describeFailure(failure));
                    }
                    if (response.status() != 200) {
                        throw new SearchFailedException(describeProblem(response.status(), readJson(response)));
                    }
                    try {
                        return ApiCodec.decodeSearchResult(response.body());
                    } catch (IOException _) {
                        throw new SearchFailedException("malformed_response");
                    }
                });
    }

    @Override
    public ResourceUsage readUsage() {
        return metrics.readUsage();
    }

    @Override
    public ResourceUsage readBaselineUsage() {
        return metrics.readBaselineUsage();
    }

    @Override
    public void close() {
        client.close();
        gateways.close();
        metrics.close();
        threads.close();
    }

    private static WriteOutcome convertLoadResult(int status, JsonNode result) {
        if (status / 100 == 4 && status != 429) {
            throw new BenchmarkException("the bulk load was refused: " + result);
        }
        return convertResult(status, result);
    }

    private static WriteOutcome convertResult(int status, JsonNode result) {
        if (status == 200 && result.path("version").isIntegralNumber()) {
            return new WriteOutcome.Acked(result.path("version").longValue());
        }
        if (status == 404) {
            return new WriteOutcome.NotFound();
        }
        return status / 100 == 4 || status == 503
                ? new WriteOutcome.Refused(describeProblem(status, result))
                : new WriteOutcome.Unknown(describeProblem(status, result));
    }

    private static WriteOutcome convertFailure(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof RpcException cause
                        && cause.getStatus().isDefiniteRefusal()
                ? new WriteOutcome.Refused(describeFailure(failure))
                : new WriteOutcome.Unknown(describeFailure(failure));
    }

    private static String describeProblem(int status, JsonNode problem) {
        return status + "_" + problem.path("code").asText("malformed_response");
    }

    private static String describeFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return cause instanceof RpcException rpc
                ? "client_" + rpc.getStatus().name().toLowerCase(Locale.ROOT)
                : cause.getClass().getSimpleName();
    }

    static JsonNode readJson(HttpResponse response) {
        try {
            return Json.MAPPER.readTree(response.body());
        } catch (IOException _) {
            return MissingNode.getInstance();
        }
    }
}
