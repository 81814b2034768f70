package com.worthwise.runtime.memory;

import com.worthwise.runtime.ProcessResources;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process below its memory limit. It covers what a {@link MemoryPlan} cannot predict, such as the fragmentation of malloc and the
 * fixed cost of each replica. It first withholds the caches' part of {@link OffHeapBudget#VECTOR_CODES}, and then evicts {@link Indexes}.
 * It also lends some of that part to the row cache, where a byte saves more reads. Thread-safe.
 */
public final class MemoryGovernor {
    private static final long CHECK_INTERVAL_NANOS = 200_000_000;

    /** Near the limit, because indexes load at hundreds of MiB a second. */
    private static final long SHORT_CHECK_INTERVAL_NANOS = 50_000_000;

    /** For the page cache, the kernel and the allocations between two checks. */
    private static final double RESERVED_SHARE = 0.07;
    /** One step, as a share of the limit. Each costs two trims, so it is not small. */
    private static final double STEP_SHARE = 0.02;

    private static final int CHECKS_PER_RETURNED_STEP = 100;

    // An index costs more to lose than a cache, so it may use a part of the reserve, and on a large node most of it.
    private static final double MIN_INDEX_RESERVED_SHARE = 0.025;
    private static final double MAX_INDEX_RESERVED_SHARE = 0.06;
    private static final long PREFERRED_INDEX_RESERVED_BYTES = 256 << 20;

    /** An evicted index is freed in the background. For this many checks, only further growth evicts another. */
    private static final int CHECKS_PER_EVICTION = 20;

    private final MemoryPlan plan;
    private final long maxResidentBytes;
    private final long stepBytes;
    private final long maxWithheldBytes;
    private final long evictionResidentBytes;
    private final long evictionStepBytes;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile @Nullable Indexes indexes;
    private volatile @Nullable Borrower borrower;
    private volatile long withheldBytes;
    private volatile long lentBytes;
    private volatile long admittedIndexBytes = Long.MAX_VALUE;
    private int remainingDelayCheckCount;
    private long minResidentBytesSinceEviction;

    /** The indexes of a node, which take their memory outside the heap from the caches, and from the page cache. */
    public interface Indexes {
        long getUsedNativeBytes();

        /** Returns what the indexes leave to the caches, which can be negative. */
        long getSpareCodeBytes();

        /** Returns the bytes in the caches that further indexes would displace. */
        long getDisplaceableBytes();

        /** Evicts the least useful indexes until they use at most {@code maxNativeBytes}. It must not block. */
        void evictIndexes(long maxNativeBytes);
    }

    /** A cache that can grow beyond its own budget. */
    public interface Borrower {
        /** Returns the memory that it uses beyond that. */
        long getBorrowedBytes();

        /** Frees what it has borrowed beyond {@code maxBytes}, and later borrows up to that. */
        void limitBorrowedBytes(long maxBytes);
    }

    /** It withholds nothing before {@link #start}. */
    public MemoryGovernor(MemoryPlan plan) {
        this.plan = plan;
        long totalBytes = plan.totalBytes();
        maxResidentBytes = (long) ((1 - RESERVED_SHARE) * totalBytes);
        stepBytes = (long) (STEP_SHARE * totalBytes);
        maxWithheldBytes = plan.getBytes(OffHeapBudget.VECTOR_CODES);
        long indexReservedBytes =
                Math.clamp(PREFERRED_INDEX_RESERVED_BYTES, (long) (MIN_INDEX_RESERVED_SHARE * totalBytes), (long)
                        (MAX_INDEX_RESERVED_SHARE * totalBytes));
        evictionResidentBytes = totalBytes - indexReservedBytes;
        evictionStepBytes = indexReservedBytes / 3;
    }

    /** Starts a daemon thread that checks this process. */
    public void start() {
        LongSupplier readResidentBytes =
                () -> ProcessResources.readAnonymousBytes().orElse(0);
        Thread.ofPlatform().name("memory-governor").daemon().start(() -> {
            while (true) {
                long residentBytes = checkMemory(readResidentBytes, NativeHeapTrimmer::trimProcessHeap);
                LockSupport.parkNanos(
                        residentBytes < maxResidentBytes - 2 * stepBytes
                                ? CHECK_INTERVAL_NANOS
                                : SHORT_CHECK_INTERVAL_NANOS);
            }
        });
    }

