package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Codebook;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Shortlist;
import com.worthwise.index.StagedComputation;
import com.worthwise.index.TermRange;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.DocumentFilter;
import com.worthwise.store.AccessTerms;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorRows;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IndexedDocuments} of one workspace in one replica, with their lock. Thread-safe.
 *
 * <p>The replica's loop waits for a search only when the queue is full: if the lock is taken, or the index is still loading, a change is
 * queued. A search does not wait to apply the queue either, since every writer stalls all searches until the slowest
 * has finished. It reports the age of the queued changes, and its freshness is lowered as for pending chunks.
 */
final class WorkspaceIndex {
    private static final long WRITE_LOCK_TIMEOUT_STEP_MILLIS = 25;
    private static final int MAX_INLINE_CHANGE_COUNT = 1024;
    private static final int MAX_UNAPPLIED_BYTES = 16 << 20;
    private static final int ALLOCATED_BYTES_PER_LOCK = 2 << 20;
    private static final int MOVED_COUNT_PER_LOCK = 1024;
    private static final int MAX_LISTED_COUNT = 1 << 16;

    /** A scan passes over about this many chunks at the cost of reading one by its handle. */
    private static final int SCANNED_COUNT_PER_READ = 64;

    private final Queue<QueuedChange> queuedChanges = new ConcurrentLinkedQueue<>();
    private final AtomicInteger queuedCount = new AtomicInteger();
    private final AtomicLong queuedBytes = new AtomicLong();
    /** Not reentrant. It wakes all waiting searches at once, where a ReentrantReadWriteLock lets each wake the next. */
    private final ReadWriteLock lock = new StampedLock().asReadWriteLock();

    // Guarded by lock.
    private final IndexedDocuments documents;
    private boolean closed;

    private final Consumer<RuntimeException> failureListener;

    /** Set once an operation has failed, which can have left the index inconsistent. It then behaves as if closed. */
    private volatile boolean failed;

    /** The first key that is not loaded yet, or null once all are. Written under the lock, as are the fields below. */
    private volatile @Nullable ByteString nextLoadKey;

    private volatile Codebook codebook;
    private volatile Statistics statistics = new Statistics(0, IndexCache.Size.ZERO, false);
    private volatile boolean loaded;

    /** {@code failureListener} runs on any thread, under the lock. */
    WorkspaceIndex(
            ByteString workspaceKey,
            Codebook codebook,
            int clusteringThreshold,
            Consumer<RuntimeException> failureListener) {
        this.failureListener = failureListener;
        nextLoadKey = workspaceKey;
        this.codebook = codebook;
        documents = new IndexedDocuments(new CodeIndex(codebook, clusteringThreshold));
    }

    Codebook getCodebook() {
        return codebook;
    }

    Statistics getStatistics() {
        return statistics;
    }

    int getQueuedCount() {
        return queuedCount.get();
    }

