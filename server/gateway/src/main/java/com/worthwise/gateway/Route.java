package com.worthwise.gateway;

import com.worthwise.gateway.admission.RequestKind;
import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.ApiRequest;
import com.worthwise.protocol.message.ApiKey;
import com.worthwise.runtime.http.HttpResponse;
import io.micrometer.core.instrument.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One endpoint under {@code /v1}.
 *
 * @param segments the path, in which a segment in braces is a parameter
 * @param acceptedInputs the query parameters and conditional headers that it supports
 */
record Route(
        String method,
        List<String> segments,
        List<String> acceptedInputs,
        ApiKey.Scope scope,
        RequestKind kind,
        AdmissionPool pool,
        Timer timer,
        Handler handler) {

    /** Serves a request that has been authorized and admitted. It throws or fails with an {@link ApiException}. */
    @FunctionalInterface
    interface Handler {
        CompletableFuture<HttpResponse> handleRequest(ApiRequest request, Permissions permissions);
    }

    /** Returns true if a request changes documents, workspaces or API keys. */
    boolean isWrite() {
        return !method.equals("GET") && (scope == ApiKey.Scope.WRITE || segments.contains("keys"));
    }

    /** Returns true if a request counts as usage of its workspace. */
    boolean isTenantRequest() {
        return scope != ApiKey.Scope.ADMIN;
    }

    /** Returns this endpoint for the requests that are admitted as {@code newKind}. */
    Route withAdmission(RequestKind newKind, AdmissionPool newPool) {
        return new Route(method, segments, acceptedInputs, scope, newKind, newPool, timer, handler);
    }

    boolean isBatch() {
        return segments.getLast().equals("batch");
    }

    boolean isSearch() {
        return segments.getLast().equals("search");
    }

    /** Returns false for the requests that an operator needs on a superseded cluster too. */
    boolean needsCurrentTimeline() {
        return scope != ApiKey.Scope.ADMIN
                || isWrite()
                || (!method.equals("GET") && (segments.contains("limits") || segments.contains("reembeddings")));
    }

    /** Returns true if a request changes a whole workspace or the cluster. */
    boolean isAudited() {
        return !method.equals("GET")
                && (scope == ApiKey.Scope.ADMIN || segments.getLast().equals("{workspace_id}"));
    }

    /** Returns the decoded workspace ID of a matching path, or {@link AdmissionPool#NO_WORKSPACE}. */
    String extractWorkspaceId(String[] path) {
        int index = segments.indexOf("{workspace_id}");
        return index < 0 ? AdmissionPool.NO_WORKSPACE : ApiRequest.decodeComponent(path[index], "workspace_id");
    }

    boolean matchesPath(String[] path) {
        if (path.length != segments.size()) {
            return false;
        }
        for (int index = 0; index < path.length; index++) {
            if (!segments.get(index).equals(path[index]) && !segments.get(index).startsWith("{")) {
                return false;
            }
        }
        return true;
    }

    /** Returns the parameters of a matching path, still percent-encoded. */
    Map<String, String> extractParameters(String[] path) {
        Map<String, String> parameters = new LinkedHashMap<>();
        for (int index = 0; index < path.length; index++) {
            String segment = segments.get(index);
            if (segment.startsWith("{")) {
                parameters.put(segment.substring(1, segment.length() - 1), path[index]);
            }
        }
        return parameters;
    }
}
