package com.worthwise.store.replica;

import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.store.ReadCost;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/**
 * Turns the work of one replica into the rates of its status. Reads are counted on any thread, and sampled on the loop.
 * Times are CPU times: wall time grows when a node lacks cores, and the splits that it would cause need more of them.
 */
final class LoadSampler {
    /** Slightly below a second, so that a tick which is early still takes its sample. */
    private static final long MIN_INTERVAL_MILLIS = 875;

    /** Reading a thread's CPU time is a system call. The interval is odd, because the kinds of reads alternate. */
    private static final int SHORT_READS_PER_SAMPLE = 7;

    private final AtomicLong shortReadCount = new AtomicLong();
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

    /** Returns the number of reads that the CPU time of the next one stands for, or 0 if it is not to be measured. */
    int takeSampleWeight(ReadCost cost) {
        if (cost != ReadCost.LOOKUP && cost != ReadCost.SHORT_SCAN) {
            return 1;
        }
        return shortReadCount.incrementAndGet() % SHORT_READS_PER_SAMPLE == 0 ? SHORT_READS_PER_SAMPLE : 0;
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
