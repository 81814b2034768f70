package com.worthwise.gateway;

import com.worthwise.embedder.Embedder;
import com.worthwise.gateway.admission.AdmissionControl;
import com.worthwise.gateway.admission.NodeBroadcast;
import com.worthwise.gateway.admission.RequestKind;
import com.worthwise.gateway.admission.Ticket;
import com.worthwise.gateway.admission.UsageRecorder;
import com.worthwise.gateway.admission.WorkspaceLimiter;
import com.worthwise.gateway.auth.Authenticator;
import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.console.ConsoleFiles;
import com.worthwise.gateway.document.BatchApi;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.AuditFields;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.RefusalSource;
import com.worthwise.gateway.http.RequestTiming;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.GatewayMethods;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.routing.node.DirectoryCache;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.routing.node.RoleService;
import com.worthwise.routing.queue.GatewayLoads;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.memory.FairPool;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the HTTP API: it authenticates, routes, authorizes and admits each request, in that order. Thread-safe. */
public final class GatewayService implements RoleService, HttpHandler {
    private static final String API_PREFIX = "/v1/";
    private static final String OPENAPI_PATH = "/openapi.json";

    /** A larger body would delay the other connections of a network thread by more than about 0.5 ms. */
    private static final int MAX_INLINE_BODY_BYTES = 64 << 10;

    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);

    private final NodeContext context;
    private final Clock clock;
    private final Authenticator authenticator;
    private final GatewayMetrics metrics;
    private final DirectoryCache directory;
    private final RouteTable routes;
    private final FairPool memoryPool;
    private final SlowRequestLog slowLog;
    private final WorkspaceLimiter limiter;
    private final UsageRecorder usage;
    private final AdmissionControl admission;
    private final ConsoleFiles console = new ConsoleFiles();
    private volatile boolean stopping;

    public GatewayService(
            NodeContext context, DirectoryCache directory, Map<String, Embedder> embedders, String administratorKey) {
        this.context = context;
        clock = context.environment().getClock();
        authenticator = new Authenticator(administratorKey, directory::hasAllCreatedKeys);
        metrics = new GatewayMetrics(context.environment().getMeterRegistry());
        this.directory = directory;
        directory.setKeyListener(authenticator::replaceKeys);
        memoryPool = context.environment().getMemoryPlan().createRequestPool();
        slowLog = new SlowRequestLog(
                clock, context.environment().getSettings().get(GatewaySettings.SLOW_REQUEST_THRESHOLD));
        NodeBroadcast broadcast = new NodeBroadcast(context.environment(), directory);
        limiter = new WorkspaceLimiter(context, broadcast);
        usage = new UsageRecorder(context.meter());
        admission = new AdmissionControl(clock, context.environment().getTimer());
        routes = new RouteTable(context, embedders, directory, metrics, broadcast, admission, limiter);
        metrics.registerAdmissionGauges(
                () -> admission.countThrottledFlows() + routes.countWorkspacesThrottledAtEmbedders(),
                admission::getGatewayLimit);
    }

    @Override
    public void start() {
        limiter.start();
        context.environment()
                .getTransport()
                .registerHandler(GatewayMethods.RUN_SEARCH, routes.createForwardedSearchHandler(memoryPool));
        context.controllerLink().addParticipant(new ControllerLink.Participant() {
            @Override
            public void addToHeartbeat(HeartbeatRequest.Builder heartbeat) {
                heartbeat.setOverloaded(admission.isOverloaded()).setAdmissionLimit(admission.getUsedLimit());
            }

            @Override
            public void handleHeartbeatResponse(HeartbeatResponse response) {
                admission.applySummary(
                        new GatewayLoads.Summary(response.getClusterOverloaded(), response.getMinAdmissionLimit()));
            }
        });
    }

    @Override
    public boolean isReady() {
        return !stopping && directory.isLoaded();
    }

    @Override
    public CompletableFuture<@Nullable Void> stopGracefully() {
        stopping = true;
        CompletableFuture<@Nullable Void> drained = routes.closeAndDrain();
        context.environment().getTimer().schedule(DRAIN_TIMEOUT, () -> drained.complete(null));
        return drained;
    }

    @Override
    public FairPool getMemoryPool() {
        return memoryPool;
    }

    @Override
    public @Nullable HttpResponse screenRequest(HttpRequest head) {
        Route route = null;
        try {
            String[] path = splitApiPath(head.uri());
            Permissions permissions = authenticator.authenticateRequest(head.headers());
            FairPool.Lease memory = Objects.requireNonNull(head.memory());
            memory.assignClient(permissions.keyId());
            route = routes.findRoute(head.method(), path);
            if (route == null) {
                return refuseUnknownRoute(head.method(), path);
            }
            permissions.requireScope(route.scope());
            String workspaceId = route.extractWorkspaceId(path);
            if (workspaceId.equals(AdmissionPool.NO_WORKSPACE)) {
                // A body without a length counts as small until its second screening.
                int assumedLength = memory.hasTenant() ? Integer.MAX_VALUE : 0;
                routes.getReceivingPool(route, head.headers().getInt(HttpHeaderNames.CONTENT_LENGTH, assumedLength))
                        .assignKey(memory, permissions);
            } else {
                permissions.requireWorkspace(workspaceId);
                route.pool().assignWorkspace(memory, workspaceId);
            }
            return null;
        } catch (ApiException e) {
            // recordRefusal counts a 429, together with those of the server.
            return addEmptyTiming(
                    route, e.getCode() == ErrorCode.OVERLOADED ? e.toResponse() : createErrorResponse(route, e));
        }
    }

    @Override
    public void recordRefusal(HttpRequest head, HttpResponse refusal) {
        Route route = null;
        try {
            String[] path = splitApiPath(head.uri());
            route = routes.findRoute(head.method(), path);
            if (route != null && refusal.status() == ErrorCode.OVERLOADED.getStatus()) {
                String workspaceId = route.extractWorkspaceId(path);
                authenticator.authenticateRequest(head.headers()).requireWorkspace(workspaceId);
                recordEarlyError(route, workspaceId, ErrorCode.OVERLOADED);
            }
            if (route != null && route.isAudited()) {
                AuditLog.recordResponse(
                        route,
                        head.uri(),
                        RequestTrace.parseHeaders(head.headers()),
                        authenticator.authenticateRequest(head.headers()),
                        refusal);
            }
        } catch (ApiException _) {
            // It is not a request of the API, or has no valid key.
        }
        if (refusal.status() == ErrorCode.OVERLOADED.getStatus()) {
            countError(route, ApiException.ofOverload(RefusalSource.HTTP_SERVER, "the server has refused the request"));
        }
    }

    @Override
    public void recordResponseDelay(long delayNanos) {
        admission.recordThreadDelay(delayNanos);
    }

    @Override
    public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
        if (request.memory() != null) {
            return routeRequest(request, request.memory());
        }
        FairPool.Lease memory = memoryPool.openLease();
        memory.setAmount(request.body().length);
        return routeRequest(request, memory).whenComplete((_, _) -> memory.close());
    }

    private CompletableFuture<HttpResponse> routeRequest(HttpRequest request, FairPool.Lease memory) {
        // The server omits the body of a response to HEAD.
        String method = request.method().equals("HEAD") ? "GET" : request.method();
        if (method.equals("GET") && request.uri().equals(OPENAPI_PATH)) {
            return CompletableFuture.completedFuture(HttpResponse.ofJson(200, readOpenApiDocument()));
        }
        HttpResponse consoleFile = method.equals("GET") ? console.findFile(request.uri()) : null;
        if (consoleFile != null) {
            return CompletableFuture.completedFuture(consoleFile);
        }
        Route route = null;
        Permissions permissions = null;
        String workspaceId = null;
        try {
            String[] path = splitApiPath(request.uri());
            permissions = authenticator.authenticateRequest(request.headers());
            memory.assignClient(permissions.keyId());
            route = routes.findRoute(method, path);
            if (route == null) {
                return CompletableFuture.completedFuture(refuseUnknownRoute(request.method(), path));
            }
            permissions.requireScope(route.scope());
            route = routes.classifyRequest(route, request.body());
            if (route.needsCurrentTimeline()) {
                requireNoTimelineConflict();
            }
            ApiRequest apiRequest = new ApiRequest(request, route.extractParameters(path), route.acceptedInputs());
            workspaceId = apiRequest.findParameter("workspace_id");
            if (workspaceId != null) {
                permissions.requireWorkspace(workspaceId);
            } else if (route.scope() != ApiKey.Scope.WRITE) {
                // A batch that has arrived gets its workspace once it is parsed.
                route.pool().assignKey(memory, permissions);
            }
            return runHandler(route, apiRequest, permissions, route.pool().admitRequest(workspaceId, memory));
        } catch (ApiException e) {
            if (route != null && workspaceId != null) {
                recordEarlyError(route, workspaceId, e.getCode());
            }
            return CompletableFuture.completedFuture(AuditLog.recordResponse(
                    route,
                    request.uri(),
                    RequestTrace.parseHeaders(request.headers()),
                    permissions,
                    addEmptyTiming(route, createErrorResponse(route, e))));
        }
    }

    private CompletableFuture<HttpResponse> runHandler(
            Route route, ApiRequest request, Permissions permissions, AdmissionPool.Permit permit) {
        request.setAdmission(permit);
        long startNanos = clock.getMonotonicNanos();
        // The callback must not keep the body reachable.
        String uri = request.getUri();
        String requestId = request.getRequestId();
        RequestTrace trace = request.getTrace();
        RequestTiming timing = request.getTiming();
        AuditFields auditFields = route.isAudited() ? request.getAuditFields() : null;
        return CompletableFuture.completedFuture(request)
                .thenCompose(admitted -> admitAndRun(route, admitted, permissions, permit))
                .handle((result, failure) -> {
                    long durationNanos = clock.getMonotonicNanos() - startNanos;
                    recordUsage(route, permit, result, failure);
                    permit.release();
                    route.timer().record(durationNanos, TimeUnit.NANOSECONDS);
                    HttpResponse response = failure == null
                            ? confirmTimeline(route, result)
                            : createErrorResponse(route, ApiException.fromFailure(failure));
                    String serverTiming = route.isSearch() ? timing.formatHeader(durationNanos) : null;
                    if (slowLog.isLogged(response.status(), durationNanos)) {
                        slowLog.recordRequest(new SlowRequestLog.Entry(
                                route,
                                permit.getWorkspaceId(),
                                requestId,
                                trace,
                                response.status(),
                                durationNanos,
                                serverTiming));
                    }
                    return AuditLog.recordResponse(
                            route,
                            uri,
                            auditFields,
                            trace,
                            permissions,
                            serverTiming == null ? response : response.withHeader("server-timing", serverTiming));
                });
    }

    private CompletableFuture<HttpResponse> admitAndRun(
            Route route, ApiRequest request, Permissions permissions, AdmissionPool.Permit permit) {
        int bodyBytes = request.getBody().length;
        Executor executor = bodyBytes > MAX_INLINE_BODY_BYTES ? routes.getBodyExecutor() : Runnable::run;
        if (!route.isTenantRequest()) {
            return CompletableFuture.completedFuture(request)
                    .thenComposeAsync(_ -> route.handler().handleRequest(request, permissions), executor);
        }
        if (route.isBatch()) {
            // Parsing is most of a batch's cost at the gateway, so its first workspace stands for it until then.
            BatchApi.findFirstWorkspace(request.getBody(), permissions).ifPresent(permit::assignWorkspace);
        }
        String workspaceId = permit.getWorkspaceId();
        Ticket ticket = admission.admitRequest(workspaceId, route.kind(), findPartitionId(workspaceId), bodyBytes);
        CompletableFuture<@Nullable Void> start = ticket.getAdmission();
        if (start == null && bodyBytes <= MAX_INLINE_BODY_BYTES) {
            return callHandler(route, request, permissions, permit, ticket);
        }
        // A refusal must not wait for a thread of the executor.
        return (start == null ? CompletableFuture.completedFuture(request) : start)
                .thenCompose(_ -> CompletableFuture.completedFuture(request)
                        .thenComposeAsync(
                                _ -> callHandler(route, request, permissions, permit, ticket),
                                routes.getBodyExecutor()));
    }

    private long findPartitionId(String workspaceId) {
        PartitionRoute partition = workspaceId.isEmpty() || workspaceId.length() > Keys.MAX_ID_BYTES
                ? null
                : context.router().findRoute(Keys.createWorkspaceKey(workspaceId));
        return partition == null ? AdmissionControl.UNKNOWN : partition.getPartitionId();
    }

    private CompletableFuture<HttpResponse> callHandler(
            Route route, ApiRequest request, Permissions permissions, AdmissionPool.Permit permit, Ticket ticket) {
        Supplier<CompletableFuture<HttpResponse>> handler = () -> usage.measureHandler(
                permit::getWorkspaceId, () -> route.handler().handleRequest(request, permissions));
        RequestTiming timing = request.getTiming();
        return CompletableFuture.completedFuture(request)
                .thenCompose(_ -> route.kind() == RequestKind.PUT || route.kind() == RequestKind.BATCH
                        ? limiter.runWithLimits(handler, routes.getBodyExecutor())
                        : handler.get())
                .whenComplete((_, failure) -> {
                    ApiException error = failure != null && Futures.unwrapFailure(failure) instanceof ApiException cause
                            ? cause
                            : null;
                    if (error != null
                            && error.getCode() == ErrorCode.OVERLOADED
                            && (error.getRefusalSource() == RefusalSource.MEMORY
                                    || error.getRefusalSource() == RefusalSource.BACKEND)) {
                        admission.finishRefusedRequest(ticket);
                        return;
                    }
                    boolean served = failure == null || (error != null && error.getCode() == ErrorCode.NOT_FOUND);
                    admission.finishRequest(
                            ticket,
                            served && !timing.waitsForVersion() ? timing.getEmbedNanos() : AdmissionControl.UNKNOWN,
                            route.isSearch());
                });
    }

    private void recordEarlyError(Route route, String workspaceId, ErrorCode code) {
        usage.recordError(workspaceId, code);
        if (code == ErrorCode.OVERLOADED && route.isTenantRequest()) {
            admission.recordEarlyRefusal(workspaceId, route.kind());
        }
    }

    /** The write path records the cost of each operation itself. */
    private void recordUsage(
            Route route, AdmissionPool.Permit permit, HttpResponse result, @Nullable Throwable failure) {
        String workspaceId = permit.getWorkspaceId();
        if (!route.isTenantRequest() || workspaceId.equals(AdmissionPool.NO_WORKSPACE)) {
            return;
        }
        if (failure == null && !route.isWrite()) {
            usage.recordRead(workspaceId, route.isSearch(), result.getBodyLength());
        } else if (failure != null && ApiException.findRefusalCode(failure) != null) {
            usage.recordError(workspaceId, ErrorCode.OVERLOADED);
        }
    }

    private HttpResponse refuseUnknownRoute(String method, String[] path) {
        String allowedMethods = String.join(", ", routes.listMethods(path));
        if (allowedMethods.isEmpty()) {
            throw createUnknownPathError(String.join("/", path));
        }
        HttpResponse response = createErrorResponse(
                null,
                new ApiException(
                        ErrorCode.METHOD_NOT_ALLOWED,
                        "the method must be one of " + allowedMethods + ", but is " + ApiException.quoteInput(method)));
        return response.withHeader("allow", allowedMethods);
    }

    private HttpResponse createErrorResponse(@Nullable Route route, ApiException error) {
        countError(route, error);
        return error.toResponse();
    }

    /** {@code refusal} is that of a request that has not reached its handler. */
    private static HttpResponse addEmptyTiming(@Nullable Route route, HttpResponse refusal) {
        return route != null && route.isSearch()
                ? refusal.withHeader("server-timing", new RequestTiming().formatHeader(0))
                : refusal;
    }

    private void countError(@Nullable Route route, ApiException error) {
        metrics.countError(error, route != null && route.scope() == ApiKey.Scope.WRITE);
    }

    private static String[] splitApiPath(String uri) {
        int queryStart = uri.indexOf('?');
        String path = queryStart < 0 ? uri : uri.substring(0, queryStart);
        if (!path.startsWith(API_PREFIX)) {
            throw createUnknownPathError(path);
        }
        return path.split("/", -1);
    }

    private static ApiException createUnknownPathError(String path) {
        return ApiException.ofUnknownEndpoint("no endpoint has the path " + ApiException.quoteInput(path)
                + "; a slash inside an ID is written %2F, and " + OPENAPI_PATH + " lists the endpoints");
    }

    private static byte[] readOpenApiDocument() {
        try (InputStream input = GatewayService.class.getResourceAsStream("openapi.json")) {
            return Objects.requireNonNull(input, "resource openapi.json").readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void requireNoTimelineConflict() {
        String conflict = context.timeline().describeConflict();
        if (!conflict.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, conflict);
        }
    }

    /** A write that ends after the node has lost its right to serve can be missing in the cluster that continues. */
    private HttpResponse confirmTimeline(Route route, HttpResponse response) {
        String conflict = route.isWrite() ? context.timeline().describeConflict() : "";
        return conflict.isEmpty()
                ? response
                : createErrorResponse(route, ApiException.ofUnknownOutcome(conflict, false));
    }
}
