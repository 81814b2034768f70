package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.Database;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.VectorRows;
import java.util.function.Consumer;

/**
 * Keeps one {@link WorkspaceIndex} within the node's memory budget, and loads it. Thread-safe.
 */
final class CachedWorkspace {
    /** The size from which a workspace is loaded without a search. Scanning it from the database takes 20 ms or more. */
    static final int ESSENTIAL_CHUNK_COUNT = 48 * VectorRows.SAMPLE_INTERVAL;

    private static final int TYPICAL_CHUNKS_PER_DOCUMENT = 8;
    private static final int CHUNKS_PER_LOAD_STEP = 1 << 15;
    private static final int MAX_QUEUED_COUNT = 1 << 18;

    private final SearchContext context;
    private final IndexCache cache;
    private final ReplicaHandle replica;
    private final ByteString workspaceKey;
    private final WorkspaceIndex index;
    private final Consumer<CachedWorkspace> dropListener;
    private final IndexCache.Reservation signReservation = new IndexCache.Reservation(this::dropIndex);

    private final IndexMaintenance maintenance;

    // Written under the cache's lock.
    private volatile long reservedChunkCount;
    private volatile long reservedSignBytes;

    private volatile boolean refused;

    CachedWorkspace(
            SearchContext context,
            ReplicaHandle replica,
            ByteString workspaceKey,
            Consumer<CachedWorkspace> dropListener) {
        this.context = context;
        this.cache = context.cache();
        this.replica = replica;
        this.workspaceKey = workspaceKey;
        this.dropListener = dropListener;
        index = new WorkspaceIndex(workspaceKey, context.codec(), context.clusteringThreshold());
        maintenance = new IndexMaintenance(replica, context.clusteringExecutor(), index, this::updateReservations);
    }

    WorkspaceIndex getIndex() {
        return index;
    }

    boolean isEssential() {
        return reservedChunkCount >= ESSENTIAL_CHUNK_COUNT;
    }

    /** Returns true if the index was dropped because even an otherwise empty budget could not hold it. */
    boolean wasRefused() {
        return refused;
    }

    long getSignBytes() {
        return reservedSignBytes;
    }

    /** Loads about {@code chunkCount} vectors in the background. Call it on the replica's loop. */
    void startLoad(long chunkCount, Runnable onCompletion) {

        reserveMemory(chunkCount, estimateSignBytes(context, chunkCount));
        loadNextDocuments(onCompletion);
    }

    /** Call it on the replica's loop after each change of the index. */
    void handleChange() {
        if (index.getQueuedCount() > MAX_QUEUED_COUNT || index.needsReload()) {
            dropIndex();
        } else if (index.isLoaded()) {
            updateReservations();
            maintenance.scheduleDueWork();
        }
    }

    void recordSearch() {
        cache.recordUse(signReservation);
    }

    void dropIndex() {
        synchronized (cache) {
            if (!index.isDropped()) {
                index.markDropped();
                cache.releaseMemory(signReservation);

                dropListener.accept(this);
            }
        }
    }

    /** Each step has a snapshot of its own, so the index queues the changes of one step and not of the whole load. */
    private void loadNextDocuments(Runnable onCompletion) {
        Database.Snapshot snapshot = replica.getDatabase().createPrefixSnapshot(workspaceKey.toByteArray());
        index.discardUnloadedChanges();
        replica.runOnExecutor(context.loadExecutor(), () -> {
            try (snapshot) {
                index.loadDocuments(snapshot, CHUNKS_PER_LOAD_STEP);
            }
            if (index.isDropped()) {
                onCompletion.run();
            } else if (index.isLoaded()) {
                onCompletion.run();
                context.metrics().indexLoads.increment();
                updateReservations();
                maintenance.scheduleDueWork();
            } else {
                replica.getLoop().execute(() -> loadNextDocuments(onCompletion));
            }
        });
    }

    private void updateReservations() {
        WorkspaceIndex.Statistics statistics = index.getStatistics();
        if (Math.abs(statistics.entryCount() - reservedChunkCount) > 8 + reservedChunkCount / 32
                || Math.abs(statistics.signBytes() - reservedSignBytes) > 2048 + reservedSignBytes / 32) {
            reserveMemory(statistics.entryCount(), statistics.signBytes());
        }
    }

    private void reserveMemory(long chunkCount, long signBytes) {
        synchronized (cache) {
            if (index.isDropped()) {
                return;
            }
            reservedChunkCount = chunkCount;
            reservedSignBytes = signBytes;

            cache.releaseMemory(signReservation);

            IndexCache.Tier signTier =
                    isEssential() ? IndexCache.Tier.ESSENTIAL_SIGN_CODES : IndexCache.Tier.SIGN_CODES;
            if (!cache.reserveMemory(signReservation, signTier, signBytes)) {
                refused = true;
                dropIndex();
            }
        }
    }

    private static long estimateSignBytes(SearchContext context, long chunkCount) {
        return WorkspaceIndex.estimateSignBytes(
                context.codec(),
                chunkCount,
                chunkCount / TYPICAL_CHUNKS_PER_DOCUMENT,
                chunkCount >= context.clusteringThreshold());
    }
}
