package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.protocol.message.FetchChangesResponse;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CatchUpSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of("store.batch_size", "1"));

    @Test
    void lagFollowsTheProgressOfReplicasThatWereAMinuteBehind() {
        api.workspace.putText("first", "common");
        api.waitUntilSettled();
        api.stallFeed("text");
        for (int second = 0; second < 60; second++) {
            api.workspace.putText("page" + second, "common");
            api.simulation.runFor(Duration.ofSeconds(1));
        }
        long lastVersion = searchFreshness().path("committed_version").asLong();

        // The text replicas get all but the last change.
        api.dropMessages(message -> message.receiver().startsWith("text")
                && message.payload() instanceof FetchChangesResponse batch
                && batch.getThroughVersion() >= lastVersion);
        api.simulation.runFor(Duration.ofSeconds(20));

        JsonNode freshness = searchFreshness();
        assertThat(freshness.path("searchable_version").asLong()).isEqualTo(lastVersion - 1);
        assertThat(freshness.path("lag_ms").asLong()).isBetween(21_000L, 26_000L);
    }

    private JsonNode searchFreshness() {
        return api.workspace
                .searchDocuments(Map.of("query", "common", "mode", "keyword"))
                .requireSuccess()
                .path("freshness");
    }
}
