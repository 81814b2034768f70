package com.worthwise.gateway.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.Identifiers;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.gateway.partition.PartitionReader;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.backup.BackupMethods;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.GetOperationRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.routing.health.Problem;
import com.worthwise.routing.health.ProblemMonitor;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.http.HttpResponse;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The cluster's status and its long-running operations. */
public final class ClusterApi {
    private static final List<Role> SPLITTABLE_ROLES = List.of(Role.LOG, Role.TEXT, Role.METADATA, Role.VECTOR);

    private final ControllerCalls controller;
    private final Supplier<String> timelineConflict;
    private final ErasureTargetCheck workspaces;
    private final ProblemMonitor problems;

    public ClusterApi(NodeContext context) {
        controller = new ControllerCalls(context);
        workspaces = new ErasureTargetCheck(new PartitionReader(context));
        problems = context.problems();
        timelineConflict = context.timeline()::describeConflict;
    }

    public BackupApi createBackupApi() {
        return new BackupApi(controller, timelineConflict);
    }

    public CompletableFuture<HttpResponse> getCluster(ApiRequest request) {
        request.requireEmptyBody();
        GetClusterStatusRequest statusRequest = GetClusterStatusRequest.newBuilder()
                .setWorkspaceKey(createOptionalWorkspaceKey(request.findParameter("workspace_id")))
                .build();
        return controller
                .readState(ControlMethods.GET_CLUSTER_STATUS, statusRequest, ErrorCode.UNAVAILABLE)
                .exceptionally(failure -> {
                    throw describeOutage(ApiException.fromFailure(failure));
                })
                .thenApply(status -> JsonOutput.createResponse(200, json -> StatusJson.writeCluster(json, status)));
    }

    public CompletableFuture<HttpResponse> getOperation(ApiRequest request) {
        request.requireEmptyBody();
        GetOperationRequest operationRequest = GetOperationRequest.newBuilder()
                .setOperationId(request.getPathParameter("operation_id"))
                .build();
        return controller
                .readState(
                        operationRequest.getOperationId().startsWith(BackupMethods.OPERATION_ID_PREFIX)
                                ? BackupMethods.GET_OPERATION
                                : ControlMethods.GET_OPERATION,
                        operationRequest,
                        ErrorCode.NOT_FOUND)
                .thenApply(status -> JsonOutput.createResponse(200, json -> StatusJson.writeOperation(json, status)));
    }

    public CompletableFuture<HttpResponse> startSplit(ApiRequest request) {
        Map<String, String> fields = parseStringFields(request, "store", "workspace_id");
        String storeName = JsonInput.requireField(fields.get("store"), "store");
        Role store = SPLITTABLE_ROLES.stream()
                .filter(role -> ShardTables.formatRole(role).equals(storeName))
                .findFirst()
                .orElseThrow(() -> ApiException.ofInvalidRequest(
                        "store must be log, text, metadata or vector, but is " + ApiException.quoteInput(storeName)));
        ByteString workspaceKey =
                createOptionalWorkspaceKey(JsonInput.requireField(fields.get("workspace_id"), "workspace_id"));
        return startOperation(StartOperationRequest.newBuilder()
                .setSplit(
                        StartOperationRequest.Split.newBuilder().setStore(store).setWorkspaceKey(workspaceKey)));
    }

    public CompletableFuture<HttpResponse> startVerification(ApiRequest request) {
        return workspaces
                .requireWrittenWorkspace(parseWorkspaceKey(request))
                .thenCompose(workspaceKey -> startOperation(StartOperationRequest.newBuilder()
                        .setVerification(
                                StartOperationRequest.Verification.newBuilder().setWorkspaceKey(workspaceKey))));
    }

    public CompletableFuture<HttpResponse> startCompaction(ApiRequest request) {
        return workspaces
                .requireWrittenWorkspace(parseWorkspaceKey(request))
                .thenCompose(workspaceKey -> startOperation(StartOperationRequest.newBuilder()
                        .setCompaction(
                                StartOperationRequest.Compaction.newBuilder().setWorkspaceKey(workspaceKey))));
    }

    public CompletableFuture<HttpResponse> startDrain(ApiRequest request) {
        String nodeName =
                JsonInput.requireField(parseStringFields(request, "node").get("node"), "node");
        return startOperation(StartOperationRequest.newBuilder()
                .setDrain(StartOperationRequest.Drain.newBuilder().setNodeName(nodeName)));
    }

    public CompletableFuture<HttpResponse> startReembedding(ApiRequest request) {
        StartOperationRequest.Reembedding.Builder reembedding = StartOperationRequest.Reembedding.newBuilder();
        Set<String> names = new HashSet<>();
        request.parseBody((input, name) -> {
            names.add(name);
            switch (name) {
                case "embedder" ->
                    reembedding.setEmbedder(
                            Identifiers.parseEmbedder(request.getAuditFields().addField(name, input.readString(name))));
                case "max_chunks_per_second" ->
                    reembedding.setMaxChunksPerSecond((int) input.readInteger(name, 1, Integer.MAX_VALUE));
                case "cancel" -> reembedding.setCancel(request.getAuditFields().addFlag(name, input.readBoolean(name)));
                default -> throw JsonInput.createUnknownFieldError(name);
            }
        });
        if (names.contains("embedder") == reembedding.getCancel()) {
            throw ApiException.ofInvalidRequest("exactly one of embedder and cancel is required");
        }
        return startOperation(StartOperationRequest.newBuilder().setReembedding(reembedding));
    }

    public CompletableFuture<HttpResponse> finalizeUpgrade(ApiRequest request) {
        request.requireEmptyBody();
        return controller
                .changeState(ControlMethods.FINALIZE_UPGRADE, Empty.getDefaultInstance())
                .thenApply(versions -> JsonOutput.createResponse(
                        200, json -> json.writeNumberField("cluster_version", versions.getActiveVersion())));
    }

    private CompletableFuture<HttpResponse> startOperation(StartOperationRequest.Builder request) {
        return controller
                .changeState(
                        ControlMethods.START_OPERATION,
                        request.setOperationId(controller.generateId()).build())
                .thenApply(status -> JsonOutput.createResponse(
                        202, json -> json.writeStringField("operation_id", status.getOperationId())));
    }

    /** Adds to the {@code failure} of a status request what this gateway can establish without the controller. */
    private ApiException describeOutage(ApiException failure) {
        if (failure.getCode() != ErrorCode.UNAVAILABLE) {
            return failure;
        }
        List<Problem> known = problems.listOutageProblems();
        return ApiException.ofOutage(
                known.stream().map(problem -> problem.detail() + "; ").collect(Collectors.joining())
                        + failure.getMessage(),
                json -> StatusJson.writeProblems(json, known));
    }

    private static ByteString parseWorkspaceKey(ApiRequest request) {
        return createOptionalWorkspaceKey(
                parseStringFields(request, "workspace_id").get("workspace_id"));
    }

    private static ByteString createOptionalWorkspaceKey(@Nullable String workspaceId) {
        return workspaceId == null
                ? ByteString.EMPTY
                : Keys.createWorkspaceKey(Identifiers.requireValid(workspaceId, "workspace_id"));
    }

    static Map<String, String> parseStringFields(ApiRequest request, String... acceptedNames) {
        Map<String, String> fields = new HashMap<>();
        request.parseBody((input, name) -> {
            if (!List.of(acceptedNames).contains(name)) {
                throw JsonInput.createUnknownFieldError(name);
            }
            fields.put(name, request.getAuditFields().addField(name, input.readString(name)));
        });
        return fields;
    }
}
