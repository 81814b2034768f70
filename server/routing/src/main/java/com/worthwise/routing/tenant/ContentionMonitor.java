package com.worthwise.routing.tenant;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.ContentionReport;
import com.worthwise.protocol.message.LatencyCounts;
import com.worthwise.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Tells the gateways how one node serves the other workspaces, while some are suspected of a flood. Thread-safe.
 *
 * <p>Without suspects it samples the durations of searches. While a gateway polls it, it counts the requests that take
 * clearly longer than those samples. The samples can be missing, or be those of a cold node, so faster searches during the
 * contention lower that threshold.
 */
public final class ContentionMonitor {
    /** The period of the counts in a report, and so the interval at which a gateway polls. */
    public static final Duration PERIOD = Duration.ofMillis(250);

    private static final long SUSPICION_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_SAMPLE_COUNT = 512;
    private static final int MIN_SAMPLE_COUNT = 40;
    private static final int MAX_THRESHOLD_COUNT = 16;
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

    /** A flood is suspected within this time, so that later samples can include its effect. */
    private static final long DETECTION_NANOS = Duration.ofSeconds(2).toNanos();

    private static final long SLOW_MARGIN_NANOS = Duration.ofMillis(2).toNanos();
    private static final long LATE_SEARCH_NANOS = Duration.ofMillis(50).toNanos();
    private static final long LATE_REQUEST_NANOS = Duration.ofMillis(250).toNanos();

    private final Clock clock;

    private final Deque<Sample> samples = new ArrayDeque<>();
    private final Deque<Sample> contendedSamples = new ArrayDeque<>();

    /** Each is derived from {@link #MIN_SAMPLE_COUNT} searches during the contention. */
    private final Deque<Long> recentThresholds = new ArrayDeque<>();

    private final Map<String, Long> expiryNanosBySuspectId = new ConcurrentHashMap<>();

    /** It equals {@code !expiryNanosBySuspectId.isEmpty()}, and is read without the lock. */
    private volatile boolean contended;

    private long initialSlowSearchNanos;
    private long slowSearchNanos;
    private long periodNumber;
    private ContentionReport.Builder currentCounts = ContentionReport.newBuilder();
    private ContentionReport previousCounts = ContentionReport.getDefaultInstance();

    private record Sample(String workspaceId, long endNanos, long durationNanos) {}

    ContentionMonitor(Clock clock) {
        this.clock = clock;
    }

    /** Records a complete search that took {@code durationNanos} after its embedding. */
    public synchronized void recordSearch(String workspaceId, long durationNanos) {
        long nowNanos = advanceTime();
        if (expiryNanosBySuspectId.containsKey(workspaceId)) {
            return;
        }
        if (contended) {
            countRequest(
                    currentCounts.getSearchesBuilder(),
                    durationNanos > slowSearchNanos,
                    durationNanos > Math.max(slowSearchNanos, LATE_SEARCH_NANOS));
        }
        Deque<Sample> target = contended ? contendedSamples : samples;
        if (target.isEmpty() || nowNanos - target.getLast().endNanos() >= SAMPLE_INTERVAL_NANOS) {
            target.add(new Sample(workspaceId, nowNanos, durationNanos));
        }
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        if (contendedSamples.size() == MIN_SAMPLE_COUNT) {
            recentThresholds.add(computeSlowSearchNanos(contendedSamples));
            if (recentThresholds.size() > MAX_THRESHOLD_COUNT) {
                recentThresholds.removeFirst();
            }
            slowSearchNanos = Math.min(initialSlowSearchNanos, Collections.min(recentThresholds));
            contendedSamples.clear();
        }
    }

    /** Records a request for one document, or any that was {@code refused} for overload. */
    public void recordRequest(String workspaceId, long durationNanos, boolean refused) {
        if (contended && !expiryNanosBySuspectId.containsKey(workspaceId)) {
            boolean late = refused || durationNanos > LATE_REQUEST_NANOS;
            synchronized (this) {
                advanceTime();
                countRequest(currentCounts.getOtherRequestsBuilder(), late, late);
            }
        }
    }

    /** Returns true if there are suspects, and the workspace of {@code key} is none of them. */
    public boolean isBystander(ByteString key) {
        if (!contended || key.isEmpty()) {
            return false;
        }
        synchronized (this) {
            advanceTime();
        }
        return contended && !expiryNanosBySuspectId.containsKey(Keys.getWorkspaceId(key));
    }

    /** Renews the suspicion of {@code suspectIds}, and returns the counts of the last complete period. */
    synchronized ContentionReport.Builder createReport(List<String> suspectIds) {
        long nowNanos = advanceTime();

        for (String workspaceId : suspectIds) {
            expiryNanosBySuspectId.put(workspaceId, nowNanos + SUSPICION_NANOS);
        }
        if (!contended && !suspectIds.isEmpty()) {
            contended = true;
            samples.removeIf(sample -> nowNanos - sample.endNanos() < DETECTION_NANOS
                    || expiryNanosBySuspectId.containsKey(sample.workspaceId()));
            initialSlowSearchNanos = computeSlowSearchNanos(samples);
            slowSearchNanos = initialSlowSearchNanos;
            recentThresholds.clear();
        }
        return previousCounts.toBuilder();
    }

    /** Returns about 1.5 times the p95 of the samples. The p95 of a cold node is too high, so it counts as at most 4 medians.  */
    private static long computeSlowSearchNanos(Collection<Sample> samples) {
        long[] durations =
                samples.stream().mapToLong(Sample::durationNanos).sorted().toArray();
        return durations.length < MIN_SAMPLE_COUNT
                ? LATE_SEARCH_NANOS
                : Math.min(durations[durations.length * 95 / 100], 4 * durations[durations.length / 2]) * 3 / 2
                        + SLOW_MARGIN_NANOS;
    }

    private static void countRequest(LatencyCounts.Builder counts, boolean slow, boolean late) {
        counts.setRequestCount(counts.getRequestCount() + 1)
                .setSlowCount(counts.getSlowCount() + (slow ? 1 : 0))
                .setLateCount(counts.getLateCount() + (late ? 1 : 0));
    }

    private long advanceTime() {
        long nowNanos = clock.getMonotonicNanos();
        long nowNumber = Math.floorDiv(nowNanos, PERIOD.toNanos());
        if (contended && nowNumber != periodNumber) {
            previousCounts =
                    nowNumber == periodNumber + 1 ? currentCounts.build() : ContentionReport.getDefaultInstance();
            currentCounts = ContentionReport.newBuilder();
            expiryNanosBySuspectId.values().removeIf(expiryNanos -> expiryNanos - nowNanos < 0);
            contended = !expiryNanosBySuspectId.isEmpty();
        }
        periodNumber = nowNumber;
        return nowNanos;
    }
}
