package com.worthwise.system.backup;

import static com.worthwise.system.backup.BackupCluster.URL;
import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.client.model.RestoreRequest;
import com.worthwise.simulator.SimulatedObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class BackupClockSimulationTest {
    private final SimulatedObjectStore bucket = new SimulatedObjectStore();
    private final Map<String, Instant> timesByText = new LinkedHashMap<>();

    @ParameterizedTest(name = "{0}, all clocks {1}, offset {2}, restart {3}")
    @CsvSource({
        "all=3, false, P8D, false",
        "all=3, true, P8D, false",
        "all=3, true, -P8D, false",
        "all=1, true, P8D, true",
        "all=1, true, -P1D, true",
        "all=1, true, PT10M, false"
    })
    void everyRestorePointKeepsItsTimeThroughAWrongClock(
            String topology, boolean changesAllClocks, Duration offset, boolean restarts) {
        BackupCluster source = new BackupCluster(1, topology, bucket, "backup.url", URL);
        writeText(source, "first");
        writeText(source, "second");
        List<String> names = changesAllClocks ? source.listAllNodes() : List.of(source.getControllerLeader());

        for (Duration step : List.of(offset, offset.negated())) {
            names.forEach(name -> source.cluster.jumpClock(name, step));
            if (restarts) {
                names.forEach(source::restartNode);
            }
            source.cluster.waitFor(Duration.ofSeconds(15));
            writeText(source, "after" + step.toSeconds());
        }

        requireEveryText(source);
    }

    @ParameterizedTest
    @ValueSource(strings = {"P8D", "-P8D"})
    void leaderWhoseClockStaysWrongUsesThatOfItsPeers(Duration offset) {
        BackupCluster source = new BackupCluster(1, "all=3", bucket, "backup.url", URL);
        writeText(source, "first");
        source.cluster.jumpClock(source.getControllerLeader(), offset);
        writeText(source, "second");
        writeText(source, "third");

        assertThat(source.getStatus().lagMs()).isLessThan(15_000);
        requireEveryText(source);
    }

    @Test
    void restorePointsStillExpireAfterTheClockHasSteppedBack() {
        BackupCluster source = new BackupCluster(
                1, "all=1", bucket, "backup.url", URL, "backup.interval", "1s", "backup.retention", "60s");
        writeText(source, "first");
        Set<String> names = Set.copyOf(
                bucket.getObjects().subMap("manifests/", "manifests0").keySet());
        source.cluster.jumpClock("node-1", Duration.ofDays(-1));
        source.cluster.waitFor(Duration.ofSeconds(80));

        assertThat(bucket.getObjects().keySet()).doesNotContainAnyElementsOf(names);
    }

    /** Records a true time whose last restore point has {@code text}. */
    private void writeText(BackupCluster source, String text) {
        source.putDocument("notes", "page", Map.of("text", text));
        source.flushBackup();
        source.cluster.waitFor(Duration.ofSeconds(25));
        timesByText.put(text, Instant.ofEpochMilli(source.cluster.getClock().getWallClockMillis()));
        source.cluster.waitFor(Duration.ofSeconds(25));
    }

    private void requireEveryText(BackupCluster source) {
        timesByText.forEach((text, time) -> {
            source.restoreBackup(RestoreRequest.ofWorkspace(URL, time.toString(), "notes", "copy", true));
            assertThat(source.readText("copy", "page")).isEqualTo(text);
        });
    }
}
