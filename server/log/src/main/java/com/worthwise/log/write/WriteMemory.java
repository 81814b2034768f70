package com.worthwise.log.write;

import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the heap of the writes that the partitions of a node have accepted and not yet answered. Thread-safe. */
public final class WriteMemory {
    /** Bulk requests are refused first, so that they leave capacity for single writes. */
    private static final double BULK_SHARE = 0.75;

    private static final double SPARE_SHARE = 0.5;

    /** Requests of only revocations may hold this share whatever the others hold. */
    private static final double REVOCATION_SHARE = 1.0 / 16;

    private final long maxBytes;
    private final AtomicLong revocationBytes = new AtomicLong();
    private final AtomicLong usedBytes = new AtomicLong();

    public WriteMemory(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Charges {@code requestBytes} until {@code response} completes, or throws OVERLOADED. The last request can overdraw. */
    void reserveBytes(long requestBytes, boolean bulk, CompletableFuture<?> response) {
        long previousBytes = usedBytes.get();
        if (previousBytes >= (bulk ? BULK_SHARE : 1) * maxBytes) {
            throw new RpcException(
                    RpcStatus.OVERLOADED,
                    "the log node holds too many unapplied writes: usedBytes=" + previousBytes + " maxBytes="
                            + maxBytes);
        }
        chargeBytes(requestBytes, response);
    }

    /** Like {@link #reserveBytes}, for a request of only revocations. Returns false, and charges nothing, if their reserve is used up. */
    boolean tryReserveRevocationBytes(long requestBytes, CompletableFuture<?> response) {
        if (revocationBytes.get() >= REVOCATION_SHARE * maxBytes) {
            return false;
        }
        revocationBytes.addAndGet(requestBytes);
        response.whenComplete((_, _) -> revocationBytes.addAndGet(-requestBytes));
        chargeBytes(requestBytes, response);
        return true;
    }

    /** Like {@link #chargeBytes}, for data that can be read again. Returns false, and charges nothing, if memory is scarce. */
    boolean tryChargeSpareBytes(long byteCount, CompletableFuture<?> response) {
        boolean fits = usedBytes.get() + byteCount <= SPARE_SHARE * maxBytes;
        if (fits) {
            chargeBytes(byteCount, response);
        }
        return fits;
    }

    /** Charges {@code byteCount} more for an accepted request, until {@code response} completes. */
    void chargeBytes(long byteCount, CompletableFuture<?> response) {
        usedBytes.addAndGet(byteCount);
        response.whenComplete((_, _) -> usedBytes.addAndGet(-byteCount));
    }
}
