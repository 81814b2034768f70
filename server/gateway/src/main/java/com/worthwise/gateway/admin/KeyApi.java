package com.worthwise.gateway.admin;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.gateway.auth.Authenticator;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.gateway.http.AuditFields;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.Identifiers;
import com.worthwise.gateway.http.JsonInput;
import com.worthwise.gateway.http.JsonOutput;
import com.worthwise.protocol.ApiKeys;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.protocol.message.ApiKeyList;
import com.worthwise.routing.node.DirectoryCache;
import com.worthwise.routing.node.NodeContext;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.http.HttpResponse;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Creates, lists and revokes API keys. A change is answered once a {@link KeyDistributor} has finished. */
public final class KeyApi {
    private static final int MAX_NAME_BYTES = 256;
    private static final int MAX_WORKSPACE_COUNT = 1000;
    private static final int MAX_SCOPE_COUNT = 100;
    private static final List<ApiKey.Scope> SCOPES = List.of(ApiKey.Scope.READ, ApiKey.Scope.WRITE, ApiKey.Scope.ADMIN);

    private final ControllerCalls controller;
    private final NodeEnvironment environment;
    private final DirectoryCache directory;

    private CompletableFuture<?> lastListing = CompletableFuture.completedFuture(true);
    /** The listing that starts when the running one ends, or null. */
    private @Nullable CompletableFuture<HttpResponse> queuedListing;

    public KeyApi(NodeContext context, DirectoryCache directory) {
        this.directory = directory;
        controller = new ControllerCalls(context);
        environment = context.environment();
    }

    public CompletableFuture<HttpResponse> createKey(ApiRequest request) {
        ApiKey.Builder builder = ApiKey.newBuilder();
        request.parseBody((input, name) -> readField(input, name, builder));
        if (builder.getScopesCount() == 0) {
            throw ApiException.ofInvalidRequest("scopes must have at least one of read, write and admin");
        }
        if (builder.getScopesList().contains(ApiKey.Scope.ADMIN) && builder.getWorkspaceIdsCount() > 0) {
            throw ApiException.ofInvalidRequest(
                    "workspace_ids cannot limit a key with the scope admin, which can create any other key");
        }
        String secret = Authenticator.generateKey();
        ApiKey key = builder.setKeyId(controller.generateId())
                .setKeyHash(Authenticator.hashKey(secret))
                .build();
        AuditFields audit = request.getAuditFields();
        audit.addField("new_key_id", key.getKeyId());
        audit.addField("name", key.getName());
        key.getScopesList()
                .forEach(scope -> audit.addField("scope", scope.name().toLowerCase(Locale.ROOT)));
        audit.addField(
                "workspace_count",
                key.getWorkspaceIdsCount() == 0 ? "all" : String.valueOf(key.getWorkspaceIdsCount()));
        return storeKey(key)
                .thenApply(_ -> JsonOutput.createResponse(201, json -> {
                    writeKey(json, key);
                    json.writeStringField("key", secret);
                }));
    }

    /** A listing can take 16 MiB of heap, so one runs at a time, and the requests that arrive meanwhile share the next one. */
    public synchronized CompletableFuture<HttpResponse> listKeys(ApiRequest request) {
        request.requireEmptyBody();
        CompletableFuture<HttpResponse> listing = queuedListing;
        if (listing == null) {
            CompletableFuture<?> previousListing = lastListing;
            CompletableFuture<Boolean> start = new CompletableFuture<>();
            listing = start.thenCompose(_ -> startListing());
            queuedListing = listing;
            lastListing = listing;
            previousListing.whenComplete((_, _) -> start.complete(true));
        }
        return listing.copy();
    }

    private synchronized CompletableFuture<HttpResponse> startListing() {
        queuedListing = null;
        return fetchKeys()
                .thenApply(keys -> JsonOutput.createResponse(
                        200,
                        json -> JsonOutput.writeObjectsField(
                                json,
                                "keys",
                                keys.stream()
                                        .filter(key -> !ApiKeys.isTombstone(key))
                                        .toList(),
                                KeyApi::writeKey)));
    }

    public CompletableFuture<HttpResponse> revokeKey(ApiRequest request) {
        request.requireEmptyBody();
        String keyId = request.getPathParameter("key_id");
        return controller
                .readState(
                        ControlMethods.GET_API_KEY,
                        ApiKey.newBuilder().setKeyId(keyId).build(),
                        ErrorCode.UNAVAILABLE)
                .thenCompose(key -> {
                    if (key.getKeyId().isEmpty()) {
                        throw new ApiException(
                                ErrorCode.NOT_FOUND, "no API key has the ID " + ApiException.quoteInput(keyId));
                    }
                    ApiKey revoked = key.toBuilder().setRevoked(true).build();
                    return storeKey(revoked)
                            .thenApply(_ -> JsonOutput.createResponse(200, json -> writeKey(json, revoked)));
                });
    }

    private CompletableFuture<List<ApiKey>> fetchKeys() {
        return controller
                .readState(ControlMethods.LIST_API_KEYS, Empty.getDefaultInstance(), ErrorCode.UNAVAILABLE)
                .thenApply(ApiKeyList::getApiKeysList);
    }

    private CompletableFuture<@Nullable Void> storeKey(ApiKey key) {
        return controller
                .changeState(ControlMethods.PUT_API_KEY, key)
                .thenCompose(holders ->
                        new KeyDistributor(environment, directory, key).distributeKey(holders.getNodesList()));
    }

    private static void readField(JsonInput input, String name, ApiKey.Builder key) throws IOException {
        switch (name) {
            case "name" -> key.setNameBytes(ByteString.copyFrom(input.readUtf8(name, MAX_NAME_BYTES)));
            case "scopes" ->
                input.readStrings(name, MAX_SCOPE_COUNT).stream()
                        .distinct()
                        .forEach(scope -> key.addScopes(parseScope(scope)));
            case "workspace_ids" -> {
                List<String> workspaceIds = input.readStrings(name, MAX_WORKSPACE_COUNT);
                if (workspaceIds.isEmpty()) {
                    throw ApiException.ofInvalidRequest(
                            "workspace_ids must not be empty; omit it to allow all workspaces");
                }
                workspaceIds.forEach(
                        id -> key.addWorkspaceIds(Identifiers.requireValid(id, "an element of workspace_ids")));
            }
            default -> throw JsonInput.createUnknownFieldError(name);
        }
    }

    private static ApiKey.Scope parseScope(String name) {
        return SCOPES.stream()
                .filter(scope -> formatScope(scope).equals(name))
                .findFirst()
                .orElseThrow(() -> ApiException.ofInvalidRequest(
                        "an element of scopes must be read, write or admin, but is " + ApiException.quoteInput(name)));
    }

    private static String formatScope(ApiKey.Scope scope) {
        return scope.name().toLowerCase(Locale.ROOT);
    }

    private static void writeKey(JsonGenerator json, ApiKey key) throws IOException {
        json.writeStringField("key_id", key.getKeyId());
        json.writeStringField("name", key.getName());
        JsonOutput.writeStringsField(
                json,
                "scopes",
                key.getScopesList().stream().map(KeyApi::formatScope).toList());
        if (key.getWorkspaceIdsCount() == 0) {
            json.writeNullField("workspace_ids");
        } else {
            JsonOutput.writeStringsField(json, "workspace_ids", key.getWorkspaceIdsList());
        }
        json.writeBooleanField("revoked", key.getRevoked());
    }
}
