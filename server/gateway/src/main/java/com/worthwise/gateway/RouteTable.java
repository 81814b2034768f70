package com.worthwise.gateway;

import com.worthwise.embedder.Embedder;
import com.worthwise.gateway.admin.BackupApi;
import com.worthwise.gateway.admin.ClusterApi;
import com.worthwise.gateway.admin.KeyApi;
import com.worthwise.gateway.admin.TenantApi;
import com.worthwise.gateway.admission.AdmissionControl;
import com.worthwise.gateway.admission.NodeBroadcast;
import com.worthwise.gateway.admission.RequestKind;
import com.worthwise.gateway.admission.UsageRecorder;
import com.worthwise.gateway.admission.WorkspaceLimiter;
import com.worthwise.gateway.admission.WriteClassifier;
import com.worthwise.gateway.document.BatchApi;
import com.worthwise.gateway.document.ListingApi;
import com.worthwise.gateway.document.LogReader;
import com.worthwise.gateway.document.LogWriter;
import com.worthwise.gateway.document.ReadApi;
import com.worthwise.gateway.document.WriteApi;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.gateway.search.SearchApi;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.routing.node.DirectoryCache;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.settings.Settings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Wires the endpoints under {@code /v1} to their handlers, scopes and admission pools. */
final class RouteTable {
    private static final String WORKSPACE = "/v1/workspaces/{workspace_id}";
    private static final String DOCUMENT = WORKSPACE + "/documents/{document_id}";
    private static final int MAX_ADMIN_REQUEST_COUNT = 256;
    private static final int GUARANTEED_ADMIN_BYTES = 16 << 10;

    /** Each of the three memory reserves has this fraction of {@code gateway.max_in_flight_bytes}. */
    private static final int RESERVE_DIVISOR = 32;

    private final GatewayMetrics metrics;
    /** Parses and encodes large bodies, which would delay every short read on the shared worker pool. */
    private final Executor bodyExecutor;

    private final SearchApi search;
    private final WorkspaceLimiter limiter;
    private final List<Route> routes = new ArrayList<>();

    // Separate pools, so that a flood of puts keeps out neither deletes and patches, nor searches, nor the operator.
    private final AdmissionPool putPool;
    private final AdmissionPool updatePool;
    private final AdmissionPool restrictionPool;
    private final AdmissionPool deletePool;
    private final AdmissionPool readPool;
    private final AdmissionPool adminPool;

    RouteTable(
            NodeContext context,
            Map<String, Embedder> embedders,
            DirectoryCache directory,
            GatewayMetrics metrics,
            NodeBroadcast broadcast,
            AdmissionControl admission,
            WorkspaceLimiter limiter) {
        this.metrics = metrics;
        this.limiter = limiter;
        bodyExecutor = context.environment().createWorkerPool(0.75);
        Settings settings = context.environment().getSettings();
        int maxWriteCount = settings.get(GatewaySettings.MAX_CONCURRENT_WRITES);
        putPool = new AdmissionPool("put", maxWriteCount, metrics);
        long reserveBytes = context.environment().getMemoryPlan().getBytes(HeapBudget.REQUESTS) / RESERVE_DIVISOR;
        updatePool = new AdmissionPool("update", maxWriteCount, new FairPool(reserveBytes, reserveBytes), metrics);
        restrictionPool =
                new AdmissionPool("restriction", maxWriteCount, new FairPool(reserveBytes, reserveBytes), metrics);
        deletePool = new AdmissionPool("delete", maxWriteCount, new FairPool(reserveBytes, reserveBytes), metrics);
        readPool = new AdmissionPool("read", settings.get(GatewaySettings.MAX_CONCURRENT_READS), metrics);
        adminPool = new AdmissionPool("admin", MAX_ADMIN_REQUEST_COUNT, GUARANTEED_ADMIN_BYTES, metrics);

        addWriteRoutes(
                context,
                new LogWriter(
                        context,
                        metrics,
                        admission,
                        settings.get(GatewaySettings.WRITE_LINGER),
                        settings.get(GatewaySettings.WRITE_TIMEOUT)));
        LogReader logReader = new LogReader(context);
        search = new SearchApi(
                context,
                embedders,
                logReader::readDocument,
                metrics,
                settings.get(GatewaySettings.QUERY_LINGER),
                settings.get(GatewaySettings.HEDGE_DELAY));
        addReadRoutes(
                search,
                new ReadApi(context, logReader, search.createFreshnessReader(), bodyExecutor),
                new ListingApi(context, bodyExecutor));
        addAdminRoutes(new ClusterApi(context), new KeyApi(context, directory));
        addTenantRoutes(new TenantApi(context, broadcast, limiter));
    }

