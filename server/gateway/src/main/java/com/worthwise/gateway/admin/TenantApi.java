package com.worthwise.gateway.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import com.worthwise.gateway.admission.LimitSettings;
import com.worthwise.gateway.admission.NodeBroadcast;
import com.worthwise.gateway.admission.WorkspaceLimiter;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ListLargestWorkspacesRequest;
import com.worthwise.protocol.message.ReadUsageRequest;
import com.worthwise.protocol.message.UsageMeasure;
import com.worthwise.protocol.message.WorkspaceLimits;
import com.worthwise.protocol.message.WorkspaceRanking;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.tenant.WorkspaceRankings;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;

/** The limits of a workspace, and the workspaces that use the most. */
public final class TenantApi {
    private static final int DEFAULT_RANKING_SIZE = 10;
    private static final double NANOS_PER_SECOND = 1e9;

    /** The first request scans the workspace rows of each partition. */
    private static final long SCAN_TIMEOUT_MILLIS = 20_000;

    private final NodeContext context;
    private final ControllerCalls controller;
    private final PartitionReader reader;
    private final NodeBroadcast broadcast;
    private final WorkspaceLimiter limiter;

    public TenantApi(NodeContext context, NodeBroadcast broadcast, WorkspaceLimiter limiter) {
        this.context = context;
        this.broadcast = broadcast;
        this.limiter = limiter;
        controller = new ControllerCalls(context);
        reader = new PartitionReader(context);
    }

    public CompletableFuture<HttpResponse> getLimits(ApiRequest request) {
        request.requireEmptyBody();
        return controller
                .readState(TenantMethods.GET_LIMITS, createLimits(request).build(), ErrorCode.UNAVAILABLE)
                .thenApply(this::createLimitsResponse);
    }

    /** Replaces all limits of the workspace. They are in effect at every reachable gateway on return. */
    public CompletableFuture<HttpResponse> putLimits(ApiRequest request) {
        WorkspaceLimits.Builder builder = createLimits(request);
        request.parseBody((input, name) -> {
            LongConsumer setter = switch (name) {
                case "searches_per_second" -> builder::setSearchesPerSecond;
                case "writes_per_second" -> builder::setWritesPerSecond;
                case "max_chunks" -> builder::setMaxChunks;
                default -> throw JsonInput.createUnknownFieldError(name);
            };
            if (input.getToken() != JsonToken.VALUE_NULL) {
                setter.accept(input.readInteger(name, 0, JsonInput.MAX_VERSION));
            }
        });
        WorkspaceLimits limits = builder.build();
        return controller
                .changeState(TenantMethods.PUT_LIMITS, limits)
                .thenCompose(_ -> broadcast.callNodes(TenantMethods.CACHE_LIMITS, limits))
                .thenApply(_ -> createLimitsResponse(limits));
    }

    public CompletableFuture<HttpResponse> listTopWorkspaces(ApiRequest request) {
        request.requireEmptyBody();
        Long requestedLimit = request.findIntegerParameter("limit", 1, TenantMethods.MAX_RANKING_SIZE);
        int limit = requestedLimit == null ? DEFAULT_RANKING_SIZE : requestedLimit.intValue();
        String measureName = JsonInput.requireField(request.findParameter("by"), "by");
        return switch (measureName) {
            case "chunks" -> rankByChunks(limit);
            case "searches" -> rankByUsage(UsageMeasure.SEARCHES, 1, limit);
            case "writes" -> rankByUsage(UsageMeasure.WRITES, 1, limit);
            case "refusals" -> rankByUsage(UsageMeasure.REFUSALS, 1, limit);
            case "cpu" -> rankByUsage(UsageMeasure.CPU_NANOS, NANOS_PER_SECOND, limit);
            default ->
                throw ApiException.ofInvalidRequest("by must be chunks, searches, writes, cpu or refusals, but is "
                        + ApiException.quoteInput(measureName));
        };
    }

