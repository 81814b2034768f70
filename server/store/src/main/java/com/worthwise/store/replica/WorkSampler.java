package com.worthwise.store.replica;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Samples the workspaces on which a replica spends its time, in bounded memory. Thread-safe. */
final class WorkSampler {
    private static final long SAMPLE_INTERVAL_NANOS = 10_000_000;
    private static final int MAX_SAMPLE_COUNT = 1024;
    private static final long MAX_SAMPLE_AGE_MILLIS = 30_000;

    private final Clock clock;
    private final AtomicLong unsampledNanos = new AtomicLong();
    private final Deque<Sample> samples = new ArrayDeque<>();

    private record Sample(ByteString workspaceKey, long workNanos, long timeMillis) {}

    WorkSampler(Clock clock) {
        this.clock = clock;
    }

    /** Records {@code workNanos} for the workspace that {@code key} starts with. */
    void recordWork(ByteString key, long workNanos) {
        if (unsampledNanos.addAndGet(workNanos) >= SAMPLE_INTERVAL_NANOS) {
            addSample(key);
        }
    }

    /** Returns the recent work in nanoseconds by workspace key. */
    synchronized Map<ByteString, Long> sumWorkByWorkspace() {
        removeOldSamples();
        Map<ByteString, Long> workNanos = new HashMap<>();
        samples.forEach(sample -> workNanos.merge(sample.workspaceKey(), sample.workNanos(), Long::sum));
        return workNanos;
    }

    private synchronized void addSample(ByteString key) {
        // The copy releases the message buffer that key can share.
        ByteString workspaceKey = ByteString.copyFrom(Keys.getWorkspaceKey(key).toByteArray());
        samples.addLast(new Sample(workspaceKey, unsampledNanos.getAndSet(0), clock.getMonotonicMillis()));
        removeOldSamples();
    }

    private void removeOldSamples() {
        long minTimeMillis = clock.getMonotonicMillis() - MAX_SAMPLE_AGE_MILLIS;
        while (samples.size() > MAX_SAMPLE_COUNT
                || (!samples.isEmpty() && samples.getFirst().timeMillis() < minTimeMillis)) {
            samples.removeFirst();
        }
    }
}
