package com.worthwise.gateway;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.metrics.GatewayMetrics;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Bounds the requests of one kind that are in flight, by count and by the size of their bodies and responses. Thread-safe. */
final class AdmissionPool {
    private final String name;
    private final int maxRequestCount;
    private final long maxBodyBytes;
    private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
    private int requestCount;
    private long bodyBytes;
    private boolean closed;

    AdmissionPool(String name, int maxRequestCount, long maxBodyBytes, GatewayMetrics metrics) {
        this.name = name;
        this.maxRequestCount = maxRequestCount;
        this.maxBodyBytes = maxBodyBytes;
        metrics.registerInFlightGauges(name, this::getRequestCount, this::getBodyBytes);
    }

    /** Throws the refusal that {@link #admitRequest} would throw now. An empty pool accepts a body of any size. */
    synchronized void requireCapacity(long requestBytes) {
        if (closed) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "the gateway is stopping");
        }
        if (requestCount >= maxRequestCount || (requestCount > 0 && bodyBytes + requestBytes > maxBodyBytes)) {
            throw createOverloadError();
        }
    }

    synchronized Permit admitRequest(long requestBytes) {
        requireCapacity(requestBytes);
        requestCount++;
        bodyBytes += requestBytes;
        return new Permit(requestBytes);
    }

    /** Refuses further requests, and returns a future that completes when the admitted ones have been released. */
    synchronized CompletableFuture<@Nullable Void> closeAndDrain() {
        closed = true;
        return requestCount == 0 ? CompletableFuture.completedFuture(null) : drained;
    }

    synchronized int getRequestCount() {
        return requestCount;
    }

    private synchronized long getBodyBytes() {
        return bodyBytes;
    }

    private ApiException createOverloadError() {
        return new ApiException(
                ErrorCode.OVERLOADED,
                "the gateway has too many " + name + " requests in flight: request_count=" + requestCount
                        + " body_bytes=" + bodyBytes);
    }

    /** The share of the pool that one admitted request holds. */
    final class Permit {
        private long reservedBytes;

        private Permit(long reservedBytes) {
            this.reservedBytes = reservedBytes;
        }

        /** Adds {@code byteCount} to the share, or throws a refusal. The pool's only request is never refused. */
        void reserveBytes(long byteCount) {
            synchronized (AdmissionPool.this) {
                if (requestCount > 1 && bodyBytes + byteCount > maxBodyBytes) {
                    throw createOverloadError();
                }
                bodyBytes += byteCount;
                reservedBytes += byteCount;
            }
        }

        void release() {
            synchronized (AdmissionPool.this) {
                requestCount--;
                bodyBytes -= reservedBytes;
                if (!closed || requestCount > 0) {
                    return;
                }
            }
            drained.complete(null);
        }
    }
}
