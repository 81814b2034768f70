package com.worthwise.embedder.fake;

import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * The behavior of one pool of the fake embedder, as {@code PUT /config} sets it. Each rate is the probability that a
 * request has that fault.
 *
 * @param maxInputsPerSecond null for no limit; 0 stalls the pool
 * @param errorRate status 500
 * @param throttleRate status 429 with {@code Retry-After}
 * @param stallRate no response for a minute
 * @param shortBatchRate the last vector is missing
 * @param shuffleRate the vectors are in random order, each with its correct index
 * @param wrongDimensionsRate the vectors have one value too many
 * @param nanRate the last vector contains NaN
 * @param failingText if not null, every request with an input that contains it gets status 500
 */
record PoolConfig(
        @JsonProperty("latency_ms") double latencyMillis,
        @JsonProperty("max_inputs_per_second") @Nullable Double maxInputsPerSecond,
        @JsonProperty("error_rate") double errorRate,
        @JsonProperty("throttle_rate") double throttleRate,
        @JsonProperty("stall_rate") double stallRate,
        @JsonProperty("short_batch_rate") double shortBatchRate,
        @JsonProperty("shuffle_rate") double shuffleRate,
        @JsonProperty("wrong_dimensions_rate") double wrongDimensionsRate,
        @JsonProperty("nan_rate") double nanRate,
        @JsonProperty("failing_text") @Nullable String failingText) {
    private static final double MAX_LATENCY_MILLIS = 86_400_000;

    PoolConfig {
        requireRange("latency_ms", latencyMillis, MAX_LATENCY_MILLIS);
        requireRange("max_inputs_per_second", maxInputsPerSecond == null ? 0 : maxInputsPerSecond, Double.MAX_VALUE);
        requireRange("error_rate", errorRate, 1);
        requireRange("throttle_rate", throttleRate, 1);
        requireRange("stall_rate", stallRate, 1);
        requireRange("short_batch_rate", shortBatchRate, 1);
        requireRange("shuffle_rate", shuffleRate, 1);
        requireRange("wrong_dimensions_rate", wrongDimensionsRate, 1);
        requireRange("nan_rate", nanRate, 1);
    }

    static PoolConfig withLatency(double latencyMillis) {
        return new PoolConfig(latencyMillis, null, 0, 0, 0, 0, 0, 0, 0, null);
    }

    private static void requireRange(String name, double value, double max) {
        if (!(value >= 0 && value <= max)) {
            throw new IllegalArgumentException(name + "=" + value + " is outside 0.." + max);
        }
    }
}
