package com.worthwise.embedder.check;

import static com.worthwise.embedder.EmbeddingException.Kind.MODEL_MISMATCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.ChunkDivision;
import com.worthwise.embedder.EmbedderSettings;
import com.worthwise.embedder.fake.FakeEmbedding;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.simulator.KnownFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ModelCheckingEmbedderTest {
    private static final String TEXT = "quarterly budget";

    private static final String LONG_TEXT =
            IntStream.range(1000, 1200).mapToObj(word -> "w" + word).collect(Collectors.joining(" "));

    private final TestServer server = new TestServer();

    @ParameterizedTest
    @CsvSource({"first,32", "second,32", "first,1"})
    void refusesTheFirstVectorOfAnotherModelAndResumes(String newName, String maxBatchInputs) {
        server.settings = server.settings.with(EmbedderSettings.MAX_BATCH_INPUTS, maxBatchInputs);
        ModelCheckingEmbedder embedder = recordModel();
        server.modelName = newName;
        server.rotation = () -> 1;

        assertThat(server.findFailureKind(embedder, TEXT)).isEqualTo(MODEL_MISMATCH);
        assertThat(embedder.findMismatch()).contains("servedModel=\"" + newName + "\" recordedModel=\"first\"");

        server.rotation = () -> 0;
        server.simulation.runFor(Duration.ofSeconds(2));
        assertThat(server.findFailureKind(embedder, TEXT)).isNull();
    }

    @Test
    void separateCheckUnderAnotherNameReleasesNoVector() {
        server.settings = server.settings.with(EmbedderSettings.MAX_BATCH_INPUTS, "1");
        ModelCheckingEmbedder embedder = recordModel();
        server.rotation = () -> {
            boolean wrongBackend = server.requests.getLast().contains(TEXT);
            server.modelName = wrongBackend ? "second" : "first";
            return wrongBackend ? 1 : 0;
        };

        assertThat(server.findFailureKind(embedder, TEXT)).isNotNull();
    }

    /** The server fails {@code failureCount} requests in a row. The wrong model then answers every request that has the text. */
    @ParameterizedTest
    @CsvSource({"429,1", "429,2", "503,1", "503,7", "500,1", "500,2", "500,7"})
    void failureBeforeTheFirstResponseOfAnotherModelReleasesNoVector(int status, int failureCount) {
        ModelCheckingEmbedder embedder = recordModel();
        server.embedText(embedder, TEXT);
        server.requests.clear();
        server.refusalStatus = status;
        server.refusal = _ -> server.requests.size() <= failureCount;
        routeTextToAnotherModel();

        for (int index = 0; index <= failureCount; index++) {
            assertThat(server.findFailureKind(embedder, TEXT)).isNotNull();
        }
        assertThat(embedder.findMismatch()).isNotNull();
    }

    @Test
    void callDuringAnOutageSendsAtMostTwoRequests() {
        ModelCheckingEmbedder embedder = recordModel();
        server.embedText(embedder, TEXT);
        server.throttledShare = 1;

        for (int index = 0; index < 4; index++) {
            server.requests.clear();
            assertThat(server.findFailureKind(embedder, TEXT)).isNotNull();
            assertThat(server.requests).hasSizeLessThanOrEqualTo(2);
        }
    }

    @Test
    void embedsAfterTheServerHasBegunToRefuseSeveralInputs() {
        ModelCheckingEmbedder embedder = recordModel();
        server.embedText(embedder, TEXT);
        server.refusal = _ -> server.requests.getLast().size() > 1;

        for (int index = 0; index < 3; index++) {
            assertThat(server.findFailureKind(embedder, TEXT)).isNull();
        }
    }

    /** The balancer has both models from the node's start, or gains the second one after 100 calls. */
    @ParameterizedTest
    @CsvSource({
        "false,2,0,0",
        "false,4,0,0",
        "true,2,0,0",
        "true,4,0,0",
        "false,2,100,3",
        "true,2,100,8",
        "true,4,100,8"
    })
    void serverWithOneInputPerRequestStopsWhileItsLoadBalancerHasBothModels(
            boolean roundRobin, int serverCount, int earlierCallCount, int maxWrongCount) {
        server.settings = server.settings.with(EmbedderSettings.MAX_BATCH_INPUTS, "1");
        recordModel();
        ModelCheckingEmbedder embedder = server.startNode(ModelCheckingEmbedder::forDocuments);
        IntStream.range(0, earlierCallCount).forEach(_ -> server.embedText(embedder, TEXT));
        server.requests.clear();
        RandomGenerator random = new SplittableRandom(1);
        server.rotation =
                () -> (roundRobin ? server.requests.size() % serverCount : random.nextInt(serverCount)) == 1 ? 1 : 0;
        List<float[]> vectors = new ArrayList<>();

        for (int index = 0; index < 200; index++) {
            embedder.embedTexts(List.of(ByteString.copyFromUtf8(TEXT))).thenAccept(vectors::addAll);
            server.simulation.runFor(Duration.ofMillis(300));
        }

        assertThat(vectors)
                .filteredOn(vector -> InputLimit.computeDistance(vector, computeVector(TEXT)) > 1e-6)
                .hasSizeLessThanOrEqualTo(maxWrongCount);
        server.rotation = () -> 0;
        server.simulation.runFor(Duration.ofSeconds(2));
        assertThat(server.findFailureKind(embedder, TEXT)).isNull();
    }

    @Test
    @ExpectedToFail(value = "A separate check can reach another server", withExceptions = KnownFailure.class)
    void serverWithOneInputPerRequestReleasesNoVectorOfAnotherModel() {
        server.settings = server.settings.with(EmbedderSettings.MAX_BATCH_INPUTS, "1");
        ModelCheckingEmbedder embedder = recordModel();
        routeTextToAnotherModel();

        KnownFailure.runAssertion(
                () -> assertThat(server.findFailureKind(embedder, TEXT)).isNotNull());
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.3})
    void returnsNoWrongVectorFromALoadBalancerWithBothModels(double throttledShare) {
        ModelCheckingEmbedder embedder = recordModel();
        server.throttledShare = throttledShare;
        RandomGenerator random = new SplittableRandom(1);
        server.rotation = () -> random.nextInt(2);
        List<float[]> vectors = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            embedder.embedTexts(List.of(ByteString.copyFromUtf8(TEXT))).thenAccept(vectors::addAll);
            server.simulation.runFor(Duration.ofMillis(index % 4 == 0 ? 1000 : 0));
        }

        assertThat(vectors)
                .hasSizeBetween(10, 150)
                .allSatisfy(vector -> assertThat(vector).containsExactly(computeVector(TEXT), within(1e-6f)));
    }

    @ParameterizedTest
    @CsvSource({"first,0.14", "alias,0.07"})
    void toleratesNumericNoiseAndAnotherName(String newName, double noiseNorm) {
        server.noiseNorm = noiseNorm;
        ModelCheckingEmbedder embedder = recordModel();
        server.modelName = newName;

        for (int index = 0; index < 100; index++) {
            assertThat(server.findFailureKind(embedder, TEXT)).isNull();
        }
    }

    @Test
    void refusesTheFirstQueryVectorOfAnotherModelUnderTheSameName() {
        recordModel();
        ModelCheckingEmbedder queries = server.startNode(ModelCheckingEmbedder::forQueries);
        server.embedText(queries, TEXT);
        server.rotation = () -> 1;

        assertThat(server.findFailureKind(queries, TEXT)).isEqualTo(MODEL_MISMATCH);
    }

    @Test
    void checksQueriesAfterTheIntervalOrUnderAnotherName() {
        server.settings = server.settings.with(EmbedderSettings.QUERY_CHECK_INTERVAL, "250ms");
        recordModel();
        ModelCheckingEmbedder queries = server.startNode(ModelCheckingEmbedder::forQueries);
        server.requests.clear();
        server.embedText(queries, TEXT);
        server.embedText(queries, TEXT);
        server.simulation.runFor(Duration.ofMillis(250));
        server.embedText(queries, TEXT);
        assertThat(server.requests).extracting(List::size).containsExactly(2, 1, 2);

        server.modelName = "second";
        server.rotation = () -> 1;
        assertThat(server.findFailureKind(queries, TEXT)).isEqualTo(MODEL_MISMATCH);
    }

    @Test
    void checksWithoutTheControllerAndRestoresItsLostRecord() {
        recordModel();
        ModelRecord expected = server.controllerRecord;
        server.controllerDown = true;
        server.controllerRecord = null;
        server.rotation = () -> 1;

        assertThat(server.findFailureKind(server.startNode(ModelCheckingEmbedder::forDocuments), TEXT))
                .isEqualTo(MODEL_MISMATCH);
        server.controllerDown = false;
        server.simulation.runFor(Duration.ofMinutes(2));
        assertThat(server.controllerRecord).isEqualTo(expected);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 429, 500, 503})
    void comparesStoredChunksIfTheServerRefusesTheReferenceText(int status) {
        ModelCheckingEmbedder embedder = recordModel();
        addStoredChunk(embedder);
        server.refusal = ModelCheckingEmbedder.REFERENCE_TEXT.toStringUtf8()::equals;
        server.refusalStatus = status;
        server.findFailureKind(embedder, TEXT);

        for (int index = 0; index < 30; index++) {
            assertThat(server.findFailureKind(embedder, TEXT)).isNull();
            server.simulation.runFor(Duration.ofSeconds(1));
        }
        server.rotation = () -> 1;
        assertThat(server.findFailureKind(embedder, TEXT)).isEqualTo(MODEL_MISMATCH);
        server.rotation = () -> 0;
        server.simulation.runFor(Duration.ofSeconds(2));
        assertThat(server.findFailureKind(embedder, TEXT)).isNull();
    }

    @Test
    void comparesNamesIfNoVectorCanBeCompared() {
        recordModel();
        server.refusal = ModelCheckingEmbedder.REFERENCE_TEXT.toStringUtf8()::equals;
        ModelCheckingEmbedder queries = server.startNode(ModelCheckingEmbedder::forQueries);

        assertThat(server.findFailureKind(queries, TEXT)).isNull();
        server.modelName = "second";
        assertThat(server.findFailureKind(queries, TEXT)).isEqualTo(MODEL_MISMATCH);
        server.modelName = "first";
        assertThat(server.findFailureKind(queries, TEXT)).isNull();
    }

    @Test
    void recordsNoModelThatDiffersFromTheVectorsOfAnEarlierRelease() {
        server.rotation = () -> 1;
        ModelCheckingEmbedder embedder = server.startNode(ModelCheckingEmbedder::forDocuments);
        addStoredChunk(embedder);

        assertThat(server.findFailureKind(embedder, TEXT)).isEqualTo(MODEL_MISMATCH);
        assertThat(embedder.findStoredMismatch()).contains("a stored chunk");
        assertThat(server.controllerRecord).isNull();

        server.rotation = () -> 0;
        server.simulation.runFor(Duration.ofSeconds(3));
        assertThat(embedder.findMismatch()).isNull();
        assertThat(server.controllerRecord).isNotNull();
    }

    @Test
    void acceptsTheModelOfAnEarlierReleaseAfterANodeWithoutVectorsSawAnother() {
        server.rotation = () -> 1;
        ModelCheckingEmbedder embedder = server.startNode(ModelCheckingEmbedder::forDocuments);
        embedder.setSampleSource(new StoredSample.Source() {
            @Override
            public CompletableFuture<List<StoredSample>> readSamples() {
                return CompletableFuture.completedFuture(List.of());
            }

            @Override
            public CompletableFuture<List<StoredSample>> readClusterSamples() {
                return CompletableFuture.completedFuture(List.of(createSample()));
            }
        });

        assertThat(server.findFailureKind(embedder, TEXT)).isEqualTo(MODEL_MISMATCH);
        server.simulation.runFor(Duration.ofSeconds(10));
        assertThat(embedder.findMismatch()).contains("a stored chunk");
        assertThat(server.controllerRecord).isNull();

        server.rotation = () -> 0;
        server.simulation.runFor(Duration.ofSeconds(3));
        assertThat(server.findFailureKind(embedder, TEXT)).isNull();
    }

    @Test
    void recordsNoReferenceVectorFromBeforeTheReturnOfTheRightModel() {
        server.rotation = () -> server.requests.contains(List.of("stored chunk")) ? 0 : 1;
        ModelCheckingEmbedder embedder = server.startNode(ModelCheckingEmbedder::forDocuments);
        addStoredChunk(embedder);

        assertThat(server.findFailureKind(embedder, TEXT)).isNotNull();
        server.simulation.runFor(Duration.ofSeconds(3));
        assertThat(server.findFailureKind(embedder, TEXT)).isNull();
    }

    @Test
    void embedsAStoredChunkAgainEachHour() {
        addStoredChunk(recordModel());
        server.simulation.runFor(Duration.ofMinutes(150));

        assertThat(server.requests).filteredOn(List.of("stored chunk")::equals).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void comparesAChunkThatTheServerRefusesByItsParts(int rotation) {
        float[] stored = new float[TestServer.DIMENSIONS];
        for (ByteString half : ChunkDivision.dividePart(ByteString.copyFromUtf8(LONG_TEXT))) {
            ChunkDivision.addPartVector(stored, half, computeVector(half.toStringUtf8()));
        }
        server.refusal = input -> input.length() > 700;
        server.rotation = () -> rotation;
        ModelCheckingEmbedder embedder = server.startNode(ModelCheckingEmbedder::forDocuments);
        embedder.setSampleSource(() -> CompletableFuture.completedFuture(List.of(createSample(LONG_TEXT, stored))));

        assertThat(server.findFailureKind(embedder, TEXT)).isEqualTo(rotation == 0 ? null : MODEL_MISMATCH);
    }

    /** In the second case, a proxy answers the reference text from its cache. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void chunkThatWasTruncatedAtAFormerLimitShowsOnlyAnUnrelatedModel(int rotation) {
        ModelCheckingEmbedder embedder = recordModel();
        StoredSample sample = createSample(LONG_TEXT, computeVector(LONG_TEXT.substring(0, 500)));
        embedder.setSampleSource(() -> CompletableFuture.completedFuture(List.of(sample)));
        server.rotation = () -> server.requests.getLast().getLast().contains("ferries") ? 0 : rotation;

        server.simulation.runFor(Duration.ofMinutes(61));

        assertThat(server.requests).contains(List.of(LONG_TEXT));
        assertThat(embedder.findMismatch() != null).isEqualTo(rotation != 0);
    }

    @Test
    void sendsNothingForAClusterWithoutVectors() {
        server.startNode(ModelCheckingEmbedder::forDocuments);
        server.simulation.runFor(Duration.ofMinutes(2));

        assertThat(server.requests).isEmpty();
    }

    private ModelCheckingEmbedder recordModel() {
        ModelCheckingEmbedder embedder = server.startNode(ModelCheckingEmbedder::forDocuments);
        server.embedText(embedder, TEXT);
        return embedder;
    }

    private void routeTextToAnotherModel() {
        server.rotation = () -> server.requests.getLast().contains(TEXT) ? 1 : 0;
    }

    private static void addStoredChunk(ModelCheckingEmbedder embedder) {
        embedder.setSampleSource(() -> CompletableFuture.completedFuture(List.of(createSample())));
    }

    private static StoredSample createSample() {
        return createSample("stored chunk", computeVector("stored chunk"));
    }

    private static StoredSample createSample(String text, float[] stored) {
        return new StoredSample(
                ByteString.copyFromUtf8(text),
                vector -> computeProduct(stored, vector)
                        / Math.sqrt(computeProduct(stored, stored) * computeProduct(vector, vector)));
    }

    private static double computeProduct(float[] first, float[] second) {
        return IntStream.range(0, first.length)
                .mapToDouble(index -> first[index] * second[index])
                .sum();
    }

    private static float[] computeVector(String text) {
        return FakeEmbedding.embedText(text, TestServer.DIMENSIONS);
    }
}
