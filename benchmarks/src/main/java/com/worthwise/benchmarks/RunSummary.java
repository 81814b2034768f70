package com.worthwise.benchmarks;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The main figures of one run of either system. A figure that could not be measured is NaN.
 *
 * @param minRecall the recall of the worst size class
 * @param failedRules the value of each passing rule that failed
 */
record RunSummary(
        String system,
        double editsPerSecond,
        double serverCores,
        double editsPerCore,
        double bytesPerChunk,
        @JsonProperty("search_p99_ms") double searchP99Millis,
        @JsonProperty("write_ack_p99_ms") double writeAckP99Millis,
        @JsonProperty("ack_to_searchable_p99_ms") double ackToSearchableP99Millis,
        double minRecall,
        long violationCount,
        Map<String, Double> failedRules) {
    static final String DURATION_RULE = "duration_seconds";
    private static final String RECALL_RULE_PREFIX = "recall_";

    /** Summarizes the only run of {@code report}, which has the format of {@code bench --json}. */
    static RunSummary fromReport(String system, JsonNode report) {
        JsonNode run = report.path("runs").required(0);
        Map<String, Double> ruleValues = new TreeMap<>();
        Map<String, Double> failedRules = new TreeMap<>();
        for (JsonNode rule : run.required("rules")) {
            double value = rule.path("value").asDouble(Double.NaN);
            ruleValues.put(rule.path("name").asText(), value);
            if (!rule.path("passed").asBoolean()) {
                failedRules.put(rule.path("name").asText(), value);
            }
        }
        List<Double> recalls = ruleValues.keySet().stream()
                .filter(name -> name.startsWith(RECALL_RULE_PREFIX))
                .map(ruleValues::get)
                .toList();
        return new RunSummary(
                system,
                readFigure(run, "/figures/edits_per_second"),
                readFigure(run, "/figures/server_cores"),
                readFigure(run, "/figures/edits_per_core"),
                readFigure(run, "/figures/disk_bytes_per_chunk"),
                readFigure(run, "/latencies/search_all/p99_ms"),
                readFigure(run, "/latencies/write_ack/p99_ms"),
                readFigure(run, "/latencies/ack_to_searchable/p99_ms"),
                recalls.stream().min(Double::compare).orElse(Double.NaN),
                run.path("violations")
                        .valueStream()
                        .mapToLong(JsonNode::longValue)
                        .sum(),
                failedRules);
    }

    RunSummary withoutRecallRules() {
        Map<String, Double> otherRules = new TreeMap<>(failedRules);
        otherRules.keySet().removeIf(name -> name.startsWith(RECALL_RULE_PREFIX));
        return new RunSummary(
                system,
                editsPerSecond,
                serverCores,
                editsPerCore,
                bytesPerChunk,
                searchP99Millis,
                writeAckP99Millis,
                ackToSearchableP99Millis,
                minRecall,
                violationCount,
                otherRules);
    }

    String formatLine() {
        return ("%-10s %,.0f edits/s on %.2f cores: %,.0f edits/s per core, %,.0f bytes per chunk; p99 of search %.0f ms,"
                        + " ack %.0f ms, searchable %.0f ms; recall %.3f; %d violations; failed rules %s")
                .formatted(
                        system,
                        editsPerSecond,
                        serverCores,
                        editsPerCore,
                        bytesPerChunk,
                        searchP99Millis,
                        writeAckP99Millis,
                        ackToSearchableP99Millis,
                        minRecall,
                        violationCount,
                        failedRules);
    }

    private static double readFigure(JsonNode run, String pointer) {
        return run.at(pointer).asDouble(Double.NaN);
    }
}
