package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workspace indexes of one replica, which are derived from its rows and never stored. A workspace is loaded by
 * its first search, or ahead of any if it is too large to scan. Methods run on the replica's loop unless they say
 * otherwise.
 */
public final class ReplicaIndexes {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaIndexes.class);

    /** The size from which a workspace is loaded without a search. Scanning it from the database takes 20 ms or more. */
    private static final int ESSENTIAL_CHUNK_COUNT = 48 * VectorRows.SAMPLE_INTERVAL;

    private static final int TYPICAL_CHUNKS_PER_DOCUMENT = 8;
    private static final int MAINTENANCE_INTERVAL = 256;
    private static final int MAX_QUEUED_COUNT = 1 << 20;
    private static final int MAX_LOAD_COUNT = 4;

    /** The most unclustered entries with which a replica takes over from one that has a complete index. */
    private static final int MAX_CUT_OVER_UNCLUSTERED_COUNT = 1 << 20;

    private static final Duration REFUSAL_DELAY = Duration.ofSeconds(30);

    private final SearchContext context;
    private final ReplicaHandle replica;
    private final Map<ByteString, CachedWorkspace> workspaces = new ConcurrentHashMap<>();
    private final Set<ByteString> refusedWorkspaceKeys = ConcurrentHashMap.newKeySet();
    private final AtomicInteger loadCount = new AtomicInteger();
    private boolean largeWorkspacesFound;

    public ReplicaIndexes(SearchContext context, ReplicaHandle replica) {
        this.context = context;
        this.replica = replica;
    }

    /** Begins to load every workspace that is too large to scan. */
    public void loadLargeWorkspaces() {
        replica.runInBackground(() -> {
            List<ByteString> workspaceKeys = findLargeWorkspaces();
            replica.getLoop().execute(() -> {
                workspaceKeys.forEach(workspaceKey -> startLoad(workspaceKey, 0));
                largeWorkspacesFound = true;
            });
        });
    }

    /** Returns true if no workspace that is too large to scan is still loading. */
    public boolean areLargeWorkspacesLoaded() {
        return largeWorkspacesFound
                && workspaces.values().stream().allMatch(cached -> !cached.essential || cached.index.isLoaded());
    }

    public boolean areLargeWorkspacesClustered() {
        return workspaces.values().stream()
                .allMatch(cached -> cached.index.getUnclusteredCount() <= MAX_CUT_OVER_UNCLUSTERED_COUNT);
    }

    /** Passes on the new {@code row} of a document, or null for its deletion. */
    public void applyDocument(byte[] key, byte @Nullable [] row, BitSet removedSlots) {
        CachedWorkspace cached = findWorkspace(key);
        if (cached != null) {
            cached.index.queueDocument(key, row, removedSlots);
            cached.countChange();
        }
    }

    public void applyVector(byte[] key, byte[] value) {
        CachedWorkspace cached = findWorkspace(key);
        if (cached != null) {
            cached.index.queueVector(key, value);
            cached.countChange();
        }
    }

    /** Loads the workspace if it has grown too large to scan. Call it after committing one of its sampled vectors. */
    public void checkWorkspaceSize(ByteString workspaceKey) {
        startLoad(workspaceKey, ESSENTIAL_CHUNK_COUNT);
    }

    public void dropWorkspace(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached != null) {
            cached.dropIndex();
        }
    }

    public void close() {
        workspaces.values().forEach(CachedWorkspace::dropIndex);
    }

    /** Thread-safe. */
    @Nullable
    WorkspaceIndex findLoadedIndex(ByteString workspaceKey) {
        CachedWorkspace cached = workspaces.get(workspaceKey);
        if (cached == null || !cached.index.isLoaded()) {
            return null;
        }
        context.cache().recordSearch(cached.index);
        return cached.index;
    }

    /** Thread-safe. */
    void requestLoad(ByteString workspaceKey) {
        ByteString copy = UnsafeByteOperations.unsafeWrap(workspaceKey.toByteArray());
        replica.getLoop().execute(() -> {
            if (loadCount.get() < MAX_LOAD_COUNT) {
                startLoad(copy, 0);
            }
        });
    }

    private @Nullable CachedWorkspace findWorkspace(byte[] key) {
        return workspaces.isEmpty() ? null : workspaces.get(Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)));
    }

    private void startLoad(ByteString workspaceKey, int minChunkCount) {
        if (workspaces.containsKey(workspaceKey) || refusedWorkspaceKeys.contains(workspaceKey)) {
            return;
        }
        long chunkCount = estimateChunkCount(workspaceKey);
        if (chunkCount < minChunkCount) {
            return;
        }
        CachedWorkspace cached =
                new CachedWorkspace(new WorkspaceIndex(workspaceKey, context.codec(), context.clusteringThreshold()));
        workspaces.put(workspaceKey, cached);
        cached.reserveMemory(estimateSizeBytes(Math.max(chunkCount, context.cacheThreshold())));
        if (cached.index.isDropped()) {
            return;
        }
        loadCount.incrementAndGet();
        Database.Snapshot snapshot = replica.getDatabase().createSnapshot();
        replica.runInBackground(() -> {
            try (snapshot) {
                cached.index.loadSnapshot(snapshot);
            } finally {
                loadCount.decrementAndGet();
            }
            context.metrics().indexLoads.increment();
            cached.scheduleMaintenance();
        });
    }

    private long estimateSizeBytes(long chunkCount) {
        return WorkspaceIndex.estimateSizeBytes(context.codec(), chunkCount, chunkCount / TYPICAL_CHUNKS_PER_DOCUMENT);
    }

    private long estimateChunkCount(ByteString workspaceKey) {
        long sampleCount = 0;
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(replica.getDatabase(), VectorTables.SAMPLES, workspaceKey)) {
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
                if (chunkCount == ESSENTIAL_CHUNK_COUNT) {
                    workspaceKeys.add(workspaceKey);
                }
            }
        }
        return workspaceKeys;
    }

    /** Connects one index to the memory budget and the background pool. */
    private final class CachedWorkspace {
        final WorkspaceIndex index;
        volatile boolean essential;
        private volatile long reservedBytes;
        private int changeCount;

        CachedWorkspace(WorkspaceIndex index) {
            this.index = index;
        }

        void countChange() {
            if (++changeCount % MAINTENANCE_INTERVAL != 0) {
                return;
            }
            if (index.getQueuedCount() > MAX_QUEUED_COUNT) {
                dropIndex();
            } else {
                scheduleMaintenance();
            }
        }

        void scheduleMaintenance() {
            if (index.claimMaintenance()) {
                replica.runInBackground(this::runMaintenance);
            }
        }

        void reserveMemory(long sizeBytes) {
            reservedBytes = sizeBytes;
            essential = sizeBytes >= estimateSizeBytes(ESSENTIAL_CHUNK_COUNT);
            context.cache().reserveMemory(index, sizeBytes, essential, this::handleEviction);
        }

        void dropIndex() {
            index.markDropped();
            workspaces.remove(index.getWorkspaceKey(), this);
            context.cache().releaseMemory(index);
        }

        private void runMaintenance() {
            boolean repeated = index.runMaintenance();
            if (Math.abs(index.getSizeBytes() - reservedBytes) > reservedBytes / 64) {
                reserveMemory(index.getSizeBytes());
            }
            if (repeated) {
                replica.runInBackground(this::runMaintenance);
            }
        }

        private void handleEviction() {
            dropIndex();
            if (essential && refusedWorkspaceKeys.add(index.getWorkspaceKey())) {
                LOGGER.warn(
                        "vector.index_cache_size is too small, so searches scan a large workspace from disk:"
                                + " replicaId={} workspaceKey={} requiredBytes={}",
                        replica.getReplicaId(),
                        KeyRanges.formatKey(index.getWorkspaceKey()),
                        reservedBytes);
                replica.getLoop().schedule(REFUSAL_DELAY, () -> refusedWorkspaceKeys.remove(index.getWorkspaceKey()));
            }
        }
    }
}
