package com.worthwise.log.write;

import com.worthwise.protocol.message.WriteRequest;
import com.worthwise.protocol.message.WriteResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The write requests that have not been proposed, bounded in bytes and in age. Thread-safe. */
final class WriteQueue {
    /** The heap that a parsed operation takes beyond its serialized size. */
    private static final int OPERATION_OVERHEAD_BYTES = 400;

    private static final long MAX_AGE_MILLIS = 2000;
    private static final int MAX_ENTRY_BYTES = 1 << 20;

    private final long maxBytes;
    private final Deque<QueuedWrite> writes = new ArrayDeque<>();
    private long sizeBytes;
    private boolean consumerNotified;
    private @Nullable RpcException closeReason;

    record QueuedWrite(
            WriteRequest request, CompletableFuture<WriteResponse> response, long sizeBytes, long enqueuedMillis) {}

    WriteQueue(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /**
     * Adds a request or throws a definite refusal. Returns true if the caller must notify the consumer, which then
     * calls {@link #takeEntry} until that returns nothing.
     */
    boolean addWrite(WriteRequest request, CompletableFuture<WriteResponse> response, long nowMillis) {
        long requestBytes =
                request.getSerializedSize() + (long) OPERATION_OVERHEAD_BYTES * request.getOperationsCount();
        synchronized (this) {
            if (closeReason != null) {
                throw closeReason;
            }
            QueuedWrite oldest = writes.peekFirst();
            if (oldest != null && (sizeBytes >= maxBytes || nowMillis - oldest.enqueuedMillis() > MAX_AGE_MILLIS)) {
                throw createOverloadException(request, sizeBytes);
            }
            writes.addLast(new QueuedWrite(request, response, requestBytes, nowMillis));
            sizeBytes += requestBytes;
            boolean notify = !consumerNotified;
            consumerNotified = true;
            return notify;
        }
    }

    /** Removes the requests of the next entry. After an empty result, the next {@link #addWrite} returns true. */
    synchronized List<QueuedWrite> takeEntry() {
        List<QueuedWrite> entry = new ArrayList<>();
        long entryBytes = 0;
        while (!writes.isEmpty()
                && (entry.isEmpty() || entryBytes + writes.getFirst().sizeBytes() <= MAX_ENTRY_BYTES)) {
            entryBytes += writes.getFirst().sizeBytes();
            entry.add(writes.removeFirst());
        }
        sizeBytes -= entryBytes;
        consumerNotified = !entry.isEmpty();
        return entry;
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
            refused = List.copyOf(writes);
            writes.clear();
            sizeBytes = 0;
        }
        refused.forEach(write -> write.response().completeExceptionally(reason));
    }

    static RpcException createOverloadException(WriteRequest request, long queuedBytes) {
        return new RpcException(
                RpcStatus.OVERLOADED,
                "the write queue of partitionId=" + request.getPartitionId() + " is full: queuedBytes=" + queuedBytes);
    }
}
