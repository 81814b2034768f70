package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.Admission;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreMethods;

/** Charges the candidates, texts and metadata of one search before they arrive. Thread-safe. */
final class SearchMemory {
    /** The objects of a candidate in its message and in the pool, without its key. */
    private static final int CANDIDATE_BYTES = 250;
    /** A chunk of the maximum length, the objects of its join, and its part of a small response. */
    private static final int CHUNK_BYTES = 2500;

    private static final int DEFERRED_CHUNK_BYTES = Long.BYTES + Integer.BYTES + Float.BYTES;
    /** The objects that a join keeps for each document, without its row. */
    private static final int DOCUMENT_BYTES = 200;

    private static final int TYPICAL_METADATA_BYTES = 1024;
    /** Covers the chunk list of one long document among the typical ones. */
    private static final int SPARE_METADATA_BYTES = 16 << 10;
    /** 1,000 documents with all titles and attributes at their limits take 20 MiB, and a MiB of text adds 30 KiB. */
    private static final int MAX_METADATA_BYTES = 60 << 20;

    private final Admission admission;
    private long reservedBytes;
    private long usedBytes;
    /** The size of the rows that earlier joins have kept. */
    private long metadataBytes;
    /** The size of the rows of the running join, as far as the stores have reported it. */
    private long pendingMetadataBytes;
    /** What the running join has reserved for rows, which includes spare capacity. */
    private long metadataReservationBytes;

    SearchMemory(Admission admission) {
        this.admission = admission;
    }

    /** Makes what an earlier execution of the search has reserved available again. */
    synchronized void startExecution() {
        usedBytes = 0;
        metadataBytes = 0;
        pendingMetadataBytes = 0;
        metadataReservationBytes = 0;
    }

    void reserveCandidates(int candidateCount, ByteString workspaceKey) {
        reserveBytes((long) candidateCount * (CANDIDATE_BYTES + workspaceKey.size() + Keys.MAX_ID_BYTES));
    }

    /** Their keys stay charged, because a hit keeps the bytes of its whole scan reachable. */
    synchronized void releaseCandidates(int candidateCount) {
        usedBytes -= (long) candidateCount * CANDIDATE_BYTES;
    }

    void reserveDeferredChunks(int shardCount) {
        reserveBytes((long) shardCount * StoreMethods.MAX_DEFERRED_CHUNK_COUNT * DEFERRED_CHUNK_BYTES);
    }

    void reserveChunks(int chunkCount) {
        reserveBytes((long) chunkCount * CHUNK_BYTES);
    }

    void reserveContexts(long byteCount) {
        reserveBytes(byteCount);
    }

    synchronized void releaseChunks(int chunkCount) {
        usedBytes -= (long) chunkCount * CHUNK_BYTES;
    }

    static long estimateMetadataBytes(int documentCount) {
        return SPARE_METADATA_BYTES + (long) documentCount * TYPICAL_METADATA_BYTES;
    }

    /** Changes the reservation of the running join by {@code byteCount}, which can be negative. */
    synchronized void reserveMetadata(long byteCount) {
        metadataReservationBytes += byteCount;
        reserveBytes(byteCount);
    }

    /** Changes the reported size of the running join's rows by {@code byteCount}, and throws if the search exceeds its limit. */
    synchronized void countMetadata(long byteCount) {
        pendingMetadataBytes += byteCount;
        if (metadataBytes + pendingMetadataBytes > MAX_METADATA_BYTES) {
            throw ApiException.ofExceededLimit(
                    "the metadata of the matching documents", MAX_METADATA_BYTES, "bytes; lower top_k");
        }
    }

    /** Replaces the reservations of a finished join by what it keeps. The row of a deleted or hidden document is nearly empty. */
    synchronized void settleMetadata(int documentCount, long rowBytes) {
        usedBytes -= metadataReservationBytes;
        metadataReservationBytes = 0;
        pendingMetadataBytes = 0;
        metadataBytes += rowBytes;
        reserveBytes(rowBytes + (long) documentCount * DOCUMENT_BYTES);
    }

    /** Throws a refusal if the workspace holds its share of the memory. */
    private synchronized void reserveBytes(long byteCount) {
        usedBytes += byteCount;
        if (usedBytes > reservedBytes) {
            admission.reserveBytes(usedBytes - reservedBytes);
            reservedBytes = usedBytes;
        }
    }
}
