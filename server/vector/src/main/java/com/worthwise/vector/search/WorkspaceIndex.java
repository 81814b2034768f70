package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.index.CodeIndex;
import com.worthwise.index.Codebook;
import com.worthwise.index.EncodedEntry;
import com.worthwise.index.ListCodec;
import com.worthwise.index.QueryVector;
import com.worthwise.index.ScanOptions;
import com.worthwise.index.Shortlist;
import com.worthwise.index.StagedComputation;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.rows.VectorRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The {@link IndexedDocuments} of one workspace in one replica, with their lock. Thread-safe.
 *
 * <p>The replica's loop only queues a change, unless the queue is full. Workers encode the vectors and apply the queue while
 * no search holds the lock. A search does not wait to apply the queue either, since every writer stalls all searches until
 * the slowest has finished. It reports the age of the queued changes, and its freshness is lowered as for pending chunks.
 */
final class WorkspaceIndex {
    private static final long WRITE_LOCK_TIMEOUT_STEP_MILLIS = 25;
    private static final int MAX_SHORT_QUEUE_COUNT = 256;
    private static final int MAX_INLINE_CHANGE_COUNT = 1024;
    private static final int MAX_UNAPPLIED_BYTES = 16 << 20;
    private static final int ALLOCATED_BYTES_PER_LOCK = 2 << 20;
    private static final int APPLIED_COUNT_PER_LOCK = 4096;
    private static final int MOVED_COUNT_PER_LOCK = 1024;
    private static final int ENCODED_COUNT_PER_TASK = 128;
    private static final int MAX_LISTED_COUNT = 1 << 16;

    /** A scan passes over about this many chunks at the cost of reading one by its handle. */
    private static final int SCANNED_COUNT_PER_READ = 64;

    /** As the sequence number up to which changes must be applied, it selects only those that need no encoding. */
    private static final long NO_CHANGE = 0;

    private final ChangeQueue queue = new ChangeQueue();
    private final Executor encodingExecutor;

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
    private volatile Statistics statistics = new Statistics(0, IndexCache.Size.ZERO, false, false);
    private volatile boolean loaded;

    /** {@code failureListener} runs on any thread, possibly under the lock. */
    WorkspaceIndex(
            ByteString workspaceKey,
            Codebook codebook,
            int clusteringThreshold,
            Executor encodingExecutor,
            Consumer<RuntimeException> failureListener) {
        this.encodingExecutor = encodingExecutor;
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
        return queue.getChangeCount();
    }

    long getQueuedBytes() {
        return queue.getSizeBytes();
    }

    boolean isLoaded() {
        return loaded;
    }

    /** Frees the memory outside the heap, after the searches that have begun. Later changes have no effect. */
    void close() {
        acquireWriteLock();
        try {
            closed = true;
            documents.freeMemory();
        } finally {
            lock.writeLock().unlock();
        }
    }

    /** Call it on the replica's loop, in the task that takes the snapshot for {@link #loadBatch}. */
    void discardUnloadedChanges() {
        if (!loaded) {
            runLocked(() -> queue.retainChanges(change -> isKeyLoaded(change.key)));
        }
    }

    /** Returns tasks that encode the queued vectors that {@link #loadBatch} will apply. On its one thread, an import would outrun the load. */
    List<Runnable> createEncodingTasks(IndexBatch batch) {
        byte[] endKey = batch.documents.endKey;
        List<QueuedChange> changes = loaded
                ? List.of()
                : queue.listUnclaimedChanges(change -> Arrays.compareUnsigned(change.key, endKey) < 0);
        return StagedComputation.divideRange(
                changes.size(),
                ENCODED_COUNT_PER_TASK,
                index -> changes.get(index).encodeVector(codebook));
    }

    /** Adds the next documents in key order. Repeat until {@link #isLoaded}. */
    void loadBatch(IndexBatch batch) {
        runLocked(() -> {
            batch.documents.rows.forEach(row -> documents.putDocument(row.getKey(), row.getValue(), List.of()));
            for (int index = 0; index < batch.entries.length; index++) {
                documents.addVector(batch.vectors.get(index).getKey(), batch.entries[index]);
            }
            finishBatch(batch.documents);
        });
        runExclusively(() -> {});
        loaded = batch.nextKey == null;
    }

    /** Adds the next documents in key order, with expected entries in place of their vectors. See {@link CheckpointLoader}. */
    void expectDocuments(DocumentBatch batch, ParsedDocument[] parsedDocuments) {
        runLocked(() -> {
            for (ParsedDocument document : parsedDocuments) {
                documents.expectDocument(document, batch);
            }
            finishBatch(batch);
        });
    }

