package com.worthwise.system.limits;

import com.worthwise.client.Json;
import com.worthwise.runtime.http.HttpHandler;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates valid requests whose fields are at their limits, in the forms that take the most memory. */
final class LimitRequests {
    static final int MAX_TEXT_BYTES = 4 << 20;

    private static final int MAX_NAME_BYTES = 1024;
    private static final String WORKSPACE_PREFIX = "/v1/workspaces/";

    private final SplittableRandom random;

    LimitRequests(long seed) {
        random = new SplittableRandom(seed);
    }

    /** Returns one request of each kind. */
    List<ApiCall> createCalls(String workspaceId) {
        String workspace = WORKSPACE_PREFIX + workspaceId;
        Map<String, Object> put = createFields();
        put.put("text", createText(MAX_TEXT_BYTES));
        return List.of(
                createBatch("put", workspaceId),
                createBatch("patch", workspaceId),
                ApiCall.ofJson("PUT", workspace + "/documents/large", put),
                ApiCall.ofJson("PATCH", workspace + "/documents/large", createFields()),
                ApiCall.ofEmpty("GET", workspace + "/documents/large"),
                ApiCall.ofEmpty("GET", workspace + "/documents?limit=1000"),
                ApiCall.ofEmpty("GET", workspace + "/records?limit=1000"),
                ApiCall.ofJson("POST", workspace + "/search", createSearch(false)),
                ApiCall.ofJson("POST", workspace + "/search", createSearch(true)));
    }

    /** Returns words that do not compress. */
    String createWords(int sizeBytes) {
        char[] text = new char[sizeBytes];
        for (int index = 0; index < sizeBytes; index++) {
            text[index] = index % 64 == 63 ? ' ' : (char) random.nextInt('a', 'z' + 1);
        }
        return new String(text);
    }

    /** Returns distinct names, of which the first is {@code *}. */
    List<String> createNames(int count, int minBytes) {
        String padding = createWords(minBytes);
        return IntStream.range(0, count)
                .mapToObj(index -> Integer.toString(index, 36))
                .map(name -> name.equals("0") ? "*" : name + padding.substring(Math.min(minBytes, name.length())))
                .toList();
    }

    private ApiCall createBatch(String kind, String workspaceId) {
        Map<String, Object> fields = createFields();
        if (kind.equals("put")) {
            fields.put("text", createText(chooseValue(10, 2000, MAX_TEXT_BYTES)));
        }
        int count = Math.min(10_000, HttpHandler.MAX_BODY_BYTES / (Json.encodeValue(fields).length + 200));
        return ApiCall.ofBatch(kind, workspaceId, count, _ -> fields);
    }

    private Map<String, Object> createFields() {
        Map<String, Object> fields = new LinkedHashMap<>();
        fields.put("title", createText(chooseValue(1, 4096)));
        if (random.nextBoolean()) {
            fields.put("readers", createNames(1000, chooseValue(1, 256, MAX_NAME_BYTES)));
        }
        fields.put(
                "attributes",
                chooseValue(
                        Map.of(),
                        Map.of("a", createWords(16_000)),
                        Map.of("a", createNames(2900, 1)),
                        createNames(2100, 1).stream().collect(Collectors.toMap(name -> name, _ -> 1))));
        return fields;
    }

    private Map<String, Object> createSearch(boolean largeBody) {
        Map<String, Object> search = new TreeMap<>(
                Map.of("query", createWords(8192), "top_k", 1000, "timeout_ms", 60_000, "exact", random.nextBoolean()));
        search.put("mode", chooseValue("vector", "keyword", "hybrid"));
        if (largeBody) {
            search.put("principals", createNames(10_000, chooseValue(1, MAX_NAME_BYTES)));
            search.put(
                    "filter",
                    chooseValue(
                            Map.of(),
                            Map.of("a", createNames(99_999, chooseValue(1, 64))),
                            Map.of("a", IntStream.range(0, 99_999).toArray()),
                            createNames(100_000, 1).stream().collect(Collectors.toMap(name -> name, _ -> 1))));
        }
        return search;
    }

    /** A control character takes six bytes in JSON, and short paragraphs give the most chunks. */
    private String createText(int sizeBytes) {
        String unit = chooseValue(createWords(sizeBytes), "word" + "\001".repeat(500), createWords(230) + "\n\n");
        return unit.repeat(Math.ceilDiv(sizeBytes, unit.length())).substring(0, sizeBytes);
    }

    @SafeVarargs
    private <T> T chooseValue(T... values) {
        return values[random.nextInt(values.length)];
    }
}
