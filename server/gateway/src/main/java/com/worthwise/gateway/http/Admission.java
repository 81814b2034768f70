package com.worthwise.gateway.http;

/** What one admitted request holds of its gateway. Thread-safe. */
public interface Admission {
    /** Charges {@code byteCount} until the response is built, or throws a refusal. */
    void reserveBytes(long byteCount);

    /** Charges the request to {@code workspaceId}, which its path does not name, or throws a refusal. */
    void assignWorkspace(String workspaceId);

    /** Returns true for a large request of a workspace with many bytes in flight, which waits behind other writes. */
    boolean isBulkRequest();
}