    /** Call it after {@link #expectDocuments} has had every batch of one snapshot. It drops the changes of later keys. */
    void applyLoadedChanges() {
        runExclusively(() -> {});
    }

    private void finishBatch(DocumentBatch batch) {
        batch.provisionalKeys.forEach(documents::markProvisional);
        nextLoadKey = batch.nextKey == null ? null : UnsafeByteOperations.unsafeWrap(batch.nextKey);
    }

    /** Runs {@code action} under the read lock, or returns null if the index is closed. Only a load may add postings. */
    <T> @Nullable T accessLists(Function<ListCodec, @Nullable T> action) {
        return runShared(() -> action.apply(new ListCodec(documents.codes, documents)));
    }

    /** See {@link IndexedDocuments#listExpectedChunks}. */
    int listExpectedChunks(int startId, int maxCount, ChunkHandles handles) {
        return Objects.requireNonNullElse(
                runShared(() -> documents.listExpectedChunks(startId, maxCount, handles)), startId);
    }

    /** {@code entries} has the keys of vectors. */
    void addExpectedEntries(List<Map.Entry<byte[], EncodedEntry>> entries) {
        runExclusively(() -> entries.forEach(entry -> documents.addExpectedVector(entry.getKey(), entry.getValue())));
    }

    /** Ends a load that began with {@link #expectDocuments}. */
    void finishRestore() {
        runExclusively(documents::removeExpectedEntries);
        loaded = true;
    }

