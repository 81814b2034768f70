package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReadCost;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workspace indexes of one replica, which are derived from its rows and never stored. A workspace is loaded after
 * a search, or ahead of any if it is too large to scan. Methods run on the replica's loop unless they say otherwise.
 */
public final class ReplicaIndexes {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaIndexes.class);
    private static final int MAX_LOAD_COUNT = 8;

    /** A target takes over with at most this many unclustered entries, plus a sixteenth of all. Every search scans them. */
    private static final int MAX_CUT_OVER_UNCLUSTERED_COUNT = 1 << 16;

    private static final Duration REFUSAL_CHECK_INTERVAL = Duration.ofSeconds(1);

    /** After this many checks a refused workspace is tried anyway, because it may have shrunk. */
    private static final int MAX_REFUSAL_CHECK_COUNT = 30;

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final Map<ByteString, CachedWorkspace> workspaces = new ConcurrentHashMap<>();
    private final Set<ByteString> refusedWorkspaceKeys = ConcurrentHashMap.newKeySet();
    private final AtomicInteger loadCount = new AtomicInteger();
    private boolean largeWorkspacesFound;
    private boolean closed;

    public ReplicaIndexes(SearchContext context, ReplicaHandle replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Begins to load every workspace that is too large to scan. */
    public void loadLargeWorkspaces() {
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
                && workspaces.values().stream()
                        .allMatch(cached ->
                                !cached.isEssential() || cached.getIndex().isLoaded());
    }

    public boolean areLargeWorkspacesClustered() {
        return workspaces.values().stream()
                .map(cached -> cached.getIndex().getStatistics())
                .noneMatch(index -> index.clusteringDue()
                        && index.unclusteredCount() > MAX_CUT_OVER_UNCLUSTERED_COUNT + index.entryCount() / 16);
    }

    /** Passes on the new {@code row} of a document, or null for its deletion. */
    public void applyDocument(byte[] key, byte @Nullable [] row, PendingAge age) {
        CachedWorkspace cached = workspaces.isEmpty()
                ? null
                : workspaces.get(Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)));
        if (cached != null) {
            cached.getIndex().applyDocument(key, row, age);
            cached.handleChange();
        }
    }

    public void applyVector(ByteString workspaceKey, byte[] key, byte[] value, PendingAge age) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached != null) {
            cached.getIndex().applyVector(key, value, age);
            cached.handleChange();
        }
    }

    /** Loads the workspace if it has grown too large to scan. Call it after committing one of its sampled vectors. */
    public void checkWorkspaceSize(ByteString workspaceKey) {
        long chunkCount = isLoadable(workspaceKey) ? estimateChunkCount(workspaceKey) : 0;
        if (chunkCount >= CachedWorkspace.ESSENTIAL_CHUNK_COUNT) {
            startLoad(workspaceKey, chunkCount);
        }
    }

    public void dropWorkspace(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached != null) {
            cached.dropIndex();
        }
    }

    /** Releases all indexes, and loads no more. */
    public void close() {
        closed = true;
        workspaces.values().forEach(CachedWorkspace::dropIndex);
    }

    /** Thread-safe. */
    public ReadCost estimateSearchCost(ByteString workspaceKey, boolean exact) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached == null || !cached.isEssential()) {
            return refusedWorkspaceKeys.contains(workspaceKey) ? ReadCost.FULL_SCAN : ReadCost.SHORT_SCAN;
        }
        return exact || !cached.getIndex().isLoaded() ? ReadCost.FULL_SCAN : ReadCost.LONG_SCAN;
    }

    /** Thread-safe. */
    @Nullable
    CachedWorkspace findLoadedWorkspace(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        return cached != null && cached.getIndex().isLoaded() ? cached : null;
    }

    /** Reports a scan of {@code vectorCount} vectors. Thread-safe. */
    void recordScan(ByteString workspaceKey, long vectorCount) {
        if (vectorCount < context.cacheThreshold()) {
            return;
        }
        ByteString key = UnsafeByteOperations.unsafeWrap(workspaceKey.toByteArray());
        replica.getLoop().execute(() -> {
            if (loadCount.get() < MAX_LOAD_COUNT && isLoadable(key)) {
                long chunkCount = Math.max(vectorCount, estimateChunkCount(key));
                startLoad(key, chunkCount);
            }
        });
    }

    private boolean isLoadable(ByteString workspaceKey) {
        return !closed && !workspaces.containsKey(workspaceKey) && !refusedWorkspaceKeys.contains(workspaceKey);
    }

    private void startLoad(ByteString workspaceKey, long chunkCount) {
        CachedWorkspace cached =
                new CachedWorkspace(context, replica, workspaceKey, dropped -> handleDrop(workspaceKey, dropped));
        workspaces.put(workspaceKey, cached);
        loadCount.incrementAndGet();
        cached.startLoad(chunkCount, loadCount::decrementAndGet);
    }

    /** Called on any thread. */
    private void handleDrop(ByteString workspaceKey, CachedWorkspace cached) {
        workspaces.remove(workspaceKey, cached);
        if (cached.wasRefused() && cached.isEssential() && refusedWorkspaceKeys.add(workspaceKey)) {
            LOGGER.warn(
                    "vector.index_cache_size is too small, so searches scan a large workspace from disk:"
                            + " replicaId={} workspaceKey={}",
                    replica.getReplicaId(),
                    KeyRanges.formatKey(workspaceKey));
            scheduleReload(workspaceKey, cached.getSignBytes(), 1);
        }
    }

    /** A split needs memory twice until its source retires, so a refusal is often brief. */
    private void scheduleReload(ByteString workspaceKey, long signBytes, int checkCount) {
        replica.getLoop().schedule(REFUSAL_CHECK_INTERVAL, () -> {
            if (checkCount < MAX_REFUSAL_CHECK_COUNT
                    && !context.cache().canReserve(IndexCache.Tier.ESSENTIAL_SIGN_CODES, signBytes)) {
                scheduleReload(workspaceKey, signBytes, checkCount + 1);
            } else {
                refusedWorkspaceKeys.remove(workspaceKey);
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
