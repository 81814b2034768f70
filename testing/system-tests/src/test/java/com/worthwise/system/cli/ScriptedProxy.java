package com.worthwise.system.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.worthwise.client.Json;
import com.worthwise.launcher.LocalCluster;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A proxy between a command and a gateway, whose interceptor decides if and when each request is forwarded. */
final class ScriptedProxy {
    record Reply(int status, String contentType, String body) {
        static final Reply BAD_GATEWAY = new Reply(502, "text/html", "Bad Gateway");
    }

    @FunctionalInterface
    interface Interceptor {
        /** {@code request} has the method, the URI and the body. {@code forwarder} works at any later time too. */
        Reply handleRequest(String request, Supplier<Reply> forwarder);
    }

    private ScriptedProxy() {}

    /** Runs a command, with a copy of the cluster file in {@code directory} that names the proxy. */
    static CommandResult runCommand(LocalCluster cluster, Path directory, Interceptor interceptor, String... arguments)
            throws IOException {
        String gatewayUrl = cluster.readClusterFile().gateways().getFirst();
        HttpServer server = HttpServer.create(
                new InetSocketAddress("127.0.0.1", 0),
                0,
                "/",
                exchange -> handleExchange(exchange, gatewayUrl, interceptor));
        server.start();
        try {
            ObjectNode clusterFile = (ObjectNode) Json.MAPPER.readTree(
                    cluster.getDirectory().resolve("cluster.json").toFile());
            clusterFile
                    .putArray("gateways")
                    .add("http://127.0.0.1:" + server.getAddress().getPort());
            Json.MAPPER.writeValue(directory.resolve("cluster.json").toFile(), clusterFile);
            return CommandResult.runCommand(
                    Stream.concat(Stream.of(arguments), Stream.of("--data-dir", directory.toString()))
                            .toArray(String[]::new));
        } finally {
            server.stop(0);
        }
    }

    private static void handleExchange(HttpExchange exchange, String gatewayUrl, Interceptor interceptor)
            throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(gatewayUrl + exchange.getRequestURI()))
                    .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofString(body));
            for (String name : List.of("Authorization", "If-Match")) {
                Optional.ofNullable(exchange.getRequestHeaders().getFirst(name))
                        .ifPresent(value -> request.header(name, value));
            }
            Reply reply = interceptor.handleRequest(
                    exchange.getRequestMethod() + " " + exchange.getRequestURI() + " " + body,
                    () -> forwardRequest(request.build()));
            exchange.getResponseHeaders().add("Content-Type", reply.contentType());
            exchange.sendResponseHeaders(reply.status(), 0);
            exchange.getResponseBody().write(reply.body().getBytes(UTF_8));
        }
    }

    static Reply forwardRequest(HttpRequest request) {
        try (HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            HttpResponse<String> response = client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                    .join();
            return new Reply(
                    response.statusCode(),
                    response.headers().firstValue("Content-Type").orElseThrow(),
                    response.body());
        }
    }
}
