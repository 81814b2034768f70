package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Shortlist;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The cached sign codes of one workspace in one replica, with what a filter needs of each document. Thread-safe.
 *
 * <p>The replica's loop only queues its changes, so it never waits for a search. A search applies the queue before it
 * reads, and so sees every change that preceded it. Changes queue up in the same way while the index is loading.
 */
final class WorkspaceIndex {
    /** A document, its key and its slot array, its share of the map, and its entries' references to it. */
    private static final int DOCUMENT_BYTES = 160;

    private static final int BYTE_STRING_OVERHEAD_BYTES = 40;
    private static final int MAX_SHARED_ACCESS_COUNT = 1024;

    /** A maintenance step takes about as long as a search needs for this many unclustered entries. */
    private static final int ENTRIES_PER_STEP = 150_000;

    private final ByteString workspaceKey;
    private final VectorCodec codec;
    private final Queue<Runnable> queuedChanges = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedCount = new AtomicInteger();
    private final AtomicBoolean maintenanceScheduled = new AtomicBoolean();
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock(true);

    // Guarded by lock, or confined to the loading thread until loaded is set.
    private final CodeIndex codes;
    private final Map<ByteString, CachedDocument> documentsBySegment = new Object2ObjectOpenHashMap<>();
    private final List<@Nullable CachedDocument> documentsByEntryId = new ArrayList<>();
    private final Map<ByteString, ByteString> sharedAccesses = new HashMap<>();
    private long accessBytes;

    private volatile boolean loaded;
    private volatile boolean dropped;
    private volatile boolean clusteringDue;
    private volatile int unclusteredCount;
    private volatile long sizeBytes;

    WorkspaceIndex(ByteString workspaceKey, VectorCodec codec, int clusteringThreshold) {
        this.workspaceKey = workspaceKey;
        this.codec = codec;
        codes = new CodeIndex(codec, clusteringThreshold);
    }

    static long estimateSizeBytes(VectorCodec codec, long chunkCount, long documentCount) {
        return chunkCount * CodeIndex.estimateEntryBytes(codec) + documentCount * DOCUMENT_BYTES;
    }

