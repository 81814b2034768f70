package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.Admission;
import com.worthwise.protocol.Keys;

/** Charges the candidates, texts and metadata of one search before they arrive. Thread-safe. */
final class SearchMemory {
    /** The objects of a candidate in its message and in the pool, without its key. */
    private static final int CANDIDATE_BYTES = 250;
    /** A chunk of the maximum length, the objects of its join, and its part of a small response. */
    private static final int CHUNK_BYTES = 2500;

    private final Admission admission;
    private long reservedBytes;
    private long usedBytes;

    SearchMemory(Admission admission) {
        this.admission = admission;
    }

    /** Makes what an earlier execution of the search has reserved available again. */
    synchronized void startExecution() {
        usedBytes = 0;
    }

    void reserveCandidates(int candidateCount, ByteString workspaceKey) {
        reserveBytes((long) candidateCount * (CANDIDATE_BYTES + workspaceKey.size() + Keys.MAX_ID_BYTES));
    }

    void reserveChunks(int chunkCount) {
        reserveBytes((long) chunkCount * CHUNK_BYTES);
    }

    /** Throws a refusal if the workspace holds its share of the memory. */
    synchronized void reserveBytes(long byteCount) {
        usedBytes += byteCount;
        if (usedBytes > reservedBytes) {
            admission.reserveBytes(usedBytes - reservedBytes);
            reservedBytes = usedBytes;
        }
    }
}
