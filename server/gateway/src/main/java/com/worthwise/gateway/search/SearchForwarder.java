package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.GatewayMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.RunSearchRequest;
import com.worthwise.protocol.message.RunSearchResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.PageText;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.rpc.RpcException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends a search to a node that has the workspace's stores, where it costs one round trip instead of one for each step.
 * Thread-safe.
 *
 * <p>If that node fails, refuses or is slow, the node with the other replicas gets the search, and finally this node runs
 * it. Any of them makes its own version check, so the choice affects only the time.
 */
final class SearchForwarder {
    /** A chunk of the maximum size with a typical title. */
    private static final int RESERVED_BYTES_PER_HIT = 2560;

    /** Half as much again as an average chunk. */
    private static final int RESERVED_BYTES_PER_CONTEXT_CHUNK = 1200;

    private static final int MAX_TOP_K = 100;
    private static final int MAX_BODY_BYTES = 32 << 10;
    private static final Duration MAX_HEDGE_DELAY = Duration.ofMillis(500);

    /** A search can take slightly longer than its timeout. */
    private static final long TIMEOUT_MARGIN_MILLIS = 200;

    private static final long ROLE_RECHECK_MILLIS = 10_000;

    private final SearchContext context;
    private final ReplicaSelector selector;
    private final ReadLatencies latencies;
    private final String ownAddress;

    /** Nodes without the gateway role, and when to try them again. */
    private final Map<String, Long> recheckMillisByAddress = new ConcurrentHashMap<>();

    SearchForwarder(SearchContext context, Duration queryLinger) {
        this.context = context;
        selector = context.selector();
        ownAddress = context.environment().getAddress();
        latencies = new ReadLatencies(
                context.environment().getClock(), context.hedgeDelay().plus(queryLinger), MAX_HEDGE_DELAY);
    }

    /** {@code localSearch} runs the search on this node, with the context that it receives. */
    CompletableFuture<HttpResponse> routeSearch(
            ApiRequest request,
            SearchQuery query,
            long deadlineMillis,
            Function<SearchContext, CompletableFuture<HttpResponse>> localSearch) {
        // A search that waits or scans on purpose could not be told from a slow node.
        boolean forwardable = !query.isExact()
                && query.getMinVersion() == 0
                && query.getExplainedKey() == null
                && query.getTopK() <= MAX_TOP_K
                && request.getBody().length <= MAX_BODY_BYTES;
        ByteString workspaceKey = request.createWorkspaceKey();
        PartitionRoute route = forwardable ? context.router().findRoute(workspaceKey) : null;
        List<Replica> hosts = route == null ? List.of() : listHosts(route, workspaceKey);
        if (route == null || hosts.isEmpty()) {
            return localSearch.apply(context);
        }
        int maxResponseBytes = (RESERVED_BYTES_PER_HIT + RESERVED_BYTES_PER_CONTEXT_CHUNK * query.countContextChunks())
                * (query.getTopK() + 1);
        request.getAdmission().reserveBytes(maxResponseBytes);
        return new Search(route, request, maxResponseBytes, hosts, deadlineMillis, localSearch).start();
    }

    /** Returns the vector replicas of the workspace whose nodes have its text or metadata too, the best first. */
    private List<Replica> listHosts(PartitionRoute route, ByteString workspaceKey) {
        PartitionDescriptor descriptor = route.getDescriptor();
        if (descriptor == null) {
            return List.of();
        }
        KeyRange range = Keys.getPrefixRange(workspaceKey);
        List<ShardDescriptor> vectorShards = new ArrayList<>();
        List<String> joinAddresses = new ArrayList<>();
        for (ShardDescriptor shard : descriptor.getShardsList()) {
            if (!KeyRanges.isOverlapping(shard.getRange(), range)) {
                continue;
            }
            if (StoreTrait.SCANS.appliesTo(shard.getStore())) {
                vectorShards.add(shard);
            } else {
                for (Replica replica : shard.getReplicasList()) {
                    joinAddresses.add(replica.getAddress());
                }
            }
        }
        long nowMillis = context.getNowMillis();
        List<Replica> replicas =
                vectorShards.size() == 1 ? vectorShards.getFirst().getReplicasList() : List.of();
        boolean hasHost = false;
        for (Replica replica : replicas) {
            hasHost |= isHost(replica, joinAddresses, nowMillis);
        }
        if (!hasHost) {
            return List.of();
        }
        selector.addHedgeCredit();
        selector.recordSearch(vectorShards.getFirst(), workspaceKey);
        List<Replica> hosts = selector.orderReplicas(vectorShards.getFirst(), workspaceKey, latencies);
        int hostCount = 0;
        while (hostCount < hosts.size() && isHost(hosts.get(hostCount), joinAddresses, nowMillis)) {
            hostCount++;
        }
        return hostCount == hosts.size() ? hosts : hosts.subList(0, hostCount);
    }

