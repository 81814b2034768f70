package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(600)
final class BenchCommandTest {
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
