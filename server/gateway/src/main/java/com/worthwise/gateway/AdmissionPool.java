package com.worthwise.gateway;

import com.worthwise.gateway.auth.Permissions;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.http.RefusalSource;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.runtime.memory.FairPool;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of one kind. All kinds share the gateway's memory, in which each pair of a kind and a workspace is
 * a tenant, so a flood of puts keeps out neither other workspaces nor the deletes and searches of its own. Thread-safe.
 */
final class AdmissionPool {
    /** Stands for the workspace of a request whose path names none. */
    static final String NO_WORKSPACE = "";

    /** The headers, futures and timers of a request, and a small response. */
    private static final long REQUEST_OVERHEAD_BYTES = 4 << 10;

    /** About 128 KB of text. Edits of smaller pages arrive at their own rate, so pacing them would only fill the memory. */
    private static final long BULK_REQUEST_BYTES = 256 << 10;

    private static final long BULK_WORKSPACE_BYTES = 4 << 20;

    private final String name;
    private final FairPool requests;
    private final long guaranteedBytes;
    private final @Nullable FairPool memoryReserve;
    private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
    private final LongAdder reservedBytes = new LongAdder();
    private volatile boolean closed;

    private record Tenant(String poolName, Object owner) {}

    /** Owns the requests of a key for several workspaces, until their workspace is known. */
    private record KeyOwner(String keyId) {}

    AdmissionPool(String name, int maxRequestCount, GatewayMetrics metrics) {
        this(name, maxRequestCount, 0, metrics);
    }

    /** A request gets less than {@code guaranteedBytes} of memory whatever the others hold. */
    AdmissionPool(String name, int maxRequestCount, long guaranteedBytes, GatewayMetrics metrics) {
        this(name, maxRequestCount, guaranteedBytes, null, metrics);
    }

    /** The requests share {@code memoryReserve} when the gateway's memory refuses them. */
    AdmissionPool(String name, int maxRequestCount, FairPool memoryReserve, GatewayMetrics metrics) {
        this(name, maxRequestCount, 0, memoryReserve, metrics);
    }

    private AdmissionPool(
            String name,
            int maxRequestCount,
            long guaranteedBytes,
            @Nullable FairPool memoryReserve,
            GatewayMetrics metrics) {
        this.memoryReserve = memoryReserve;
        this.guaranteedBytes = guaranteedBytes;
        this.name = name;
        requests = new FairPool(maxRequestCount);
        metrics.registerInFlightGauges(name, this::getRequestCount, reservedBytes::sum);
    }

    /** Charges a body that is still arriving to {@code workspaceId}, or throws a refusal. */
    void assignWorkspace(FairPool.Lease memory, String workspaceId) {
        memory.setReserve(memoryReserve);
        requireMemory(memory.tryAssignTenant(new Tenant(name, workspaceId), workspaceId));
    }

    /** The same for a request whose path names no workspace. */
    void assignKey(FairPool.Lease memory, Permissions permissions) {
        Object owner = permissions.workspaceIds().size() == 1
                ? permissions.workspaceIds().iterator().next()
                : new KeyOwner(permissions.keyId());
        memory.setReserve(memoryReserve);
        requireMemory(memory.tryAssignTenant(new Tenant(name, owner), owner) || memory.getAmount() < guaranteedBytes);
    }

    /** Throws a refusal, or returns a permit that the caller must release. A batch has no {@code workspaceId} yet. */
    Permit admitRequest(@Nullable String workspaceId, FairPool.Lease memory) {
        memory.setReserve(memoryReserve);
        Permit permit = new Permit(memory);
        try {
            if (workspaceId != null) {
                permit.assignWorkspace(workspaceId);
            }
            requireSlot(permit.slot.tryGrow(1));
            if (closed) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the gateway is stopping");
            }
            permit.reserveBytes(REQUEST_OVERHEAD_BYTES);
            return permit;
        } catch (ApiException e) {
            permit.release();
            throw e;
        }
    }

    /** Refuses further requests, and returns a future that completes when the admitted ones have been released. */
    CompletableFuture<@Nullable Void> closeAndDrain() {
        closed = true;
        completeIfDrained();
        return drained;
    }

    long getRequestCount() {
        return requests.getUsedAmount();
    }

    private void completeIfDrained() {
        if (closed && getRequestCount() == 0) {
            drained.complete(null);
        }
    }

    private void requireSlot(boolean granted) {
        if (!granted) {
            throw ApiException.ofOverload(
                    RefusalSource.REQUEST_COUNT,
                    "the workspace has its share of the gateway's " + name + " requests in flight: request_count="
                            + getRequestCount());
        }
    }

    private void requireMemory(boolean granted) {
        if (!granted) {
            throw ApiException.ofOverload(
                    RefusalSource.MEMORY,
                    "the workspace's " + name + " requests hold their share of gateway.max_in_flight_bytes");
        }
    }

    /** The slot and the memory of one admitted request. */
    final class Permit implements Admission {
        private final FairPool.Lease slot = requests.openLease();
        private final FairPool.Lease memory;
        private volatile String workspaceId = NO_WORKSPACE;
        /** This request's part of the gauge. */
        private long countedBytes;

        private boolean released;

        private Permit(FairPool.Lease memory) {
            this.memory = memory;
            countBytes(memory.getAmount());
        }

        @Override
        public synchronized void reserveBytes(long byteCount) {
            if (memory.getAmount() + byteCount > memory.getMaxAmount()) {
                throw ApiException.ofExceededLimit(
                        "the memory of the request",
                        memory.getMaxAmount(),
                        "bytes at this gateway: send less, or raise node.memory");
            }
            if (guaranteedBytes > 0 && !released && memory.getAmount() + byteCount < guaranteedBytes) {
                memory.setAmount(memory.getAmount() + byteCount);
            } else {
                requireMemory(!released && memory.tryGrow(byteCount));
            }
            countBytes(byteCount);
        }

        @Override
        public void assignWorkspace(String newWorkspaceId) {
            workspaceId = newWorkspaceId;
            requireSlot(slot.tryAssignTenant(newWorkspaceId));
            AdmissionPool.this.assignWorkspace(memory, newWorkspaceId);
        }

        @Override
        public boolean isBulkRequest() {
            // A busy workspace with pages of ordinary size holds as much memory, but in many more requests.
            return memory.getAmount() > BULK_REQUEST_BYTES
                    && memory.getTenantAmount()
                            > Math.max(BULK_WORKSPACE_BYTES, BULK_REQUEST_BYTES * slot.getTenantAmount());
        }

        /** Returns {@link #NO_WORKSPACE} if the request has none, or is a batch that has not been parsed. */
        String getWorkspaceId() {
            return workspaceId;
        }

        /** Frees the slot. The memory stays charged until its owner closes it. */
        void release() {
            synchronized (this) {
                released = true;
                countBytes(-countedBytes);
            }
            slot.close();
            completeIfDrained();
        }

        private void countBytes(long byteCount) {
            countedBytes += byteCount;
            reservedBytes.add(byteCount);
        }
    }
}
