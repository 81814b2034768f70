package com.worthwise.gateway.document;

import com.google.protobuf.ByteString;
import com.worthwise.routing.queue.FairQueue;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
    /** With more, the whole queue pauses, or the leader would refuse an import into many workspaces write by write. */
    private static final int MAX_PAUSED_WORKSPACE_COUNT = 8;

    private final FairQueue<PendingWrite> writes = new FairQueue<>(PendingWrite::getTurnKey);
    private final Set<ByteString> pausedWorkspaceKeys = new HashSet<>();
    private long windowBytes = INITIAL_WINDOW_BYTES;
    private long inFlightBytes;
    private int inFlightRequestCount;

    int getSize() {
        return writes.getSize();
    }

    void addWrite(PendingWrite write) {
        writes.addLast(write);
    }

    /** Removes the next write, which then counts as in flight, or returns null if none may be sent. */
    @Nullable
    PendingWrite pollWrite() {
        if (pausedWorkspaceKeys.size() > MAX_PAUSED_WORKSPACE_COUNT
                || inFlightRequestCount >= MAX_IN_FLIGHT_REQUEST_COUNT
                || inFlightBytes >= windowBytes
                || !writes.skipWorkspaces(pausedWorkspaceKeys)) {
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
     * Ends a request of {@code requestBytes}, and puts its {@code deferred} writes first. Their workspaces pause until
     * {@link #resumeSending}, which the caller must schedule if the result is true. Accepted {@code overdue} writes keep the
     * initial window, because those behind them would otherwise expire while the log has capacity for them.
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
        boolean pausing = pausedWorkspaceKeys.isEmpty() && !deferred.isEmpty();
        deferred.forEach(write -> pausedWorkspaceKeys.add(write.getTurnKey()));
        return pausing;
    }

    void resumeSending() {
        pausedWorkspaceKeys.clear();
    }
}
