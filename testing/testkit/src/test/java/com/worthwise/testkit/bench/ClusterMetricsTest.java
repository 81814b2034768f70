package com.worthwise.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.testkit.fault.ClusterAccess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class ClusterMetricsTest {
    private static final String METRICS =
            "process_cpu_seconds_total 1\nprocess_resident_memory_bytes 2\nworthwise_disk_used_bytes 3\n";

    @Test
    void firstSampleWaitsForTheSlowStatusOfAColdCluster() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        String address = "127.0.0.1:" + server.getAddress().getPort();
        server.createContext("/metrics", exchange -> sendResponse(exchange, METRICS));
        server.createContext("/v1/admin/cluster", exchange -> {
            new CompletableFuture<>()
                    .completeOnTimeout(null, 4, TimeUnit.SECONDS)
                    .join();
            sendResponse(exchange, "{\"nodes\":[{\"address\":\"" + address + "\",\"roles\":[\"log\"]}]}");
        });
        server.start();
        ClusterAccess access = new ClusterAccess(List.of("http://" + address), "key", null, List.of(), Map.of());

        try (NetworkThreads threads = new NetworkThreads(1);
                GatewayBalancer gateways = new GatewayBalancer(access, threads);
                ClusterMetrics metrics = new ClusterMetrics(access, gateways, threads)) {
            assertThat(metrics.readBaselineUsage().diskBytes()).isEqualTo(3);
        } finally {
            server.stop(0);
        }
    }

    private static void sendResponse(HttpExchange exchange, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
