package com.worthwise.system.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.protocol.StoreMethods;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.memory.FairPool;
import com.worthwise.store.StoreSettings;
import com.worthwise.system.simulation.SimulatedCluster;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** When an overloaded gateway returns 429, and how it counts that. */
class RefusalSimulationTest {
    private static final Map<String, Object> LARGE_SEARCH = Map.of("query", "apple", "top_k", 200);

    private final SimulatedApi api = new SimulatedApi(
            1, Map.of("gateway.max_in_flight_bytes", "128MiB", StoreSettings.MAX_QUEUED_READS.key(), "4"));

    @Test
    void searchThatTimesOutAtOverloadedStoresIsRefused() {
        long version = api.workspace.putText("page", "apple");
        api.waitUntilSettled();
        api.dropMessages(message -> message.method().equals(StoreMethods.GET_METADATA));
        CompletableFuture<Reply> search = api.workspace.startSearch(LARGE_SEARCH);
        api.simulation.runFor(Duration.ofMillis(200));
        // These wait in the vector store, which refuses some of them.
        for (int index = 0; index < 20; index++) {
            api.workspace.startSearch(Map.of("query", "apple", "min_version", version + 1000, "timeout_ms", 300));
        }

        api.client.waitForReply(search).requireProblem(429, "overloaded");
        // Without a refusal during the search, the timeout is an outage.
        assertThat(api.workspace
                        .searchDocuments(LARGE_SEARCH)
                        .requireSuccess()
                        .path("partial")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void largeSearchWithoutMemoryIsRefusedBeforeItsReads() {
        api.workspace.writeOperations(
                200,
                index -> api.workspace.createOperation(
                        "put", "page" + index, "text", "apple", "attributes", createLargeAttributes()));
        api.waitUntilSettled();
        api.workspace.searchDocuments(LARGE_SEARCH).requireSuccess();
        AtomicInteger scanCount = new AtomicInteger();
        api.dropMessages(message -> {
            if (message.method().equals(StoreMethods.SEARCH_VECTORS)) {
                scanCount.incrementAndGet();
            }
            return false;
        });
        holdMemory(119 << 20);

        api.workspace.searchDocuments(LARGE_SEARCH).requireProblem(429, "overloaded");
        assertThat(scanCount).hasValue(0);

        // The estimate expires, so a search without hits is served.
        api.simulation.runFor(Duration.ofSeconds(31));
        api.workspace
                .searchDocuments(Map.of("query", "pear", "mode", "keyword", "top_k", 200))
                .requireSuccess();
    }

    @Test
    void eachRefusalOfTheHttpServerIsCountedOnce() {
        HttpRequest head = new HttpRequest(
                "PUT",
                api.workspace.getDocumentPath("page"),
                new DefaultHttpHeaders().add("authorization", "Bearer " + SimulatedCluster.API_KEY),
                new byte[0],
                holdMemory(4 << 20));
        holdMemory(128 << 20);

        api.getGateway().recordRefusal(head, HttpResponse.ofProblem(429, "overloaded", "no memory", true));
        api.getGateway()
                .recordRefusal(head, Objects.requireNonNull(api.getGateway().screenRequest(head)));

        assertThat(readRefusalCount("errors")).isEqualTo(2);
        assertThat(readRefusalCount("writes.failed")).isEqualTo(2);
    }

    private static Map<String, String> createLargeAttributes() {
        String value = "v".repeat(1000);
        return Map.of("a", value, "b", value, "c", value, "d", value);
    }

    private FairPool.Lease holdMemory(int byteCount) {
        FairPool.Lease memory = api.getGateway().getMemoryPool().openLease();
        memory.setAmount(byteCount);
        return memory;
    }

    private double readRefusalCount(String name) {
        return api.cluster
                .findProcess(SimulatedApi.GATEWAY)
                .getMeterRegistry()
                .counter("worthwise.gateway." + name, "code", "overloaded")
                .count();
    }
}
