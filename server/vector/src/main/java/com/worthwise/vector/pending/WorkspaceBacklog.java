package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@link PendingSet} keeps in memory for one workspace. Other threads read only {@link #publishedAge}. */
final class WorkspaceBacklog {
    /** Up to this many resident documents, a scan is cheaper than {@link ResidentAges}. */
    private static final int MAX_SCANNED_DOCUMENT_COUNT = 256;

    final ByteString key;

    /** Add to it only with {@link #putResidentDocument}. */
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

    /**
     * The queue time of the chunk that was completed last, except for overdue ones and retries. It is not the maximum, because a
     * reused vector completes a new chunk at once.
     */
    long servedQueueTimeMillis = Long.MIN_VALUE;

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
    private @Nullable ResidentAges residentAges;

    WorkspaceBacklog(ByteString key) {
        this.key = key;
    }

    /** Call it again whenever {@code document} gains chunks, which can lower its age. */
    void putResidentDocument(PendingDocument document) {
        residentDocuments.put(document.getKey(), document);
        if (residentAges != null) {
            residentAges.addDocument(document);
        }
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
        publishedAge = getSpilledAge().mergeAge(findResidentAge());
    }

    private PendingAge findResidentAge() {
        if (residentDocuments.size() > MAX_SCANNED_DOCUMENT_COUNT) {
            if (residentAges == null || residentAges.isMostlyObsolete()) {
                residentAges = new ResidentAges(residentDocuments);
            }
            return residentAges.findOldestAge();
        }
        residentAges = null;
        PendingAge age = PendingAge.NONE;
        for (PendingDocument document : residentDocuments.values()) {
            age = age.mergeAge(document.age);
        }
        return age;
    }

    /** Returns true if a chunk at or below {@code version} may be pending. */
    boolean hasActiveChunk(long version) {
        return getSpilledAge().version() <= version
                || residentDocuments.values().stream()
                        .flatMap(document -> document.chunks.stream())
                        .anyMatch(chunk -> chunk.getAge().version() <= version);
    }
}
