package com.worthwise.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.benchmarks.ProcessUsage.CpuTimes;
import com.worthwise.client.Json;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ComparisonTest {
    @Test
    void reportsMediansOverAllRunsOfEachSystem() throws IOException {
        Comparison comparison = Comparison.fromRuns(
                "postgresql",
                1000,
                List.of(
                        createRun("postgresql", 500, "duration_seconds"),
                        createRun("worthwise", 2400, "duration_seconds"),
                        createRun("postgresql", 100, "write_ack_p99_ms"),
                        createRun("worthwise", 2000, "duration_seconds"),
                        createRun("postgresql", 400, "duration_seconds")));

        JsonNode printed = Json.MAPPER.valueToTree(comparison);
        assertThat(printed.path("edits_per_core").asDouble()).isEqualTo(2200);
        assertThat(printed.path("peer_edits_per_core").asDouble()).isEqualTo(400);
        assertThat(printed.path("bytes_per_chunk").asDouble()).isEqualTo(4400);
        assertThat(printed.path("peer_bytes_per_chunk").asDouble()).isEqualTo(800);
        assertThat(printed.path("runs")).hasSize(5);
        assertThat(comparison.computeExitCode()).isEqualTo(1);
    }

    @Test
    void distinguishesRunsThatAreOnlyTooShort() throws IOException {
        RunSummary run = createRun("opensearch", 100, "duration_seconds");

        assertThat(run.failedRules()).isEqualTo(Map.of("duration_seconds", 60.0));
        assertThat(run.minRecall()).isEqualTo(0.96);
        assertThat(Comparison.fromRuns("opensearch", 1000, List.of(run)).computeExitCode())
                .isEqualTo(3);
    }

    @Test
    void countsCpuTimeOfExitedChildren() {
        assertThat(CpuTimes.parseStat("42 (a) b (c) S 1 42 42 0 -1 4194560 90 80 0 0 7 5 300 20 20 0 1 0 99"))
                .isEqualTo(new CpuTimes(12, 320));
    }

    private static RunSummary createRun(String system, int editsPerCore, String failedRule) throws IOException {
        String report = """
                {"runs": [{"figures": {"edits_per_core": %d, "disk_bytes_per_chunk": %d}, "rules": [
                    {"name": "recall_up_to_200", "value": 1, "passed": true},
                    {"name": "recall_up_to_2000", "value": 0.96, "passed": true},
                    {"name": "%s", "value": 60, "passed": false}]}]}""".formatted(editsPerCore, 2 * editsPerCore, failedRule);
        return RunSummary.fromReport(system, Json.MAPPER.readTree(report));
    }
}
