package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.embedder.Embedder;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.keyword.analysis.Phrases;
import com.worthwise.keyword.analysis.QueryTerms;
import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** {@code POST W/search}. Thread-safe. */
public final class SearchApi {
    /** The pause between executions while {@code min_version} is not reached for a reason other than the vector store. */
    private static final Duration MIN_VERSION_POLL_INTERVAL = Duration.ofMillis(50);

    static final int MAX_INLINE_HIT_COUNT = 100;

    private static final int MAX_INLINE_QUERY_BYTES = 512;

    private final SearchContext context;
    private final SearchForwarder forwarder;
    private final QueryModels models;
    private final DocumentExplainer explainer;

    /** The first query loads the classes of the analyzer, which must not block a network thread. */
    private volatile boolean analyzerLoaded;

    public SearchApi(
            NodeContext node,
            Map<String, Embedder> embedders,
            DocumentExplainer.LogSource logSource,
            GatewayMetrics metrics,
            Duration queryLinger,
            Duration hedgeDelay) {
        NodeEnvironment environment = node.environment();
        ReplicaSelector selector = new ReplicaSelector(environment.getClock(), node.router()::isNearby);
        CheckTimer checkTimer = new CheckTimer(environment, hedgeDelay);
        context = new SearchContext(
                environment,
                node.router(),
                new PartitionReader(node),
                selector,
                metrics,
                hedgeDelay,
                checkTimer,
                new SearchHistory(),
                new ConcurrentHashMap<>(),
                false,
                ReadConfirmation.getDefaultInstance());
        forwarder = new SearchForwarder(context, queryLinger);
        models = new QueryModels(context, embedders, queryLinger);
        node.controllerLink().addParticipant(models);
        explainer = new DocumentExplainer(context, logSource);
    }

    /** Returns the number of workspaces that a query embedder is throttling. */
    public int countThrottledWorkspaces() {
        return models.countThrottledWorkspaces();
    }

    /** Returns a reader that shares this instance's knowledge of replicas. */
    public FreshnessReader createFreshnessReader() {
        return new FreshnessReader(context);
    }

    public CompletableFuture<HttpResponse> searchWorkspace(ApiRequest request) {
        SearchQuery query = SearchQuery.parseRequest(request);
        long deadlineMillis = context.getNowMillis() + query.getTimeoutMillis();
        if (query.getMinVersion() > 0) {
            request.getTiming().markVersionWait();
        }
        return forwarder.routeSearch(
                request,
                query,
                deadlineMillis,
                searchContext -> runSearch(searchContext, request, query, deadlineMillis));
    }

    /** Returns the epoch of the newest shard table of the workspace that this node has, or 0. */
    public long getPartitionEpoch(String workspaceId) {
        PartitionRoute route = context.router().findRoute(Keys.createWorkspaceKey(workspaceId));
        return route == null ? 0 : route.getDescriptorEpoch();
    }

    /** Returns true if a store replica on this node, in the workspace's partition, refuses reads. */
    public boolean isCatchingUp(String workspaceId) {
        PartitionRoute route = context.router().findRoute(Keys.createWorkspaceKey(workspaceId));
        PartitionDescriptor partition = route == null ? null : route.getDescriptor();
        return partition != null
                && context.selector()
                        .hasRefusingReplica(partition, context.environment().getAddress());
    }

    /** Runs a search for which another gateway has chosen this node. */
    public CompletableFuture<HttpResponse> runForwardedSearch(ApiRequest request, long timeoutMillis) {
        return runSearch(
                context.withLocalPreference(),
                request,
                SearchQuery.parseRequest(request),
                context.getNowMillis() + timeoutMillis);
    }

    private CompletableFuture<HttpResponse> runSearch(
            SearchContext routedContext, ApiRequest request, SearchQuery query, long deadlineMillis) {
        ByteString workspaceKey = request.createWorkspaceKey();
        // Taken before the embedding, so that any append meanwhile serves as the read barrier.
        SearchContext searchContext = query.getMinVersion() > 0
                ? routedContext
                : routedContext.withConfirmation(context.router().createReadConfirmation(workspaceKey));
        Admission admission = request.getAdmission();
        // Parsing has charged the filter, but not its serialized copies.
        admission.reserveBytes(
                HeapSizes.estimateBytes(query.getFilter()) / 2 + 2L * Float.BYTES * models.getMaxDimensions());
        if (query.getTopK() > MAX_INLINE_HIT_COUNT && query.countContextChunks() == 0) {
            // Otherwise concurrent searches each get a part of their memory, and most are refused after their reads.
            query.getAdmission()
                    .ensureReservation(context.history()
                            .estimateMemoryBytes(
                                    new SearchHistory.SearchKind(workspaceKey, query.getTopK()),
                                    context.getNowMillis()));
        }
        query.startTimer(context.environment().getClock());
        return models.runWithModel(
                        query,
                        workspaceKey,
                        deadlineMillis,
                        () -> prepareRanking(query, workspaceKey, deadlineMillis)
                                .thenCompose(createRanking -> {
                                    query.getTimer().startPhase(PhaseTimer.Phase.SCAN);
                                    return query.getExplainedKey() == null
                                            ? executeAndRecordSearch(
                                                    searchContext, query, workspaceKey, createRanking, deadlineMillis)
                                            : explainer.explainSearch(
                                                    query,
                                                    deadlineMillis,
                                                    () -> executeAndRecordSearch(
                                                            searchContext,
                                                            query,
                                                            workspaceKey,
                                                            createRanking,
                                                            deadlineMillis));
                                }))
                .thenCompose(result -> createResponse(result, query).thenApply(response -> {
                    if (query.getTopK() > MAX_INLINE_HIT_COUNT
                            && query.countContextChunks() == 0
                            && !result.partial()) {
                        context.history()
                                .recordMemory(
                                        new SearchHistory.SearchKind(workspaceKey, query.getTopK()),
                                        query.getAdmission().getUsedBytes(),
                                        context.getNowMillis());
                    }
                    return response;
                }))
                .whenComplete((_, _) ->
                        request.getTiming().setDurations(query.getTimer().readDurations()));
    }

