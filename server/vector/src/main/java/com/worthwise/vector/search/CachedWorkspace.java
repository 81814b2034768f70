package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.disk.Database;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.VectorRows;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Keeps one {@link WorkspaceIndex} within the node's memory budget, and loads it. Thread-safe.
 *
 * <p>A workspace below the cache threshold is cached with its full codes or not at all. A larger one keeps its sign
 * codes when it loses its full codes, and regains those when there is free memory or its searches have paid for it.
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
    private final IndexCache.Reservation fullCodeReservation = new IndexCache.Reservation(this::dropFullCodes);

    private final IndexMaintenance maintenance;
    private final AtomicLong databaseReadCount = new AtomicLong();

    /** The cache's use count when {@link #databaseReadCount} was 0. */
    private volatile long firstReadUseCount;

    // Written under the cache's lock.
    private volatile long reservedChunkCount;
    private volatile long reservedSignBytes;
    private volatile int reservedBytesPerFullCode;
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

    /** Returns the size of a workspace with its full codes. */
    static long estimateTotalBytes(SearchContext context, long chunkCount) {
        return estimateSignBytes(context, chunkCount)
                + WorkspaceIndex.estimateFullCodeBytes(context.codec(), chunkCount);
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
    void startLoad(long chunkCount, boolean withFullCodes, Runnable onCompletion) {
        if (withFullCodes) {
            index.startKeepingFullCodes();
        }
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

    /** Records a search that read {@code readCount} full codes from the database. */
    void recordSearch(int readCount) {
        cache.recordUse(isSmall() ? fullCodeReservation : signReservation);
        if (!isSmall()) {
            cache.recordUse(fullCodeReservation);
        }
        if (readCount > 0 && !index.keepsFullCodes()) {
            long previousCount = databaseReadCount.getAndAdd(readCount);
            if (previousCount == 0) {
                firstReadUseCount = cache.getUseCount();
            }
            long sizeBytes = reservedChunkCount * index.getBytesPerFullCode();
            // A read by key costs about eight times as much as loading a row, which bounds the share of loading.
            if (previousCount + readCount >= reservedChunkCount || cache.hasFreeMemory(sizeBytes)) {
                databaseReadCount.set(0);
                // Workspaces or shards that are searched equally often would otherwise evict each other in turn.
                if (cache.hasIdleMemory(sizeBytes, firstReadUseCount)) {
                    replica.getLoop().execute(this::loadFullCodes);
                }
            }
        }
    }

    /** Loads the full codes for a failover, if memory is plentiful. */
    void loadStandbyCodes() {
        if (index.isLoaded()
                && !index.keepsFullCodes()
                && cache.hasStandbyMemory(reservedChunkCount * index.getBytesPerFullCode())) {
            replica.getLoop().execute(this::loadFullCodes);
        }
    }

    void dropIndex() {
        synchronized (cache) {
            if (!index.isDropped()) {
                index.markDropped();
                cache.releaseMemory(signReservation);
                cache.releaseMemory(fullCodeReservation);
                dropListener.accept(this);
            }
        }
    }

    private boolean isSmall() {
        return reservedChunkCount < context.cacheThreshold();
    }

    private void dropFullCodes() {
        index.dropFullCodes();
        if (isSmall()) {
            dropIndex();
        }
    }

    private void loadFullCodes() {
        if (index.keepsFullCodes()) {
            return;
        }
        FullCodes target = index.startKeepingFullCodes();
        reserveMemory(reservedChunkCount, reservedSignBytes);
        if (index.keepsFullCodes()) {
            Database.Snapshot snapshot = replica.getDatabase().createPrefixSnapshot(workspaceKey.toByteArray());
            replica.runOnExecutor(context.loadExecutor(), () -> {
                try (snapshot) {
                    index.fillFullCodes(target, snapshot);
                }
            });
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
                || Math.abs(statistics.signBytes() - reservedSignBytes) > 2048 + reservedSignBytes / 32
                || index.getBytesPerFullCode() != reservedBytesPerFullCode) {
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
            reservedBytesPerFullCode = index.getBytesPerFullCode();
            cache.releaseMemory(signReservation);
            cache.releaseMemory(fullCodeReservation);
            IndexCache.Tier signTier =
                    isEssential() ? IndexCache.Tier.ESSENTIAL_SIGN_CODES : IndexCache.Tier.SIGN_CODES;
            if (!isSmall() && !cache.reserveMemory(signReservation, signTier, signBytes)) {
                refused = true;
                dropIndex();
                return;
            }
            long fullCodeBytes = chunkCount * reservedBytesPerFullCode + (isSmall() ? signBytes : 0);
            if (!index.keepsFullCodes()
                    || !cache.reserveMemory(fullCodeReservation, IndexCache.Tier.FULL_CODES, fullCodeBytes)) {
                dropFullCodes();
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
