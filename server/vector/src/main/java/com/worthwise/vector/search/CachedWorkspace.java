package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Codebook;
import com.worthwise.index.Shortlist;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorRows;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds one {@link WorkspaceIndex}, renews its codebook, and keeps it within the node's memory budget. Methods run on
 * the replica's loop, except for the getters, {@link #recordSearch} and {@link #dropIndex}.
 */
final class CachedWorkspace {
    private static final Logger LOGGER = LoggerFactory.getLogger(CachedWorkspace.class);

    /** The size from which a workspace is loaded without a search. */
    static final int ESSENTIAL_CHUNK_COUNT = 48 * VectorRows.SAMPLE_INTERVAL;

    private static final int TYPICAL_HEAP_BYTES_PER_CHUNK = 12;
    private static final int TYPICAL_TABLE_BYTES_PER_CHUNK = 6;
    private static final int MAX_QUEUED_BYTES = 32 << 20;

    /** Each write lock stalls searches, so changes collect for this long. */
    private static final Duration QUEUE_INTERVAL = Duration.ofMillis(100);

    /** Drift renews a codebook only after the entries divided by this were added, which bounds the cost for each. */
    private static final int DRIFT_DIVISOR = 20;

    private final SearchContext context;
    private final IndexCache cache;
    private final ReplicaHandle replica;
    private final IndexPersistence persistence;
    private final CheckpointFiles checkpointFiles;
    private final CheckpointWriter checkpointWriter;
    private final ByteString workspaceKey;
    private final Consumer<CachedWorkspace> dropListener;
    private final IndexCache.Reservation reservation;

    /** Null until there is a codebook. */
    private volatile @Nullable WorkspaceIndex index;

    private volatile @Nullable ResidualPlaneLoader planeLoader;

    // Written under the cache's lock.
    private volatile long reservedChunkCount;
    private volatile IndexCache.Size reservedSize = IndexCache.Size.ZERO;
    /** The document sections of the workspace's extents. They are reserved in addition to {@link #reservedSize}. */
    private volatile long sectionBytes;

    private volatile boolean refused;
    private volatile boolean failed;
    private volatile boolean dropped;

    /** The documents that have changed since this object was created. Each change can remove vectors. */
    private long changeCount;
    /** Completes when the stored index lacks the vectors that {@link #renewedChangeCount} changes have removed. */
    private volatile CompletableFuture<?> renewal = CompletableFuture.completedFuture(true);

    private long renewedChangeCount;
    private boolean building;
    private boolean queueScheduled;
    private final GrowthTracker growth = new GrowthTracker();

    /** A stored or fetched codebook has an unknown age, so its drift counts at once. */
    private long addedCountSinceTraining = Integer.MAX_VALUE;

    CachedWorkspace(
            SearchContext context,
            ReplicaHandle replica,
            CodebookStore codebooks,
            CheckpointFiles checkpointFiles,
            ByteString workspaceKey,
            Consumer<CachedWorkspace> dropListener) {
        this.context = context;
        this.cache = context.cache();
        this.replica = replica;
        reservation = new IndexCache.Reservation(
                this::refuseIndex, () -> replica.getShard().getBackfill());
        persistence = new IndexPersistence(context, replica, codebooks, workspaceKey, this::getChangeCount);
        this.checkpointFiles = checkpointFiles;
        checkpointWriter = new CheckpointWriter(
                context,
                replica,
                checkpointFiles,
                workspaceKey,
                persistence,
                this::getChangeCount,
                this::continueWork,
                () -> renewal.complete(null));
        this.workspaceKey = workspaceKey;
        this.dropListener = dropListener;
    }

    @Nullable
    WorkspaceIndex getLoadedIndex() {
        WorkspaceIndex current = index;
        return current != null && current.isLoaded() ? current : null;
    }

    @Nullable
    CodebookVersion getCodebookVersion() {
        return persistence.getVersion();
    }

    boolean isLoaded() {
        return getLoadedIndex() != null;
    }

    long getChunkCount() {
        return reservedChunkCount;
    }

    boolean isEssential() {
        return reservedChunkCount >= ESSENTIAL_CHUNK_COUNT;
    }

    /** Returns true if the index was dropped for lack of memory. */
    boolean wasRefused() {
        return refused;
    }

    /** Returns true if the index was dropped after an unexpected exception. */
    boolean hasFailed() {
        return failed;
    }

