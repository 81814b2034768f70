package com.worthwise.gateway.search;

import com.worthwise.gateway.http.Admission;

/** An admission that can reserve memory before the request needs it. Thread-safe. */
final class PrechargedAdmission implements Admission {
    private final Admission delegate;
    private long reservedBytes;
    private long usedBytes;

    PrechargedAdmission(Admission delegate) {
        this.delegate = delegate;
    }

    /** Raises the reservation to {@code totalBytes}, or throws a refusal. */
    synchronized void ensureReservation(long totalBytes) {
        if (totalBytes > reservedBytes) {
            delegate.reserveBytes(totalBytes - reservedBytes);
            reservedBytes = totalBytes;
        }
    }

    synchronized long getUsedBytes() {
        return usedBytes;
    }

    @Override
    public synchronized void reserveBytes(long byteCount) {
        ensureReservation(usedBytes + byteCount);
        usedBytes += byteCount;
    }

    @Override
    public void assignWorkspace(String workspaceId) {
        delegate.assignWorkspace(workspaceId);
    }

    @Override
    public boolean isBulkRequest() {
        return delegate.isBulkRequest();
    }
}
