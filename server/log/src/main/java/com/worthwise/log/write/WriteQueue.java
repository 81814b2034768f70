package com.worthwise.log.write;

import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.message.WriteOperation;
import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The write requests that have not been proposed, bounded in bytes and in age. Thread-safe. */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture is equal only to itself.
final class WriteQueue {
    private static final long MAX_AGE_MILLIS = 2000;
    private static final int MAX_ENTRY_BYTES = 1 << 20;

    private final long maxBytes;
    private final Deque<QueuedWrite> writes = new ArrayDeque<>();
    /** The requests that a worker has yet to prepare, by their response. */
    private final SequencedMap<CompletableFuture<WriteResponse>, QueuedWrite> reservedWrites = new LinkedHashMap<>();

    private long sizeBytes;
    private long reservedBytes;

    private @Nullable RpcException closeReason;

    record QueuedWrite(
            PreparedWrite prepared, CompletableFuture<WriteResponse> response, long sizeBytes, long enqueuedMillis) {}

    WriteQueue(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Counts a request against the bounds until {@link #addWrite} or {@link #releaseReservation}, and returns its size. */
    long reserveWrite(
            WriteRequest request, CompletableFuture<WriteResponse> response, long appliedVersion, long nowMillis) {
        long requestBytes = estimateHeapBytes(request.getOperationsList());
        synchronized (this) {
            requireCapacity(request, nowMillis);
            addReservation(requestBytes, response, appliedVersion, nowMillis);
        }
        return requestBytes;
    }

    /** Like {@link #reserveWrite}, whatever the queue holds. After {@link #close}, {@link #addWrite} refuses the request. */
    synchronized void addReservation(
            long requestBytes, CompletableFuture<WriteResponse> response, long appliedVersion, long nowMillis) {
        reservedWrites.put(
                response,
                new QueuedWrite(
                        new PreparedWrite(List.of(), Map.of(), appliedVersion), response, requestBytes, nowMillis));
        reservedBytes += requestBytes;
    }

    synchronized void releaseReservation(CompletableFuture<WriteResponse> response) {
        QueuedWrite write = reservedWrites.remove(response);
        reservedBytes -= write == null ? 0 : write.sizeBytes();
    }

    /** Replaces the reservation of {@code response} by {@code prepared}. It throws a definite refusal after {@link #close}. */
    void addWrite(PreparedWrite prepared, CompletableFuture<WriteResponse> response, long nowMillis) {
        long requestBytes = 0;
        long rowBytes = 0;
        for (PreparedWrite.Operation operation : prepared.operations()) {
            requestBytes += HeapSizes.estimateBytes(operation.request());
            rowBytes += operation.rowBytes();
        }
        // A request that exhausts its row budget fills an entry.
        requestBytes += rowBytes * MAX_ENTRY_BYTES / RowBudget.MAX_REQUEST_BYTES;
        synchronized (this) {
            if (closeReason != null) {
                throw closeReason;
            }
            releaseReservation(response);
            writes.addLast(new QueuedWrite(prepared, response, requestBytes, nowMillis));
            sizeBytes += requestBytes;
        }
    }

    static boolean isBulk(WriteRequest request) {
        return request.getOperationsCount() > 0 && request.getOperations(0).getBulk();
    }

    /** Removes the oldest prepared request. Returns null if there is none, or if it does not fit an entry that has {@code entryBytes}. */
    synchronized @Nullable QueuedWrite takeWrite(long entryBytes) {
        QueuedWrite write = writes.peekFirst();
        if (write == null || (entryBytes > 0 && entryBytes + write.sizeBytes() > MAX_ENTRY_BYTES)) {
            return null;
        }
        sizeBytes -= write.sizeBytes();
        return writes.removeFirst();
    }

    /** Returns a version that was applied before any row of the waiting requests was read. */
    synchronized long findMinReadVersion() {
        // Requests are reserved in about the order of their versions. A result that is too high only costs a read.
        long minVersion = reservedWrites.isEmpty()
                ? Long.MAX_VALUE
                : reservedWrites.firstEntry().getValue().prepared().readVersion();
        for (QueuedWrite write : writes) {
            minVersion = Math.min(minVersion, write.prepared().readVersion());
        }
        return minVersion;
    }

    synchronized boolean hasPreparedWrite() {
        return !writes.isEmpty();
    }

    synchronized boolean hasReservedWrite() {
        return !reservedWrites.isEmpty();
    }

    synchronized boolean isClosed() {
        return closeReason != null;
    }

    /** Returns true if the queued requests fill an entry, so that lingering gains nothing. */
    synchronized boolean hasFullEntry() {
        return sizeBytes >= MAX_ENTRY_BYTES;
    }

    /** Refuses the queued requests and all later ones with {@code reason}. */
    void close(RpcException reason) {
        List<QueuedWrite> refused;
        synchronized (this) {
            closeReason = reason;
            refused = new ArrayList<>(writes);
            refused.addAll(reservedWrites.values());
            reservedWrites.clear();
            reservedBytes = 0;
            writes.clear();
            sizeBytes = 0;
        }
        refused.forEach(write -> write.response().completeExceptionally(reason));
    }

    private void requireCapacity(WriteRequest request, long nowMillis) {
        if (closeReason != null) {
            throw closeReason;
        }
        long queuedBytes = sizeBytes + reservedBytes;
        // Bulk writes are refused first, so that they leave capacity for the others.
        boolean bulk =
                request.getOperationsCount() > 0 && request.getOperations(0).getBulk();
        long oldestMillis = nowMillis - (bulk ? MAX_AGE_MILLIS / 4 : MAX_AGE_MILLIS);
        if ((queuedBytes > 0 && queuedBytes >= (bulk ? maxBytes / 2 : maxBytes))
                || isOverdue(writes, oldestMillis)
                || isOverdue(reservedWrites.sequencedValues(), oldestMillis)) {
            throw new RpcException(
                    RpcStatus.OVERLOADED,
                    "the write queue of partitionId=" + request.getPartitionId() + " is full: queuedBytes="
                            + queuedBytes);
        }
    }

    private static boolean isOverdue(SequencedCollection<QueuedWrite> queue, long oldestMillis) {
        return !queue.isEmpty() && queue.getFirst().enqueuedMillis() < oldestMillis;
    }

    static long estimateHeapBytes(List<WriteOperation> operations) {
        long heapBytes = 0;
        for (WriteOperation operation : operations) {
            heapBytes += HeapSizes.estimateBytes(operation);
        }
        return heapBytes;
    }
}