    IndexCache.Size getSize() {
        return new IndexCache.Size(reservedSize.heapBytes(), reservedSize.nativeBytes() + sectionBytes);
    }

    /** Returns the size of the index with one residual plane, whether or not it has that memory. */
    IndexCache.Size getRequiredSize() {
        long planeBytes = reservedChunkCount * CodeIndex.estimateResidualPlaneBytes(context.codec());
        return getSize().addSize(new IndexCache.Size(0, planeBytes), 1);
    }

    /** Loads about {@code chunkCount} vectors in the background. */
    void startLoad(long chunkCount) {
        sectionBytes = measureSectionBytes();
        reserveMemory(
                chunkCount,
                new IndexCache.Size(
                        chunkCount * TYPICAL_HEAP_BYTES_PER_CHUNK,
                        chunkCount
                                * (CodeIndex.estimateNativeEntryBytes(context.codec())
                                        + TYPICAL_TABLE_BYTES_PER_CHUNK)));
        submitBuild(
                context.loadQueue(),
                builder -> persistence.findCodebook(
                        builder, reservedChunkCount, (_, source) -> findCheckpoint(builder, source)));
    }

    /** Applies the new {@code row} of a document, or its deletion if that is null. */
    void applyDocument(byte[] key, byte @Nullable [] row, List<ChunkHash> addedHashes, PendingAge age) {
        changeCount++;
        WorkspaceIndex current = index;
        if (current != null) {
            current.applyDocument(key, row, addedHashes, age);
            scheduleDueWork(current);
        }
    }

    void applyVector(byte[] key, byte[] value, boolean provisional, byte @Nullable [] documentRow, PendingAge age) {
        addedCountSinceTraining++;
        WorkspaceIndex current = index;
        if (current != null) {
            recordNewAssignments(1);
            current.applyVector(key, value, provisional, documentRow, age);
            scheduleDueWork(current);
        }
    }

    long getChangeCount() {
        return changeCount;
    }

    /**
     * Returns a future that completes, on any thread, when the stored codebook and checkpoint derive from no vector that has been removed
     * so far, or when the index is dropped or its checkpoint cannot be written.
     */
    CompletableFuture<?> renewStoredIndex() {
        persistence.requireRenewal(changeCount);
        renewedChangeCount = changeCount;
        synchronized (cache) {
            renewal = renewal.isDone() && !dropped ? new CompletableFuture<>() : renewal;
        }
        continueWork();
        return renewal;
    }

    /** Returns true if the stored codebook must be deleted because of the first {@code erasedCount} changes. */
    boolean eraseCodebook(long erasedCount) {
        boolean deleted = persistence.eraseCodebook(erasedCount);
        continueWork();
        return deleted;
    }

    /** The same for the checkpoint, which also goes with its codebook. Another one follows. */
    boolean eraseCheckpoint(long erasedCount, boolean codebookDeleted) {
        boolean deleted = codebookDeleted || checkpointWriter.getSavedChangeCount() < erasedCount;
        if (deleted) {
            checkpointWriter.discardCheckpoint();
        }
        return deleted;
    }

    void recordSearch(Shortlist shortlist, int resultCount) {
        cache.recordUse(reservation);
        Objects.requireNonNull(planeLoader).recordSearch(shortlist, resultCount);
    }

    /** The index must be loaded. Called on any thread. */
    void recordStandbySearch() {
        Objects.requireNonNull(planeLoader).countSearch();
    }

    void dropIndex() {
        synchronized (cache) {
            if (dropped) {
                return;
            }
            dropped = true;
            checkpointWriter.cancelPass();
            cache.releaseMemory(reservation);
            dropListener.accept(this);
            renewal.complete(null);
            releaseBuild();
            closeIndex();
        }
    }

    void refuseIndex() {
        refused = true;
        dropIndex();
    }

    /** The index is derived from the rows, so searches scan those until it is loaded again. Called on any thread. */
    private void handleFailure(RuntimeException failure) {
        replica.getLoop().execute(() -> {
            if (!dropped) {
                context.defectReporter()
                        .accept(
                                "the vector index of workspaceKey=" + KeyRanges.formatKey(workspaceKey)
                                        + " in replicaId=" + replica.getReplicaId() + " will be built again",
                                failure);
                failed = true;
                dropIndex();
            }
        });
    }

