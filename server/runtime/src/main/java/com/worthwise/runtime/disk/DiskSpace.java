package com.worthwise.runtime.disk;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * Keeps background work from filling a disk, on which the write-ahead log and flushes would then fail. Thread-safe.
 *
 * <p>A disk is nearly full below its minimum of free space, which is 576 MiB or 4% of its size, whichever is smaller. That is
 * below the default at which puts are refused, and above the space at which the log refuses deletions too. Writes that are
 * still in memory count as used space.
 */
public final class DiskSpace {
    /** How long work that was refused should wait before its next attempt. */
    public static final Duration RETRY_DELAY = Duration.ofSeconds(2);

    private static final long MAX_MINIMUM_BYTES = 576L << 20;
    private static final int MINIMUM_DIVISOR = 25;

    private final LongSupplier freeBytes;
    private final LongSupplier totalBytes;
    private final List<LongSupplier> unflushedByteCounters = new CopyOnWriteArrayList<>();
    private long reservedBytes;

    /** The space for the output of one rewrite. Close it once that is written or deleted. */
    public final class Reservation implements AutoCloseable {
        private final long sizeBytes;
        private long unwrittenBytes;
        private final long keptBytes;
        private final String purpose;

        private Reservation(long sizeBytes, long keptBytes, String purpose) {
            this.sizeBytes = sizeBytes;
            unwrittenBytes = sizeBytes;
            this.keptBytes = keptBytes;
            this.purpose = purpose;
        }

        /**
         * Releases {@code writtenBytes}, the output so far, which the free space already reflects. Throws NO_SPACE if other writes,
         * or an output above its estimate, have used the space.
         */
        public void checkSpace(long writtenBytes) {
            setUnwrittenBytes(Math.max(0, sizeBytes - writtenBytes));
            requireBytes(0, keptBytes, purpose);
        }

        @Override
        public void close() {
            setUnwrittenBytes(0);
        }

        private void setUnwrittenBytes(long newUnwrittenBytes) {
            synchronized (DiskSpace.this) {
                reservedBytes += newUnwrittenBytes - unwrittenBytes;
                unwrittenBytes = newUnwrittenBytes;
            }
        }
    }

    public DiskSpace(LongSupplier freeBytes, LongSupplier totalBytes) {
        this.freeBytes = freeBytes;
        this.totalBytes = totalBytes;
    }

    /** {@code unflushedBytes} measures writes in memory that will reach this disk. It must not block. */
    public void addUnflushedByteCounter(LongSupplier unflushedBytes) {
        unflushedByteCounters.add(unflushedBytes);
    }

    public long getFreeBytesAfterFlush() {
        return Math.max(0, freeBytes.getAsLong() - sumUnflushedBytes());
    }

    /** Returns false if data that can be recomputed should stay in memory, because flushing it could take the log's last space. */
    public boolean hasSpaceForFlush() {
        return sumUnflushedBytes() == 0 || getFreeBytesAfterFlush() > getMinimumBytes() / 8;
    }

    public long getMinimumBytes() {
        return Math.min(MAX_MINIMUM_BYTES, totalBytes.getAsLong() / MINIMUM_DIVISOR);
    }

    public boolean isNearlyFull() {
        return getFreeBytesAfterFlush() < getMinimumBytes();
    }

    /** Returns the bytes that further rewrites may use, which can be negative. */
    public synchronized long getRewriteBytes() {
        return getFreeBytesAfterFlush() - reservedBytes - computeKeptBytes();
    }

    /** Reserves {@code sizeBytes} for files that will replace larger ones, or throws NO_SPACE. */
    public synchronized Reservation reserveForRewrite(long sizeBytes, String purpose) {
        long keptBytes = computeKeptBytes();
        requireBytes(sizeBytes, keptBytes + reservedBytes, purpose);
        reservedBytes += sizeBytes;
        return new Reservation(sizeBytes, keptBytes, purpose);
    }

    /** Returns true if a copy may continue. It leaves twice the minimum, so that it does not stop the node's other replicas. */
    public boolean hasSpaceForCopy() {
        return hasSpaceForCopy(0);
    }

    /** Returns true if {@link #hasSpaceForCopy()} would hold after {@code sizeBytes} more. */
    public boolean hasSpaceForCopy(long sizeBytes) {
        return getFreeBytesAfterFlush() - sizeBytes >= 2 * getMinimumBytes();
    }

    /** Throws NO_SPACE unless {@link #hasSpaceForCopy} would hold after {@code sizeBytes} more. */
    public void requireSpaceForCopy(long sizeBytes, String purpose) {
        requireBytes(sizeBytes, 2 * getMinimumBytes(), purpose);
    }

    private long sumUnflushedBytes() {
        return unflushedByteCounters.stream().mapToLong(LongSupplier::getAsLong).sum();
    }

    /** A rewrite can always use a quarter of the free space. Otherwise deletions could not relieve a nearly full disk. */
    private long computeKeptBytes() {
        return Math.min(getMinimumBytes(), getFreeBytesAfterFlush() / 4 * 3);
    }

    private void requireBytes(long sizeBytes, long keptBytes, String purpose) {
        long currentFreeBytes = getFreeBytesAfterFlush();
        if (currentFreeBytes - sizeBytes < keptBytes) {
            throw new DiskException(
                    DiskException.Kind.NO_SPACE,
                    "not enough free disk space to " + purpose + ": freeBytes=" + currentFreeBytes + " requiredBytes="
                            + (sizeBytes + keptBytes),
                    null);
        }
    }
}
