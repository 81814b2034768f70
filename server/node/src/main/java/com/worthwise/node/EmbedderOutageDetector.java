package com.worthwise.node;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Collection;

/** Detects that the calls for documents keep failing, even if timeouts or backoffs keep the failures far apart. */
final class EmbedderOutageDetector {
    /** One failed call can be a connection that the embedder closed while it was idle. */
    static final int MIN_FAILURE_COUNT = 2;

    private static final long MIN_OUTAGE_MILLIS = 10_000;
    private static final Duration EXPECTED_BACKOFF = Duration.ofMinutes(1);

    private final Collection<Counter> inputs;
    private final Collection<Counter> failures;
    private final Collection<Counter> inputFailures;
    private final Collection<Gauge> retryDelays;
    private final Collection<Gauge> pendingChunks;
    private final long callTimeoutMillis;

    private double inputCount;
    private double failureCount;
    private double inputFailureCount;
    private double failureCountAtSuccess;
    private long healthyMillis;
    private long failureMillis;
    private boolean inputFailedLast;

    EmbedderOutageDetector(MeterRegistry registry, Duration callTimeout) {
        inputs = registry.find("worthwise.embedder.inputs")
                .tag("pool", "documents")
                .counters();
        failures = registry.find("worthwise.embedder.failures")
                .tags("pool", "documents", "kind", "retryable")
                .counters();
        inputFailures = registry.find("worthwise.embedder.failures")
                .tags("pool", "documents", "kind", "input")
                .counters();
        retryDelays = registry.find("worthwise.embedder.retry.delay")
                .tag("pool", "documents")
                .gauges();
        pendingChunks = registry.find("worthwise.vector.chunks.pending").gauges();
        callTimeoutMillis = callTimeout.toMillis();
    }

    static double sumCounters(Collection<Counter> counters) {
        return counters.stream().mapToDouble(Counter::count).sum();
    }

    private static double sumGauges(Collection<Gauge> gauges) {
        return gauges.stream().mapToDouble(Gauge::value).sum();
    }

    /** Call it periodically. */
    boolean detectOutage(long nowMillis) {
        double previousInputCount = inputCount;
        double previousFailureCount = failureCount;
        double previousInputFailureCount = inputFailureCount;
        failureCount = sumCounters(failures);
        inputFailureCount = sumCounters(inputFailures);
        inputCount = sumCounters(inputs);
        long retryDelayMillis = Math.round(1e3 * sumGauges(retryDelays));
        if (failureCount > previousFailureCount) {
            inputFailedLast = false;
        } else if (inputFailureCount > previousInputFailureCount) {
            inputFailedLast = true;
        }
        // The failed retry of a rejected chunk leaves a retry delay for which no chunk waits.
        boolean delayIgnored = inputFailedLast && sumGauges(pendingChunks) == 0;
        // No second call can fail before the requested delay has passed.
        boolean throttled = retryDelayMillis >= MIN_OUTAGE_MILLIS && !delayIgnored;
        if (inputCount > previousInputCount || (failureCount == failureCountAtSuccess && !throttled)) {
            failureCountAtSuccess = failureCount;
            healthyMillis = nowMillis;
        }
        // Statuses 424 and 500 count as input failures, also with a Retry-After.
        if (failureCount > previousFailureCount || (throttled && inputFailureCount > previousInputFailureCount)) {
            failureMillis = nowMillis;
        }
        // Without a further failure in this time, the node is taken to have no chunk left to embed.
        long maxFailureIntervalMillis = callTimeoutMillis + Math.max(EXPECTED_BACKOFF.toMillis(), retryDelayMillis);
        return (throttled || failureCount - failureCountAtSuccess >= MIN_FAILURE_COUNT)
                && nowMillis - healthyMillis >= MIN_OUTAGE_MILLIS
                && nowMillis - failureMillis <= maxFailureIntervalMillis;
    }
}
