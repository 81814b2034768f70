package com.worthwise.gateway.document;

import com.worthwise.protocol.Keys;
import com.worthwise.routing.FairQueue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bulk writes that wait for one partition, taken from each workspace in turn. Not thread-safe.
 *
 * <p>The leader prepares a write before it can refuse it. So each refusal halves the bytes that may be in flight, and
 * so does each answer while single writes are slow. Otherwise each accepted byte adds one.
 */
final class BulkQueue {
    private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 8;
    private static final long MIN_WINDOW_BYTES = 128 << 10;
    private static final long INITIAL_WINDOW_BYTES = 1 << 20;
    private static final long MAX_WINDOW_BYTES = 8 << 20;

    private final FairQueue<PendingWrite> writes = new FairQueue<>(write -> Keys.getWorkspaceKey(write.getKey()));
    private long windowBytes = INITIAL_WINDOW_BYTES;
    private long inFlightBytes;
    private int inFlightRequestCount;
    private boolean paused;

    int getSize() {
        return writes.getSize();
    }

    void addWrite(PendingWrite write) {
        writes.addLast(write);
    }

    /** Removes the next write, which then counts as in flight, or returns null if none may be sent. */
    @Nullable
    PendingWrite pollWrite() {
        if (paused
                || writes.isEmpty()
                || inFlightRequestCount >= MAX_IN_FLIGHT_REQUEST_COUNT
                || inFlightBytes >= windowBytes) {
            return null;
        }
        PendingWrite write = writes.takeNext();
        inFlightBytes += write.getSizeBytes();
        return write;
    }

    List<PendingWrite> removeExpiredWrites(long nowMillis) {
        return writes.removeLeadingElements(write -> write.isExpired(nowMillis));
    }

    void startRequest() {
        inFlightRequestCount++;
    }

    /**
     * Ends a request of {@code requestBytes}, and puts its {@code deferred} writes first. Returns true if that has paused
     * the queue until {@link #resumeSending}. Accepted {@code overdue} writes keep the initial window, because those behind
     * them would otherwise expire while the log has capacity for them.
     */
    boolean finishRequest(
            long requestBytes, List<PendingWrite> deferred, boolean singleWritesAreSlow, boolean overdue) {
        inFlightRequestCount--;
        inFlightBytes -= requestBytes;
        windowBytes = Math.clamp(
                deferred.isEmpty() && !singleWritesAreSlow ? windowBytes + requestBytes : windowBytes / 2,
                overdue && deferred.isEmpty() ? INITIAL_WINDOW_BYTES : MIN_WINDOW_BYTES,
                MAX_WINDOW_BYTES);
        deferred.reversed().forEach(writes::addFirst);
        boolean pausing = !paused && !deferred.isEmpty();
        paused |= pausing;
        return pausing;
    }

    void resumeSending() {
        paused = false;
    }
}
