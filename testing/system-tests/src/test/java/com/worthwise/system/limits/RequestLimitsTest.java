package com.worthwise.system.limits;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.worthwise.client.Json;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.BatchResult;
import com.worthwise.client.model.DocumentWrite;
import com.worthwise.client.model.WriteOperation;
import com.worthwise.launcher.ClusterFile;
import com.worthwise.launcher.ClusterSpec;
import com.worthwise.launcher.LocalCluster;
import com.worthwise.launcher.Polling;
import com.worthwise.launcher.TemporaryCluster;
import com.worthwise.runtime.http.HttpHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Heavy workspaces send concurrent requests with every field at its limit to real nodes with heaps of 512 MiB. No node may exit,
 * every response must be whole, and a small workspace on the same shards may have no failed request. {@code -Dlimits.first_seed},
 * {@code -Dlimits.seed_count} and {@code -Dlimits.nodes} select other seeds and roles.
 */
@Timeout(600)
final class RequestLimitsTest {
    private static final String HEAVY = "/v1/workspaces/heavy";
    private static final String SMALL = "/v1/workspaces/small";
    private static final List<ApiCall> SMALL_CALLS = List.of(
            ApiCall.ofJson("PUT", SMALL + "/documents/a", Map.of("text", "apple ".repeat(500))),
            ApiCall.ofEmpty("GET", SMALL + "/documents/a"),
            ApiCall.ofBatch("put", "small", 3, index -> Map.of("text", "pear " + index)),
            ApiCall.ofJson("POST", SMALL + "/search", Map.of("query", "apple", "timeout_ms", 60_000)),
            ApiCall.ofEmpty("DELETE", SMALL + "/documents/a"));

    /** The small workspace shares its partition and its shards with the heavy ones. No timeout depends on the machine. */
    private final TemporaryCluster temporary =
            TemporaryCluster.startCluster(ClusterSpec.parseNodes(System.getProperty("limits.nodes", "all=3"))
                    .withSettings(Map.of(
                            "node.memory",
                            "1700MiB",
                            "log.initial_partition_count",
                            "1",
                            "embedder.dimensions",
                            "64",
                            "gateway.write_timeout",
                            "60s"))
                    .withJavaOptions(List.of("-XX:ActiveProcessorCount=4")));

    private final LocalCluster cluster = temporary.getCluster();
    private final ClusterFile clusterFile = cluster.readClusterFile();
    private final String authorization = "Bearer " + clusterFile.readApiKey();
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Set<String> violations = ConcurrentHashMap.newKeySet();

    @AfterEach
    void stopCluster() {
        http.shutdownNow();
        temporary.close();
    }