    private void submitBuild(BuildQueue queue, Consumer<IndexBuilder> build) {
        building = true;
        IndexBuilder builder = new IndexBuilder(
                replica,
                workspaceKey,
                queue,
                queue.getExecutor(),
                () -> dropped,
                this::recordNewAssignments,
                this::handleFailure);
        synchronized (cache) {
            if (!dropped) {
                queue.submitBuild(this, () -> replica.getLoop().execute(() -> build.accept(builder)));
            }
        }
    }

    private void releaseBuild() {
        context.loadQueue().finishBuild(this);
        context.rebuildQueue().finishBuild(this);
    }

    private void findCheckpoint(IndexBuilder builder, AssignmentSource source) {
        CodebookVersion version = Objects.requireNonNull(persistence.getVersion());
        builder.computeValue(() -> CheckpointLoader.hasCheckpoint(checkpointFiles, workspaceKey, version), found -> {
            if (found) {
                restoreIndex(builder, version, source);
            } else {
                loadIndex(builder, version.codebook(), source);
            }
        });
    }

    private void restoreIndex(IndexBuilder builder, CodebookVersion version, AssignmentSource source) {
        WorkspaceIndex created = createIndex(version.codebook());
        if (created == null) {
            return;
        }
        CheckpointLoader loader = new CheckpointLoader(
                builder.withExecutor(context.restoreExecutor()), checkpointFiles, created, version);
        loader.startLoad(() -> growReservation(created.getStatistics().size()), () -> {
            DiskException damage = loader.getDamage();
            if (damage == null) {
                context.metrics().indexRestores.increment();
                finishLoad(created, loader.isPlaneComplete());
            } else {
                LOGGER.warn(
                        "an index is loaded from its vectors, because its checkpoint cannot be read: replicaId={} cause={}",
                        replica.getReplicaId(),
                        damage.getMessage());
                loadIndex(builder, version.codebook(), source);
            }
        });
    }

    private void loadIndex(IndexBuilder builder, Codebook codebook, AssignmentSource source) {
        WorkspaceIndex created = createIndex(codebook);
        if (created != null) {
            checkpointWriter.discardCheckpoint();
            builder.loadIndex(
                    created,
                    source,
                    () -> {
                        growReservation(created.getStatistics().size());
                        replica.getLoop().execute(() -> reserveImportedEntries(created.getStatistics()));
                    },
                    () -> finishLoad(created, true));
        }
    }

    /** Replaces the index by an empty one, or returns null if the workspace was dropped. */
    private @Nullable WorkspaceIndex createIndex(Codebook codebook) {
        synchronized (cache) {
            if (dropped) {
                return null;
            }
            closeIndex();
            WorkspaceIndex created = new WorkspaceIndex(
                    workspaceKey,
                    codebook,
                    context.clusteringThreshold(),
                    task -> replica.runOnExecutor(context.encodingExecutor(), task),
                    this::handleFailure);
            ResidualPlaneLoader loader =
                    new ResidualPlaneLoader(context, replica, workspaceKey, created, this::isEssential, () -> {
                        // A restart would have to fill the plane again.
                        checkpointWriter.recordUnsavedEntries(reservedChunkCount);
                        scheduleDueWork(created);
                    });
            planeLoader = loader;
            index = created;
            loader.prepareLoad(reservedChunkCount);
            return created;
        }
    }

    private void closeIndex() {
        WorkspaceIndex current = index;
        if (current != null) {
            Objects.requireNonNull(planeLoader).close();
            context.loadQueue().getExecutor().execute(current::close);
        }
    }

    private void finishLoad(WorkspaceIndex created, boolean planesComplete) {
        context.metrics().indexLoads.increment();
        Objects.requireNonNull(planeLoader).finishLoad(planesComplete);
        new IndexWarmUp(context, replica, workspaceKey, created).startIfDue();
        finishBuild(created);
    }

    private long measureSectionBytes() {
        return ((ExtentDatabase) replica.getDatabase()).sumDocumentBytes(workspaceKey);
    }

    private void recordNewAssignments(long count) {
        context.metrics().indexAssignments.increment((double) count);
        checkpointWriter.recordUnsavedEntries(count);
    }