    private boolean isHost(Replica replica, List<String> joinAddresses, long nowMillis) {
        Long recheckMillis = recheckMillisByAddress.get(replica.getAddress());
        return joinAddresses.contains(replica.getAddress()) && (recheckMillis == null || nowMillis >= recheckMillis);
    }

    /** Compression pays only between failure domains, where traffic is billed. */
    private boolean prefersPlainBody(String address) {
        return context.router().isNearby(address)
                && context.environment()
                        .getDisk()
                        .getClusterVersion()
                        .isActive(GatewayMethods.PLAIN_BODY_CLUSTER_VERSION);
    }

    /** The attempts of one search. The lock is never held while calling out. */
    private final class Search {
        private final PartitionRoute route;
        private final ApiRequest request;
        private final int maxResponseBytes;
        private final List<Replica> hosts;
        private final long deadlineMillis;
        private final Function<SearchContext, CompletableFuture<HttpResponse>> localSearch;
        private final CompletableFuture<HttpResponse> result = new CompletableFuture<>();
        private final Deque<String> untriedAddresses = new ArrayDeque<>();
        private int runningCount;
        private String latestAddress = "";
        private long latestSentMillis;

        Search(
                PartitionRoute route,
                ApiRequest request,
                int maxResponseBytes,
                List<Replica> hosts,
                long deadlineMillis,
                Function<SearchContext, CompletableFuture<HttpResponse>> localSearch) {
            this.route = route;
            this.request = request;
            this.maxResponseBytes = maxResponseBytes;
            this.hosts = hosts;
            this.deadlineMillis = deadlineMillis;
            this.localSearch = localSearch;
            for (Replica host : hosts) {
                if (untriedAddresses.isEmpty() || !selector.isInOutage(host)) {
                    untriedAddresses.add(host.getAddress());
                }
            }
            if (!untriedAddresses.contains(ownAddress)) {
                untriedAddresses.add(ownAddress);
            }
        }

        CompletableFuture<HttpResponse> start() {
            startAttempt();
            if (hosts.size() > 1
                    && !result.isDone()
                    && selector.needsDuplicateRead(hosts.getFirst(), hosts.get(1), latencies)) {
                startAttempt();
            }
            context.checkTimer().scheduleCheck(result, deadlineMillis, this::checkProgress);
            return result;
        }

        /** Returns false if every node has been tried. */
        private boolean startAttempt() {
            long sentMillis = context.getNowMillis();
            String address;
            synchronized (this) {
                address = untriedAddresses.poll();
                if (address == null) {
                    return false;
                }
                runningCount++;
                latestAddress = address;
                latestSentMillis = sentMillis;
            }
            CompletableFuture<HttpResponse> attempt = address.equals(ownAddress)
                    ? CompletableFuture.completedFuture(context.withLocalPreference())
                            .thenCompose(localSearch)
                    : callNode(address);
            findHost(address).ifPresent(host -> selector.trackRead(host, attempt));
            attempt.whenComplete((response, failure) -> {
                if (failure == null) {
                    latencies.recordResponse(address, sentMillis, !result.complete(response));
                } else {
                    handleFailure(ApiException.fromFailure(failure), address.equals(ownAddress));
                }
            });
            return true;
        }

