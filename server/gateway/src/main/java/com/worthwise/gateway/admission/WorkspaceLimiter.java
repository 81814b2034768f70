package com.worthwise.gateway.admission;

import com.google.protobuf.Empty;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.RateReport;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Enforces the limits of workspaces at one gateway. A request of a workspace without limits costs one lookup. Thread-safe. */
public final class WorkspaceLimiter {
    private static final Duration REPORT_DELAY = Duration.ofMillis(50);
    private static final Duration LOAD_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(5);

    /** A bucket refills in this time, so an older report is obsolete. */
    private static final Duration MAX_REPORT_AGE = Duration.ofSeconds(1);

    private final NodeEnvironment environment;
    private final NodeBroadcast broadcast;
    private final Supplier<LimitSettings> defaults;
    private final LimitCache cache;
    private final RateBuckets searches;
    private final RateBuckets writes;
    private final AtomicBoolean reportScheduled = new AtomicBoolean();

    /** The time of the first report that each node has been sent since its latest response. */
    private final Map<String, Long> unansweredMillisByAddress = new ConcurrentHashMap<>();

    public WorkspaceLimiter(NodeContext context, NodeBroadcast broadcast) {
        environment = context.environment();
        this.broadcast = broadcast;
        defaults = environment.registerLoader(LimitSettings::readDefaults);
        cache = new LimitCache(context);
        searches = new RateBuckets(
                environment.getClock(), workspaceId -> getLimits(workspaceId).searchesPerSecond());
        writes = new RateBuckets(
                environment.getClock(), workspaceId -> getLimits(workspaceId).writesPerSecond());
    }

    public void start() {
        cache.start();
        environment.getTransport().registerHandler(TenantMethods.REPORT_RATES, report -> {
            searches.applyReport(report.getSearchesList());
            writes.applyReport(report.getWritesList());
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    }

    /** Runs {@code handler} now if this gateway knows the limits. After a start, it runs on {@code executor} once they have arrived. */
    public <R> CompletableFuture<R> runWithLimits(Supplier<CompletableFuture<R>> handler, Executor executor) {
        if (cache.getLoaded().isDone()) {
            return handler.get();
        }
        return Futures.failAfterTimeout(
                        cache.getLoaded().copy(),
                        environment.getTimer(),
                        LOAD_TIMEOUT,
                        () -> new ApiException(
                                ErrorCode.UNAVAILABLE, "the gateway has not yet fetched the workspaces' limits"))
                .thenComposeAsync(_ -> handler.get(), executor);
    }

    public LimitSettings getDefaults() {
        return defaults.get();
    }

    /** Counts one search, or throws its refusal. */
    public void admitSearch(String workspaceId) {
        requireToken(
                searches,
                workspaceId,
                "searches_per_second",
                getLimits(workspaceId).searchesPerSecond());
    }

    /** Counts one write for which {@link #isLimited} holds, or throws its refusal. */
    public void admitWrite(String workspaceId) {
        requireToken(
                writes, workspaceId, "writes_per_second", getLimits(workspaceId).writesPerSecond());
    }

    /** Returns false for the operations that can revoke access, which no limit refuses. */
    public static boolean isLimited(WriteOperation operation) {
        return operation.hasPut()
                || (operation.hasPatch() && !operation.getPatch().hasReaders());
    }

    /** Returns {@code operation} with the workspace's {@code max_chunks}, which the log enforces. */
    public WriteOperation addQuota(String workspaceId, WriteOperation operation) {
        long maxChunks = getLimits(workspaceId).maxChunks();
        return maxChunks == LimitSettings.UNLIMITED || !operation.hasPut()
                ? operation
                : operation.toBuilder().setMaxChunks(maxChunks).build();
    }

    private LimitSettings getLimits(String workspaceId) {
        return defaults.get().applyOverrides(cache.getLimits(workspaceId));
    }

    private void requireToken(RateBuckets buckets, String workspaceId, String limitName, long rate) {
        if (rate == LimitSettings.UNLIMITED) {
            return;
        }
        if (!buckets.tryAcquire(workspaceId)) {
            throw new ApiException(ErrorCode.RATE_LIMITED, "the workspace has exceeded " + limitName + "=" + rate);
        }
        if (reportScheduled.compareAndSet(false, true)) {
            environment.getTimer().schedule(REPORT_DELAY, this::sendReport);
        }
    }

    private void sendReport() {
        reportScheduled.set(false);
        int nodeCount = broadcast.countNodes();
        RateReport report = RateReport.newBuilder()
                .addAllSearches(searches.takeReport(nodeCount))
                .addAllWrites(writes.takeReport(nodeCount))
                .build();
        if (report.getSearchesCount() + report.getWritesCount() > 0) {
            List<String> addresses = broadcast.listOtherAddresses();
            unansweredMillisByAddress.keySet().retainAll(Set.copyOf(addresses));
            addresses.forEach(address -> sendReportToNode(address, report));
        }
    }

    /** A paused node would charge all reports at once when it resumes, so it gets empty ones until it responds. */
    private void sendReportToNode(String address, RateReport report) {
        long nowMillis = environment.getClock().getMonotonicMillis();
        boolean silent = nowMillis - unansweredMillisByAddress.computeIfAbsent(address, _ -> nowMillis)
                > MAX_REPORT_AGE.toMillis();
        environment
                .getTransport()
                .call(
                        address,
                        TenantMethods.REPORT_RATES,
                        silent ? RateReport.getDefaultInstance() : report,
                        REPORT_TIMEOUT)
                .whenComplete((_, failure) -> {
                    if (failure == null || RpcException.fromFailure(failure).getStatus() != RpcStatus.TIMEOUT) {
                        unansweredMillisByAddress.remove(address);
                    }
                });
    }
}
