package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the embedder of a search: that of the vector shards of its workspace. The query is embedded before its shards are read,
 * so each execution confirms the choice, and the search starts again if the partition has switched meanwhile. Thread-safe.
 */
final class QueryModels implements ControllerLink.Participant {
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);

    private final SearchContext context;
    private final Map<String, Model> modelsByEmbedder = new HashMap<>();
    private final int maxDimensions;
    private volatile long reembeddingIndex;

    /** {@code embedder} is the name in shard tables, and {@code modelName} that in requests to the server. */
    record Model(String embedder, String modelName, int dimensions, QueryEmbedder queryEmbedder) {
        /** Throws {@code EMBEDDER_MISMATCH} unless the vector shards of {@code plan} have this model's vectors. */
        void requireSameEmbedder(ShardPlan plan) {
            String actual = ShardTables.getEmbedder(plan.descriptor());
            if (!actual.equals(embedder)) {
                throw createMismatch(embedder, actual);
            }
        }
    }

    QueryModels(SearchContext context, Map<String, Embedder> embedders, Duration queryLinger) {
        this.context = context;
        maxDimensions = embedders.values().stream()
                .mapToInt(Embedder::getDimensions)
                .max()
                .orElseThrow();
        embedders.forEach((name, embedder) -> modelsByEmbedder.put(
                name,
                new Model(
                        name,
                        embedder.getModel(),
                        embedder.getDimensions(),
                        new QueryEmbedder(context.environment(), embedder, queryLinger, context.checkTimer()))));
    }

    int countThrottledWorkspaces() {
        return modelsByEmbedder.values().stream()
                .mapToInt(model -> model.queryEmbedder().countThrottledWorkspaces())
                .sum();
    }

    int getMaxDimensions() {
        return maxDimensions;
    }

    static boolean isMismatch(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof ApiException error
                && error.getCode() == ErrorCode.EMBEDDER_MISMATCH;
    }

    /** Runs {@code search} once {@code query} has the model of its workspace. A keyword search has none. */
    CompletableFuture<SearchResult> runWithModel(
            SearchQuery query,
            ByteString workspaceKey,
            long deadlineMillis,
            Supplier<CompletableFuture<SearchResult>> search) {
        if (query.getMode() == SearchMode.KEYWORD) {
            return search.get();
        }
        PartitionRoute route = context.router().findRoute(workspaceKey);
        PartitionDescriptor cached = route == null ? null : route.getDescriptor();
        Model model = cached == null ? null : findUsableModel(query, cached);
        CompletableFuture<SearchResult> result;
        if (model != null) {
            result = runSearch(query, model, deadlineMillis, search);
        } else {
            result = ShardPlan.runWithPlan(
                            context, workspaceKey, deadlineMillis, plan -> resolveModel(query, plan, deadlineMillis))
                    .thenCompose(resolved -> runSearch(query, resolved, deadlineMillis, search));
        }
        return result.exceptionallyCompose(failure -> {
            boolean switched = isMismatch(failure) && query.getModel() != null;
            if (switched && context.getNowMillis() < deadlineMillis) {
                query.setModel(null);
                return runWithModel(query, workspaceKey, deadlineMillis, search);
            }
            if (route != null && modelsByEmbedder.size() > 1) {
                // The server of the previous embedder can be gone, and then no version check reports the switch.
                context.router().refreshDescriptor(route);
            }
            return CompletableFuture.failedFuture(
                    switched && query.getRequiredEmbedder() == null
                            ? new ApiException(
                                    ErrorCode.UNAVAILABLE, "the workspace changed its embedder during the search")
                            : failure);
        });
    }

    /** The previous embedder may be stopped after a reembedding, so no shard table that names it may stay in the cache. */
    @Override
    public void handleHeartbeatResponse(HeartbeatResponse response) {
        if (response.getReembeddingIndex() != reembeddingIndex) {
            reembeddingIndex = response.getReembeddingIndex();
            context.router().listRoutes().stream()
                    .filter(route -> route.getDescriptor() != null)
                    .forEach(context.router()::refreshDescriptor);
        }
    }

    private static CompletableFuture<SearchResult> runSearch(
            SearchQuery query, Model model, long deadlineMillis, Supplier<CompletableFuture<SearchResult>> search) {
        query.setModel(model);
        return query.getVector() == null
                ? model.queryEmbedder().runWithModelCheck(search, deadlineMillis)
                : search.get();
    }

    private @Nullable Model findUsableModel(SearchQuery query, PartitionDescriptor partition) {
        String embedder = ShardTables.getEmbedder(partition);
        String required = query.getRequiredEmbedder();
        Model model = required == null || required.equals(embedder) ? modelsByEmbedder.get(embedder) : null;
        return model == null || (query.getVector() != null && query.getVectorDimensions() != model.dimensions())
                ? null
                : model;
    }

    /** A search is refused only after a linearizable read, because the client can know of a switch before this node does. */
    private CompletableFuture<Model> resolveModel(SearchQuery query, ShardPlan plan, long deadlineMillis) {
        Model model = findUsableModel(query, plan.descriptor());
        if (model != null) {
            return CompletableFuture.completedFuture(model);
        }
        return plan.route()
                .readPartition(ATTEMPT_TIMEOUT, Duration.ofMillis(Math.max(1, deadlineMillis - context.getNowMillis())))
                .thenApply(response -> {
                    PartitionDescriptor partition = response.getPartition();
                    context.router().learnDescriptor(partition);
                    if (!KeyRanges.containsKey(partition.getRange(), plan.workspaceKey())) {
                        throw ShardPlan.createMovedFailure();
                    }
                    Model confirmed = findUsableModel(query, partition);
                    if (confirmed == null) {
                        throw createRefusal(query, ShardTables.getEmbedder(partition));
                    }
                    return confirmed;
                });
    }

    private ApiException createRefusal(SearchQuery query, String embedder) {
        String required = query.getRequiredEmbedder();
        if (required != null && !required.equals(embedder)) {
            return createMismatch(required, embedder);
        }
        Model model = modelsByEmbedder.get(embedder);
        return model == null
                ? new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the workspace uses embedder " + EmbedderNames.formatName(embedder)
                                + ", but the gateway lacks the setting "
                                + EmbedderNames.formatKey(embedder, "document_url"))
                : ApiException.ofInvalidRequest("vector must have " + model.dimensions() + " dimensions, but has "
                        + query.getVectorDimensions());
    }

    private static ApiException createMismatch(String requested, String actual) {
        return new ApiException(
                ErrorCode.EMBEDDER_MISMATCH,
                "the request is for embedder " + EmbedderNames.formatName(requested)
                        + ", but the workspace uses embedder " + EmbedderNames.formatName(actual));
    }
}
