package com.worthwise.store.text;

import com.worthwise.keyword.PostingsErasure;
import com.worthwise.keyword.PostingsException;
import com.worthwise.keyword.PostingsIndex;
import com.worthwise.protocol.Keys;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.StoreSettings;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the postings of one text replica in steps of bounded cost. One step runs at a time, on the node's indexing threads,
 * and the replica's loop schedules the next. The methods are thread-safe unless they say otherwise.
 *
 * <p>A commit follows a flush of the rows and precedes the deletion of the queue entries. So after a crash the postings are never
 * ahead of the rows, and the queues name every document in which they differ.
 */
final class KeywordIndexer {
    static final String DIRECTORY_NAME = "keyword";

    private static final int STEP_COST = 8192;
    private static final int MIN_BATCH_COST = 1024;
    /** Each step writes a segment, so steps that are not full keep this distance. */
    private static final Duration STEP_INTERVAL = Duration.ofMillis(500);

    private final ReplicaHandle replica;
    private final KeywordContext context;
    private final KeywordTable table;
    private final MetadataBackfill backfill;
    private final Consumer<PostingsException> onDamage;
    private final Queue<IndexedWorkspace> dueWorkspaces = new LinkedBlockingQueue<>();
    private final Queue<Erasure> erasures = new ConcurrentLinkedQueue<>();
    private final AtomicLong indexedChunkCount = new AtomicLong();
    private final AtomicBoolean stepRequested = new AtomicBoolean();
    private final AtomicBoolean commitRequested = new AtomicBoolean();
    /** Initially true, because a crash can have undone the deletion of a workspace's chunks. */
    private final AtomicBoolean workspaceDeleted = new AtomicBoolean(true);
    /** The versions of the queue entries that were indexed since the last commit. The running step owns it. */
    private final Map<IndexedWorkspace, LongList> uncommittedVersions = new LinkedHashMap<>();

    private volatile @Nullable PostingsIndex index;
    private volatile boolean closed;
    private boolean stepActive;
    private boolean commitScheduled;

    /** An erasure of what the changes up to {@code version} removed. */
    private static final class Erasure {
        final long version;
        final CompletableFuture<Boolean> result = new CompletableFuture<>();

        @Nullable
        PostingsErasure files;

        Erasure(long version) {
            this.version = version;
        }
    }

    /** {@code onDamage} is called on the loop, unless the indexer is closed. */
    KeywordIndexer(
            ReplicaHandle replica,
            KeywordContext context,
            KeywordTable table,
            MetadataBackfill backfill,
            Consumer<PostingsException> onDamage) {
        this.replica = replica;
        this.context = context;
        this.table = table;
        this.backfill = backfill;
        this.onDamage = onDamage;
    }

    static String getPath(ReplicaHandle replica) {
        return replica.getDatabasePath() + "/" + DIRECTORY_NAME;
    }

    /** Returns the index, which the first call opens. */
    PostingsIndex openIndex() {
        PostingsIndex openIndex = index;
        return openIndex != null ? openIndex : openIndexOnce();
    }

    /** Finishes the build of {@code workspace}, or indexes its queue, soon. */
    void requestIndexing(IndexedWorkspace workspace) {
        if (workspace.markDue(replica.getFreshness().getLogTimeMillis())) {
            dueWorkspaces.add(workspace);
            requestStep();
        }
    }

    /** Deletes the chunks of the workspaces that the table no longer has, soon. */
    void requestCleanup() {
        workspaceDeleted.set(true);
        requestStep();
    }

    /** Completes once neither the postings nor the live queue entries hold what the applied changes removed. */
    CompletableFuture<Boolean> eraseRemovedContent() {
        Erasure erasure = new Erasure(replica.getAppliedVersion());
        erasures.add(erasure);
        requestStep();
        return erasure.result;
    }

    /** {@code failure} is from the index or from the database. */
    void reportFailure(RuntimeException failure) {
        replica.getLoop().execute(() -> {
            if (closed) {
                return;
            }
            if (!(failure instanceof PostingsException damage)) {
                throw failure;
            }
            onDamage.accept(damage);
        });
    }

    long getIndexedChunkCount() {
        return indexedChunkCount.get();
    }

    long getSizeBytes() {
        PostingsIndex openIndex = index;
        return openIndex == null ? 0 : openIndex.getSizeBytes();
    }

    /** Call it on the loop. */
    synchronized void close() {
        closed = true;
        if (index != null) {
            index.close();
        }
        erasures.forEach(erasure -> erasure.result.completeExceptionally(
                new RpcException(RpcStatus.UNAVAILABLE, "the keyword index is closed")));
    }

    private synchronized PostingsIndex openIndexOnce() {
        if (closed) {
            throw new DiskException(DiskException.Kind.CLOSED, "the keyword indexer is closed", null);
        }
        if (index == null) {
            index = PostingsIndex.openIndex(
                    context.resources, getPath(replica), table.getCommitNumber(), this::handleMerge);
        }
        return index;
    }

    private void handleMerge(@Nullable RuntimeException failure) {
        if (failure == null) {
            requestStep();
        } else if (failure instanceof DiskException diskFailure && diskFailure.isSpaceRefusal()) {
            // An erasure would wait for the merge, and delay those of other replicas, which can release space.
            for (Erasure erasure = erasures.poll(); erasure != null; erasure = erasures.poll()) {
                erasure.result.completeExceptionally(failure);
            }
        } else {
            reportFailure(failure);
        }
    }

