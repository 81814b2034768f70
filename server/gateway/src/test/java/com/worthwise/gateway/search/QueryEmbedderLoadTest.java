package com.worthwise.gateway.search;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.RequestTrace;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.http.HttpResponse;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.KnownFailure;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The embedder serves its inputs in arrival order, and adds a constant latency. All times are virtual. */
class QueryEmbedderLoadTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode gateway = simulation.startNode(
            "gateway:1",
            Settings.DEFAULTS
                    .with(EmbedderSettings.DOCUMENT_URL, "http://embedder:1/v1/embeddings")
                    .with(EmbedderSettings.DIMENSIONS, "1"));
    private final QueryEmbedder embedder = new QueryEmbedder(
            gateway,
            OpenAiEmbedder.forQueries(gateway, EmbedderNames.DEFAULT),
            Duration.ofMillis(10),
            new CheckTimer(gateway, Duration.ofMillis(100)));
    private final List<Integer> busyStatuses = new ArrayList<>();
    private final List<Integer> otherStatuses = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private int latencyMillis = 5;
    private int tokenCount = Integer.MAX_VALUE;
    private int retryAfterSeconds = 2;
    private int jitterMillis;
    private int millisPerInput;
    private int millisPerKilobyte;
    private long queueEndMillis = Long.MIN_VALUE;

    @ParameterizedTest
    @CsvSource({
        "400, 50, 20, 0",
        "400, 100, 20, 0",
        "300, 150, 20, 0",
        "700, 30, 20, 0",
        "100, 1000, 20, 0",
        "1400, 500, 20, 0",
        "300, 100, 8000, 0",
        "300, 300, 20, 50",
        "800, 300, 20, 10"
    })
    void burstAtAnUnsaturatedEmbedderIsServed(int newLatencyMillis, int burstSize, int sizeBytes, int otherRate) {
        startEmbedder();
        latencyMillis = newLatencyMillis;
        sendOtherQueries(otherRate, 12);
        for (int round = 0; round < 3; round++) {
            for (int index = 0; index < burstSize; index++) {
                sendQuery("busy", sizeBytes, busyStatuses);
            }
            sendOtherQueries(otherRate, 2);
        }

        assertThat(busyStatuses).hasSize(3 * burstSize).containsOnly(200);
    }

    @ParameterizedTest
    @CsvSource({"200, 400, 0", "200, 400, 10", "200, 400, 50", "100, 600, 20", "50, 300, 100", "300, 700, 50"})
    void burstAtAnEmbedderWithJitterIsServed(int minLatencyMillis, int newJitterMillis, int otherRate) {
        latencyMillis = minLatencyMillis;
        jitterMillis = newJitterMillis;
        startEmbedder();
        for (int round = 0; round < 20; round++) {
            for (int index = 0; index < 150; index++) {
                sendQuery("busy", 20, busyStatuses);
            }
            sendOtherQueries(otherRate, 3);
        }

        assertThat(busyStatuses)
                .hasSize(20 * 150)
                .filteredOn(status -> status != 200)
                .hasSize(0);
    }

    @ParameterizedTest
    @CsvSource({"5, 20, 8000, 12", "5, 20, 8000, 50", "5, 20, 2000, 50", "165, 0, 20, 12"})
    void floodOfExpensiveQueriesFailsNoQueryOfAnotherWorkspace(
            int inputMillis, int kilobyteMillis, int sizeBytes, int floodRate) {
        startEmbedder();
        millisPerInput = inputMillis;
        millisPerKilobyte = kilobyteMillis;
        for (int index = 0; index < 30 * floodRate; index++) {
            sendQuery("busy", sizeBytes, busyStatuses);
            // The first 10 s include the queries that started before the saturation showed.
            if (index % (floodRate / 2) == 0) {
                sendQuery("other-" + index, 20, index < 10 * floodRate ? new ArrayList<>() : otherStatuses);
            }
            simulation.runFor(Duration.ofSeconds(1).dividedBy(floodRate));
        }
        assertThat(embedder.countThrottledWorkspaces()).isEqualTo(1);
        simulation.runFor(Duration.ofSeconds(4));

        assertThat(embedder.countThrottledWorkspaces()).isZero();
        assertThat(otherStatuses).hasSize(40).containsOnly(200);
        assertThat(busyStatuses)
                .contains(429)
                .filteredOn(status -> status == 200)
                .hasSizeGreaterThan(80);
    }

    /** The 70 s include two ends of the gateway's limit. */
    @ParameterizedTest
    @CsvSource({"1000, 50, 2, 1400", "1000, 50, 60, 1400", "100, 5, 2, 200"})
    void floodAtARateLimitedEmbedderFailsNoQueryOfAnotherWorkspace(
            int windowMillis, int quota, int newRetryAfterSeconds, int minFloodSuccessCount) {
        retryAfterSeconds = newRetryAfterSeconds;
        floodRateLimitedEmbedder(windowMillis, quota);

        assertThat(otherStatuses).hasSize(700).containsOnly(200);
        assertThat(busyStatuses)
                .contains(429)
                .filteredOn(status -> status == 200)
                .hasSizeGreaterThan(minFloodSuccessCount);
        // The first 20 s alone reach the same rate.
        assertThat(busyStatuses.subList(0, 2000))
                .contains(429)
                .filteredOn(status -> status == 200)
                .hasSizeGreaterThan(minFloodSuccessCount * 2 / 7);
    }

    @Test
    void retriesUseNoneOfTheGuaranteedQueriesOfTheirWorkspace() {
        startEmbedder();
        for (int index = 0; index < 500; index++) {
            if (index % 100 == 0) {
                tokenCount = 50;
            }
            sendQuery("busy", 20, busyStatuses);
            if (index % 17 == 0) {
                sendQuery("other", 20, otherStatuses);
            }
            simulation.runFor(Duration.ofMillis(10));
        }
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(otherStatuses).hasSize(30).containsOnly(200);
    }

    @Test
    @ExpectedToFail(
            value = "The first refusal comes when the whole quota is used up",
            withExceptions = KnownFailure.class)
    void floodAtAQuotaForAMinuteFailsNoQueryOfAnotherWorkspace() {
        floodRateLimitedEmbedder(60_000, 3000);

        assertThat(otherStatuses).hasSize(700);
        KnownFailure.runAssertion(() -> assertThat(otherStatuses).containsOnly(200));
    }

    /** For 70 s, one workspace sends 100 queries a second and the others 10. The server accepts {@code quota} in each window. */
    private void floodRateLimitedEmbedder(int windowMillis, int quota) {
        startEmbedder();
        for (int index = 0; index < 7000; index++) {
            if (10 * index % windowMillis == 0) {
                tokenCount = quota;
            }
            sendQuery("busy", 20, busyStatuses);
            if (index % 10 == 0) {
                sendQuery("other-" + index, 20, otherStatuses);
            }
            simulation.runFor(Duration.ofMillis(10));
        }
        tokenCount = quota;
        simulation.runFor(Duration.ofSeconds(3));
    }

    private void startEmbedder() {
        simulation.startNode("embedder:1", Settings.DEFAULTS).setHttpHandler(request -> answerCall(request.body()));
        sendOtherQueries(10, 1);
    }

    private CompletableFuture<HttpResponse> answerCall(byte[] body) {
        long nowMillis = gateway.getMonotonicMillis();
        queueEndMillis = Math.max(queueEndMillis, nowMillis);
        StringJoiner json = new StringJoiner(",", "{\"data\": [", "]}");
        int index = 0;
        try {
            for (JsonNode input : MAPPER.readTree(body).get("input")) {
                queueEndMillis += millisPerInput
                        + (long) millisPerKilobyte * input.asText().length() / 1000;
                json.add("{\"index\": " + index++ + ", \"embedding\": [1]}");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (index > tokenCount) {
            return CompletableFuture.completedFuture(HttpResponse.ofJson(429, new byte[0])
                    .withHeader("retry-after", Integer.toString(retryAfterSeconds)));
        }
        tokenCount -= index;
        CompletableFuture<HttpResponse> response = new CompletableFuture<>();
        simulation.schedule(
                Duration.ofMillis(queueEndMillis - nowMillis + latencyMillis + random.nextInt(jitterMillis + 1)),
                () -> response.complete(HttpResponse.ofJson(200, json.toString().getBytes(StandardCharsets.UTF_8))));
        return response;
    }

    private void sendOtherQueries(int rate, int durationSeconds) {
        if (rate == 0) {
            simulation.runFor(Duration.ofSeconds(durationSeconds));
        }
        for (int index = 0; index < rate * durationSeconds; index++) {
            sendQuery("other-" + index, 20, new ArrayList<>());
            simulation.runFor(Duration.ofSeconds(1).dividedBy(rate));
        }
    }

    private void sendQuery(String workspaceId, int sizeBytes, List<Integer> statuses) {
        embedder.embedQuery(
                        Keys.createWorkspaceKey(workspaceId),
                        ByteString.copyFromUtf8("a".repeat(sizeBytes)),
                        RequestTrace.NONE,
                        gateway.getMonotonicMillis() + 2000)
                .whenComplete((_, failure) -> statuses.add(
                        failure == null
                                ? 200
                                : ApiException.fromFailure(failure).getCode().getStatus()));
    }
}
