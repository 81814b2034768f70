package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link PendingSet} keeps in memory for one workspace. Other threads read only {@link #publishedAge}. */
final class WorkspaceBacklog {
    final ByteString key;
    final Map<ByteString, PendingDocument> residentDocuments = new LinkedHashMap<>();

    /** The resident chunks that count against the workspace's share of memory. */
    int activeCount;

    /** The part of {@link #activeCount} that was admitted beyond the capacity, in long documents. */
    int overflowCount;

    /** The size of the spilled document that last did not fit. */
    int awaitedChunkCount;

    int maxShare = ResidentBudget.MAX_WORKSPACE_SHARE;

    /** True from a pull that found none of the workspace's vectors until one is stored. */
    boolean blocked;

    boolean hasCompletedChunk;

    /** While {@link #blocked}: the monotonic time from which the workspace may be evicted. */
    long evictableSinceMillis;

    /** The version that the owner has to apply before a refill, or 0. Only {@link RefillQueue} may change it. */
    long awaitedVersion;

    long pendingCount;
    long spilledCount;

    /** True once the peers have lacked one of the chunks, which suggests that they lack the later ones too. */
    boolean levelWithPeers;

    /** The monotonic time until which older documents are still being compared with the peers. */
    long comparingUntilMillis = Long.MIN_VALUE;

    volatile PendingAge publishedAge = PendingAge.NONE;

    private @Nullable SpilledAges spilledAges;

    WorkspaceBacklog(ByteString key) {
        this.key = key;
    }

    void addSpilledRow(SpilledRow row) {
        if (spilledAges == null) {
            spilledAges = new SpilledAges();
        }
        spilledAges.addAge(row.age());
        spilledCount += row.chunkCount();
    }

    void removeSpilledRow(SpilledRow row) {
        spilledCount -= row.chunkCount();
        if (spilledCount == 0) {
            spilledAges = null;
        }
    }

    void clearDocuments() {
        residentDocuments.clear();
        spilledCount = 0;
        spilledAges = null;
    }

    void advanceSpilledVersion(long version) {
        Objects.requireNonNull(spilledAges).advanceToVersion(version);
    }

    PendingAge getSpilledAge() {
        return spilledAges == null ? PendingAge.NONE : spilledAges.getAge();
    }

    void publishAge() {
        PendingAge spilled = getSpilledAge();
        long version = spilled.version();
        long logTimeMillis = spilled.logTimeMillis();
        for (PendingDocument document : residentDocuments.values()) {
            version = Math.min(version, document.age.version());
            logTimeMillis = Math.min(logTimeMillis, document.age.logTimeMillis());
        }
        publishedAge = new PendingAge(version, logTimeMillis);
    }

    /** Returns true if a chunk at or below {@code version} may be pending. */
    boolean hasActiveChunk(long version) {
        return getSpilledAge().version() <= version
                || residentDocuments.values().stream()
                        .flatMap(document -> document.chunks.stream())
                        .anyMatch(chunk -> chunk.getAge().version() <= version);
    }
}
