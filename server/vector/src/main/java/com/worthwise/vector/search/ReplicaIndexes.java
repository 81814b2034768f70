package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.GetAssignmentsRequest;
import com.worthwise.vector.message.GetAssignmentsResponse;
import com.worthwise.vector.message.GetCodebookResponse;
import com.worthwise.vector.message.GetIndexStateResponse;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workspace indexes of one replica, which are derived from its rows. A workspace is loaded after
 * a search, or ahead of any if it is too large to scan. Methods run on the replica's loop unless they say otherwise.
 */
public final class ReplicaIndexes {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaIndexes.class);

    private static final Duration REFUSAL_CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final Duration FAILURE_RELOAD_DELAY = Duration.ofSeconds(5);

    /** After this many checks a refused workspace is tried anyway, because it may have shrunk. */
    private static final int MAX_REFUSAL_CHECK_COUNT = 30;

    /** Of {@code erasure.max_delay}. Above the longest interval between a node's passes, which erase its own codebooks. */
    private static final double MAX_CODEBOOK_AGE_SHARE = 0.8;

    private static final int AGE_CHECKS_PER_ERASURE_DELAY = 20;

    /** A frequently scanned workspace gets its index early. Otherwise its scans starve a load that an import outruns. */
    private static final int FREQUENT_THRESHOLD_DIVISOR = 8;

    /** From this many times {@code vector.cache_threshold_chunks}, a scan hardly ends within the timeout of a search. */
    private static final int VERY_LARGE_THRESHOLD_FACTOR = 5;
    /** An erasure waits for the replacements of the stored indexes for at most {@code erasure.max_delay} divided by this. */
    private static final int RENEWAL_TIMEOUT_DIVISOR = 32;

    final IndexHandover handover;
    private final FrequentScans frequentScans = new FrequentScans();
    private final SearchContext context;
    private final ReplicaHandle replica;
    private final Map<ByteString, CachedWorkspace> workspaces = new ConcurrentHashMap<>();
    private final Map<ByteString, Refusal> refusals = new ConcurrentHashMap<>();
    private final Queue<CompletableFuture<?>> pendingRenewals = new ConcurrentLinkedQueue<>();
    private final CodebookStore codebooks;
    private final CheckpointFiles checkpointFiles;
    private boolean largeWorkspacesFound;
    private boolean closed;

    /** An index that is not in memory. */
    private record Refusal(IndexCache.Size requiredSize, long chunkCount) {
        Refusal(CachedWorkspace cached) {
            this(cached.getRequiredSize(), cached.getChunkCount());
        }
    }

    /** {@code findLocalReplica} returns the indexes of an open replica of this node by its ID. */
    public ReplicaIndexes(
            SearchContext context, ReplicaHandle replica, LongFunction<@Nullable ReplicaIndexes> findLocalReplica) {
        handover = new IndexHandover(context, replica, this, findLocalReplica);
        this.context = context;
        this.replica = replica;
        codebooks = new CodebookStore(replica);
        checkpointFiles = new CheckpointFiles(context.disk(), replica);
    }

    /** Begins to load every workspace that is too large to scan. */
    public void loadLargeWorkspaces() {
        eraseExpiredCodebooks();
        replica.runInBackground(() -> {
            List<ByteString> workspaceKeys = findLargeWorkspaces();
            replica.getLoop().execute(() -> {
                workspaceKeys.forEach(this::checkWorkspaceSize);
                largeWorkspacesFound = true;
            });
        });
    }

    /** Returns true if no workspace that is too large to scan is still loading. */
    public boolean areLargeWorkspacesLoaded() {
        return largeWorkspacesFound
                && workspaces.values().stream().allMatch(cached -> !cached.isEssential() || cached.isLoaded());
    }

    /** Returns 0 if {@link #areLargeWorkspacesLoaded}. Otherwise it counts the steps of all loads of the node, which share one queue. */
    public long getLoadProgress() {
        return areLargeWorkspacesLoaded() ? 0 : context.loadQueue().getStartedStepCount();
    }

    /** Returns true if the workspace's approximate searches must be refused, because only a peer has its index. Thread-safe. */
    public boolean isLeftToPeer(ByteString workspaceKey) {
        return handover.isLeftToPeer(workspaceKey);
    }

    /** Returns true if the target of a split is about to get the memory of its source for an index. */
    public boolean awaitsMemory() {
        return handover.awaitsMemory();
    }

    /** Thread-safe, and it never blocks. */
    public GetIndexStateResponse readIndexState(ByteString workspaceKey) {
        StoreReplicaStatus.State state = replica.getState();
        return GetIndexStateResponse.newBuilder()
                .setResident(workspaces.containsKey(workspaceKey))
                .setSearchable(findLoadedWorkspace(workspaceKey) != null
                        && (state == StoreReplicaStatus.State.SERVING
                                || state == StoreReplicaStatus.State.READY_FOR_CUT_OVER))
                .build();
    }

    /** Returns those whose index is loaded, loading or refused. Thread-safe, like the next two methods. */
    Set<ByteString> listVeryLargeWorkspaces() {
        long minCount = Math.max(
                CachedWorkspace.ESSENTIAL_CHUNK_COUNT, (long) VERY_LARGE_THRESHOLD_FACTOR * context.cacheThreshold());
        Map<ByteString, Long> chunkCounts = new TreeMap<>(Keys::compareKeys);
        workspaces.forEach((key, cached) -> chunkCounts.put(key, cached.getChunkCount()));
        refusals.forEach((key, refusal) -> chunkCounts.put(key, refusal.chunkCount));
        chunkCounts.values().removeIf(count -> count < minCount);
        return chunkCounts.keySet();
    }

    boolean hasWorkspaces() {
        return !workspaces.isEmpty() || !refusals.isEmpty();
    }

    boolean isRefused(ByteString workspaceKey) {
        return refusals.containsKey(workspaceKey);
    }

    void releaseIndex(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached != null) {
            cached.refuseIndex();
        }
    }

    /**
     * A centroid can equal a vector, so this deletes every codebook and checkpoint that may derive from a removed one. It first waits
     * for their replacements, without which a restart would have to build the indexes again.
     */
    public CompletableFuture<?> eraseDerivedData() {
        codebooks.recordErasure();
        Set<ByteString> storedKeys = codebooks.readHeaders().keySet();
        Map<CachedWorkspace, Long> changeCounts = new HashMap<>();
        List<CompletableFuture<?>> renewals = new ArrayList<>();
        workspaces.forEach((workspaceKey, cached) -> {
            changeCounts.put(cached, cached.getChangeCount());
            CompletableFuture<?> renewal = cached.renewStoredIndex();
            if (storedKeys.contains(workspaceKey) && !renewal.isDone()) {
                renewals.add(renewal);
            }
        });
        if (renewals.isEmpty()) {
            return deleteOutdatedIndexes(changeCounts);
        }
        CompletableFuture<Boolean> renewed = new CompletableFuture<>();
        pendingRenewals.add(renewed);
        Runnable endWait = () -> {
            renewed.complete(true);
            pendingRenewals.removeIf(CompletableFuture::isDone);
        };
        replica.getLoop().schedule(context.maxErasureDelay().dividedBy(RENEWAL_TIMEOUT_DIVISOR), endWait);
        CompletableFuture.allOf(renewals.toArray(CompletableFuture<?>[]::new))
                .thenRun(() -> replica.getLoop().execute(endWait));
        return renewed.thenCompose(_ -> deleteOutdatedIndexes(changeCounts));
    }

    /** {@code changeCounts} are those at the start of the erasure.  An index without one was created later. */
    private CompletableFuture<?> deleteOutdatedIndexes(Map<CachedWorkspace, Long> changeCounts) {
        Set<ByteString> deletedKeys = codebooks.readHeaders().keySet();
        Set<ByteString> retainedCheckpointKeys = new HashSet<>();
        workspaces.forEach((workspaceKey, cached) -> {
            long changeCount = changeCounts.getOrDefault(cached, 0L);
            boolean codebookDeleted = cached.eraseCodebook(changeCount);
            if (!codebookDeleted) {
                deletedKeys.remove(workspaceKey);
            }
            if (!cached.eraseCheckpoint(changeCount, codebookDeleted)) {
                retainedCheckpointKeys.add(workspaceKey);
            }
        });
        deletedKeys.forEach(codebooks::deleteCodebook);
        return checkpointFiles.deleteOtherCheckpoints(retainedCheckpointKeys);
    }

    /** A checkpoint is about as large as its index. Thread-safe. */
    public long estimateCheckpointBytes() {
        return sumRequiredSizes().nativeBytes();
    }

    /**
     * Returns the part of the node's capacity that the large workspaces need for their lists, first planes and document tables. With few
     * dimensions or many readers, the heap is the limit. Thread-safe.
     */
    public long getRequiredBytes() {
        return context.cache().computeCapacityShareBytes(sumRequiredSizes());
    }

    private IndexCache.Size sumRequiredSizes() {
        return Stream.concat(
                        workspaces.values().stream()
                                .filter(CachedWorkspace::isEssential)
                                .map(CachedWorkspace::getRequiredSize),
                        refusals.values().stream().map(Refusal::requiredSize))
                .reduce(IndexCache.Size.ZERO, (sum, size) -> sum.addSize(size, 1));
    }

    /** Links the checkpoints of the indexes into the copy of the database at {@code path}. Thread-safe. */
    public void linkCheckpoints(String path) {
        checkpointFiles.linkFiles(path);
    }

    /** Returns the newest codebook of a loaded workspace, or an empty one. Thread-safe. */
    public GetCodebookResponse readCodebook(ByteString workspaceKey) {
        CachedWorkspace cached = findLoadedWorkspace(workspaceKey);
        CodebookVersion version = cached == null ? null : cached.getCodebookVersion();
        return version == null
                ? GetCodebookResponse.getDefaultInstance()
                : GetCodebookResponse.newBuilder()
                        .setCodebook(UnsafeByteOperations.unsafeWrap(
                                version.codebook().toBytes()))
                        .setFingerprint(version.fingerprint())
                        .setIntactAtMillis(version.intactAtMillis())
                        .build();
    }

    /** Thread-safe. */
    public GetAssignmentsResponse readAssignments(GetAssignmentsRequest request) {
        CachedWorkspace cached = workspaces.get(request.getWorkspaceKey());
        WorkspaceIndex index = cached == null ? null : cached.getLoadedIndex();
        CodebookVersion version = cached == null ? null : cached.getCodebookVersion();
        if (index == null || version == null || version.fingerprint() != request.getFingerprint()) {
            return GetAssignmentsResponse.getDefaultInstance();
        }
        ChunkHandles handles = new ChunkHandles(
                new LongArrayList(request.getDocumentHashesList()), new IntArrayList(request.getChunkTagsList()));
        return GetAssignmentsResponse.newBuilder()
                .addAllAssignments(IntArrayList.wrap(index.findAssignments(version.codebook(), handles)))
                .build();
    }

    /** Passes on the new {@code row} of a document, or null for its deletion, and the chunks that have become pending. */
    public void applyDocument(byte[] key, byte @Nullable [] row, List<ChunkHash> addedHashes, PendingAge age) {
        CachedWorkspace cached = workspaces.isEmpty()
                ? null
                : workspaces.get(Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)));
        if (cached != null) {
            cached.applyDocument(key, row, addedHashes, age);
        }
    }

    /** {@code documentRow} is null unless the vector replaces another one of the same chunk. */
    public void applyVector(
            ByteString workspaceKey,
            byte[] key,
            byte[] value,
            boolean provisional,
            byte @Nullable [] documentRow,
            PendingAge age) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached != null) {
            cached.applyVector(key, value, provisional, documentRow, age);
        }
    }

    /** Loads the workspace if it has grown too large to scan. Call it after committing one of its sampled vectors. */
    public void checkWorkspaceSize(ByteString workspaceKey) {
        long chunkCount = isLoadable(workspaceKey) ? estimateChunkCount(workspaceKey) : 0;
        if (chunkCount >= CachedWorkspace.ESSENTIAL_CHUNK_COUNT) {
            startLoad(workspaceKey, chunkCount);
        }
    }

    /** Returns the approximate size of the workspace's index, or 0 if it has none. */
    public long getIndexedChunkCount(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        return cached == null ? 0 : cached.getChunkCount();
    }

    public void dropWorkspace(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached != null) {
            cached.dropIndex();
            checkpointFiles.deleteCheckpoint(workspaceKey);
        }
    }

    /** Releases all indexes, and loads no more. */
    public void close() {
        closed = true;
        pendingRenewals.forEach(renewal -> renewal.completeExceptionally(new DiskException(
                DiskException.Kind.CLOSED, "replicaId=" + replica.getReplicaId() + " was closed", null)));
        workspaces.values().forEach(CachedWorkspace::dropIndex);
        checkpointFiles.close();
    }

    /** Thread-safe. */
    public ReadCost estimateSearchCost(ByteString workspaceKey, boolean exact) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached == null || !cached.isEssential()) {
            return refusals.containsKey(workspaceKey) ? ReadCost.FULL_SCAN : ReadCost.SHORT_SCAN;
        }
        if (!cached.isLoaded()) {
            return ReadCost.SCAN_DURING_LOAD;
        }
        return exact ? ReadCost.FULL_SCAN : ReadCost.LONG_SCAN;
    }

    /** Thread-safe. */
    @Nullable
    CachedWorkspace findLoadedWorkspace(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        return cached != null && cached.isLoaded() ? cached : null;
    }

    /** Returns the age of the changes that a search of the workspace's index for {@code minVersion} would miss. Thread-safe. */
    public PendingAge readQueuedAge(ByteString workspaceKey, long minVersion) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        WorkspaceIndex index = cached == null ? null : cached.getLoadedIndex();
        return index == null ? PendingAge.NONE : index.readQueuedAge(minVersion);
    }

    /** Reports a search of another replica, so that a failover finds the residual planes in memory. Thread-safe. */
    public void recordStandbySearch(ByteString workspaceKey) {
        CachedWorkspace cached = findLoadedWorkspace(workspaceKey);
        if (cached != null) {
            cached.recordStandbySearch();
        }
    }

    /** Reports a scan of {@code vectorCount} vectors. Thread-safe. */
    void recordScan(ByteString workspaceKey, long vectorCount) {
        if (vectorCount < context.cacheThreshold() / FREQUENT_THRESHOLD_DIVISOR
                || (vectorCount < context.cacheThreshold()
                        && !frequentScans.countScan(
                                workspaceKey, context.clock().getMonotonicMillis()))) {
            return;
        }
        ByteString key = UnsafeByteOperations.unsafeWrap(workspaceKey.toByteArray());
        replica.getLoop().execute(() -> {
            if (isLoadable(key)) {
                long chunkCount = Math.max(vectorCount, estimateChunkCount(key));
                startLoad(key, chunkCount);
            }
        });
    }

    /** A codebook that came from another node can be due for erasure before this node's next pass. */
    private void eraseExpiredCodebooks() {
        if (closed) {
            return;
        }
        long nowMillis = context.clock().getWallClockMillis();
        long maxAgeMillis = (long)
                (MAX_CODEBOOK_AGE_SHARE * (double) context.maxErasureDelay().toMillis());
        if (codebooks.readHeaders().values().stream().anyMatch(millis -> Math.abs(nowMillis - millis) > maxAgeMillis)) {
            eraseDerivedData()
                    .thenCompose(_ -> replica.getDatabase().eraseObsoleteData())
                    .whenComplete((_, failure) -> {
                        if (failure != null && Futures.unwrapFailure(failure) instanceof DiskException diskFailure) {
                            replica.reportFailure(diskFailure);
                        }
                    });
        }
        replica.getLoop()
                .schedule(
                        context.maxErasureDelay().dividedBy(AGE_CHECKS_PER_ERASURE_DELAY), this::eraseExpiredCodebooks);
    }

    private boolean isLoadable(ByteString workspaceKey) {
        return !closed && !workspaces.containsKey(workspaceKey) && !refusals.containsKey(workspaceKey);
    }

    private void startLoad(ByteString workspaceKey, long chunkCount) {
        CachedWorkspace cached = new CachedWorkspace(
                context,
                replica,
                codebooks,
                checkpointFiles,
                workspaceKey,
                dropped -> handleDrop(workspaceKey, dropped));
        workspaces.put(workspaceKey, cached);
        handover.schedulePoll();
        cached.startLoad(chunkCount);
    }

    /** Called on any thread. */
    private void handleDrop(ByteString workspaceKey, CachedWorkspace cached) {
        if (cached.hasFailed() && refusals.putIfAbsent(workspaceKey, new Refusal(cached)) == null) {
            replica.getLoop().schedule(FAILURE_RELOAD_DELAY, () -> {
                // The stored codebook or checkpoint can be the cause.
                checkpointFiles.deleteCheckpoint(workspaceKey);
                codebooks.deleteCodebook(workspaceKey);
                scheduleReload(workspaceKey, cached.getSize(), MAX_REFUSAL_CHECK_COUNT);
            });
        } else if (cached.wasRefused()
                && cached.isEssential()
                && refusals.putIfAbsent(workspaceKey, new Refusal(cached)) == null) {
            if (!handover.isReleased(workspaceKey)) {
                LOGGER.warn(
                        "node.memory or vector.index_cache_size is too small, so searches scan a large workspace from disk:"
                                + " replicaId={} workspaceKey={}",
                        replica.getReplicaId(),
                        KeyRanges.formatKey(workspaceKey));
            }
            scheduleReload(workspaceKey, cached.getSize(), 1);
        }
        // Last, so that a large workspace is always in one of the two maps.
        workspaces.remove(workspaceKey, cached);
    }

    /** A split needs memory twice until its source retires, so a refusal is often brief. */
    private void scheduleReload(ByteString workspaceKey, IndexCache.Size size, int checkCount) {
        replica.getLoop().schedule(REFUSAL_CHECK_INTERVAL, () -> {
            if (handover.isReleased(workspaceKey)
                    || (checkCount < MAX_REFUSAL_CHECK_COUNT
                            && !context.cache()
                                    .canReserve(
                                            IndexCache.Priority.ESSENTIAL,
                                            replica.getShard().getBackfill(),
                                            size))) {
                scheduleReload(workspaceKey, size, checkCount + 1);
            } else {
                refusals.remove(workspaceKey);
                checkWorkspaceSize(workspaceKey);
            }
        });
    }

    private long estimateChunkCount(ByteString workspaceKey) {
        long sampleCount = 0;
        try (Database.Snapshot snapshot = replica.getDatabase().createPrefixSnapshot(workspaceKey.toByteArray());
                DatabaseReader.Cursor cursor =
                        VectorTables.openPrefixCursor(snapshot, VectorTables.SAMPLES, workspaceKey)) {
            while (cursor.advance()) {
                sampleCount++;
            }
        }
        return sampleCount * VectorRows.SAMPLE_INTERVAL;
    }

    private List<ByteString> findLargeWorkspaces() {
        List<ByteString> workspaceKeys = new ArrayList<>();
        ByteString current = ByteString.EMPTY;
        long chunkCount = 0;
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(replica.getDatabase(), VectorTables.SAMPLES)) {
            while (cursor.advance()) {
                ByteString workspaceKey = Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(cursor.getKey()));
                chunkCount = (workspaceKey.equals(current) ? chunkCount : 0) + VectorRows.SAMPLE_INTERVAL;
                current = workspaceKey;
                if (chunkCount == CachedWorkspace.ESSENTIAL_CHUNK_COUNT) {
                    workspaceKeys.add(workspaceKey);
                }
            }
        }
        return workspaceKeys;
    }
}