    private void requestStep() {
        if (!stepRequested.getAndSet(true)) {
            replica.getLoop().execute(this::startStep);
        }
    }

    private void startStep() {
        if (stepActive || closed || !stepRequested.getAndSet(false)) {
            return;
        }
        stepActive = true;
        if (erasures.isEmpty() && context.environment.getDisk().getSpace().isNearlyFull()) {
            // Searches read the changes that are not indexed from the rows.
            stepRequested.set(true);
            finishStep(false, false);
            return;
        }
        replica.runOnExecutor(context.resources.getIndexingExecutor(), () -> {
            try {
                runStep(openIndex());
            } catch (PostingsException | DiskException e) {
                reportFailure(e);
            }
        });
    }

    private void runStep(PostingsIndex postings) {
        List<Erasure> activeErasures = List.copyOf(erasures);
        if (workspaceDeleted.getAndSet(false)) {
            Set<Integer> numbers = table.getWorkspaces().stream()
                    .map(workspace -> workspace.number)
                    .collect(Collectors.toSet());
            postings.retainWorkspaces(numbers::contains);
        }
        boolean full = indexDueWorkspaces(postings);
        List<Erasure> finishedErasures = activeErasures.stream()
                .filter(erasure -> advanceErasure(erasure, postings))
                .toList();
        if (commitRequested.getAndSet(false) || !finishedErasures.isEmpty()) {
            replica.getDatabase().flush();
            long commitNumber = postings.commitUpdates();
            replica.getLoop().execute(() -> finishCommit(commitNumber, finishedErasures));
        }
        boolean changed = postings.hasUncommittedChanges();
        replica.getLoop().execute(() -> finishStep(full, changed));
    }

    /** Gives each due workspace a share of the step, and returns true if they used all of it. */
    private boolean indexDueWorkspaces(PostingsIndex postings) {
        long batchCost = Math.max(MIN_BATCH_COST, STEP_COST / Math.max(1, dueWorkspaces.size()));
        List<IndexingBatch> batches = new ArrayList<>();
        long cost = 0;
        while (cost < STEP_COST && !dueWorkspaces.isEmpty()) {
            IndexedWorkspace workspace = dueWorkspaces.remove();
            if (table.containsWorkspace(workspace)) {
                batches.add(new IndexingBatch(workspace, postings, batchCost));
                batches.getLast().updatePostings(replica.getDatabase(), this::countIndexedChunks);
                cost += batches.getLast().getCost();
            }
        }
        postings.refreshReader();
        batches.forEach(this::finishBatch);
        return cost >= STEP_COST || batches.stream().anyMatch(batch -> batch.getCost() >= batchCost);
    }

    private void countIndexedChunks(int chunkCount) {
        context.indexedChunks.increment(chunkCount);
        indexedChunkCount.addAndGet(chunkCount);
    }

    private void finishBatch(IndexingBatch batch) {
        IndexedWorkspace workspace = batch.workspace;
        batch.publishProgress();
        LongList versions = uncommittedVersions.computeIfAbsent(workspace, _ -> new LongArrayList());
        batch.entries.forEach(entry -> versions.add(entry.version()));
        if (batch.lacksMetadata()) {
            backfill.backfillRange(Keys.getPrefixRange(workspace.key));
        }
        workspace.markIndexed(replica.getFreshness().getLogTimeMillis());
        if (batch.hasRemainder() || workspace.queuedCost.get() >= context.scanThreshold) {
            requestIndexing(workspace);
        }
    }

    private boolean advanceErasure(Erasure erasure, PostingsIndex postings) {
        requestStep();
        if (erasure.files == null) {
            List<IndexedWorkspace> outdated = table.getWorkspaces().stream()
                    .filter(workspace ->
                            workspace.queuedCost.get() > 0 && workspace.progress.indexedVersion() < erasure.version)
                    .toList();
            outdated.forEach(this::requestIndexing);
            // A workspace that was just deleted has lost its queue, but not yet its chunks.
            if (!outdated.isEmpty() || workspaceDeleted.get()) {
                return false;
            }
            erasure.files = postings.startErasure();
        }
        return erasure.files.advanceErasure();
    }

    private void finishCommit(long commitNumber, List<Erasure> finishedErasures) {
        if (!closed) {
            table.recordCommit(commitNumber, uncommittedVersions);
            uncommittedVersions.clear();
            erasures.removeAll(finishedErasures);
            finishedErasures.forEach(erasure -> erasure.result.complete(true));
        }
    }

    private void finishStep(boolean full, boolean changed) {
        if (!commitScheduled && (changed || !uncommittedVersions.isEmpty())) {
            commitScheduled = true;
            replica.getLoop().schedule(context.environment.getSettings().get(StoreSettings.FLUSH_INTERVAL), () -> {
                commitScheduled = false;
                commitRequested.set(true);
                requestStep();
            });
        }
        replica.getLoop().schedule(full ? Duration.ZERO : STEP_INTERVAL, () -> {
            stepActive = false;
            startStep();
        });
    }
}