        private CompletableFuture<HttpResponse> callNode(String address) {
            context.metrics().countEvent(GatewayMetrics.Event.FORWARDED_SEARCH);
            long remainingMillis = Math.max(1, deadlineMillis - context.getNowMillis());
            return context.environment()
                    .getTransport()
                    .call(
                            address,
                            GatewayMethods.RUN_SEARCH,
                            RunSearchRequest.newBuilder()
                                    .setWorkspaceId(request.getPathParameter("workspace_id"))
                                    .setBody(UnsafeByteOperations.unsafeWrap(request.getBody()))
                                    .setMaxResponseBytes(maxResponseBytes)
                                    .setPrefersPlainBody(prefersPlainBody(address))
                                    .setRequestId(request.getTrace().requestId())
                                    .setTraceparent(request.getTrace().traceparent())
                                    .setTimeoutMillis((int) remainingMillis)
                                    .build(),
                            Duration.ofMillis(remainingMillis + TIMEOUT_MARGIN_MILLIS))
                    .whenComplete((response, failure) -> recordOutcome(address, response, failure))
                    .thenApply(this::decodeResponse);
        }

        private void recordOutcome(String address, RunSearchResponse response, @Nullable Throwable failure) {
            if (failure == null) {
                findHost(address).ifPresent(selector::recordResponse);
                if (response.getCatchingUp()) {
                    findHost(address).ifPresent(selector::restartSlowStart);
                }
                return;
            }
            switch (RpcException.fromFailure(failure).getStatus()) {
                case UNAVAILABLE -> recheckMillisByAddress.put(address, context.getNowMillis() + ROLE_RECHECK_MILLIS);
                case UNREACHABLE, CONNECTION_LOST -> selector.recordSilence(address);
                default -> {}
            }
        }

        private HttpResponse decodeResponse(RunSearchResponse response) {
            if (response.getPartitionEpoch() > route.getDescriptorEpoch()) {
                context.router().refreshDescriptor(route);
            }
            if (response.hasDurations()) {
                request.getTiming().setDurations(response.getDurations());
            }
            if (!response.getErrorCode().isEmpty()) {
                throw new ApiException(ErrorCode.valueOf(response.getErrorCode()), response.getErrorDetail());
            }
            if (!response.getPlainBody().isEmpty()) {
                return HttpResponse.ofJson(200, response.getPlainBody().toByteArray());
            }
            if (response.getCompressedBody().isEmpty()) {
                synchronized (this) {
                    untriedAddresses.removeIf(address -> !address.equals(ownAddress));
                }
                throw new ApiException(
                        ErrorCode.UNAVAILABLE, "the response exceeds max_response_bytes=" + maxResponseBytes);
            }
            return HttpResponse.ofJson(200, new PageText(response.getCompressedBody()).readText());
        }

        private void handleFailure(ApiException error, boolean local) {
            boolean overloaded = error.getCode() == ErrorCode.OVERLOADED;
            boolean othersRunning;
            synchronized (this) {
                othersRunning = --runningCount > 0;
                if (overloaded && findHost(ownAddress).isEmpty()) {
                    // This node would send the same work to the same stores.
                    untriedAddresses.remove(ownAddress);
                }
            }
            boolean expired = context.getNowMillis() >= deadlineMillis;
            boolean definite = (!overloaded && error.getCode() != ErrorCode.UNAVAILABLE) || (local && expired);
            if (definite || result.isDone() || ((expired || !startAttempt()) && !othersRunning)) {
                result.completeExceptionally(error);
            }
        }

        private void checkProgress() {
            if (context.getNowMillis() < deadlineMillis) {
                context.checkTimer().scheduleCheck(result, deadlineMillis, this::checkProgress);
                if (isHedgeDue() && startAttempt()) {
                    context.metrics().countEvent(GatewayMetrics.Event.HEDGED_READ);
                }
            }
        }

        private synchronized boolean isHedgeDue() {
            long dueSentMillis = context.getNowMillis() - latencies.getHedgeDelayMillis();
            Replica host = findHost(latestAddress).orElse(null);
            if (host == null || untriedAddresses.isEmpty() || latestSentMillis > dueSentMillis) {
                return false;
            }
            boolean silent = !latestAddress.equals(ownAddress) && !selector.hasRespondedSince(host, dueSentMillis);
            if (silent) {
                selector.recordSilence(latestAddress);
            }
            // Few searches remain on a node that is slower than its peer, so their hedges need no budget.
            return (latencies.isSlow(latestAddress) && !latencies.isSlow(untriedAddresses.getFirst()))
                    || selector.tryAcquireHedge(silent)
                    || selector.isInOutage(host);
        }

        private Optional<Replica> findHost(String address) {
            for (Replica host : hosts) {
                if (host.getAddress().equals(address)) {
                    return Optional.of(host);
                }
            }
            return Optional.empty();
        }
    }
}
