package com.worthwise.embedder.check;

import static com.worthwise.embedder.EmbeddingException.Kind.INPUT_TOO_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.Embedder;
import com.worthwise.simulator.KnownFailure;
import java.time.Duration;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class TruncationCheckingEmbedderTest {
    private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");
    private static final String TABLE = "|1|2|3|\n".repeat(80) + "escalate alerts";
    private static final String PROSE = "The budget covers travel and training. ".repeat(33);

    private final TestServer server = new TestServer();
    private final Embedder embedder =
            new TruncationCheckingEmbedder(server.startNode(ModelCheckingEmbedder::forDocuments));

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05})
    void refusesTheFirstTextBeyondATokenLimit(double noiseNorm) {
        server.noiseNorm = noiseNorm;
        server.truncation = TruncationCheckingEmbedderTest::truncateTo512Tokens;

        assertThat(server.findFailureKind(embedder, TABLE)).isEqualTo(INPUT_TOO_LONG);
        assertThat(embedder.exceedsInputLimit(ByteString.copyFromUtf8(TABLE))).isTrue();
        assertThat(server.findFailureKind(embedder, TABLE.substring(TABLE.length() / 2)))
                .isNull();
        assertThat(server.findFailureKind(embedder, PROSE)).isNull();
    }

    @Test
    @ExpectedToFail(value = "A node only estimates the tokens of a text", withExceptions = KnownFailure.class)
    void refusesATextWithMoreTokensThanEstimated() {
        // Each "zo" is a token of its own.
        server.truncation = text -> truncateTo512Tokens(text.replace("zo", "zo "));

        KnownFailure.runAssertion(() -> assertThat(server.findFailureKind(embedder, "zozo ".repeat(300)))
                .isEqualTo(INPUT_TOO_LONG));
    }

    @Test
    void refusesTheFirstTextBeyondACharacterLimit() {
        server.truncation = text -> text.substring(0, Math.min(text.length(), 1000));

        assertThat(server.findFailureKind(embedder, PROSE.substring(0, 1001))).isEqualTo(INPUT_TOO_LONG);
        assertThat(server.findFailureKind(embedder, PROSE.substring(0, 900))).isNull();
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 0.05})
    void measuresAServerWithoutALimitOnce(double noiseNorm) {
        server.noiseNorm = noiseNorm;
        server.embedText(embedder, PROSE);
        server.requests.clear();
        server.embedText(embedder, PROSE);

        assertThat(server.requests).hasSize(1);
    }

    @Test
    void noticesALimitThatWasLoweredLater() {
        server.embedText(embedder, TABLE);
        server.truncation = TruncationCheckingEmbedderTest::truncateTo512Tokens;
        server.simulation.runFor(Duration.ofMinutes(11));

        assertThat(server.findFailureKind(embedder, TABLE)).isEqualTo(INPUT_TOO_LONG);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 413, 429, 500, 503})
    void embedsAlthoughTheServerRefusesEverySyntheticInput(int status) {
        server.refusal = input -> !input.equals(PROSE);
        server.refusalStatus = status;

        for (int index = 0; index < 20; index++) {
            assertThat(server.findFailureKind(embedder, PROSE)).isNull();
            server.simulation.runFor(Duration.ofSeconds(1));
        }
    }

    @Test
    void reportsAPossibleTruncationUntilTheLimitIsMeasured() {
        server.truncation = TruncationCheckingEmbedderTest::truncateTo512Tokens;
        embedWhileMeasurementsFail();
        assertThat(embedder.mayHaveTruncated(ByteString.copyFromUtf8("short"))).isFalse();

        server.refusal = _ -> false;
        server.simulation.runFor(Duration.ofSeconds(20));
        server.embedText(embedder, TABLE);
        server.simulation.runFor(Duration.ofSeconds(20));

        assertThat(embedder.mayHaveTruncated(ByteString.copyFromUtf8(TABLE))).isTrue();
        assertThat(server.findFailureKind(embedder, TABLE)).isEqualTo(INPUT_TOO_LONG);
    }

    @Test
    void stopsReportingAPossibleTruncationIfEveryMeasurementFails() {
        embedWhileMeasurementsFail();
        for (int minute = 0; minute < 20; minute++) {
            server.simulation.runFor(Duration.ofMinutes(1));
            server.embedText(embedder, TABLE);
        }

        assertThat(embedder.mayHaveTruncated(ByteString.copyFromUtf8(TABLE))).isFalse();
    }

    @Test
    void findsNoLimitIfEveryVectorIsEqual() {
        server.truncation = _ -> "constant";

        assertThat(server.findFailureKind(embedder, PROSE)).isNull();
    }

    private void embedWhileMeasurementsFail() {
        server.refusal = input -> input.contains("river");
        server.refusalStatus = 429;
        server.embedText(embedder, TABLE);
        assertThat(embedder.mayHaveTruncated(ByteString.copyFromUtf8(TABLE))).isTrue();
    }

    private static String truncateTo512Tokens(String text) {
        return text.substring(
                0,
                TOKEN.matcher(text)
                        .results()
                        .skip(512)
                        .findFirst()
                        .map(match -> match.start())
                        .orElse(text.length()));
    }
}
