package com.worthwise.embedder.check;

import com.google.protobuf.ByteString;
import com.worthwise.embedder.EmbeddingException;
import com.worthwise.embedder.EmbeddingResponse;
import com.worthwise.embedder.OpenAiEmbedder;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** Embeds the input of a check in a request of its own, and repeats it after a failure that may be transient. */
record CheckRequests(OpenAiEmbedder client, EventLoop timer, Clock clock) {
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(50);

    /** No attempt starts later than this after the first, so a request that timed out is not repeated. */
    private static final long RETRY_PERIOD_MILLIS = 5000;

    CompletableFuture<EmbeddingResponse> embedInput(ByteString input) {
        return embedInput(input, 1, clock.getMonotonicMillis() + RETRY_PERIOD_MILLIS);
    }

    /** Returns true if the server has refused an input for its size. */
    static boolean isSizeRefusal(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof EmbeddingException exception && exception.namesLength();
    }

    /** Returns true if the server may accept another input. */
    static boolean isInputRefusal(Throwable failure) {
        return Futures.unwrapFailure(failure) instanceof EmbeddingException exception
                && exception.getKind().dependsOnInput();
    }

    private CompletableFuture<EmbeddingResponse> embedInput(ByteString input, int attempt, long deadlineMillis) {
        return client.embedInputs(List.of(), List.of(input)).exceptionallyCompose(failure -> {
            Duration backoff = FIRST_RETRY_DELAY.multipliedBy(attempt);
            Duration delay = failure instanceof EmbeddingException exception
                    ? Objects.requireNonNullElse(exception.getRetryDelay(), backoff)
                    : backoff;
            if (attempt == MAX_ATTEMPT_COUNT
                    || isSizeRefusal(failure)
                    || clock.getMonotonicMillis() + delay.toMillis() >= deadlineMillis) {
                return CompletableFuture.failedFuture(failure);
            }
            return Futures.createDelay(timer, delay).thenCompose(_ -> embedInput(input, attempt + 1, deadlineMillis));
        });
    }
}
