package com.worthwise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.client.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class ConditionalFailoverTest {
    private final List<String> requests = new CopyOnWriteArrayList<>();

    @TempDir
    Path directory;

    /** The commands run concurrently, because each waits for the default request timeout of 30 s. */
    @Test
    @Timeout(300)
    void firstAttemptLeavesTimeForAnotherGateway() throws IOException {
        InetAddress address = InetAddress.getByName("127.0.0.1");
        HttpServer gateway = HttpServer.create(new InetSocketAddress(address, 0), 0, "/", this::handleRequest);
        gateway.start();
        try (ServerSocket pausedGateway = new ServerSocket(0, 10, address);
                ExecutorService executor = Executors.newCachedThreadPool()) {
            writeClusterFile(pausedGateway.getLocalPort(), gateway.getAddress().getPort());

            List<CompletableFuture<String>> outputs = Stream.of("put d --text a", "patch d --title a", "delete d")
                    .map(command -> CompletableFuture.supplyAsync(() -> runConditionalCommand(command), executor))
                    .toList();

            assertThat(outputs).allSatisfy(output -> assertThat(output.join()).contains("d at version 7"));
            assertThat(requests).containsExactlyInAnyOrder("PUT \"5\"", "PATCH \"5\"", "DELETE \"5\"");
        } finally {
            gateway.stop(0);
        }
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            requests.add(exchange.getRequestMethod() + " "
                    + exchange.getRequestHeaders().getFirst("If-Match"));
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write("{\"version\": 7}".getBytes(UTF_8));
        }
    }

    private void writeClusterFile(int firstPort, int secondPort) throws IOException {
        Json.MAPPER.writeValue(
                directory.resolve("cluster.json").toFile(),
                Map.of(
                        "gateways",
                        List.of("http://127.0.0.1:" + firstPort, "http://127.0.0.1:" + secondPort),
                        "api_key_file",
                        Files.writeString(directory.resolve("api-key"), "key").toString()));
    }

    private String runConditionalCommand(String command) {
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        WorthwiseMain.runCommand(
                writer,
                writer,
                Stream.concat(
                                Stream.of(command.split(" ")),
                                Stream.of("--if-version", "5", "--workspace", "w", "--data-dir", directory.toString()))
                        .toArray(String[]::new));
        return output.toString();
    }
}
