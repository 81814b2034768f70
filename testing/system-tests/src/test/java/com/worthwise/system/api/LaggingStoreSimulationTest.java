package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

    @Test
    void hybridSearchKeepsAVectorMatchWhoseReplacedTitleHadTheKeyword() {
        api.workspace.putText(
                "long",
                IntStream.range(0, 300)
                        .mapToObj(index -> "apple ".repeat(110) + index)
                        .collect(Collectors.joining("\n\n")));
        api.workspace
                .putDocument("renamed", Map.of("title", "zebra", "text", "lunch menu"))
                .requireSuccess();
        api.waitUntilSettled();
        api.stallFeed("text");
        api.workspace.patchDocument("renamed", "{'title': 'horse'}").requireSuccess();

        Reply reply = api.workspace.searchDocuments(
                Map.of("query", "zebra apple", "mode", "hybrid", "top_k", 2, "max_hits_per_document", 1));

        assertThat(reply.isPartial()).isFalse();
        assertThat(reply.listHitValues("document_id")).containsExactly("long", "renamed");
    }
}
