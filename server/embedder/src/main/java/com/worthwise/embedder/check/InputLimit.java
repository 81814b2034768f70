package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.Futures;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The size, in one {@link Unit}, beyond which a server ignores its input. Thread-safe.
 *
 * <p>The server reads past a size if two inputs that share a start of that size, and end differently, get different
 * vectors. Only sizes near those of real inputs are tried, because a very long input can crash a server.
 */
final class InputLimit {
    private static final Logger LOGGER = LoggerFactory.getLogger(InputLimit.class);
    private static final int UNLIMITED = Integer.MAX_VALUE;

    /** A server that seems to read fewer words than this returns one vector for everything, and does not truncate. */
    private static final int MIN_WORD_COUNT = 16;

    private static final long VALIDITY_MILLIS = 600_000;
    private static final long FIRST_BACKOFF_MILLIS = 5000;
    private static final long MAX_BACKOFF_MILLIS = 86_400_000;

    /** At this backoff the server counts as refusing the measurement, so that its chunks are not retried forever. */
    private static final long REFUSAL_BACKOFF_MILLIS = 600_000;

    /** Cosine distances up to this, plus a multiple of that between two vectors of one input, are numeric noise. */
    private static final double MIN_DISTANCE = 1e-5;

    private static final int NOISE_FACTOR = 2;
    private static final List<String> FIRST_ENDING = List.of("river", "snow", "horse");
    private static final List<String> SECOND_ENDING = List.of("tax", "court", "price");

    /** Servers cut an input by tokens or by characters. The filler word is one token in common vocabularies. */
    enum Unit {
        TOKENS("a ", 1),
        BYTES("information ", 12);

        private final String fillerWord;
        private final int wordSize;

        Unit(String fillerWord, int wordSize) {
            this.fillerWord = fillerWord;
            this.wordSize = wordSize;
        }

        int measureText(ByteString text) {
            return this == TOKENS ? TokenEstimator.estimateTokenCount(text) : text.size();
        }
    }

    private final Unit unit;
    private final CheckRequests requests;
    private volatile int limit = UNLIMITED;

    /** The size up to which {@link #limit} is known to be right. */
    private int measuredSize;

    private long expiryMillis = Long.MAX_VALUE;
    private long retryMillis = Long.MIN_VALUE;
    private volatile long backoffMillis;
    private CompletableFuture<?> measurement = CompletableFuture.completedFuture(true);

    InputLimit(Unit unit, CheckRequests requests) {
        this.unit = unit;
        this.requests = requests;
        measuredSize = 2 * MIN_WORD_COUNT * unit.wordSize;
    }

    boolean isExceededBy(ByteString text) {
        int current = limit;
        return text.size() > current && unit.measureText(text) > current;
    }

    /** Also returns true if {@code text} is longer than the measured size, because a recent measurement has failed. */
    boolean mayBeExceededBy(ByteString text) {
        return (backoffMillis > 0 && awaitsMeasurement(text)) || isExceededBy(text);
    }

    private synchronized boolean awaitsMeasurement(ByteString text) {
        return backoffMillis < REFUSAL_BACKOFF_MILLIS && limit == UNLIMITED && unit.measureText(text) > measuredSize;
    }

    /** Completes once {@link #isExceededBy} is right for {@code texts}, or the measurement has failed. Never fails. */
    synchronized CompletableFuture<?> measureFor(List<ByteString> texts) {
        int size = measuredSize;
        for (ByteString text : texts) {
            // No text has more tokens than bytes.
            size = text.size() > size ? Math.max(size, unit.measureText(text)) : size;
        }
        long nowMillis = requests.clock().getMonotonicMillis();
        boolean unmeasured = (size > measuredSize && limit == UNLIMITED) || nowMillis >= expiryMillis;
        if (measurement.isDone() && nowMillis >= retryMillis && unmeasured) {
            int wordCount = 2 * Integer.highestOneBit(Math.ceilDiv(size, unit.wordSize) - 1);
            measurement = findLimit(wordCount)
                    .handleAsync(
                            (found, failure) -> {
                                recordResult(wordCount, found, failure);
                                return true;
                            },
                            requests.timer());
        }
        // After a failed measurement the texts do not wait, because the next one may take a whole timeout too.
        return unmeasured && backoffMillis == 0
                ? measurement.thenComposeAsync(_ -> measureFor(texts), requests.timer())
                : CompletableFuture.completedFuture(true);
    }