    static LongStream listSeeds() {
        long firstSeed = Long.getLong("limits.first_seed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("limits.seed_count", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void survivesRandomRequestsAtTheirLimits(long seed) {
        LimitRequests generator = new LimitRequests(seed);
        List<ApiCall> calls = IntStream.range(0, 3)
                .boxed()
                .flatMap(index -> generator.createCalls("heavy" + index).stream())
                .toList();

        runBesideSmallWorkspace(1, _ -> calls.forEach(this::sendUntilAccepted));
        runBesideSmallWorkspace(
                96,
                client -> new SplittableRandom(1000 * seed + client)
                        .ints(6, 0, calls.size())
                        .forEach(index -> sendHeavyCall(calls.get(index), client)));
    }

    @Test
    void survivesLargeSearchesOfDocumentsWithManyReaders() {
        LimitRequests generator = new LimitRequests(1);
        try (WorthwiseClient client = cluster.createClient()) {
            assertThat(client.writeBatch(IntStream.range(0, 1000)
                            .mapToObj(index -> WriteOperation.put(
                                    "heavy",
                                    "d" + index,
                                    DocumentWrite.ofText("apple").withReaders(generator.createNames(1000, 256))))
                            .toList()))
                    .allMatch(BatchResult::isAcknowledged);
            sendUntilAccepted(ApiCall.ofBatch("patch", "heavy", 1000, _ -> Map.of("title", "patched")));
            assertThat(Polling.waitUntil(
                            Duration.ofMinutes(3),
                            () -> client.getWorkspace("heavy")
                                            .orElseThrow()
                                            .freshness()
                                            .lagMs()
                                    == 0))
                    .isTrue();
        }
        ApiCall search = ApiCall.ofJson(
                "POST", HEAVY + "/search", Map.of("query", "apple", "top_k", 1000, "timeout_ms", 30_000));

        sendUntilAccepted(search);
        runBesideSmallWorkspace(
                144, client -> Collections.nCopies(3, search).forEach(call -> sendHeavyCall(call, client)));
    }

    @Test
    void refusesOnlyTheWorkspaceThatWritesAndReadsLargeDocuments() {
        byte[] body = Json.encodeValue(Map.of("text", new LimitRequests(1).createWords(LimitRequests.MAX_TEXT_BYTES)));
        sendUntilAccepted(new ApiCall("PUT", HEAVY + "/documents/0", body));

        runBesideSmallWorkspace(
                96,
                client -> Collections.nCopies(8, new ApiCall("PUT", HEAVY + "/documents/" + client % 8, body))
                        .forEach(call -> sendHeavyCall(call, client)));
        runBesideSmallWorkspace(600, client -> sendHeavyCall(ApiCall.ofEmpty("GET", HEAVY + "/documents/0"), client));
    }

    @Test
    void declaredBodiesThatDoNotArriveTakeNoMemory() throws IOException {
        URI gateway = URI.create(clusterFile.gateways().getFirst());
        List<Socket> sockets = new ArrayList<>();
        for (int index = 0; index < 8; index++) {
            sockets.add(new Socket(gateway.getHost(), gateway.getPort()));
            sockets.getLast()
                    .getOutputStream()
                    .write(("POST /v1/batch HTTP/1.1\r\nauthorization: " + authorization + "\r\ncontent-length: "
                                    + HttpHandler.MAX_BODY_BYTES + "\r\n\r\n{\"operations\":[")
                            .getBytes(UTF_8));
        }
        try {
            SMALL_CALLS.forEach(call -> assertThat(sendCall(call, 0)).isEmpty());
            assertThat(sendCall(ApiCall.ofBatch("put", "small", 500, _ -> Map.of("text", "word ".repeat(800))), 0))
                    .isEmpty();
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private void runBesideSmallWorkspace(int clientCount, IntConsumer heavyClient) {
        List<Thread> clients = IntStream.range(0, clientCount)
                .mapToObj(index -> Thread.ofPlatform()
                        .uncaughtExceptionHandler((_, failure) -> violations.add(failure.toString()))
                        .start(() -> heavyClient.accept(index)))
                .toList();
        int round = 0;
        do {
            for (ApiCall call : SMALL_CALLS) {
                sendCall(call, round).forEach(problem -> violations.add(call + ": " + problem));
            }
            round++;
        } while (clients.stream().anyMatch(Thread::isAlive) && listErrorLines().isEmpty());
        assertThat(listErrorLines()).isEmpty();
        assertThat(violations).isEmpty();
    }

    private void sendUntilAccepted(ApiCall call) {
        AtomicReference<Set<String>> problems = new AtomicReference<>();
        Polling.waitUntil(Duration.ofMinutes(2), () -> {
            problems.set(sendHeavyCall(call, 0));
            return problems.get().isEmpty() || !violations.isEmpty();
        });
        assertThat(problems.get()).as("problems of %s, sent alone", call).isEmpty();
    }

    private Set<String> sendHeavyCall(ApiCall call, int gatewayIndex) {
        Set<String> problems = sendCall(call, gatewayIndex);
        problems.remove("404 the document does not exist");
        problems.stream()
                .filter(problem -> !problem.startsWith("429"))
                .forEach(problem -> violations.add(call + ": " + problem));
        return problems;
    }

    /** Returns the status and detail of each error in the response, which must be whole. */
    private Set<String> sendCall(ApiCall call, int gatewayIndex) {
        HttpRequest request = HttpRequest.newBuilder(
                        URI.create(clusterFile.gateways().get(gatewayIndex % 3) + call.path()))
                .header("authorization", authorization)
                .method(
                        call.method(),
                        HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(call.body())))
                .build();
        if (call.body().length > 0 && gatewayIndex % 4 != 3) {
            request = HttpRequest.newBuilder(request, (_, _) -> true)
                    .method(
                            call.method(),
                            HttpRequest.BodyPublishers.fromPublisher(
                                    request.bodyPublisher().orElseThrow(), call.body().length))
                    .build();
        }
        Set<String> problems = new TreeSet<>();
        try (JsonParser parser = Json.MAPPER.createParser(
                http.send(request, HttpResponse.BodyHandlers.ofInputStream()).body())) {
            int status = 0;
            long lagMillis = 0;
            while (parser.nextValue() != null) {
                switch (String.valueOf(parser.currentName())) {
                    case "status" -> status = parser.getIntValue();
                    case "detail" ->
                        problems.add(status + " " + parser.getText().replaceAll("\\d+", "N"));
                    case "lag_ms" -> lagMillis = parser.getLongValue();
                    case "partial" -> {
                        if (parser.getBooleanValue()) {
                            problems.add(lagMillis > 0 ? "partial with lag" : "partial");
                        }
                    }
                    default -> {}
                }
            }
        } catch (IOException | InterruptedException e) {
            problems.add(e.toString());
        }
        return problems;
    }

    private List<String> listErrorLines() {
        List<String> errors = new ArrayList<>();
        for (ClusterFile.Node node : clusterFile.nodes()) {
            if (!cluster.isRunning(node.name())) {
                errors.add(node.name() + " has exited");
            }
            try (Stream<String> lines = Files.lines(cluster.getLogFile(node.name()))) {
                lines.filter(line -> line.contains("ERROR") || line.contains("MemoryError"))
                        .limit(3)
                        .forEach(errors::add);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return errors;
    }
}