    private <T> @Nullable T runShared(Supplier<@Nullable T> action) {
        lock.readLock().lock();
        try {
            return closed || failed ? null : action.get();
        } catch (RuntimeException e) {
            recordFailure(e);
            return null;
        } finally {
            lock.readLock().unlock();
        }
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

    /** Frees the holes between the lists, in short steps. It blocks for seconds, and no rebuild may be running. */
    void compactLists() {
        List<Runnable> tasks = new ArrayList<>();
        runLocked(() -> tasks.addAll(documents.codes.startCompaction()));
        tasks.forEach(this::runExclusively);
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
        queueChange(new QueuedChange(key, valueBytes, null, age, _ -> documents.putDocument(key, row, addedHashes)));
    }

    /** With a {@code documentRow}, the previous vector of the chunk is removed in the same step. */
    void applyVector(byte[] key, byte[] value, boolean provisional, byte @Nullable [] documentRow, PendingAge age) {
        int valueBytes = value.length + (documentRow == null ? 0 : documentRow.length);
        queueChange(new QueuedChange(key, valueBytes, value, age, change -> {
            if (documentRow != null) {
                documents.putDocument(
                        VectorRows.getDocumentKey(key).toByteArray(), documentRow, List.of(VectorRows.getKeyHash(key)));
            }
            documents.addVector(key, change.encodeVector(codebook));
            if (provisional) {
                documents.markProvisional(key);
            }
        }));
    }

    /** Applies every change that was queued before the call. It waits for running searches. */
    void applyQueue() {
        if (queue.getChangeCount() > 0) {
            runExclusively(() -> {});
        }
    }

    /** Returns the age of the changes that a search for {@code minVersion} would miss if it started now. */
    PendingAge readQueuedAge(long minVersion) {
        applyQueueForRead(minVersion);
        return queue.getAge();
    }

    /**
     * Returns the handles of the vectors that may be among the best and of the {@code namedChunks} that pass the filter, or null if the
     * index is closed. It first waits to
     * apply the queue if that holds a change at or below {@code minVersion}.
     */
    @Nullable
    Matches findMatches(
            QueryVector query,
            IndexFilter filter,
            Set<ByteString> excludedKeys,
            int candidateCount,
            ScanOptions options,
            ChunkHandles namedChunks,
            long minVersion) {
        return readIndex(minVersion, queuedAge -> {
            Shortlist shortlist =
                    documents.findCandidates(query, filter, excludedKeys, candidateCount, options, namedChunks);
            return new Matches(shortlist, documents.listDocumentHashes(shortlist), queuedAge);
        });
    }

    /** Returns every chunk that passes {@code filter}, or null if a scan is cheaper or the index is closed. */
    @Nullable
    MatchingChunks listFewMatches(IndexFilter filter, long minVersion) {
        int maxCount = Math.min(MAX_LISTED_COUNT, statistics.entryCount() / SCANNED_COUNT_PER_READ);
        return readIndex(minVersion, queuedAge -> {
            ChunkHandles handles = documents.listChunks(filter, maxCount);
            return handles == null ? null : new MatchingChunks(handles, queuedAge);
        });
    }

    /** A search encodes a short queue itself, so that an index with few changes is current even if its worker has not run yet. */
    private void applyQueueForRead(long minVersion) {
        int changeCount = queue.getChangeCount();
        if (changeCount == 0) {
            return;
        }
        if (changeCount <= MAX_SHORT_QUEUE_COUNT) {
            encodeVectors(queue.getLastSequenceNumber());
        }
        tryApplyQueue();
        if (minVersion > 0 && queue.getAge().version() <= minVersion) {
            // Not a downgrade to the read lock: under constant changes, that would run the searches one at a time.
            applyQueue();
        }
    }

    /** Passes {@code reader} the age of the queue, which no change leaves under the read lock, so it covers all that the index lacks. */
    private <T> @Nullable T readIndex(long minVersion, Function<PendingAge, @Nullable T> reader) {
        applyQueueForRead(minVersion);
        lock.readLock().lock();
        try {
            return closed || failed ? null : reader.apply(queue.getAge());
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

    /** A document starts no task, which would cost more than the change. The next vector, search or {@link #applyQueue} applies it. */
    private void queueChange(QueuedChange change) {
        queue.addChange(change);
        boolean applicable = nextLoadKey == null;
        if (applicable && queue.getSizeBytes() > MAX_UNAPPLIED_BYTES) {
            applyQueue();
        } else if (applicable && change.needsEncoding()) {
            startEncoderIfDue();
        }
    }

    /** A task encodes one batch and queues its successor, so that the indexes of a node take turns. */
    private void startEncoderIfDue() {
        if (queue.tryAddEncoder()) {
            encodingExecutor.execute(() -> {
                encodeBatch(Long.MAX_VALUE);
                tryApplyQueue();
                queue.removeEncoder();
                startEncoderIfDue();
            });
        }
    }

    private void encodeVectors(long maxNumber) {
        for (boolean encoding = true; encoding; ) {
            encoding = encodeBatch(maxNumber);
        }
    }

    /** Returns false if no vector up to the sequence number {@code maxNumber} was unclaimed. */
    private boolean encodeBatch(long maxNumber) {
        List<QueuedChange> claimed = queue.claimVectors(maxNumber);
        try {
            claimed.forEach(change -> change.encodeVector(codebook));
        } catch (RuntimeException e) {
            recordFailure(e);
        }
        return !claimed.isEmpty();
    }

    private void tryApplyQueue() {
        if (queue.getChangeCount() > 0 && lock.writeLock().tryLock()) {
            runAndUnlock(NO_CHANGE, MAX_INLINE_CHANGE_COUNT, () -> {});
        }
    }

    /** Runs the changes that were queued before the call, and then {@code action}, under the write lock. */
    private void runExclusively(Runnable action) {
        long requiredNumber = queue.getLastSequenceNumber();
        // Until all keys are loaded no search waits for the lock, and most queued changes are discarded.
        if (nextLoadKey == null) {
            encodeVectors(requiredNumber);
        }
        // The searches that wait for the lock run between the parts of a long queue.
        for (int count = queue.getChangeCount(); count > APPLIED_COUNT_PER_LOCK; count -= APPLIED_COUNT_PER_LOCK) {
            acquireWriteLock();
            runAndUnlock(requiredNumber, APPLIED_COUNT_PER_LOCK, () -> {});
        }
        acquireWriteLock();
        runAndUnlock(requiredNumber, queue.getChangeCount(), action);
    }

    /** Applies up to {@code maxCount} changes, and encodes only those up to the sequence number {@code requiredNumber}. */
    private void runAndUnlock(long requiredNumber, int maxCount, Runnable action) {
        try {
            if (closed || failed) {
                return;
            }
            for (int count = 0; count < maxCount; count++) {
                QueuedChange change = queue.pollChange(requiredNumber);
                if (change == null) {
                    break;
                }
                if (isKeyLoaded(change.key)) {
                    change.action.accept(change);
                }
            }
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
                new IndexCache.Size(documents.estimateHeapBytes(), documents.getNativeBytes()),
                codes.hasDrifted(),
                codes.isFragmented());
    }

    record Statistics(int entryCount, IndexCache.Size size, boolean drifted, boolean fragmented) {}

    /** The document hash of each entry of {@code shortlist}. The search missed changes of {@code queuedAge}. */
    record Matches(Shortlist shortlist, long[] documentHashes, PendingAge queuedAge) {}

    record MatchingChunks(ChunkHandles handles, PendingAge queuedAge) {}
}
