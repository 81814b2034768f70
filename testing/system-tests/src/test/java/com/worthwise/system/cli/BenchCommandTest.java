package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
final class BenchCommandTest {
    @Test
    void nodesRunWithoutTheTestTools() throws IOException {
        try (TemporaryCluster temporary = TemporaryCluster.startCluster(ClusterSpec.parseNodes("all=1"))) {
            long pid =
                    temporary.getCluster().readClusterFile().nodes().getFirst().pid();
            assertThat(System.getProperty("java.class.path")).contains("testkit");
            assertThat(Files.readString(Path.of("/proc/" + pid + "/cmdline")))
                    .contains("rocksdbjni")
                    .doesNotContain("testkit");
        }
    }

    @Test
    void productionProfileHasItsConditionsAndTheExactFusionAgreesWithTheCluster() throws IOException {
        CommandResult result = CommandResult.runCommand(
                ("bench --profile production --nodes all=4 --size 2000 --large-chunk-share 0.1 --rate 20 --warmup 1s --duration 5s"
                                + " --age 0.5 --recall-samples 30 --json")
                        .split(" "));
        JsonNode run = Json.MAPPER.readTree(result.output()).requiredAt("/runs/0");
        Map<String, JsonNode> rules = run.path("rules")
                .valueStream()
                .collect(Collectors.toMap(rule -> rule.path("name").asText(), rule -> rule));

        assertThat(List.of("zone_count", "tls", "violation_count", "recall_up_to_200"))
                .allSatisfy(name -> assertThat(rules.get(name).path("passed").asBoolean())
                        .as("%s", rules.get(name))
                        .isTrue());
        assertThat(rules.get("erasure_mb_per_second").path("value").isNumber()).isTrue();
        assertThat(run.at("/figures/earlier_edits_per_page").asDouble()).isBetween(0.5, 0.51);
        assertThat(run.at("/figures/kb_between_zones_per_edit").asDouble())
                .isPositive()
                .isLessThan(run.at("/figures/kb_between_nodes_per_edit").asDouble());
    }

    @Test
    void reportsTheMessagesAndDiskWorkOfAnEdit() throws IOException {
        CommandResult result = CommandResult.runCommand(
                "bench --nodes all=3 --size 2000 --dimensions 64 --rate 20 --warmup 1s --duration 4s --recall-samples 2 --json"
                        .split(" "));
        JsonNode figures = Json.MAPPER.readTree(result.output()).at("/runs/0/figures");

        assertThat(figures.path("socket_writes_per_edit").asDouble()).isGreaterThan(1);
        assertThat(figures.path("rpc_frames_per_edit").asDouble())
                .isGreaterThan(0.95 * figures.path("socket_writes_per_edit").asDouble());
        assertThat(figures.path("rpc_kb_per_edit").asDouble()).isPositive();
        assertThat(figures.fieldNames())
                .toIterable()
                .contains("disk_reads_per_edit", "disk_kb_read_per_edit", "disk_kb_written_per_edit");
    }
}
