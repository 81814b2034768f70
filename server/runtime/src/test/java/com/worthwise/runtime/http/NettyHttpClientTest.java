package com.worthwise.runtime.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.runtime.network.NetworkThreads;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class NettyHttpClientTest {
    private static final int CONNECTION_COUNT = 4;

    private final Set<Integer> clientPorts = ConcurrentHashMap.newKeySet();
    private final Phaser burstBarrier = new Phaser(CONNECTION_COUNT);
    private final NetworkThreads threads = new NetworkThreads(1);
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

    NettyHttpClientTest() throws IOException {
        server.setExecutor(Thread::startVirtualThread);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
        threads.close();
    }

    @Test
    void secondBurstOpensNoConnection() {
        try (NettyHttpClient client = createClient(Duration.ofMinutes(10))) {
            sendBurst(client);
            sendBurst(client);
        }

        assertThat(clientPorts).hasSize(CONNECTION_COUNT);
    }

    @Test
    void steadyRequestsKeepTheConnectionsOfABurstOpen() throws InterruptedException {
        Duration idleTimeout = Duration.ofSeconds(4);
        long maxGapNanos = 0;
        try (NettyHttpClient client = createClient(idleTimeout)) {
            sendBurst(client);
            long previousNanos = System.nanoTime();
            for (long startNanos = previousNanos; previousNanos - startNanos < 1.1 * idleTimeout.toNanos(); ) {
                Thread.sleep(10);
                sendRequest(client, "/single").join();
                maxGapNanos = Math.max(maxGapNanos, System.nanoTime() - previousNanos);
                previousNanos = System.nanoTime();
            }
            sendBurst(client);
            maxGapNanos = Math.max(maxGapNanos, System.nanoTime() - previousNanos);
        }

        // A pause of this machine rightly lets connections expire.
        assumeThat(maxGapNanos).isLessThan(idleTimeout.toNanos() / 4 / CONNECTION_COUNT);
        assertThat(clientPorts).hasSize(CONNECTION_COUNT);
    }

    private NettyHttpClient createClient(Duration idleTimeout) {
        URI origin = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        return new NettyHttpClient(origin, threads, CONNECTION_COUNT, null, idleTimeout);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            clientPorts.add(exchange.getRemoteAddress().getPort());
            if (exchange.getRequestURI().getPath().equals("/burst")) {
                burstBarrier.arriveAndAwaitAdvance();
            }
            exchange.sendResponseHeaders(200, -1);
        }
    }

    private static void sendBurst(NettyHttpClient client) {
        Stream.generate(() -> sendRequest(client, "/burst"))
                .limit(CONNECTION_COUNT)
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static CompletableFuture<HttpResponse> sendRequest(NettyHttpClient client, String uri) {
        return client.sendRequest(
                new HttpRequest("GET", uri, new DefaultHttpHeaders(), new byte[0]), Duration.ofMinutes(1));
    }
}