    private synchronized void recordResult(int wordCount, @Nullable Integer found, @Nullable Throwable failure) {
        long nowMillis = requests.clock().getMonotonicMillis();
        if (failure != null && !CheckRequests.isSizeRefusal(failure)) {
            backoffMillis = Math.clamp(2 * backoffMillis, FIRST_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
            retryMillis = nowMillis + backoffMillis;
            LOGGER.info(
                    "the embedder's input limit will be measured later: wordCount={} {}",
                    wordCount,
                    Futures.unwrapFailure(failure).getMessage());
            return;
        }
        // A server that refuses a long input does not truncate it.
        int newLimit = Objects.requireNonNullElse(found, UNLIMITED);
        if (newLimit != limit && newLimit != UNLIMITED) {
            LOGGER.warn(
                    "the embedder truncates inputs after about {} {}, so longer chunks are embedded in parts",
                    newLimit,
                    unit.name().toLowerCase(Locale.ROOT));
        }
        limit = newLimit;
        measuredSize = wordCount * unit.wordSize;
        expiryMillis = nowMillis + VALIDITY_MILLIS;
        backoffMillis = 0;
    }

    private CompletableFuture<Integer> findLimit(int wordCount) {
        return readsPast(wordCount)
                .thenCompose(
                        complete -> complete ? CompletableFuture.completedFuture(false) : readsPast(MIN_WORD_COUNT))
                .thenCompose(truncates -> truncates
                        ? bisectLimit(MIN_WORD_COUNT, wordCount)
                        : CompletableFuture.completedFuture(UNLIMITED));
    }

    /** The server reads past {@code low} words, and not past {@code high}. The result is at most 1/16 too low. */
    private CompletableFuture<Integer> bisectLimit(int low, int high) {
        if (high - low <= high / 16) {
            return CompletableFuture.completedFuture(low * unit.wordSize);
        }
        int middle = (low + high) / 2;
        return readsPast(middle).thenCompose(reads -> reads ? bisectLimit(middle, high) : bisectLimit(low, middle));
    }

    private CompletableFuture<Boolean> readsPast(int wordCount) {
        return Futures.collectResults(Stream.of(FIRST_ENDING, FIRST_ENDING, SECOND_ENDING)
                        .map(ending -> requests.embedInput(createInput(wordCount, ending))
                                .thenApply(response -> response.vectors().getFirst()))
                        .toList())
                .thenApply(vectors -> computeDistance(vectors.get(0), vectors.get(2))
                        > MIN_DISTANCE + NOISE_FACTOR * computeDistance(vectors.get(0), vectors.get(1)));
    }

    /** The ending grows with {@code wordCount}, so that its share of the vector stays above the noise. */
    private ByteString createInput(int wordCount, List<String> ending) {
        String words = IntStream.range(0, wordCount / 4)
                .mapToObj(index -> ending.get(index % ending.size()))
                .collect(Collectors.joining(" "));
        return requests.client().addPrefix(ByteString.copyFromUtf8(unit.fillerWord.repeat(wordCount) + words));
    }

    /** Returns 1 minus the cosine of two unit vectors, without the rounding error of their inner product. */
    static double computeDistance(float[] first, float[] second) {
        double sum = 0;
        for (int index = 0; index < first.length; index++) {
            double difference = first[index] - second[index];
            sum += difference * difference;
        }
        return sum / 2;
    }
}
