package com.worthwise.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.embedder.fake.FakeEmbedderHandler;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.system.simulation.SimulatedCluster;
import com.worthwise.testkit.fault.ClusterOperator;
import io.micrometer.core.instrument.Gauge;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One vector node owns a rejected chunk, and follows a busy shard of the other. */
class EmbedderAlarmTest {
    private final SimulatedCluster cluster = new SimulatedCluster(
            1, "log=3,text=2,metadata=2,vector=2,gateway=2", Map.of("log.initial_partition_count", "4"));
    private final ClusterOperator operator = cluster.getOperator();

    @Test
    void rejectedChunkWithoutARetryAfterReportsNoOutage() {
        assertNoOutageReported(Map.of());
    }

    @Test
    void rejectedChunkWithARetryAfterReportsNoOutage() {
        assertNoOutageReported(Map.of("retry-after", "30"));
    }

    private void assertNoOutageReported(Map<String, String> failureHeaders) {
        SimulatedNode server = cluster.getEmbedderNode();
        HttpHandler healthyHandler =
                new FakeEmbedderHandler(server.getTimer(), server, server.createRandom(), cluster.getDimensions());
        server.setHttpHandler(request -> new String(request.body(), StandardCharsets.UTF_8).contains("~")
                ? CompletableFuture.completedFuture(new HttpResponse(500, failureHeaders, new byte[0]))
                : Futures.createDelay(server.getTimer(), Duration.ofMillis(500))
                        .thenCompose(_ -> healthyHandler.handleRequest(request)));
        operator.waitUntilStable();
        putPage("idle", "good", "good page");
        cluster.waitFor(Duration.ofSeconds(5));
        putPage("idle", "rejected", "~ page");
        cluster.waitFor(Duration.ofSeconds(60));
        String busyId = IntStream.range(0, 100)
                .mapToObj(index -> "w" + index)
                .filter(id -> !getVectorOwner(id).equals(getVectorOwner("idle")))
                .findFirst()
                .orElseThrow();
        SimulatedNode owner = cluster.findProcess(getVectorOwner("idle"));
        Gauge outage = owner.getMeterRegistry()
                .get("worthwise.vector.embedding.outage")
                .gauge();

        for (int index = 0; index < 2500; index++) {
            putPage(busyId, "page" + index, "edit " + index);
            cluster.waitFor(Duration.ofMillis(20));
            assertThat(outage.value()).as("embedder_failing").isZero();
        }
    }

    private void putPage(String workspaceId, String documentId, String text) {
        assertThat(operator.sendRequest(
                                "PUT",
                                "/v1/workspaces/" + workspaceId + "/documents/" + documentId,
                                Map.of("text", text))
                        .status())
                .isEqualTo(200);
    }

    private String getVectorOwner(String workspaceId) {
        return operator.findStatus(workspaceId).orElseThrow().shards().stream()
                .filter(shard -> shard.store().equals("vector"))
                .findFirst()
                .orElseThrow()
                .leader();
    }
}
