package com.worthwise.runtime.memory;

import com.worthwise.runtime.NativeFunctions;
import com.worthwise.runtime.ProcessResources;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Returns the free memory of malloc to the system once the process has grown by a third of the memory that was unused
 * after the previous trim. A trim blocks malloc, and so every read of RocksDB, for 30 to 130 ms, and most of its pages
 * are faulted in again within seconds. So trims are frequent only near the limit. Confined to its own thread.
 */
public final class NativeHeapTrimmer {
    private static final long CHECK_INTERVAL_NANOS = 500_000_000;
    private static final int UNUSED_MEMORY_DIVISOR = 3;
    private static final long MIN_GROWTH_BYTES = 24 << 20;
    private static final @Nullable MethodHandle MALLOC_TRIM =
            NativeFunctions.linkFunction("malloc_trim", ValueLayout.JAVA_LONG);

    private final long limitBytes;
    private final LongSupplier readResidentBytes;
    private final Runnable trimHeap;
    private long minResidentBytes;

    NativeHeapTrimmer(long limitBytes, LongSupplier readResidentBytes, Runnable trimHeap) {
        this.limitBytes = limitBytes;
        this.readResidentBytes = readResidentBytes;
        this.trimHeap = trimHeap;
    }

    /** Starts a daemon thread if the node is small and its C library is glibc. */
    public static void startTrimming(MemoryPlan plan) {
        if (MALLOC_TRIM != null
                && MemoryPlan.isSmallHeap(MemoryPlan.computeHeapBytes(plan.totalBytes(), plan.vectorOnly()))) {
            NativeHeapTrimmer trimmer = new NativeHeapTrimmer(
                    plan.totalBytes(),
                    () -> ProcessResources.readAnonymousBytes().orElse(0),
                    NativeHeapTrimmer::trimProcessHeap);
            Thread.ofPlatform().name("malloc-trimmer").daemon().start(() -> {
                while (true) {
                    LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
                    trimmer.checkGrowth();
                }
            });
        }
    }

    void checkGrowth() {
        long residentBytes = readResidentBytes.getAsLong();
        minResidentBytes = Math.min(minResidentBytes, residentBytes);
        long maxGrowthBytes = Math.max(MIN_GROWTH_BYTES, (limitBytes - minResidentBytes) / UNUSED_MEMORY_DIVISOR);
        if (residentBytes - minResidentBytes >= maxGrowthBytes) {
            trimHeap.run();
            minResidentBytes = readResidentBytes.getAsLong();
        }
    }

    static void trimProcessHeap() {
        try {
            if (MALLOC_TRIM != null) {
                MALLOC_TRIM.invokeExact(0L);
            }
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call malloc_trim with pad=0", e);
        }
    }
}