    @Nullable
    Route findRoute(String method, String[] path) {
        for (Route route : routes) {
            if (route.method().equals(method) && route.matchesPath(path)) {
                return route;
            }
        }
        return null;
    }

    /** Returns {@code route} with the admission that the operations in {@code body} get. */
    Route classifyRequest(Route route, byte[] body) {
        RequestKind kind = route.isBatch()
                ? WriteClassifier.classifyBatch(body)
                : route.method().equals("PATCH") ? WriteClassifier.classifyPatch(body) : route.kind();
        return kind == route.kind() ? route : route.withAdmission(kind, getPool(kind));
    }

    /** Returns the pool that is charged with a body while it arrives. A small batch may turn out to hold only deletes. */
    AdmissionPool getReceivingPool(Route route, int contentLength) {
        return route.isBatch() && contentLength <= WriteClassifier.MAX_BODY_BYTES ? updatePool : route.pool();
    }

    private AdmissionPool getPool(RequestKind kind) {
        return switch (kind) {
            case READ, LOOKUP -> readPool;
            case PUT, BATCH -> putPool;
            case UPDATE -> updatePool;
            case RESTRICTION -> restrictionPool;
            case DELETE -> deletePool;
        };
    }

    int countWorkspacesThrottledAtEmbedders() {
        return search.countThrottledWorkspaces();
    }

    ForwardedSearchHandler createForwardedSearchHandler(FairPool memoryPool) {
        return new ForwardedSearchHandler(search, readPool, memoryPool);
    }

    Executor getBodyExecutor() {
        return bodyExecutor;
    }

    List<String> listMethods(String[] path) {
        return routes.stream()
                .filter(route -> route.matchesPath(path))
                .map(Route::method)
                .toList();
    }

    CompletableFuture<@Nullable Void> closeAndDrain() {
        return CompletableFuture.allOf(
                        putPool.closeAndDrain(),
                        updatePool.closeAndDrain(),
                        restrictionPool.closeAndDrain(),
                        deletePool.closeAndDrain(),
                        readPool.closeAndDrain(),
                        adminPool.closeAndDrain())
                .<@Nullable Void>thenApply(_ -> null);
    }

    private void addWriteRoutes(NodeContext context, LogWriter writer) {
        WriteApi api = new WriteApi(writer, limiter, context.environment().getClock());
        Group deletes = new Group(ApiKey.Scope.WRITE, RequestKind.DELETE);
        new Group(ApiKey.Scope.WRITE, RequestKind.PUT)
                .addRoute(
                        "put_document",
                        "PUT",
                        DOCUMENT,
                        api::putDocument,
                        ApiRequest.IF_MATCH,
                        WriteApi.IF_DELETED_VERSION);
        new Group(ApiKey.Scope.WRITE, RequestKind.RESTRICTION)
                .addRoute(
                        "patch_document",
                        "PATCH",
                        DOCUMENT,
                        api::patchDocument,
                        ApiRequest.IF_MATCH,
                        WriteApi.IF_DELETED_VERSION);
        deletes.addRoute(
                "delete_document",
                "DELETE",
                DOCUMENT,
                api::deleteDocument,
                ApiRequest.IF_MATCH,
                WriteApi.IF_DELETED_VERSION,
                "source_version");
        new Group(ApiKey.Scope.WRITE, RequestKind.UPDATE)
                .addRoute(
                        "put_workspace",
                        "PUT",
                        WORKSPACE,
                        api::putWorkspace,
                        ApiRequest.IF_MATCH,
                        WriteApi.DELETED_VERSION,
                        WriteApi.DELETED_TIME,
                        WriteApi.OVERWRITE);
        deletes.addRoute(
                "delete_workspace",
                "DELETE",
                WORKSPACE,
                api::deleteWorkspace,
                WriteApi.IF_UNCHANGED_SINCE,
                WriteApi.DELETED_VERSION,
                WriteApi.DELETED_TIME);
        new Group(ApiKey.Scope.WRITE, RequestKind.BATCH)
                .addRouteWithPermissions(
                        "batch",
                        "POST",
                        "/v1/batch",
                        new BatchApi(writer, limiter, new UsageRecorder(context.meter()), metrics, bodyExecutor)
                                ::writeBatch);
    }