    ByteString getWorkspaceKey() {
        return workspaceKey;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    int getQueuedCount() {
        return queuedCount.get();
    }

    /** Returns the number of entries that a search scans because they have yet to be clustered. */
    int getUnclusteredCount() {
        return clusteringDue ? unclusteredCount : 0;
    }

    boolean isLoaded() {
        return loaded;
    }

    boolean isDropped() {
        return dropped;
    }

    /** Stops loading and maintenance. Searches that have begun can finish. */
    void markDropped() {
        dropped = true;
    }

    /** Reads the workspace from {@code snapshot}, which must hold exactly the changes that preceded the queue. */
    void loadSnapshot(DatabaseReader snapshot) {
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(snapshot, VectorTables.DOCUMENTS, workspaceKey)) {
            while (!dropped && cursor.advance()) {
                putDocument(cursor.getKey(), new DocumentRow(cursor.getValue()), new BitSet());
            }
        }
        byte[] value = new byte[VectorRows.CODE_OFFSET + codec.getCodeBytes()];
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(snapshot, VectorTables.VECTORS, workspaceKey)) {
            while (!dropped && cursor.advance()) {
                cursor.readValue(value);
                putVector(cursor.getKey(), codec.readSignCode(value, VectorRows.CODE_OFFSET));
            }
        }
        publishStatistics();
        loaded = !dropped;
    }

    /** Queues a new {@code row}, or the document's deletion if it is null. */
    void queueDocument(byte[] key, byte @Nullable [] row, BitSet removedSlots) {
        queueChange(() -> putDocument(key, row == null ? null : new DocumentRow(row), removedSlots));
    }

    void queueVector(byte[] key, byte[] value) {
        long[] signCode = codec.readSignCode(value, VectorRows.CODE_OFFSET);
        queueChange(() -> putVector(key, signCode));
    }

    /** Returns true if the caller is now the one to call {@link #runMaintenance}. */
    boolean claimMaintenance() {
        return loaded && !maintenanceScheduled.get() && maintenanceScheduled.compareAndSet(false, true);
    }

    /** Applies the queue and clusters some entries. Returns true if the caller keeps its claim and must call again. */
    boolean runMaintenance() {
        lock.writeLock().lock();
        try {
            applyQueuedChanges();
            // Searches run between calls, so the work of a call grows with their cost, or clustering would starve.
            int stepCount = 1 + codes.getUnclusteredCount() / ENTRIES_PER_STEP;
            for (int step = 0; step < stepCount && codes.needsMaintenance(); step++) {
                codes.runMaintenanceStep();
            }
            publishStatistics();
        } finally {
            lock.writeLock().unlock();
        }
        boolean repeated = clusteringDue && !dropped;
        maintenanceScheduled.set(repeated);
        return repeated;
    }

    Matches findMatches(QueryVector query, int resultCount, AccessFilter filter) {
        if (queuedCount.get() == 0) {
            lock.readLock().lock();
        } else {
            lock.writeLock().lock();
            try {
                applyQueuedChanges();
                lock.readLock().lock();
            } finally {
                lock.writeLock().unlock();
            }
        }
        try {
            Shortlist shortlist = codes.findCandidates(
                    query, resultCount, entryId -> filter.matchesAccess(getDocument(entryId).access));
            List<Match> entries = new ArrayList<>(shortlist.entryIds().length);
            for (int entryId : shortlist.entryIds()) {
                CachedDocument document = getDocument(entryId);
                entries.add(new Match(document.segment, document.findSlot(entryId), document.version));
            }
            return new Matches(shortlist, entries);
        } finally {
            lock.readLock().unlock();
        }
    }

    private void queueChange(Runnable change) {
        queuedChanges.add(change);
        queuedCount.incrementAndGet();
    }

    private void applyQueuedChanges() {
        int count = queuedCount.get();
        for (int index = 0; index < count; index++) {
            queuedChanges.remove().run();
        }
        queuedCount.addAndGet(-count);
    }

    private void publishStatistics() {
        clusteringDue = codes.needsMaintenance();
        unclusteredCount = codes.getUnclusteredCount();
        sizeBytes = estimateSizeBytes(codec, codes.getEntryCount(), documentsBySegment.size()) + accessBytes;
    }

    private CachedDocument getDocument(int entryId) {
        return Objects.requireNonNull(documentsByEntryId.get(entryId));
    }

    private void putDocument(byte[] key, @Nullable DocumentRow row, BitSet removedSlots) {
        ByteString segment = ByteString.copyFrom(key, workspaceKey.size(), key.length - workspaceKey.size());
        CachedDocument document = documentsBySegment.computeIfAbsent(segment, CachedDocument::new);
        for (int slot = removedSlots.nextSetBit(0); slot >= 0; slot = removedSlots.nextSetBit(slot + 1)) {
            int entryId = document.entryIdsBySlot[slot];
            if (entryId >= 0) {
                codes.removeEntry(entryId);
                documentsByEntryId.set(entryId, null);
                document.entryIdsBySlot[slot] = -1;
            }
        }
        accessBytes -= document.ownAccessBytes;
        if (row == null) {
            documentsBySegment.remove(segment);
            return;
        }
        document.resizeSlots(row.getSlotCount());
        document.version = row.getVersion();
        ByteString access = sharedAccesses.get(row.getAccess());
        document.ownAccessBytes = access == null ? row.getAccess().size() + BYTE_STRING_OVERHEAD_BYTES : 0;
        accessBytes += document.ownAccessBytes;
        if (access == null) {
            access = UnsafeByteOperations.unsafeWrap(row.getAccess().toByteArray());
            if (sharedAccesses.size() == MAX_SHARED_ACCESS_COUNT) {
                sharedAccesses.clear();
            }
            sharedAccesses.put(access, access);
        }
        document.access = access;
    }

    private void putVector(byte[] key, long[] signCode) {
        ByteString segment = VectorRows.getDocumentKey(key).substring(workspaceKey.size());
        CachedDocument document = Objects.requireNonNull(documentsBySegment.get(segment));
        int entryId = codes.addEntry(signCode);
        document.entryIdsBySlot[VectorRows.getSlot(key)] = entryId;
        if (entryId == documentsByEntryId.size()) {
            documentsByEntryId.add(document);
        } else {
            documentsByEntryId.set(entryId, document);
        }
    }

    /** The vector in {@code slot} of the document whose key is the workspace key and {@code documentSegment}. */
    record Match(ByteString documentSegment, int slot, long version) {}

    /** {@code entries} has one element for each entry of {@code shortlist}. */
    record Matches(Shortlist shortlist, List<Match> entries) {}

    private static final class CachedDocument {
        final ByteString segment;
        ByteString access = ByteString.EMPTY;
        int ownAccessBytes;
        long version;

        /** -1 for a slot without a vector. */
        int[] entryIdsBySlot = {};

        CachedDocument(ByteString segment) {
            this.segment = segment;
        }

        void resizeSlots(int slotCount) {
            int previousCount = entryIdsBySlot.length;
            if (slotCount != previousCount) {
                entryIdsBySlot = Arrays.copyOf(entryIdsBySlot, slotCount);
                Arrays.fill(entryIdsBySlot, Math.min(previousCount, slotCount), slotCount, -1);
            }
        }

        int findSlot(int entryId) {
            int slot = 0;
            while (entryIdsBySlot[slot] != entryId) {
                slot++;
            }
            return slot;
        }
    }
}
