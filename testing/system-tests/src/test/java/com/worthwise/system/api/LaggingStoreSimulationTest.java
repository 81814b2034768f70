package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LaggingStoreSimulationTest {
    private final SimulatedApi api = new SimulatedApi(1, Map.of());

    @Test
    void searchIsPartialIfALaggingStoreCostsItsBestHit() {
        api.workspace.putText("best", "quarterly figures");
        api.workspace.putText("other", "lunch menu");
        api.workspace.searchAllChunks();
        api.waitUntilSettled();
        api.stallFeed("metadata");
        api.workspace.patchDocument("best", "{'title': 'renamed'}").requireSuccess();

        Reply reply = api.workspace.searchDocuments(Map.of("query", "quarterly figures", "top_k", 1, "exact", true));

        assertThat(reply.listHitValues("document_id")).containsExactly("other");
        assertThat(reply.requireSuccess().path("partial").asBoolean()).isTrue();
    }
}
