package com.worthwise.system.limits;

import com.worthwise.client.Json;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** One request, which any gateway can get. */
record ApiCall(String method, String path, byte[] body) {
    static ApiCall ofJson(String method, String path, Object body) {
        return new ApiCall(method, path, Json.encodeValue(body));
    }

    static ApiCall ofEmpty(String method, String path) {
        return new ApiCall(method, path, new byte[0]);
    }

    /** Returns a batch of puts or patches of the documents {@code d0, d1, ...}. */
    static ApiCall ofBatch(String kind, String workspaceId, int count, IntFunction<Map<String, Object>> createFields) {
        List<Map<String, Object>> operations = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            operations.add(new LinkedHashMap<>(createFields.apply(index)));
            operations.getLast().putAll(Map.of("op", kind, "workspace_id", workspaceId, "document_id", "d" + index));
        }
        return ofJson("POST", "/v1/batch", Map.of("operations", operations));
    }

    @Override
    public String toString() {
        return method + " " + path + " with " + body.length + " bytes";
    }
}