    private CompletableFuture<HttpResponse> rankByUsage(UsageMeasure measure, double divisor, int limit) {
        return broadcast
                .callNodes(
                        TenantMethods.READ_USAGE,
                        ReadUsageRequest.newBuilder().setMeasure(measure).build())
                .thenApplyAsync(
                        result -> createRankingResponse(
                                WorkspaceRankings.mergeRankings(result.responses(), Double::sum, limit),
                                divisor,
                                result.partial()),
                        context.environment().getWorkerExecutor());
    }

    /** Reads the ranges between the known boundaries of partitions in parallel. */
    private CompletableFuture<HttpResponse> rankByChunks(int limit) {
        NavigableSet<ByteString> startKeys = new TreeSet<>(Keys::compareKeys);
        startKeys.add(ByteString.EMPTY);
        context.router()
                .listRoutes()
                .forEach(route -> startKeys.add(route.getRange().getStartKey()));
        return Futures.collectResults(startKeys.stream()
                        .map(startKey -> readLargest(
                                KeyRanges.createRange(
                                        startKey,
                                        Objects.requireNonNullElse(startKeys.higher(startKey), ByteString.EMPTY)),
                                limit))
                        .toList())
                .thenApplyAsync(
                        rankings -> createRankingResponse(
                                WorkspaceRankings.mergeRankings(rankings, Double::max, limit), 1, false),
                        context.environment().getWorkerExecutor());
    }

    /** Continues behind a partition that ends inside {@code range}, because it has been split. */
    private CompletableFuture<WorkspaceRanking> readLargest(KeyRange range, int limit) {
        ListLargestWorkspacesRequest request = ListLargestWorkspacesRequest.newBuilder()
                .setKey(range.getStartKey())
                .setLimit(limit)
                .build();
        return reader.readFromLeader(
                        range.getStartKey(),
                        TenantMethods.LIST_LARGEST_WORKSPACES,
                        SCAN_TIMEOUT_MILLIS,
                        route -> request.toBuilder()
                                .setPartitionId(route.getPartitionId())
                                .build())
                .thenCompose(first -> first.getEndKey().isEmpty() || !KeyRanges.containsKey(range, first.getEndKey())
                        ? CompletableFuture.completedFuture(first)
                        : readLargest(KeyRanges.createRange(first.getEndKey(), range.getEndKey()), limit)
                                .thenApply(rest ->
                                        WorkspaceRankings.mergeRankings(List.of(first, rest), Double::max, limit)));
    }

    private static HttpResponse createRankingResponse(WorkspaceRanking ranking, double divisor, boolean partial) {
        return JsonOutput.createResponse(200, json -> {
            JsonOutput.writeObjectsField(json, "workspaces", ranking.getWorkspacesList(), (output, entry) -> {
                output.writeStringField("workspace_id", entry.getWorkspaceId());
                output.writeFieldName("value");
                output.writeNumber(BigDecimal.valueOf(entry.getValue() / divisor)
                        .setScale(6, RoundingMode.HALF_UP)
                        .stripTrailingZeros()
                        .toPlainString());
            });
            json.writeBooleanField("partial", partial);
        });
    }

    private static WorkspaceLimits.Builder createLimits(ApiRequest request) {
        return WorkspaceLimits.newBuilder().setWorkspaceId(request.getPathParameter("workspace_id"));
    }

    private HttpResponse createLimitsResponse(WorkspaceLimits stored) {
        LimitSettings limits = limiter.getDefaults().applyOverrides(stored);
        return JsonOutput.createResponse(200, json -> {
            writeLimit(json, "searches_per_second", limits.searchesPerSecond());
            writeLimit(json, "writes_per_second", limits.writesPerSecond());
            writeLimit(json, "max_chunks", limits.maxChunks());
        });
    }

    private static void writeLimit(JsonGenerator json, String name, long value) throws IOException {
        JsonOutput.writeOptionalField(json, name, value != LimitSettings.UNLIMITED, value);
    }
}
