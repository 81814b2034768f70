package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.timing.HedgePolicy;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The latencies of one kind of read, over all nodes and for each. Thread-safe.
 *
 * <p>A node that is over 1.5 times as slow as the other replica hands it a share of its workspaces, which grows with the
 * ratio. The share is selected by hash, so that the other replica has to cache those workspaces only.
 */
final class ReadLatencies {
    private static final double SAMPLE_WEIGHT = 1.0 / 32;
    private static final double TOLERATED_RATIO = 1.5;

    /** The remaining reads show when the node has recovered. */
    private static final double MAX_DIVERTED_SHARE = 0.97;

    /** Without samples, the average of a node returns to the usual latency during this time. */
    private static final long EXPIRY_MILLIS = 20_000;

    private final Clock clock;
    private final HedgePolicy hedgePolicy;
    private final long minDelayMillis;
    private final long maxDelayMillis;
    private final Map<String, Average> averagesByAddress = new ConcurrentHashMap<>();

    private record Average(double latencyMillis, long updateMillis) {}

    ReadLatencies(Clock clock, Duration minHedgeDelay, Duration maxHedgeDelay) {
        this.clock = clock;
        hedgePolicy = new HedgePolicy(minHedgeDelay, maxHedgeDelay);
        minDelayMillis = minHedgeDelay.toMillis();
        maxDelayMillis = maxHedgeDelay.toMillis();
    }

    long getHedgeDelayMillis() {
        return hedgePolicy.getDelayMillis();
    }

    /** Returns true if the mean latency at {@code address} exceeds the hedge delay. */
    boolean isSlow(String address) {
        return getLatencyMillis(address, clock.getMonotonicMillis()) > (double) getHedgeDelayMillis();
    }

    /** Returns true if {@code first} has lost three quarters of its reads to {@code second}. */
    boolean isMuchSlower(Replica first, Replica second) {
        return computeDivertedShare(first, second) >= 0.75;
    }

    /** A response that a hedge has {@code overtaken} does not lengthen the hedge delay. */
    void recordResponse(String address, long sentMillis, boolean overtaken) {
        long nowMillis = clock.getMonotonicMillis();
        long latencyMillis = Math.min(maxDelayMillis, nowMillis - sentMillis);
        if (!overtaken) {
            hedgePolicy.recordLatency(latencyMillis);
        }
        // A concurrent update loses one sample.
        double previousMillis = getLatencyMillis(address, nowMillis);
        averagesByAddress.put(
                address,
                new Average(previousMillis + SAMPLE_WEIGHT * ((double) latencyMillis - previousMillis), nowMillis));
    }

    /** Returns true if the reads of the workspace should go to {@code alternative} instead of {@code preferred}. */
    boolean isDiverted(ByteString workspaceKey, Replica preferred, Replica alternative) {
        // Neither shard ranges nor the preferred replica depend on this byte of the workspace's hash.
        return (workspaceKey.byteAt(5) & 0xFF) / 256.0 < computeDivertedShare(preferred, alternative);
    }

    private double computeDivertedShare(Replica preferred, Replica alternative) {
        long nowMillis = clock.getMonotonicMillis();
        double toleratedMillis = Math.max(
                (double) minDelayMillis, TOLERATED_RATIO * getLatencyMillis(alternative.getAddress(), nowMillis));
        double ratio = toleratedMillis / getLatencyMillis(preferred.getAddress(), nowMillis);
        return Math.min(MAX_DIVERTED_SHARE, 1 - ratio * ratio);
    }

    private double getLatencyMillis(String address, long nowMillis) {
        Average average = averagesByAddress.get(address);
        double usualMillis = (double) getHedgeDelayMillis() / 2;
        if (average == null) {
            return usualMillis;
        }
        double expiredShare = Math.min(1, (double) (nowMillis - average.updateMillis()) / EXPIRY_MILLIS);
        return average.latencyMillis() + expiredShare * expiredShare * (usualMillis - average.latencyMillis());
    }
}
