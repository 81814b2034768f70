package com.worthwise.embedder;

import com.worthwise.embedder.EmbeddingException.Kind;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The meters of one embedder client, tagged with its pool: {@code documents} or {@code queries}. */
final class EmbedderMetrics {
    private final Counter inputs;
    private final Counter checkInputs;
    private final Timer requests;
    private final List<Counter> failuresByKind;
    private volatile Duration retryDelay = Duration.ZERO;

    EmbedderMetrics(MeterRegistry registry, String pool) {
        inputs = Counter.builder("worthwise.embedder.inputs")
                .description("Texts embedded")
                .tag("pool", pool)
                .register(registry);
        checkInputs = Counter.builder("worthwise.embedder.check.inputs")
                .description("Texts sent to check the model and its input limit")
                .tag("pool", pool)
                .register(registry);
        requests = Timer.builder("worthwise.embedder.requests")
                .description("Latency of successful embedder requests")
                .tag("pool", pool)
                .register(registry);
        failuresByKind = Arrays.stream(Kind.values())
                .map(kind -> Counter.builder("worthwise.embedder.failures")
                        .description("Failed embedder requests")
                        .tags("pool", pool, "kind", kind.name().toLowerCase(Locale.ROOT))
                        .register(registry))
                .toList();
        Gauge.builder("worthwise.embedder.retry.delay", () -> retryDelay.toMillis() / 1e3)
                .description("The Retry-After of the latest embedder response, or 0")
                .baseUnit("seconds")
                .tag("pool", pool)
                .register(registry);
    }

    void recordSuccess(int inputCount, long latencyNanos) {
        retryDelay = Duration.ZERO;
        inputs.increment(inputCount);
        requests.record(latencyNanos, TimeUnit.NANOSECONDS);
    }

    void recordCheckInputs(int inputCount) {
        checkInputs.increment(inputCount);
    }

    void recordFailure(EmbeddingException failure) {
        retryDelay = Objects.requireNonNullElse(failure.getRetryDelay(), Duration.ZERO);
        failuresByKind.get(failure.getKind().ordinal()).increment();
    }
}