    private void renewCodebook(IndexBuilder builder, WorkspaceIndex current) {
        addedCountSinceTraining = 0;
        checkpointWriter.discardCheckpoint();
        persistence.trainCodebook(
                builder,
                reservedChunkCount,
                growth.getGrowthFactor(),
                codebook -> builder.rebuildIndex(current, codebook, () -> finishBuild(current)));
    }

    private void finishBuild(WorkspaceIndex current) {
        building = false;
        releaseBuild();
        scheduleDueWork(current);
    }

    private void continueWork() {
        if (Math.min(persistence.getStoredChangeCount(), checkpointWriter.getSavedChangeCount())
                >= renewedChangeCount) {
            renewal.complete(null);
        }
        WorkspaceIndex current = index;
        if (current != null) {
            scheduleDueWork(current);
        }
    }

    private void scheduleDueWork(WorkspaceIndex current) {
        if (current.getQueuedBytes() > MAX_QUEUED_BYTES) {
            dropIndex();
        }
        if (dropped || !current.isLoaded()) {
            return;
        }
        WorkspaceIndex.Statistics statistics = current.getStatistics();
        growth.recordEntryCount(statistics.entryCount(), context.clock().getMonotonicMillis());
        if (Math.abs(statistics.entryCount() - reservedChunkCount) > 8 + reservedChunkCount / 32
                || Math.abs(statistics.size().getTotalBytes() - reservedSize.getTotalBytes())
                        > 2048 + reservedSize.getTotalBytes() / 64) {
            sectionBytes = measureSectionBytes();
            reserveMemory(statistics.entryCount(), statistics.size());
            Objects.requireNonNull(planeLoader).resizeReservations();
        }
        if (current.getQueuedCount() > 0 && !queueScheduled) {
            queueScheduled = true;
            replica.getLoop().schedule(QUEUE_INTERVAL, () -> applyQueue(current));
        }
        boolean drifted = statistics.drifted() && addedCountSinceTraining > statistics.entryCount() / DRIFT_DIVISOR;
        if (building) {
            return;
        }
        if (persistence.isRenewalDue() || drifted || !current.getCodebook().suitsEntryCount(statistics.entryCount())) {
            submitBuild(context.rebuildQueue(), builder -> renewCodebook(builder, current));
        } else if (statistics.fragmented()) {
            // The holes can take the memory of the first residual plane.
            submitBuild(
                    context.rebuildQueue(),
                    builder -> builder.runTask(current::compactLists, () -> finishBuild(current)));
        } else {
            CodebookVersion version = persistence.getVersion();
            if (version != null && version.isStorable()) {
                checkpointWriter.startPassIfDue(current, version);
            }
        }
    }

    private void applyQueue(WorkspaceIndex current) {
        Runnable onApplied = () -> {
            queueScheduled = false;
            scheduleDueWork(current);
        };
        if (current.getQueuedCount() == 0) {
            onApplied.run();
            return;
        }
        replica.runOnExecutor(context.encodingExecutor(), () -> {
            current.applyQueue();
            replica.getLoop().execute(onApplied);
        });
    }

    /** Readers and attributes can take far more heap than the estimate before a load. Called on any thread. */
    private void growReservation(IndexCache.Size size) {
        if (size.heapBytes() > reservedSize.heapBytes()) {
            reserveMemory(reservedChunkCount, new IndexCache.Size(size.heapBytes(), reservedSize.nativeBytes()));
        }
    }

    /** A load can last as long as an import, and then holds many times the entries that it began with. */
    private void reserveImportedEntries(WorkspaceIndex.Statistics statistics) {
        if (!dropped && statistics.entryCount() > reservedChunkCount + reservedChunkCount / 32) {
            sectionBytes = measureSectionBytes();
            reserveMemory(statistics.entryCount(), statistics.size());
            Objects.requireNonNull(planeLoader).growFirstPlane(statistics.entryCount());
        }
    }

    private void reserveMemory(long chunkCount, IndexCache.Size size) {
        synchronized (cache) {
            if (dropped) {
                return;
            }
            reservedChunkCount = chunkCount;
            reservedSize = size;
            if (!cache.reserveMemory(
                    reservation,
                    isEssential() ? IndexCache.Priority.ESSENTIAL : IndexCache.Priority.EVICTABLE,
                    getSize())) {
                refuseIndex();
            } else {
                cache.lendSectionBytes(reservation, sectionBytes);
            }
        }
    }
}
