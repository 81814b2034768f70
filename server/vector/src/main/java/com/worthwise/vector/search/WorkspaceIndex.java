package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.EntryFilter;
import com.worthwise.index.MaintenancePlan;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Shortlist;
import com.worthwise.index.VectorCodec;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.doubles.DoubleHeapPriorityQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The sign codes of one workspace in one replica, with what a filter needs of each document and, while there is memory
 * for them, the full codes. Thread-safe.
 *
 * <p>The replica's loop never waits for a search: if the lock is taken, or the index is still loading, a change is
 * queued. A search does not wait to apply the queue either, since every writer stalls all searches until the slowest
 * has finished. It reports the age of the queued changes, and its freshness is lowered as for pending chunks.
 */
final class WorkspaceIndex {
    private static final int FIXED_BYTES = 1024;

    /** A document, its key and its slot array, its share of the map, and its entries' references and signatures. */
    private static final int DOCUMENT_BYTES = 224;

    /** A value's share of the unused part of the last page of {@link FullCodes}. */
    private static final int PAGE_OVERHEAD_BYTES = 16;

    private static final long WRITE_LOCK_TIMEOUT_STEP_MILLIS = 25;

    private static final int MAX_SHARED_ACCESS_COUNT = 256;
    private static final int PREFETCH_COUNT = 16;
    private static final int FILL_BATCH_SIZE = 1024;

    private static final int MAX_INLINE_CHANGE_COUNT = 1024;

    /** A load looks for a common component among its first rows. A smaller workspace fits a shortlist anyway. */
    private static final int SAMPLED_ROW_COUNT = 1024;

    private static final int SAMPLE_STRIDE = 8;

    private final ByteString workspaceKey;
    private final VectorCodec codec;
    private final int clusteringThreshold;
    private final Queue<QueuedChange> queuedChanges = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedCount = new AtomicInteger();
    /** Not reentrant. It wakes all waiting searches at once, where a ReentrantReadWriteLock lets each wake the next. */
    private final ReadWriteLock lock = new StampedLock().asReadWriteLock();

    // Guarded by lock, or confined to the loading thread until loaded is set.
    private CodeIndex codes;
    private final Map<ByteString, CachedDocument> documentsByKey = new Object2ObjectOpenHashMap<>();
    private final List<@Nullable CachedDocument> documentsByEntryId = new ArrayList<>();
    private final IntArrayList signaturesByEntryId = new IntArrayList();
    private final Map<ByteString, CachedAccess> sharedAccesses = new HashMap<>();
    private long accessBytes;

    /** The first key that is not loaded yet, or null once all are. */
    private byte @Nullable [] nextLoadKey;

    private volatile @Nullable FullCodes fullCodes;
    private volatile int maxValueBytes;
    private volatile boolean sampled;
    private volatile boolean loaded;
    private volatile boolean dropped;
    private volatile Statistics statistics = new Statistics(0, 0, 0, false);

    WorkspaceIndex(ByteString workspaceKey, VectorCodec codec, int clusteringThreshold) {
        this.workspaceKey = workspaceKey;
        this.codec = codec;
        nextLoadKey = workspaceKey.toByteArray();
        this.clusteringThreshold = clusteringThreshold;
        codes = new CodeIndex(codec, clusteringThreshold, List.of());
        maxValueBytes = VectorRows.CODE_OFFSET + codec.getCodeBytes();
    }

    static long estimateSignBytes(VectorCodec codec, long chunkCount, long documentCount, boolean clustered) {
        return FIXED_BYTES
                + chunkCount * CodeIndex.estimateEntryBytes(codec, clustered)
                + documentCount * DOCUMENT_BYTES;
    }

    static long estimateFullCodeBytes(VectorCodec codec, long chunkCount) {
        return chunkCount * (VectorRows.CODE_OFFSET + codec.getCodeBytes() + PAGE_OVERHEAD_BYTES);
    }

