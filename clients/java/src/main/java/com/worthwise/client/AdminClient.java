package com.worthwise.client;

import static com.worthwise.client.ApiRequest.encodeComponent;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.model.ApiKey;
import com.worthwise.client.model.BackupStatus;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import com.worthwise.client.model.RestoreRequest;
import com.worthwise.client.model.TopWorkspaces;
import com.worthwise.client.model.WorkspaceLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The requests that need the admin scope. A null {@code workspaceId} selects the whole cluster. */
public final class AdminClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    record StartedOperation(String operationId) {}

    record FinalizedUpgrade(int clusterVersion) {}

    record ApiKeyList(List<ApiKey> keys) {}

    private final GatewayPool gateways;

    AdminClient(GatewayPool gateways) {
        this.gateways = gateways;
    }

    public ClusterStatus getClusterStatus(@Nullable String workspaceId) {
        return Json.MAPPER.convertValue(getClusterStatusJson(workspaceId), ClusterStatus.class);
    }

    /** Returns the status with every field that the gateway sent. */
    public JsonNode getClusterStatusJson(@Nullable String workspaceId) {
        String query = workspaceId == null ? "" : "?workspace_id=" + encodeComponent(workspaceId);
        return gateways.sendRequest(ApiRequest.ofRead("/v1/admin/cluster" + query), JsonNode.class);
    }

    /** Starts to split the workspace's largest shard of {@code store}, and returns the operation ID. */
    public String startSplit(String store, String workspaceId) {
        return startOperation("splits", Map.of("store", store, "workspace_id", workspaceId), false);
    }

    public String startVerification(@Nullable String workspaceId) {
        return startOperation("verifications", createScope(workspaceId), true);
    }

    public String startCompaction(@Nullable String workspaceId) {
        return startOperation("compactions", createScope(workspaceId), true);
    }

    public String startDrain(String nodeName) {
        return startOperation("drains", Map.of("node", nodeName), false);
    }

    /** Changes the cluster's model. Repeating the running request changes its rate limit, which null removes. */
    public String startReembedding(String embedder, @Nullable Integer maxChunksPerSecond) {
        return startOperation("reembeddings", new ReembeddingRequest(embedder, null, maxChunksPerSecond), false);
    }

    /** Starts the operation that returns the partitions of the running reembedding to the previous embedder. */
    public String cancelReembedding(@Nullable Integer maxChunksPerSecond) {
        return startOperation("reembeddings", new ReembeddingRequest(null, true, maxChunksPerSecond), false);
    }

    /** Raises the cluster version to the newest that the nodes support, and returns it once each uses it. */
    public int finalizeUpgrade() {
        return gateways.sendRequest(
                        ApiRequest.ofWrite("POST", "/v1/admin/upgrade/finalizations", Map.of(), null, true),
                        FinalizedUpgrade.class)
                .clusterVersion();
    }

    public BackupStatus getBackupStatus() {
        return gateways.sendRequest(ApiRequest.ofRead("/v1/admin/backup"), BackupStatus.class);
    }

    /** Starts an operation that ends when all that is acknowledged or embedded now is in the backup. */
    public String startBackupFlush() {
        return startOperation("backup/flushes", Map.of(), true);
    }

    /** Starts to check every object of the backup at {@code url}, or of the cluster's own if it is null. */
    public String startBackupVerification(@Nullable String url) {
        return startOperation("backup/verifications", url == null ? Map.of() : Map.of("from", url), true);
    }

    /** Starts a restore, or continues one that was interrupted. */
    public String startRestore(RestoreRequest request) {
        return startOperation("restores", request, request.workspaceId() == null);
    }

    public Operation getOperation(String operationId) {
        return gateways.sendRequest(
                ApiRequest.ofRead("/v1/admin/operations/" + encodeComponent(operationId)), Operation.class);
    }

    /** Returns the operation once it has ended, or still running after {@code timeout}. */
    public Operation waitForOperation(String operationId, Duration timeout) throws InterruptedException {
        return waitForOperation(operationId, timeout, _ -> {});
    }

    /** As {@link #waitForOperation(String, Duration)}, and passes each running state to {@code listener}. */
    public Operation waitForOperation(String operationId, Duration timeout, Consumer<Operation> listener)
            throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (true) {
            Operation operation = getOperation(operationId);
            if (!operation.isRunning() || System.nanoTime() - deadlineNanos > 0) {
                return operation;
            }
            listener.accept(operation);
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** {@code scopes} are {@code read}, {@code write} and {@code admin}. Empty {@code workspaceIds} allow all. */
    public ApiKey createKey(String name, List<String> scopes, List<String> workspaceIds) {
        Map<String, Object> body = workspaceIds.isEmpty()
                ? Map.of("name", name, "scopes", scopes)
                : Map.of("name", name, "scopes", scopes, "workspace_ids", workspaceIds);
        return gateways.sendRequest(ApiRequest.ofWrite("POST", "/v1/admin/keys", body, null, false), ApiKey.class);
    }

    public List<ApiKey> listKeys() {
        return gateways.sendRequest(ApiRequest.ofRead("/v1/admin/keys"), ApiKeyList.class)
                .keys();
    }

    public void revokeKey(String keyId) {
        gateways.sendRequest(
                ApiRequest.ofWrite("DELETE", "/v1/admin/keys/" + encodeComponent(keyId), null, null, true),
                JsonNode.class);
    }

    /** {@code measure} is {@code chunks}, {@code searches}, {@code writes}, {@code cpu} or {@code refusals}. */
    public TopWorkspaces listTopWorkspaces(String measure, int limit) {
        return gateways.sendRequest(
                ApiRequest.ofRead("/v1/admin/top-workspaces?by=" + encodeComponent(measure) + "&limit=" + limit),
                TopWorkspaces.class);
    }

    public WorkspaceLimits getLimits(String workspaceId) {
        return gateways.sendRequest(ApiRequest.ofRead(createLimitsPath(workspaceId)), WorkspaceLimits.class);
    }

    /** Replaces all limits of the workspace, and returns those that are then in effect. */
    public WorkspaceLimits putLimits(String workspaceId, WorkspaceLimits limits) {
        return gateways.sendRequest(
                ApiRequest.ofWrite("PUT", createLimitsPath(workspaceId), limits, null, false), WorkspaceLimits.class);
    }

    private static String createLimitsPath(String workspaceId) {
        return "/v1/admin/workspaces/" + encodeComponent(workspaceId) + "/limits";
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record ReembeddingRequest(
            @Nullable String embedder,
            @Nullable Boolean cancel,
            @Nullable Integer maxChunksPerSecond) {}

    private String startOperation(String collection, Object body, boolean idempotent) {
        return gateways.sendRequest(
                        ApiRequest.ofWrite("POST", "/v1/admin/" + collection, body, null, idempotent),
                        StartedOperation.class)
                .operationId();
    }

    private static Map<String, String> createScope(@Nullable String workspaceId) {
        return workspaceId == null ? Map.of() : Map.of("workspace_id", workspaceId);
    }
}
