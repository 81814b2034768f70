package com.worthwise.runtime.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpRequest;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.http.NettyHttpClient;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.util.concurrent.EventExecutor;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.ref.WeakReference;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeServerTest {
    private static final RpcMethod<BytesValue, BytesValue> ECHO = createMethod(101);
    private static final RpcMethod<BytesValue, BytesValue> REFUSE = createMethod(102);
    private static final RpcMethod<BytesValue, BytesValue> IGNORE = createMethod(103);
    private static final RpcMethod<BytesValue, BytesValue> PRIORITY_ECHO = createMethod(1);
    private static final RpcMethod<BytesValue, BytesValue> SEARCH_ECHO = createMethod(601);
    private static final BytesValue MESSAGE = BytesValue.of(ByteString.copyFromUtf8("hello"));
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final NetworkThreads threads = new NetworkThreads(2);
    private final AtomicInteger echoCount = new AtomicInteger();
    private ClusterSecret secret;
    private NettyTransport transport;
    private NodeServer server;
    private String address;

    @BeforeEach
    void startServer(@TempDir Path directory) {
        secret = ClusterSecret.loadOrCreate(directory.resolve("secret"));
        transport = createTransport("one");
        transport.registerHandler(ECHO, request -> {
            echoCount.incrementAndGet();
            return CompletableFuture.completedFuture(request);
        });
        transport.registerHandler(REFUSE, request -> {
            throw new RpcException(RpcStatus.MOVED, "moved", request.getValue());
        });
        transport.registerHandler(PRIORITY_ECHO, CompletableFuture::completedFuture);
        transport.registerHandler(createMethod(131), CompletableFuture::completedFuture);
        transport.registerHandler(createMethod(300), CompletableFuture::completedFuture);
        transport.registerHandler(SEARCH_ECHO, request -> CompletableFuture.supplyAsync(() -> request));
        transport.registerHandler(IGNORE, _ -> new CompletableFuture<>());
        HttpHandler echo = request -> CompletableFuture.completedFuture(HttpResponse.ofJson(200, request.body()));
        server = new NodeServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), threads, null, echo, transport);
        address = "127.0.0.1:" + server.getPort();
    }

    @AfterEach
    void stopServer() {
        server.close();
        threads.close();
    }

    @Test
    void connectsReleasesUntilOneLacksTheRequiredClusterVersion() {
        ClusterVersion serverVersion = new ClusterVersion(new ClusterVersion.State(4, 4, 5));
        transport.setClusterVersion(serverVersion);
        NettyTransport oldClient = createTransport("one");
        oldClient.setClusterVersion(new ClusterVersion(new ClusterVersion.State(4, 4, 4)));
        assertThat(oldClient.call(address, ECHO, MESSAGE, TIMEOUT).join()).isEqualTo(MESSAGE);
        CompletableFuture<?> openCall = oldClient.call(address, IGNORE, MESSAGE, TIMEOUT);

        serverVersion.raiseVersions(5, 5);

        assertThat(getFailure(openCall).getStatus()).isNotEqualTo(RpcStatus.TIMEOUT);
        assertThat(getFailure(oldClient.call(address, PRIORITY_ECHO, MESSAGE, TIMEOUT)))
                .hasMessageContaining("requires cluster version 5, but this release supports only up to 4");
        NettyTransport newClient = createTransport("one");
        ClusterVersion emptyDirectoryVersion = new ClusterVersion(new ClusterVersion.State(4, 4, 5));
        newClient.setClusterVersion(emptyDirectoryVersion);
        assertThat(newClient.call(address, ECHO, MESSAGE, TIMEOUT).join()).isEqualTo(MESSAGE);
        assertThat(emptyDirectoryVersion.getState()).isEqualTo(new ClusterVersion.State(4, 5, 5));
    }

    @Test
    void refusesRequestsFromAnotherTimelineAlsoOnAnOpenConnection() {
        RpcMethod<BytesValue, BytesValue> crossTimelineEcho = createMethod(340);
        transport.registerHandler(crossTimelineEcho, CompletableFuture::completedFuture);
        transport.setTimelineId(1);
        NettyTransport client = createTransport("one");
        assertThat(client.call(address, ECHO, MESSAGE, TIMEOUT).join()).isEqualTo(MESSAGE);

        client.setTimelineId(2);
        assertThat(getFailure(client.call(address, ECHO, MESSAGE, TIMEOUT)))
                .hasMessageContaining("timeline 0000000000000001");
        assertThat(getFailure(client.call(address, PRIORITY_ECHO, MESSAGE, TIMEOUT))
                        .getStatus())
                .isEqualTo(RpcStatus.UNREACHABLE);
        assertThat(client.call(address, crossTimelineEcho, MESSAGE, TIMEOUT).join())
                .isEqualTo(MESSAGE);

        transport.setTimelineId(2);
        assertThat(client.call(address, ECHO, MESSAGE, TIMEOUT).join()).isEqualTo(MESSAGE);
        assertThat(echoCount).hasValue(2);
    }

    /** The forwarder stands for the peer's kernel, or with {@code reset} for a firewall that rejects packets. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAnExitOnlyAfterAnOrderlyCloseAndARefusal(boolean reset) throws Exception {
        NettyTransport client = createTransport("one");
        CompletableFuture<String> disconnection = new CompletableFuture<>();
        client.addDisconnectListener(disconnection::complete);
        InetAddress loopback = InetAddress.getLoopbackAddress();
        String forwarderAddress;
        try (ServerSocket forwarder = new ServerSocket(0, 1, loopback);
                Socket serverSide = new Socket(loopback, server.getPort())) {
            forwarderAddress = "127.0.0.1:" + forwarder.getLocalPort();
            CompletableFuture<BytesValue> call = client.call(forwarderAddress, ECHO, MESSAGE, TIMEOUT);
            try (Socket clientSide = forwarder.accept()) {
                byte[] buffer = new byte[4096];
                while (!call.isDone()) {
                    for (List<Socket> pair :
                            List.of(List.of(clientSide, serverSide), List.of(serverSide, clientSide))) {
                        if (pair.getFirst().getInputStream().available() > 0) {
                            int byteCount = pair.getFirst().getInputStream().read(buffer);
                            pair.getLast().getOutputStream().write(buffer, 0, byteCount);
                        }
                    }
                    Thread.sleep(1);
                }
                assertThat(call.join()).isEqualTo(MESSAGE);
                clientSide.setSoLinger(reset, 0);
            }
        }
        assertThat(disconnection).succeedsWithin(TIMEOUT);
        assertThat(client.hasExited(forwarderAddress, ECHO)).isFalse();

        Thread.sleep(100);
        assertThat(getFailure(client.call(forwarderAddress, ECHO, MESSAGE, TIMEOUT)))
                .hasMessageContaining("refused");

        assertThat(client.hasExited(forwarderAddress, ECHO)).isEqualTo(!reset);
    }

    @Test
    void callOnANewConnectionGivesNoDisconnectHint() throws Exception {
        NettyTransport client = createTransport("one");
        List<String> disconnectedAddresses = new CopyOnWriteArrayList<>();
        client.addDisconnectListener(disconnectedAddresses::add);
        assertThat(client.callOnNewConnection(address, ECHO, MESSAGE, TIMEOUT, TIMEOUT)
                        .join())
                .isEqualTo(MESSAGE);

        try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            CompletableFuture<?> call = client.callOnNewConnection(
                    "127.0.0.1:" + silent.getLocalPort(), ECHO, MESSAGE, TIMEOUT, Duration.ofMillis(200));
            assertThat(getFailure(call).getStatus()).isEqualTo(RpcStatus.TIMEOUT);
        }

        assertThat(disconnectedAddresses).isEmpty();
    }

    @Test
    void returnsResponsesAndTypedFailures() {
        NettyTransport client = createTransport("one");
        BytesValue largeMessage = BytesValue.of(ByteString.copyFrom(new byte[40 << 20]));
        assertThat(client.call(address, ECHO, largeMessage, TIMEOUT).join()).isEqualTo(largeMessage);
        RpcException refusal = getFailure(client.call(address, REFUSE, MESSAGE, TIMEOUT));
        assertThat(refusal.getStatus()).isEqualTo(RpcStatus.MOVED);
        assertThat(refusal.getDetails()).isEqualTo(MESSAGE.getValue());
        assertThat(getFailure(client.call(address, createMethod(104), MESSAGE, TIMEOUT))
                        .getStatus())
                .isEqualTo(RpcStatus.UNAVAILABLE);
        assertThat(getFailure(client.call(address, IGNORE, MESSAGE, Duration.ofMillis(50)))
                        .getStatus())
                .isEqualTo(RpcStatus.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 131, 300, 601})
    void servesPriorityHeartbeatAndSearchCallsWhileEveryOtherNetworkThreadIsBlocked(int methodId) {
        RpcMethod<BytesValue, BytesValue> method = createMethod(methodId);
        NettyTransport client = createTransport("one");
        // These are in flight while the server moves the connection to its priority thread.
        assertThat(Stream.generate(() -> client.call(address, method, MESSAGE, TIMEOUT))
                        .limit(1000)
                        .toList())
                .allSatisfy(call -> assertThat(call.join()).isEqualTo(MESSAGE));
        CompletableFuture<Void> release = new CompletableFuture<>();
        try {
            for (EventExecutor loop : threads.getGroup()) {
                CompletableFuture<Void> blocked = new CompletableFuture<>();
                loop.execute(() -> {
                    blocked.complete(null);
                    release.join();
                });
                blocked.join();
            }
            CompletableFuture<BytesValue> ordinaryCall = client.call(address, ECHO, MESSAGE, TIMEOUT);
            assertThat(client.call(address, method, MESSAGE, TIMEOUT))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(MESSAGE);
            if (methodId == 300) {
                // The leader of the controller sends its own heartbeats locally.
                assertThat(transport.call("self:1", method, MESSAGE, TIMEOUT)).succeedsWithin(TIMEOUT);
            }
            assertThat(ordinaryCall).isNotDone();
        } finally {
            release.complete(null);
        }
        server.closeConnections(TIMEOUT);
        assertThat(getFailure(client.call(address, method, MESSAGE, TIMEOUT)).getStatus())
                .isEqualTo(RpcStatus.UNREACHABLE);
    }

    @Test
    void batchedCallsShareAFrameAndEndIndependently() {
        NettyTransport client = createTransport("one");
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        client.registerMeters(registry);
        client.call(address, ECHO, MESSAGE, TIMEOUT).join();
        BytesValue largeMessage = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));
        List<CompletableFuture<BytesValue>> calls = new ArrayList<>();
        client.batchCalls(() -> {
            Stream.of(ECHO, IGNORE, REFUSE, ECHO)
                    .forEach(method -> calls.add(client.call(address, method, MESSAGE, TIMEOUT)));
        });

        assertThat(calls.get(0).join())
                .isEqualTo(MESSAGE)
                .isEqualTo(calls.get(3).join());
        assertThat(calls.get(1)).isNotDone();
        assertThat(getFailure(calls.get(2)).getStatus()).isEqualTo(RpcStatus.MOVED);
        assertThat(registry.get("worthwise.rpc.sent.frames")
                        .tag("method", "101")
                        .counter()
                        .count())
                .isEqualTo(2);

        calls.clear();
        List<BytesValue> messages = IntStream.range(0, 200)
                .mapToObj(index -> index == 70 ? largeMessage : BytesValue.of(ByteString.copyFromUtf8("m" + index)))
                .toList();
        client.batchCalls(() -> messages.forEach(message -> calls.add(client.call(address, ECHO, message, TIMEOUT))));
        assertThat(calls.stream().map(CompletableFuture::join)).isEqualTo(messages);
    }

    @Test
    void reportsClosedPortAsDefiniteRefusal() {
        server.close();
        assertThat(getFailure(createTransport("one").call(address, ECHO, MESSAGE, TIMEOUT))
                        .getStatus())
                .isEqualTo(RpcStatus.UNREACHABLE);
    }

    @Test
    void stoppingServerRefusesExactlyTheCallsThatItDidNotServe() {
        NettyTransport client = createTransport("one");
        CompletableFuture<BytesValue> unanswered = client.call(address, IGNORE, MESSAGE, TIMEOUT);
        client.call(address, ECHO, MESSAGE, TIMEOUT).join();
        CompletableFuture<Void> closing = CompletableFuture.runAsync(() -> server.closeConnections(TIMEOUT));
        int responseCount = 1;
        while (!closing.isDone()) {
            List<CompletableFuture<BytesValue>> calls = Stream.generate(
                            () -> client.call(address, ECHO, MESSAGE, TIMEOUT))
                    .limit(1000)
                    .toList();
            for (CompletableFuture<BytesValue> call : calls) {
                if (catchThrowable(call::join) == null) {
                    responseCount++;
                } else {
                    assertThat(getFailure(call).getStatus()).isEqualTo(RpcStatus.UNREACHABLE);
                }
            }
        }
        assertThat(echoCount).hasValue(responseCount);
        assertThat(getFailure(unanswered).getStatus()).isEqualTo(RpcStatus.CONNECTION_LOST);
    }

    @Test
    void drainWaitsForABodyThatIsArriving() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            BufferedReader response =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
            socket.getOutputStream()
                    .write("PUT / HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n"
                            .getBytes(StandardCharsets.US_ASCII));
            assertThat(response.readLine() + response.readLine()).contains("100 Continue");
            // Each network thread has then finished the read that it was in.
            threads.getGroup().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());

            CompletableFuture<Void> drain = CompletableFuture.runAsync(
                    () -> server.drainConnections(Duration.ofMillis(10)), Thread::startVirtualThread);

            assertThat(drain).failsWithin(Duration.ofMillis(500));
            socket.getOutputStream().write('1');
            assertThat(response.readLine()).contains("200");
            assertThat(drain).succeedsWithin(TIMEOUT);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 8 << 20})
    void refusesARequestThatArrivesOnAnIdleConnectionAfterTheDrain(int bodyBytes) throws IOException {
        AtomicInteger requestCount = new AtomicInteger();
        HttpHandler handler = _ -> {
            requestCount.incrementAndGet();
            return CompletableFuture.completedFuture(HttpResponse.ofJson(200, new byte[0]));
        };
        InetAddress host = InetAddress.getLoopbackAddress();
        try (NodeServer gateway = new NodeServer(new InetSocketAddress(host, 0), threads, null, handler, null);
                Socket socket = new Socket(host, gateway.getPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            BufferedReader responses =
                    new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
            String head = "PUT / HTTP/1.1\r\nHost: a\r\nContent-Length: " + bodyBytes + "\r\n\r\n";
            byte[] request = (head + "x".repeat(bodyBytes)).getBytes(StandardCharsets.US_ASCII);
            socket.getOutputStream().write(request);
            assertThat(responses.lines().takeWhile(line -> !line.isEmpty())).startsWith("HTTP/1.1 200 OK");

            gateway.drainConnections(Duration.ofMillis(10));
            threads.getGroup().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());
            socket.getOutputStream().write(request);
            socket.shutdownOutput();

            assertThat(String.join("\n", responses.lines().toList()))
                    .startsWith("HTTP/1.1 503")
                    .containsOnlyOnce("HTTP/1.1")
                    .contains("connection: close", "\"code\":\"unavailable\"", "\"retryable\":true");
            assertThat(requestCount).hasValue(1);
        }
    }

    @Test
    void drainDoesNotRefuseARequestThatTheHandlerHasReceived() throws IOException {
        CompletableFuture<Void> received = new CompletableFuture<>();
        CompletableFuture<HttpResponse> response = new CompletableFuture<>();
        HttpHandler handler = _ -> {
            received.complete(null);
            return response;
        };
        InetAddress host = InetAddress.getLoopbackAddress();
        try (NodeServer gateway = new NodeServer(new InetSocketAddress(host, 0), threads, null, handler, null);
                Socket socket = new Socket(host, gateway.getPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            socket.getOutputStream().write("DELETE / HTTP/1.1\r\nHost: a\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(received).succeedsWithin(TIMEOUT);

            gateway.drainConnections(Duration.ofMillis(10));
            response.complete(HttpResponse.ofJson(200, new byte[0]));

            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .startsWith("HTTP/1.1 200")
                    .containsOnlyOnce("HTTP/1.1");
        }
    }

    @Test
    void refusesNodeOfAnotherCluster() {
        RpcException failure = getFailure(createTransport("two").call(address, ECHO, MESSAGE, TIMEOUT));
        assertThat(failure).hasMessageContaining("another cluster");
        assertThat(echoCount).hasValue(0);
    }

    @Test
    void refusesOversizedBodyAndKeepsServing() {
        try (NettyHttpClient client = new NettyHttpClient(URI.create("http://" + address), threads, 4, null)) {
            assertThat(postBody(client, HttpHandler.MAX_BODY_BYTES + 1).status())
                    .isEqualTo(413);
            assertThat(postBody(client, HttpHandler.MAX_BODY_BYTES).body()).hasSize(HttpHandler.MAX_BODY_BYTES);
        }
    }

    @Test
    void idleClientConnectionDoesNotRetainItsLastResponse() {
        try (NettyHttpClient client = new NettyHttpClient(URI.create("http://" + address), threads, 4, null)) {
            WeakReference<HttpResponse> response = new WeakReference<>(postBody(client, 1 << 20));
            threads.getGroup().forEach(loop -> loop.submit(() -> {}).syncUninterruptibly());

            System.gc();

            assertThat(response.refersTo(null)).isTrue();
        }
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            String requests = "POST / HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n2\r\nfi\r\n3\r\nrst\r\n0\r\n\r\n"
                    + "POST / HTTP/1.1\r\ncontent-length: 6\r\n\r\nsecond"
                    + "not HTTP\r\n\r\n";
            socket.getOutputStream().write(requests.getBytes(UTF_8));
            assertThat(socket.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .containsSubsequence("first", "second", "invalid_request");
        }
    }

    /** About 2% of the attempts see the end of the input before the send buffer fills. */
    @RepeatedTest(100)
    void answersClientThatHasClosedItsSide() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
            String body = "x".repeat(8 << 20);
            socket.getOutputStream()
                    .write(("POST / HTTP/1.1\r\ncontent-length: " + body.length() + "\r\n\r\n" + body).getBytes(UTF_8));
            socket.shutdownOutput();

            assertThat(socket.getInputStream().readAllBytes().length).isGreaterThan(body.length());
        }
    }

    private NettyTransport createTransport(String clusterName) {
        return new NettyTransport("self:1", threads, secret.deriveNodeSecret(clusterName), null);
    }

    private static HttpResponse postBody(NettyHttpClient client, int bodyBytes) {
        return client.sendRequest(new HttpRequest("POST", "/", EmptyHttpHeaders.INSTANCE, new byte[bodyBytes]), TIMEOUT)
                .join();
    }

    private static RpcException getFailure(CompletableFuture<?> call) {
        return RpcException.fromFailure(catchThrowable(call::join));
    }

    private static RpcMethod<BytesValue, BytesValue> createMethod(int methodId) {
        return new RpcMethod<>(methodId, "test", BytesValue.parser(), BytesValue.parser());
    }
}
