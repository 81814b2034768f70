package com.worthwise.system.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.client.Json;
import java.io.IOException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs short forms of the scenarios on real processes, at rates that two cores sustain. */
@Timeout(1200)
final class ScenarioTest {
    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "delete-during-backlog --scale 0.008 --write-rate 20 --nodes all=3",
                "hot-split --scale 0.0002 --write-rate 50 --nodes all=3",
                "large-search --scale 0.0001 --duration 4s --write-rate 20 --nodes all=1",
                "resize --scale 0.002",
                "many-workspaces --scale 0.0001 --duration 6s --write-rate 20 --nodes all=3"
            })
    void hasNoViolation(String arguments) throws IOException {
        checkScenario(arguments);
    }

    static void checkScenario(String arguments) throws IOException {
        String output = CommandResult.runCommand(("scenario " + arguments + " --no-latency-limits --json").split(" "))
                .requireOutput();

        JsonNode report = Json.MAPPER.readTree(output.lines().toList().getLast());
        assertThat(report.required("violation_count").asLong()).isZero();
        assertThat(report.required("operation_count").asLong()).isPositive();
        assertThat(report.required("outcome_counts").path("write 200").asLong()).isPositive();
        assertThat(report.required("outcome_counts").path("search 200").asLong())
                .isPositive();
    }
}