    private CompletableFuture<SearchResult> executeAndRecordSearch(
            SearchContext searchContext,
            SearchQuery query,
            ByteString workspaceKey,
            Function<ShardPlan, Ranking> createRanking,
            long deadlineMillis) {
        long startMillis = context.getNowMillis();
        return executeSearch(searchContext, query, workspaceKey, createRanking, deadlineMillis, null)
                .exceptionallyCompose(failure -> {
                    ApiException error = ApiException.fromFailure(failure);
                    if (error.getCode() == ErrorCode.UNAVAILABLE) {
                        refuseIfOverloaded(workspaceKey, startMillis, deadlineMillis);
                    }
                    return CompletableFuture.failedFuture(error);
                })
                .thenApply(result -> {
                    if (result.partial() && result.hits().isEmpty()) {
                        refuseIfOverloaded(workspaceKey, startMillis, deadlineMillis);
                    }
                    return result;
                });
    }

    /**
     * Throws a refusal for a search without hits that timed out while the stores refused reads of its workspace. A store
     * cannot refuse a read that is running, or while all its threads are busy, so that read looks like an outage.
     */
    private void refuseIfOverloaded(ByteString workspaceKey, long startMillis, long deadlineMillis) {
        // A read from one of several shards times out after three quarters of the time.
        boolean timedOut = context.getNowMillis() - startMillis >= (deadlineMillis - startMillis) * 3 / 4;
        if (timedOut && context.history().hasRefusalSince(workspaceKey, startMillis)) {
            throw new ApiException(
                    ErrorCode.OVERLOADED,
                    "the search exceeded timeout_ms while the workspace's stores were overloaded");
        }
    }

    /** Embeds or analyzes the query. The result creates the ranking of each execution. */
    private CompletableFuture<Function<ShardPlan, Ranking>> prepareRanking(
            SearchQuery query, ByteString workspaceKey, long deadlineMillis) {
        return switch (query.getMode()) {
            case VECTOR ->
                createVectorRequest(query, workspaceKey, deadlineMillis)
                        .thenApply(vectors -> plan -> new ShardRanking(
                                plan, query, new VectorScanner(plan, query, vectors, null), deadlineMillis));
            case KEYWORD ->
                createKeywordRequest(query, workspaceKey)
                        .thenApply(keywords -> plan -> new ShardRanking(
                                plan, query, new KeywordScanner(plan, query, keywords), deadlineMillis));
            case HYBRID ->
                createVectorRequest(query, workspaceKey, deadlineMillis)
                        .thenCombine(
                                createKeywordRequest(query, workspaceKey),
                                (vectors, keywords) ->
                                        plan -> createFusedRanking(plan, query, vectors, keywords, deadlineMillis));
        };
    }

    private static Ranking createFusedRanking(
            ShardPlan plan,
            SearchQuery query,
            SearchVectorsRequest vectors,
            SearchKeywordsRequest keywords,
            long deadlineMillis) {
        VectorEstimates estimates = query.isExact() ? null : new VectorEstimates();
        return new FusedRanking(
                new ShardRanking(plan, query, new VectorScanner(plan, query, vectors, estimates), deadlineMillis),
                estimates,
                new ShardRanking(plan, query, new KeywordScanner(plan, query, keywords), deadlineMillis),
                keywords.getRequiredTermsSuffice(),
                Objects.requireNonNull(query.getText()).toStringUtf8());
    }

    private CompletableFuture<SearchVectorsRequest> createVectorRequest(
            SearchQuery query, ByteString workspaceKey, long deadlineMillis) {
        QueryModels.Model model = Objects.requireNonNull(query.getModel());
        return resolveVector(query, workspaceKey, model, deadlineMillis)
                .thenApply(vector -> SearchVectorsRequest.newBuilder()
                        .setWorkspaceKey(workspaceKey)
                        .setFilter(query.getFilter())
                        .setModel(query.getVector() == null ? model.modelName() : "")
                        .setExact(query.isExact())
                        .setQueryVector(encodeVector(vector))
                        .build());
    }