    /** Returns the heap bytes of one full code, which grow with the first refined one. */
    int getBytesPerFullCode() {
        return maxValueBytes + PAGE_OVERHEAD_BYTES;
    }

    /** Returns true if the index was too small to be centered when it was loaded, and should be now. */
    boolean needsReload() {
        return !sampled
                && statistics.entryCount() >= 2 * SAMPLED_ROW_COUNT
                && maxValueBytes > VectorRows.CODE_OFFSET + codec.getCodeBytes();
    }

    Statistics getStatistics() {
        return statistics;
    }

    int getQueuedCount() {
        return queuedCount.get();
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

    boolean keepsFullCodes() {
        return fullCodes != null;
    }

    /**
     * Keeps the full code of each vector that is added from now on. Call it on the replica's loop, and pass the result
     * to {@link #fillFullCodes} unless {@link #loadDocuments} is yet to run.
     */
    FullCodes startKeepingFullCodes() {
        FullCodes started = new FullCodes(maxValueBytes);
        fullCodes = started;
        return started;
    }

    void dropFullCodes() {
        fullCodes = null;
    }

    /** Call it on the replica's loop, in the task that takes the snapshot for {@link #loadDocuments}. */
    void discardUnloadedChanges() {
        queuedChanges.removeIf(change -> !isKeyLoaded(change.key));
        queuedCount.set(queuedChanges.size());
    }

    /** Reads the next documents in key order, with about {@code maxChunkCount} chunks. Repeat until {@link #isLoaded}. */
    void loadDocuments(DatabaseReader snapshot, int maxChunkCount) {
        byte[] startKey = Objects.requireNonNull(nextLoadKey);
        byte[] endKey = VectorTables.getPrefixEnd(workspaceKey);
        nextLoadKey = null;
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.DOCUMENTS, startKey, endKey)) {
            for (int chunkCount = 0; cursor.advance(); ) {
                if (chunkCount >= maxChunkCount) {
                    endKey = cursor.getKey();
                    nextLoadKey = endKey;
                    break;
                }
                byte[] row = cursor.getValue();
                putDocument(cursor.getKey(), row, new BitSet());
                chunkCount += Math.max(1, new DocumentRow(row).getSlotCount());
            }
        }
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(VectorTables.VECTORS, startKey, endKey)) {
            if (codes.getEntryCount() == 0) {
                loadFirstVectors(cursor);
            }
            while (cursor.advance()) {
                putVector(cursor.getKey(), cursor.getValue());
            }
        }
        runExclusively(() -> {});
        if (nextLoadKey == null) {
            FullCodes target = fullCodes;
            if (target != null) {
                target.complete = true;
            }
            loaded = !dropped;
        }
    }

    /** Completes {@code target} from {@code snapshot}, which must be as old as it. */
    void fillFullCodes(FullCodes target, DatabaseReader snapshot) {
        // A queued change can be older than the snapshot.
        applyQueue();
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(snapshot, VectorTables.VECTORS, workspaceKey)) {
            List<Map.Entry<byte[], byte[]>> rows;
            do {
                if (dropped || !target.equals(fullCodes)) {
                    return;
                }
                rows = readRows(cursor, FILL_BATCH_SIZE);
                // No search reads an incomplete target, so it is enough to exclude changes.
                lock.readLock().lock();
                try {
                    rows.forEach(row -> fillFullCode(target, row.getKey(), row.getValue()));
                } finally {
                    lock.readLock().unlock();
                }
            } while (rows.size() == FILL_BATCH_SIZE);
        }
        target.complete = true;
    }

    /** Applies a new {@code row}, or the document's deletion if it is null. It retains the arrays. */
    void applyDocument(byte[] key, byte @Nullable [] row, BitSet removedSlots, PendingAge age) {
        applyChange(key, () -> putDocument(key, row, removedSlots), age);
    }

    void applyVector(byte[] key, byte[] value, PendingAge age) {
        applyChange(key, () -> putVector(key, value), age);
    }

    void applyQueue() {
        if (queuedCount.get() > 0) {
            runExclusively(() -> {});
        }
    }

    /** The caller computes the plan without a lock, and applies it before it asks for another. */
    MaintenancePlan planMaintenance() {
        lock.readLock().lock();
        try {
            return codes.planMaintenance();
        } finally {
            lock.readLock().unlock();
        }
    }

    void applyMaintenance(MaintenancePlan plan) {
        runExclusively(() -> codes.applyMaintenance(plan));
    }

    /**
     * Offers the best vectors to {@code candidates} if their full codes are here, and otherwise returns them. It first waits to
     * apply the queue if that holds a change at or below {@code minVersion}.
     */
    Matches findMatches(QueryVector query, AccessFilter filter, TopCandidates candidates, long minVersion) {
        if (queuedCount.get() > 0
                && !tryApplyQueue()
                && minVersion > 0
                && computeQueuedAge().version() <= minVersion) {
            // Not a downgrade to the read lock: under constant changes, that would run the searches one at a time.
            applyQueue();
        }
        lock.readLock().lock();
        try {
            PendingAge queuedAge = computeQueuedAge();
            Shortlist shortlist = codes.findCandidates(query, candidates.getCapacity(), createEntryFilter(filter));
            FullCodes cached = fullCodes;
            if (cached != null && cached.complete) {
                return new Matches(
                        shortlist, scoreShortlist(shortlist, cached, query, candidates), List.of(), queuedAge);
            }
            List<Match> unscored = new ArrayList<>(shortlist.entryIds().length);
            for (int entryId : shortlist.entryIds()) {
                CachedDocument document = getDocument(entryId);
                unscored.add(new Match(document.key, document.findSlot(entryId), document.version));
            }
            return new Matches(shortlist, 0, unscored, queuedAge);
        } finally {
            lock.readLock().unlock();
        }
    }

    private void loadFirstVectors(DatabaseReader.Cursor cursor) {
        List<Map.Entry<byte[], byte[]>> rows = readRows(cursor, SAMPLED_ROW_COUNT);
        if (rows.size() == SAMPLED_ROW_COUNT || nextLoadKey != null) {
            List<byte[]> sampleCodes = new ArrayList<>();
            for (int index = 0; index < rows.size(); index += SAMPLE_STRIDE) {
                sampleCodes.add(VectorRows.getCode(rows.get(index).getValue()).toByteArray());
            }
            codes = new CodeIndex(codec, clusteringThreshold, sampleCodes);
            sampled = true;
        }
        rows.forEach(row -> putVector(row.getKey(), row.getValue()));
    }

    private static List<Map.Entry<byte[], byte[]>> readRows(DatabaseReader.Cursor cursor, int maxCount) {
        List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
        while (rows.size() < maxCount && cursor.advance()) {
            rows.add(Map.entry(cursor.getKey(), cursor.getValue()));
        }
        return rows;
    }

    private EntryFilter createEntryFilter(AccessFilter filter) {
        return new EntryFilter() {
            @Override
            public boolean matchesEntry(int entryId) {
                int signature = signaturesByEntryId.getInt(entryId);
                return filter.acceptsSignature(signature)
                        || (!filter.rejectsSignature(signature) && filter.matchesAccess(getDocument(entryId).access));
            }

            @Override
            public int prefetchEntry(int entryId) {
                return signaturesByEntryId.getInt(entryId);
            }
        };
    }

    private int scoreShortlist(Shortlist shortlist, FullCodes cached, QueryVector query, TopCandidates candidates) {
        int[] entryIds = shortlist.entryIds();
        float[] scores = new float[entryIds.length];
        DoubleHeapPriorityQueue bestScores =
                new DoubleHeapPriorityQueue(Math.min(entryIds.length, candidates.getCapacity()));
        float minScore = Float.NEGATIVE_INFINITY;
        int scoredCount = 0;
        for (; scoredCount < entryIds.length && shortlist.isWorthScoring(scoredCount, minScore); scoredCount++) {
            if (scoredCount % PREFETCH_COUNT == 0) {
                cached.prefetchValues(entryIds, scoredCount, Math.min(entryIds.length, scoredCount + PREFETCH_COUNT));
            }
            int offset = cached.getOffset(entryIds[scoredCount]);
            scores[scoredCount] = query.scoreCode(
                    cached.getPage(entryIds[scoredCount]),
                    offset + VectorRows.CODE_OFFSET,
                    offset + cached.getValueBytes());
            if (scores[scoredCount] > minScore) {
                bestScores.enqueue((double) scores[scoredCount]);
                if (bestScores.size() == candidates.getCapacity()) {
                    minScore = (float) bestScores.dequeueDouble();
                }
            }
        }
        IntArrayList bestRanks = new IntArrayList(bestScores.size() + 1);
        for (int rank = 0; rank < scoredCount; rank++) {
            if (scores[rank] >= minScore) {
                bestRanks.add(rank);
            }
        }
        // Documents are read only for the results, and in a loop of their own, so that the cache misses overlap.
        long[] versions = new long[bestRanks.size()];
        for (int index = 0; index < versions.length; index++) {
            versions[index] = getDocument(entryIds[bestRanks.getInt(index)]).version;
        }
        for (int index = 0; index < versions.length; index++) {
            int rank = bestRanks.getInt(index);
            ChunkHash hash = VectorRows.getHash(cached.getPage(entryIds[rank]), cached.getOffset(entryIds[rank]));
            candidates.offerCandidate(scores[rank], getDocument(entryIds[rank]).key, hash, versions[index]);
        }
        return scoredCount;
    }

    private void applyChange(byte[] key, Runnable action, PendingAge age) {
        queuedChanges.add(new QueuedChange(key, action, age));
        queuedCount.incrementAndGet();
        if (loaded && queuedCount.get() <= MAX_INLINE_CHANGE_COUNT) {
            tryApplyQueue();
        }
    }

    private boolean tryApplyQueue() {
        if (!lock.writeLock().tryLock()) {
            return false;
        }
        runAndUnlock(() -> {});
        return true;
    }

    /** Under the read lock no change leaves the queue, so the result covers all that the index lacks. */
    private PendingAge computeQueuedAge() {
        PendingAge age = PendingAge.NONE;
        for (QueuedChange change : queuedChanges) {
            age = age.mergeAge(change.age);
        }
        return age;
    }

    /** Runs the queued changes and then {@code action} under the write lock. */
    private void runExclusively(Runnable action) {
        acquireWriteLock();
        runAndUnlock(action);
    }

    private void runAndUnlock(Runnable action) {
        try {
            int count = queuedCount.get();
            for (int index = 0; index < count; index++) {
                QueuedChange change = queuedChanges.remove();
                if (isKeyLoaded(change.key)) {
                    change.action.run();
                }
            }
            queuedCount.addAndGet(-count);
            action.run();
            publishStatistics();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /**
     * A waiting writer blocks new searches until the slowest running one has finished. So it gives way to them after a
     * timeout, which grows so that it cannot starve.
     */
    private void acquireWriteLock() {
        try {
            long timeoutMillis = WRITE_LOCK_TIMEOUT_STEP_MILLIS;
            while (!lock.writeLock().tryLock(timeoutMillis, TimeUnit.MILLISECONDS)) {
                timeoutMillis += WRITE_LOCK_TIMEOUT_STEP_MILLIS;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            lock.writeLock().lock();
        }
    }

    /** A change of any other key is in the snapshot of a later step of the load. */
    private boolean isKeyLoaded(byte[] key) {
        return nextLoadKey == null || Arrays.compareUnsigned(key, nextLoadKey) < 0;
    }

    private void publishStatistics() {
        long signBytes = estimateSignBytes(codec, codes.getEntryCount(), documentsByKey.size(), codes.isClustered())
                + accessBytes;
        statistics =
                new Statistics(codes.getEntryCount(), codes.getUnclusteredCount(), signBytes, codes.needsMaintenance());
    }

    private CachedDocument getDocument(int entryId) {
        return Objects.requireNonNull(documentsByEntryId.get(entryId));
    }

    private void putDocument(byte[] key, byte @Nullable [] rowBytes, BitSet removedSlots) {
        CachedDocument document =
                documentsByKey.computeIfAbsent(UnsafeByteOperations.unsafeWrap(key), CachedDocument::new);
        for (int slot = removedSlots.nextSetBit(0); slot >= 0; slot = removedSlots.nextSetBit(slot + 1)) {
            int entryId = document.entryIdsBySlot[slot];
            if (entryId >= 0) {
                codes.removeEntry(entryId);
                setEntry(entryId, null, null);
                document.entryIdsBySlot[slot] = -1;
            }
        }
        if (rowBytes == null) {
            accessBytes -= document.ownAccessBytes;
            documentsByKey.remove(document.key);
            return;
        }
        DocumentRow row = new DocumentRow(rowBytes);
        document.resizeSlots(row.getSlotCount());
        document.version = row.getVersion();
        if (!document.access.encoded().equals(row.getAccess())) {
            setAccess(document, row.getAccess());
        }
    }

    private void setAccess(CachedDocument document, ByteString encoded) {
        accessBytes -= document.ownAccessBytes;
        document.ownAccessBytes = 0;
        CachedAccess access = sharedAccesses.get(encoded);
        if (access == null) {
            access = CachedAccess.decodeAccess(encoded);
            if (sharedAccesses.size() == MAX_SHARED_ACCESS_COUNT) {
                sharedAccesses.clear();
            }
            sharedAccesses.put(access.encoded(), access);
            document.ownAccessBytes = access.estimateSizeBytes();
            accessBytes += document.ownAccessBytes;
        }
        document.access = access;
        for (int entryId : document.entryIdsBySlot) {
            if (entryId >= 0) {
                signaturesByEntryId.set(entryId, access.signature());
            }
        }
    }

    private void putVector(byte[] key, byte[] value) {
        CachedDocument document = Objects.requireNonNull(documentsByKey.get(VectorRows.getDocumentKey(key)));
        if (value.length > maxValueBytes) {
            maxValueBytes = value.length;
        }
        int entryId = codes.addEntry(value, VectorRows.CODE_OFFSET);
        document.entryIdsBySlot[VectorRows.getSlot(key)] = entryId;
        setEntry(entryId, document, value);
    }

    private void setEntry(int entryId, @Nullable CachedDocument document, byte @Nullable [] value) {
        if (entryId == documentsByEntryId.size()) {
            documentsByEntryId.add(null);
            signaturesByEntryId.add(0);
        }
        documentsByEntryId.set(entryId, document);
        signaturesByEntryId.set(entryId, document == null ? 0 : document.access.signature());
        FullCodes cached = fullCodes;
        if (cached != null && value != null) {
            cached.setValue(entryId, value);
        }
    }

    /** An entry without a full code is older than the snapshot, so the snapshot's row in its slot is its own. */
    private void fillFullCode(FullCodes target, byte[] key, byte[] value) {
        CachedDocument document = documentsByKey.get(VectorRows.getDocumentKey(key));
        int slot = VectorRows.getSlot(key);
        int entryId = document == null || slot >= document.entryIdsBySlot.length ? -1 : document.entryIdsBySlot[slot];
        if (entryId >= 0 && !target.hasValue(entryId)) {
            target.setValue(entryId, value);
        }
    }

    /** {@code signBytes} is the size without the full codes. */
    record Statistics(int entryCount, int unclusteredCount, long signBytes, boolean clusteringDue) {}

    record Match(ByteString documentKey, int slot, long version) {}

    /** {@code unscored} is empty, or has one element for each entry of {@code shortlist}. The search missed changes of {@code queuedAge}. */
    record Matches(Shortlist shortlist, int scoredCount, List<Match> unscored, PendingAge queuedAge) {}

    private record QueuedChange(byte[] key, Runnable action, PendingAge age) {}
}