    long getQueuedBytes() {
        return queuedBytes.get();
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Frees the memory outside the heap, after the searches that have begun. Later changes have no effect. */
    void close() {
        acquireWriteLock();
        try {
            closed = true;
            documents.codes.close();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Call it on the replica's loop, in the task that takes the snapshot for {@link #loadBatch}. */
    void discardUnloadedChanges() {
        if (!loaded) {
            runLocked(() -> {
                queuedChanges.removeIf(change -> !isKeyLoaded(change.key));
                queuedCount.set(queuedChanges.size());
                queuedBytes.set(queuedChanges.stream()
                        .mapToLong(QueuedChange::sizeBytes)
                        .sum());
            });
        }
    }

    /** Adds the next documents in key order. Repeat until {@link #isLoaded}. */
    void loadBatch(IndexBatch batch) {
        runLocked(() -> {
            batch.documents.forEach(row -> documents.putDocument(row.getKey(), row.getValue(), List.of()));
            for (int index = 0; index < batch.entries.length; index++) {
                documents.addVector(batch.vectors.get(index).getKey(), batch.entries[index]);
            }
            batch.provisionalKeys.forEach(documents::markProvisional);
            nextLoadKey = batch.nextKey == null ? null : UnsafeByteOperations.unsafeWrap(batch.nextKey);
        });
        runExclusively(() -> {});
        loaded = batch.nextKey == null;
    }

    /** Every batch of the workspace, from snapshots taken after this call, must then go to {@link #rebuildBatch}. */
    void startRebuild(Codebook newCodebook) {
        runExclusively(() -> {
            documents.codes.startRebuild(newCodebook);
            codebook = newCodebook;
        });
    }

    void rebuildBatch(IndexBatch batch) {
        StagedComputation.divideRange(
                        batch.entries.length,
                        MOVED_COUNT_PER_LOCK,
                        index -> documents.moveVector(batch.vectors.get(index).getKey(), batch.entries[index]))
                .forEach(this::runExclusively);
        if (batch.nextKey == null) {
            runExclusively(documents.codes::finishRebuild);
        }
    }

    /** It reads {@code planeCount} under the lock, so that concurrent calls leave the newest value. */
    void setResidualPlaneCount(IntSupplier planeCount) {
        runLocked(() -> documents.codes.setResidualPlaneCount(planeCount.getAsInt()));
    }

    /** Adds the residual planes of those {@code vectors}, which are keys and values, that the index still has. */
    void addResidualPlanes(List<Map.Entry<byte[], byte[]>> vectors) {
        Codebook assigner;
        int[] assignments;
        lock.readLock().lock();
        try {
            if (closed || failed) {
                return;
            }
            assigner = codebook;
            assignments = vectors.stream()
                    .mapToInt(vector -> documents.findAssignment(vector.getKey()))
                    .toArray();
        } finally {
            lock.readLock().unlock();
        }
        Queue<LongSupplier> additions = new ArrayDeque<>();
        for (int index = 0; index < assignments.length; index++) {
            if (assignments[index] != CodeIndex.NO_ASSIGNMENT) {
                Map.Entry<byte[], byte[]> vector = vectors.get(index);
                EncodedEntry entry =
                        assigner.encodeEntry(vector.getValue(), VectorRows.CODE_OFFSET, assignments[index]);
                additions.add(() -> documents.addResidualPlanes(vector.getKey(), entry));
            }
        }
        // The first additions allocate the planes of whole lists, and searches must not wait for all those page faults.
        for (int previousCount = -1; !additions.isEmpty() && additions.size() != previousCount; ) {
            previousCount = additions.size();
            runLocked(() -> {
                for (long sizeBytes = 0; sizeBytes < ALLOCATED_BYTES_PER_LOCK && !additions.isEmpty(); ) {
                    sizeBytes += additions.remove().getAsLong();
                }
            });
        }
    }

    /** Returns an assignment or {@link CodeIndex#NO_ASSIGNMENT} for each handle, or none unless the codebook is {@code assigner}. */
    int[] findAssignments(Codebook assigner, ChunkHandles handles) {
        lock.readLock().lock();
        try {
            return closed || failed || !codebook.equals(assigner) ? new int[0] : documents.findAssignments(handles);
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Applies a new {@code row}, or the document's deletion if it is null. It retains the arrays. */
    void applyDocument(byte[] key, byte @Nullable [] row, List<ChunkHash> addedHashes, PendingAge age) {
        int valueBytes = row == null ? 0 : row.length + addedHashes.size() * 2 * ChunkHash.BYTES;
        applyChange(key, valueBytes, () -> documents.putDocument(key, row, addedHashes), age);
    }

    /** With a {@code documentRow}, the previous vector of the chunk is removed in the same step. */
    void applyVector(byte[] key, byte[] value, boolean provisional, byte @Nullable [] documentRow, PendingAge age) {
        // Encoding takes ten times as long as adding, so it precedes the lock once there are searches.
        EncodedEntry entry = loaded ? codebook.encodeEntry(value, VectorRows.CODE_OFFSET) : null;
        applyChange(
                key,
                value.length + (documentRow == null ? 0 : documentRow.length),
                () -> {
                    if (documentRow != null) {
                        documents.putDocument(
                                VectorRows.getDocumentKey(key).toByteArray(),
                                documentRow,
                                List.of(VectorRows.getKeyHash(key)));
                    }
                    documents.addVector(
                            key,
                            entry != null && entry.isEncodedBy(codebook)
                                    ? entry
                                    : codebook.encodeEntry(value, VectorRows.CODE_OFFSET));
                    if (provisional) {
                        documents.markProvisional(key);
                    }
                },
                age);
    }

    void applyQueue() {
        if (queuedCount.get() > 0) {
            runExclusively(() -> {});
        }
    }

    /**
     * Returns the handles of the vectors that may be among the best, or null if the index is closed. It first waits to
     * apply the queue if that holds a change at or below {@code minVersion}.
     */
    @Nullable
    Matches findMatches(
            QueryVector query,
            DocumentFilter filter,
            Set<ByteString> excludedKeys,
            int candidateCount,
            double workspaceShare,
            long minVersion) {
        List<List<TermRange>> clauses = AccessTerms.listClauses(filter);
        return readIndex(minVersion, queuedAge -> {
            Shortlist shortlist =
                    documents.findCandidates(query, clauses, excludedKeys, candidateCount, workspaceShare);
            return new Matches(shortlist, documents.listDocumentHashes(shortlist), queuedAge);
        });
    }

    /** Returns every chunk that passes {@code filter}, or null if a scan is cheaper or the index is closed. */
    @Nullable
    MatchingChunks listFewMatches(DocumentFilter filter, long minVersion) {
        List<List<TermRange>> clauses = AccessTerms.listClauses(filter);
        int maxCount = Math.min(MAX_LISTED_COUNT, statistics.entryCount() / SCANNED_COUNT_PER_READ);
        return readIndex(minVersion, queuedAge -> {
            ChunkHandles handles = documents.listChunks(clauses, maxCount);
            return handles == null ? null : new MatchingChunks(handles, queuedAge);
        });
    }

    /** Passes the age of the queued changes to {@code reader}, under the read lock. */
    private <T> @Nullable T readIndex(long minVersion, Function<PendingAge, @Nullable T> reader) {
        if (queuedCount.get() > 0
                && !tryApplyQueue()
                && minVersion > 0
                && computeQueuedAge().version() <= minVersion) {
            // Not a downgrade to the read lock: under constant changes, that would run the searches one at a time.
            applyQueue();
        }
        lock.readLock().lock();
        try {
            return closed || failed ? null : reader.apply(computeQueuedAge());
        } catch (RuntimeException e) {
            recordFailure(e);
            return null;
        } finally {
            lock.readLock().unlock();
        }
    }

    /** Runs {@code action} under the write lock, and leaves the queue as it is. */
    private void runLocked(Runnable action) {
        acquireWriteLock();
        try {
            if (!closed && !failed) {
                action.run();
            }
        } catch (RuntimeException e) {
            recordFailure(e);
        } finally {
            lock.writeLock().unlock();
        }
    }

    private void recordFailure(RuntimeException failure) {
        failed = true;
        failureListener.accept(failure);
    }

    private void applyChange(byte[] key, int valueBytes, Runnable action, PendingAge age) {
        queuedChanges.add(new QueuedChange(key, key.length + valueBytes, action, age));
        queuedBytes.addAndGet((long) key.length + valueBytes);
        queuedCount.incrementAndGet();
        if (loaded && queuedBytes.get() > MAX_UNAPPLIED_BYTES) {
            applyQueue();
        } else if (loaded && queuedCount.get() <= MAX_INLINE_CHANGE_COUNT) {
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
            if (closed || failed) {
                return;
            }
            int count = queuedCount.get();
            for (int index = 0; index < count; index++) {
                QueuedChange change = queuedChanges.remove();
                queuedBytes.addAndGet(-change.sizeBytes);
                if (isKeyLoaded(change.key)) {
                    change.action.run();
                }
            }
            queuedCount.addAndGet(-count);
            action.run();
            publishStatistics();
        } catch (RuntimeException e) {
            recordFailure(e);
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
        ByteString limit = nextLoadKey;
        return limit == null || Keys.compareKeys(UnsafeByteOperations.unsafeWrap(key), limit) < 0;
    }

    private void publishStatistics() {
        CodeIndex codes = documents.codes;
        statistics = new Statistics(
                codes.getEntryCount(),
                new IndexCache.Size(documents.estimateHeapBytes(), codes.getNativeBytes()),
                codes.hasDrifted());
    }

    record Statistics(int entryCount, IndexCache.Size size, boolean drifted) {}

    /** The document hash of each entry of {@code shortlist}. The search missed changes of {@code queuedAge}. */
    record Matches(Shortlist shortlist, long[] documentHashes, PendingAge queuedAge) {}

    record MatchingChunks(ChunkHandles handles, PendingAge queuedAge) {}

    private record QueuedChange(byte[] key, int sizeBytes, Runnable action, PendingAge age) {}
}