    private CompletableFuture<SearchKeywordsRequest> createKeywordRequest(SearchQuery query, ByteString workspaceKey) {
        ByteString text = Objects.requireNonNull(query.getText());
        Phrases phrases = query.getPhrases();
        Executor executor = analyzerLoaded && text.size() <= MAX_INLINE_QUERY_BYTES && phrases == null
                ? Runnable::run
                : context.environment().getWorkerExecutor();
        return CompletableFuture.supplyAsync(
                () -> {
                    List<ByteString> requiredTerms = phrases == null ? List.of() : phrases.listRequiredTerms();
                    QueryTerms terms = QueryTerms.analyzeQuery(text);
                    query.setTermsTruncated(terms.isTruncated());
                    SearchKeywordsRequest request = SearchKeywordsRequest.newBuilder()
                            .setWorkspaceKey(workspaceKey)
                            .setFilter(query.getFilter())
                            .setExact(query.isExact())
                            .addAllTerms(terms.getTerms())
                            .addAllRequiredTerms(requiredTerms)
                            .setRequiredTermsSuffice(query.getMode() == SearchMode.HYBRID && !requiredTerms.isEmpty())
                            .build();
                    analyzerLoaded = true;
                    return request;
                },
                executor);
    }

    private CompletableFuture<float[]> resolveVector(
            SearchQuery query, ByteString workspaceKey, QueryModels.Model model, long deadlineMillis) {
        float[] vector = query.getVector();
        return vector != null
                ? CompletableFuture.completedFuture(vector)
                : model.queryEmbedder()
                        .embedQuery(
                                workspaceKey,
                                Objects.requireNonNull(query.getText()),
                                query.getTrace(),
                                deadlineMillis);
    }

    /** {@code earlierResult} is that of the previous execution, which did not reach {@code min_version}. */
    private CompletableFuture<SearchResult> executeSearch(
            SearchContext searchContext,
            SearchQuery query,
            ByteString workspaceKey,
            Function<ShardPlan, Ranking> createRanking,
            long deadlineMillis,
            @Nullable SearchResult earlierResult) {
        return ShardPlan.runWithPlan(
                        searchContext,
                        workspaceKey,
                        deadlineMillis,
                        plan -> new SearchExecution(plan, query, createRanking, deadlineMillis).start())
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        earlierResult == null || QueryModels.isMismatch(failure)
                                ? failure
                                : createNotSearchableError(query, earlierResult)))
                .thenCompose(result -> {
                    if (result.freshness().searchableVersion() >= query.getMinVersion()) {
                        return CompletableFuture.completedFuture(result);
                    }
                    long remainingMillis = deadlineMillis - context.getNowMillis();
                    if (remainingMillis <= 0) {
                        throw createNotSearchableError(query, result);
                    }
                    query.getTimer().startPhase(PhaseTimer.Phase.SCAN);
                    Duration delay = Duration.ofMillis(Math.min(remainingMillis, MIN_VERSION_POLL_INTERVAL.toMillis()));
                    return Futures.createDelay(context.environment().getTimer(), delay)
                            .thenCompose(_ -> executeSearch(
                                    searchContext, query, workspaceKey, createRanking, deadlineMillis, result));
                });
    }

    private CompletableFuture<HttpResponse> createResponse(SearchResult result, SearchQuery query) {
        Admission admission = query.getAdmission();
        context.metrics().recordSearchLag(result.freshness().lagMillis());
        if (result.partial()) {
            context.metrics().countEvent(GatewayMetrics.Event.PARTIAL_SEARCH);
        }
        return result.hits().size() * (1 + query.countContextChunks() / 2) <= MAX_INLINE_HIT_COUNT
                ? CompletableFuture.completedFuture(result.toResponse(admission, query.getModel()))
                : CompletableFuture.supplyAsync(
                        () -> result.toResponse(admission, query.getModel()),
                        context.environment().getWorkerExecutor());
    }

    private static ApiException createNotSearchableError(SearchQuery query, SearchResult result) {
        return new ApiException(
                ErrorCode.VERSION_NOT_SEARCHABLE,
                "min_version %d was not searchable within timeout_ms %d: searchable_version=%d committed_version=%d"
                        .formatted(
                                query.getMinVersion(),
                                query.getTimeoutMillis(),
                                result.freshness().searchableVersion(),
                                result.freshness().committedVersion()));
    }

    private static ByteString encodeVector(float[] vector) {
        ByteBuffer bytes = ByteBuffer.allocate(vector.length * Float.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asFloatBuffer().put(vector);
        return UnsafeByteOperations.unsafeWrap(bytes.array());
    }
}
