package com.worthwise.store;

import com.worthwise.protocol.message.StoreReplicaStatus;
import java.util.concurrent.atomic.LongAdder;

/**
 * Turns the work of one replica into the rates of its status. Reads are counted on any thread, and sampled on the loop.
 * Times are CPU times: wall time grows when a node lacks cores, and the splits that it would cause need more of them.
 */
final class LoadSampler {
    /** Slightly below a second, so that a tick which is early still takes its sample. */
    private static final long MIN_INTERVAL_MILLIS = 875;

    private final LongAdder readCount = new LongAdder();
    private final LongAdder readNanos = new LongAdder();
    private long sampleMillis;
    private long sampledChangeCount;
    private long sampledLoopCpuNanos;

    LoadSampler(long nowMillis) {
        sampleMillis = nowMillis;
    }

    void countRead() {
        readCount.increment();
    }

    void addReadTime(long cpuNanos) {
        readNanos.add(cpuNanos);
    }

    /** Sets the rates since the last sample from the totals {@code changeCount} and {@code loopCpuNanos}. Returns false if no sample is due. */
    boolean sampleRates(StoreReplicaStatus.Builder status, long nowMillis, long changeCount, long loopCpuNanos) {
        long elapsedMillis = nowMillis - sampleMillis;
        if (elapsedMillis < MIN_INTERVAL_MILLIS) {
            return false;
        }
        status.setChangesPerSecond((int) ((changeCount - sampledChangeCount) * 1000 / elapsedMillis))
                .setReadsPerSecond((int) (readCount.sumThenReset() * 1000 / elapsedMillis))
                .setLoopMicrosPerSecond((int) ((loopCpuNanos - sampledLoopCpuNanos) / elapsedMillis))
                .setReadMicrosPerSecond(Math.clamp(readNanos.sumThenReset() / elapsedMillis, 0, Integer.MAX_VALUE));
        sampleMillis = nowMillis;
        sampledChangeCount = changeCount;
        sampledLoopCpuNanos = loopCpuNanos;
        return true;
    }
}
