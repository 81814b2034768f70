package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.EntryFilter;
import com.worthwise.index.MaintenancePlan;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Shortlist;
import com.worthwise.index.VectorCodec;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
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
 * The sign codes of one workspace in one replica, with what a filter needs of each document. Thread-safe.
 *
 * <p>The replica's loop never waits for a search: if the lock is taken, or the index is still loading, a change is
 * queued. A search does not wait to apply the queue either, since every writer stalls all searches until the slowest
 * has finished. It reports the age of the queued changes, and its freshness is lowered as for pending chunks.
 */
final class WorkspaceIndex {
    private static final int FIXED_BYTES = 1024;

    /** A document, its key and its slot array, its share of the map, and its entries' references and signatures. */
    private static final int DOCUMENT_BYTES = 224;

    private static final long WRITE_LOCK_TIMEOUT_STEP_MILLIS = 25;

    private static final int MAX_SHARED_ACCESS_COUNT = 256;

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
    private final IntArrayList tagsByEntryId = new IntArrayList();
    private final IntArrayList signaturesByEntryId = new IntArrayList();
    private final Map<ByteString, CachedAccess> sharedAccesses = new HashMap<>();
    private long accessBytes;

    /** The first key that is not loaded yet, or null once all are. */
    private byte @Nullable [] nextLoadKey;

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
                putDocument(cursor.getKey(), row);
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

            loaded = !dropped;
        }
    }

    /** Applies a new {@code row}, or the document's deletion if it is null. It retains the arrays. */
    void applyDocument(byte[] key, byte @Nullable [] row, PendingAge age) {
        applyChange(key, () -> putDocument(key, row), age);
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
     * Returns the handles of the vectors that may be among the best. It first waits to
     * apply the queue if that holds a change at or below {@code minVersion}.
     */
    Matches findMatches(QueryVector query, AccessFilter filter, int candidateCount, long minVersion) {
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
            Shortlist shortlist = codes.findCandidates(query, candidateCount, createEntryFilter(filter));
            LongList documentHashes = new LongArrayList();
            IntList chunkTags = new IntArrayList();
            for (int entryId : shortlist.entryIds()) {
                documentHashes.add(ChunkReader.getDocumentHash(getDocument(entryId).key));
                chunkTags.add(tagsByEntryId.getInt(entryId));
            }
            return new Matches(shortlist, documentHashes, chunkTags, queuedAge);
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

    private void putDocument(byte[] key, byte @Nullable [] rowBytes) {
        CachedDocument document =
                documentsByKey.computeIfAbsent(UnsafeByteOperations.unsafeWrap(key), CachedDocument::new);
        IntSet tags = new IntOpenHashSet();
        if (rowBytes != null && document.entryIds.length > 0) {
            new DocumentRow(rowBytes).listHashes().forEach(hash -> tags.add(ChunkReader.getChunkTag(hash)));
        }
        IntList keptEntryIds = new IntArrayList();
        for (int entryId : document.entryIds) {
            if (tags.contains(tagsByEntryId.getInt(entryId))) {
                keptEntryIds.add(entryId);
            } else {
                codes.removeEntry(entryId);
                setEntry(entryId, null, 0);
            }
        }
        document.entryIds = keptEntryIds.toIntArray();
        if (rowBytes == null) {
            accessBytes -= document.ownAccessBytes;
            documentsByKey.remove(document.key);
            return;
        }
        DocumentRow row = new DocumentRow(rowBytes);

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
        for (int entryId : document.entryIds) {
            signaturesByEntryId.set(entryId, access.signature());
        }
    }

    private void putVector(byte[] key, byte[] value) {
        CachedDocument document = Objects.requireNonNull(documentsByKey.get(VectorRows.getDocumentKey(key)));
        if (value.length > maxValueBytes) {
            maxValueBytes = value.length;
        }
        int tag = ChunkReader.getChunkTag(VectorRows.getHash(value));
        for (int entryId : document.entryIds) {
            if (tagsByEntryId.getInt(entryId) == tag) {
                return;
            }
        }
        int entryId = codes.addEntry(value, VectorRows.CODE_OFFSET);
        document.entryIds = Arrays.copyOf(document.entryIds, document.entryIds.length + 1);
        document.entryIds[document.entryIds.length - 1] = entryId;
        setEntry(entryId, document, tag);
    }

    private void setEntry(int entryId, @Nullable CachedDocument document, int tag) {
        if (entryId == documentsByEntryId.size()) {
            documentsByEntryId.add(null);
            signaturesByEntryId.add(0);
            tagsByEntryId.add(0);
        }
        documentsByEntryId.set(entryId, document);
        signaturesByEntryId.set(entryId, document == null ? 0 : document.access.signature());
        tagsByEntryId.set(entryId, tag);
    }

    record Statistics(int entryCount, int unclusteredCount, long signBytes, boolean clusteringDue) {}

    /** The handle of each entry of {@code shortlist}. The search missed changes of {@code queuedAge}. */
    record Matches(Shortlist shortlist, LongList documentHashes, IntList chunkTags, PendingAge queuedAge) {}

    private record QueuedChange(byte[] key, Runnable action, PendingAge age) {}
}
