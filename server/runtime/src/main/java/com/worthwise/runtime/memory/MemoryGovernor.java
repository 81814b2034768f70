package com.worthwise.runtime.memory;

import com.worthwise.runtime.ProcessResources;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Keeps a process below its memory limit by withholding a part of {@link OffHeapBudget#VECTOR_CODES}. It covers what a
 * {@link MemoryPlan} cannot predict, such as the fragmentation of malloc and the fixed cost of each replica. Thread-safe.
 */
public final class MemoryGovernor {
    private static final long CHECK_INTERVAL_NANOS = 200_000_000;
    /** For the page cache, the kernel and the allocations between two checks. */
    private static final double RESERVED_SHARE = 0.07;
    /** One step, as a share of the limit. Each costs two trims, so it is not small. */
    private static final double STEP_SHARE = 0.02;

    private static final int CHECKS_PER_RETURNED_STEP = 100;

    private final long maxResidentBytes;
    private final long stepBytes;
    private final long maxWithheldBytes;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile long withheldBytes;

    /** It withholds nothing before {@link #start}. */
    public MemoryGovernor(MemoryPlan plan) {
        maxResidentBytes = (long) ((1 - RESERVED_SHARE) * plan.totalBytes());
        stepBytes = (long) (STEP_SHARE * plan.totalBytes());
        maxWithheldBytes = plan.getBytes(OffHeapBudget.VECTOR_CODES);
    }

    /** Starts a daemon thread that checks this process. */
    public void start() {
        Thread.ofPlatform().name("memory-governor").daemon().start(() -> {
            while (true) {
                LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
                checkMemory(() -> ProcessResources.readAnonymousBytes().orElse(0), NativeHeapTrimmer::trimProcessHeap);
            }
        });
    }

    public long getWithheldBytes() {
        return withheldBytes;
    }

    /** {@code listener} runs after each increase of {@link #getWithheldBytes}, and must free what exceeds its budget. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    synchronized void checkMemory(LongSupplier readResidentBytes, Runnable trimHeap) {
        long residentBytes = readResidentBytes.getAsLong();
        if (residentBytes < maxResidentBytes - 2 * stepBytes) {
            withheldBytes = Math.max(0, withheldBytes - stepBytes / CHECKS_PER_RETURNED_STEP);
        } else if (residentBytes > maxResidentBytes && withheldBytes < maxWithheldBytes) {
            trimHeap.run();
            long excessBytes = readResidentBytes.getAsLong() - (maxResidentBytes - stepBytes);
            if (excessBytes > 0) {
                withheldBytes = Math.min(maxWithheldBytes, withheldBytes + Math.max(stepBytes, excessBytes));
                listeners.forEach(Runnable::run);
                trimHeap.run();
            }
        }
    }
}
