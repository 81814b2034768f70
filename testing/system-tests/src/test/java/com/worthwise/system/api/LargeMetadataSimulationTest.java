package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.message.GetMetadataRequest;
import com.worthwise.protocol.message.GetMetadataResponse;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LargeMetadataSimulationTest {
    private static final int DOCUMENT_COUNT = 600;

    /** On real nodes, concurrent large reads of one search refuse each other. Simulated ones end too soon for that. */
    @Test
    void searchSendsOneLargeReadAtATime() {
        SimulatedApi api = new SimulatedApi(1, Map.of());
        Map<String, Object> document = Map.of(
                "text", "common", "title", "t".repeat(4000), "attributes", Map.of("summary", "x".repeat(16_000)));
        for (int index = 0; index < DOCUMENT_COUNT; index++) {
            api.workspace.putDocument("page-" + index, document).requireSuccess();
        }
        api.simulation.runFor(Duration.ofSeconds(5));
        for (int round = 0; round < 3; round++) {
            api.splitShard("metadata");
        }
        StringBuilder events = new StringBuilder();
        api.dropMessages(message -> {
            if (message.payload() instanceof GetMetadataRequest request && request.getMaxResponseBytes() >= 2 << 20) {
                events.append("request ");
            } else if (message.payload() instanceof GetMetadataResponse response
                    && response.getSerializedSize() >= (2 << 20) * 8 / 9) {
                events.append("response ");
            }
            return false;
        });

        Reply reply = api.workspace.searchDocuments(
                Map.of("query", "common", "top_k", 1000, "exact", true, "timeout_ms", 10_000));

        assertThat(events).matches("(request response ){2,}");
        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.listHitValues("document_id")).hasSize(DOCUMENT_COUNT);
    }
}