    private void addReadRoutes(SearchApi search, ReadApi api, ListingApi listings) {
        Group reads = new Group(ApiKey.Scope.READ, RequestKind.LOOKUP);
        reads.addRoute("list_documents", "POST", WORKSPACE + "/list", listings::listMatchingDocuments);
        new Group(ApiKey.Scope.READ, RequestKind.READ).addRoute("search", "POST", WORKSPACE + "/search", request -> {
            limiter.admitSearch(request.getPathParameter("workspace_id"));
            return search.searchWorkspace(request);
        });
        reads.addRoute("get_document", "GET", DOCUMENT, api::getDocument);
        reads.addRoute("list_documents", "GET", WORKSPACE + "/documents", listings::listDocuments, "limit", "cursor");
        reads.addRoute(
                "list_records",
                "GET",
                WORKSPACE + "/records",
                listings::listRecords,
                "limit",
                "cursor",
                ListingApi.SKIP_DAMAGED);
        reads.addRouteWithPermissions(
                "list_workspaces", "GET", "/v1/workspaces", listings::listWorkspaces, "limit", "cursor");
        reads.addRoute("get_workspace", "GET", WORKSPACE, api::getWorkspace);
    }

    private void addAdminRoutes(ClusterApi cluster, KeyApi keys) {
        Group admin = new Group(ApiKey.Scope.ADMIN, RequestKind.READ);
        admin.addRoute("admin", "GET", "/v1/admin/cluster", cluster::getCluster, "workspace_id");
        admin.addRoute("admin", "POST", "/v1/admin/splits", cluster::startSplit);
        admin.addRoute("admin", "POST", "/v1/admin/verifications", cluster::startVerification);
        admin.addRoute("admin", "POST", "/v1/admin/compactions", cluster::startCompaction);
        admin.addRoute("admin", "POST", "/v1/admin/upgrade/finalizations", cluster::finalizeUpgrade);
        admin.addRoute("admin", "POST", "/v1/admin/drains", cluster::startDrain);
        admin.addRoute("admin", "POST", "/v1/admin/reembeddings", cluster::startReembedding);
        admin.addRoute("admin", "GET", "/v1/admin/operations/{operation_id}", cluster::getOperation);
        BackupApi backup = cluster.createBackupApi();
        admin.addRoute("admin", "GET", "/v1/admin/backup", backup::getBackup);
        admin.addRoute("admin", "POST", "/v1/admin/backup/flushes", backup::startFlush);
        admin.addRoute("admin", "POST", "/v1/admin/backup/verifications", backup::startVerification);
        admin.addRoute("admin", "POST", "/v1/admin/restores", backup::startRestore);
        admin.addRoute("admin", "POST", "/v1/admin/keys", keys::createKey);
        admin.addRoute("admin", "GET", "/v1/admin/keys", keys::listKeys);
        admin.addRoute("admin", "DELETE", "/v1/admin/keys/{key_id}", keys::revokeKey);
    }

    private void addTenantRoutes(TenantApi tenants) {
        Group admin = new Group(ApiKey.Scope.ADMIN, RequestKind.READ);
        admin.addRoute("admin", "GET", "/v1/admin/top-workspaces", tenants::listTopWorkspaces, "by", "limit");
        admin.addRoute("admin", "GET", "/v1/admin/workspaces/{workspace_id}/limits", tenants::getLimits);
        admin.addRoute("admin", "PUT", "/v1/admin/workspaces/{workspace_id}/limits", tenants::putLimits);
    }

    /** The routes that share a scope and a kind. {@code endpoint} is the label of a route's latency histogram. */
    private final class Group {
        private final ApiKey.Scope scope;
        private final RequestKind kind;

        Group(ApiKey.Scope scope, RequestKind kind) {
            this.scope = scope;
            this.kind = kind;
        }

        void addRoute(
                String endpoint,
                String method,
                String path,
                Function<ApiRequest, CompletableFuture<HttpResponse>> handler,
                String... acceptedInputs) {
            addRouteWithPermissions(endpoint, method, path, (request, _) -> handler.apply(request), acceptedInputs);
        }

        void addRouteWithPermissions(
                String endpoint, String method, String path, Route.Handler handler, String... acceptedInputs) {
            routes.add(new Route(
                    method,
                    List.of(path.split("/", -1)),
                    List.of(acceptedInputs),
                    scope,
                    kind,
                    scope == ApiKey.Scope.ADMIN ? adminPool : getPool(kind),
                    metrics.createRequestTimer(endpoint),
                    handler));
        }
    }
}