    public long getWithheldBytes() {
        return withheldBytes;
    }

    /** Returns the part of {@link OffHeapBudget#VECTOR_CODES} that its caches must not use, because it is withheld or lent. */
    public long getUnavailableCacheBytes() {
        return withheldBytes + lentBytes;
    }

    public void setBorrower(Borrower cache) {
        borrower = cache;
    }

    /** Returns the size of all {@link Indexes} up to which another may load. Loaded ones may grow beyond it. */
    public long getAdmittedIndexBytes() {
        return admittedIndexBytes;
    }

    /** {@code listener} runs after each increase of {@link #getUnavailableCacheBytes} or eviction, and must free what exceeds its budget. */
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void setIndexes(Indexes nodeIndexes) {
        indexes = nodeIndexes;
    }

    /** Returns the resident bytes at the start of the check. */
    synchronized long checkMemory(LongSupplier readResidentBytes, Runnable trimHeap) {
        long residentBytes = readResidentBytes.getAsLong();
        Indexes current = indexes;
        long cacheBytes = current == null ? maxWithheldBytes : current.getSpareCodeBytes();
        if (updateLoan(cacheBytes)) {
            listeners.forEach(Runnable::run);
        }
        remainingDelayCheckCount = Math.max(0, remainingDelayCheckCount - 1);
        minResidentBytesSinceEviction = Math.min(minResidentBytesSinceEviction, residentBytes);
        if (residentBytes < maxResidentBytes - 2 * stepBytes) {
            withheldBytes = Math.max(0, withheldBytes - stepBytes / CHECKS_PER_RETURNED_STEP);
        } else if (residentBytes > maxResidentBytes && withheldBytes < cacheBytes) {
            trimHeap.run();
            long excessBytes = readResidentBytes.getAsLong() - (maxResidentBytes - stepBytes);
            if (excessBytes > 0) {
                withheldBytes = Math.min(cacheBytes, withheldBytes + Math.max(stepBytes, excessBytes));
                updateLoan(cacheBytes);
                listeners.forEach(Runnable::run);
                trimHeap.run();
            }
        } else if (residentBytes > evictionResidentBytes
                && (remainingDelayCheckCount == 0
                        || residentBytes > minResidentBytesSinceEviction + evictionStepBytes / 2)) {
            trimHeap.run();
            evictExcess(readResidentBytes.getAsLong());
        }
        if (current != null) {
            // Only memory that is really free or cached is admitted again, or an evicted index would load only to be
            // evicted.
            long fittingBytes = current.getUsedNativeBytes()
                    + current.getDisplaceableBytes()
                    + lentBytes
                    + evictionResidentBytes
                    - 2 * evictionStepBytes
                    - residentBytes;
            if (admittedIndexBytes < fittingBytes) {
                admittedIndexBytes = Math.min(fittingBytes, admittedIndexBytes + stepBytes / CHECKS_PER_RETURNED_STEP);
            }
        }
        return residentBytes;
    }

    /** Returns true if the borrower has grown. */
    private boolean updateLoan(long cacheBytes) {
        Borrower current = borrower;
        long previousBytes = lentBytes;
        if (current != null) {
            current.limitBorrowedBytes(plan.computeLendableBytes(cacheBytes - withheldBytes));
            lentBytes = current.getBorrowedBytes();
        }
        return lentBytes > previousBytes;
    }

    private void evictExcess(long residentBytes) {
        remainingDelayCheckCount = CHECKS_PER_EVICTION;
        minResidentBytesSinceEviction = residentBytes;
        long excessBytes = residentBytes - (evictionResidentBytes - evictionStepBytes);
        Indexes current = indexes;
        if (excessBytes > 0 && current != null) {
            admittedIndexBytes = Math.max(0, current.getUsedNativeBytes() - excessBytes);
            current.evictIndexes(admittedIndexBytes);
            // The caches must not take the memory of the evicted indexes.
            withheldBytes = Math.max(withheldBytes, Math.min(current.getSpareCodeBytes(), withheldBytes + excessBytes));
            listeners.forEach(Runnable::run);
        }
    }
}
