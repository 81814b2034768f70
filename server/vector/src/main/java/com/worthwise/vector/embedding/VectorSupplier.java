package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.runtime.timing.LingerPolicy;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.pending.ChunkText;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingSet;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.ChunkChanges;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives each resident chunk of one replica until it has a vector, or is rejected or cancelled. At any time a chunk is with exactly
 * one of the coalescer, the puller, the text fetcher and the scheduler, except that a chunk whose call hangs is also pulled. It runs on the replica's
 * loop.
 */
public final class VectorSupplier {

    private static final Duration STORE_LINGER = Duration.ofMillis(25);

    /** The size of {@link RecentVectors} follows the replica's memory for pending chunks, of which it adds about a quarter. */
    private static final int CACHE_BYTES_PER_RESIDENT_CHUNK = 256;

    private static final long MAX_CUT_OVER_DELAY_MILLIS = 60_000;

    private final EmbeddingContext context;

    private final ReplicaHandle replica;
    private final Runnable outageListener;
    private final VectorSink sink;
    private final PendingSet pendingSet;
    private final PeerGroup peers;
    private final RetryQueue retryQueue;
    private final VectorPuller puller;
    private final TextFetcher textFetcher;
    private final TypingCoalescer coalescer;
    private final RecentVectors recentVectors;
    private final LingerPolicy storeTask;
    private final EmbeddingTask.Client schedulerClient = new SchedulerClient();
    private final Map<PendingChunk, EmbeddingTask> submittedTasks = new LinkedHashMap<>();

    /** The submitted tasks whose chunks are being pulled meanwhile, because their calls may hang. */
    private final Set<EmbeddingTask> detachedTasks = new HashSet<>();

    private final Queue<List<EmbeddingTask>> returnedTasks = new ConcurrentLinkedQueue<>();
    private long taskGeneration;

    /** True while the replica's tasks pass the {@link BackfillGate}. Retries never do, because they have one call slot. */
    private volatile boolean gated;

    private @Nullable BacklogComparison comparison;

    /** {@code capacity} is that of the replica's {@link PendingSet}. */
    public VectorSupplier(EmbeddingContext context, ReplicaHandle replica, IntSupplier capacity, VectorSink sink) {
        this.context = context;

        this.replica = replica;
        this.sink = sink;
        pendingSet = new PendingSet(replica.getDatabase(), capacity, new PendingListener(), context.metrics());
        peers = new PeerGroup(context, replica, this::handlePeerChange);
        retryQueue = new RetryQueue(
                replica, pendingSet, context.node().environment().getClock(), peers::isEmbedding, context.metrics());
        puller = new VectorPuller(context, replica, peers, pendingSet, retryQueue, sink, this::routeChunks);
        textFetcher = new TextFetcher(context, replica, sink, this::routeChunks);
        coalescer = new TypingCoalescer(
                replica.getLoop(),
                context.node().environment().getClock(),
                context.coalescingInterval(),
                this::routeChunks);
        recentVectors = new RecentVectors(() -> (long) CACHE_BYTES_PER_RESIDENT_CHUNK * capacity.getAsInt());
        storeTask = new LingerPolicy(
                replica.getLoop(), context.node().environment().getClock(), STORE_LINGER, this::storeReturnedTasks);
        outageListener = () -> replica.getLoop().execute(peers::updatePeers);
        context.scheduler().outageListeners.add(outageListener);
    }

    public PendingSet getPendingSet() {
        return pendingSet;
    }

    public RetryQueue getRetryQueue() {
        return retryQueue;
    }

    /** Returns true if this replica embeds its new chunks, or tests its failing embedder with them. */
    public boolean needsChunkTexts() {
        return peers.isEmbedding() || peers.hasHandedOver();
    }

    /** Returns true if this replica calls the embedder: as the owner, or in place of a silent one. */
    public boolean isEmbedding() {
        return peers.isEmbedding();
    }

    /** Call it before the added {@code chunks} of a change with {@code logTimeMillis} become pending. */
    public void recordChange(ByteString documentKey, ChunkChanges chunks, long logTimeMillis) {
        coalescer.recordChange(documentKey, chunks, logTimeMillis);
    }

    /** Ends the coalescing of the chunks for which a search with {@code minVersion} waits. Thread-safe. */
    public void expediteChunks(ByteString workspaceKey, long minVersion) {
        coalescer.releaseThroughVersion(workspaceKey, minVersion);
    }

    /** Discards the cached codes, some of which belong to removed chunks. */
    public void clearRecentVectors() {
        recentVectors.clear();
    }

    void expediteChunk(PendingChunk chunk) {
        coalescer.releaseChunk(chunk);
    }

    /** Reads the replica's shard, owner and state again. */
    public void updatePeers() {
        if (gated != replica.getShard().getBackfill()) {
            gated = !gated;
            if (!gated) {
                context.scheduler().submitTasks(context.backfillGate().removeTasks(submittedTasks.values()));
            }
        }
        peers.updatePeers();
        if (comparison == null && replica.hasCaughtUp()) {
            restartComparison();
        }
    }

    /** Returns true if, up to {@code version}, the replica lacks only what its peers lack. Polling it makes it become true. */
    public boolean isLevelWithPeers(long version) {
        if (pendingSet.isLevelWithPeers(version)) {
            return true;
        }
        return (comparison == null || comparison.startVersion < version ? restartComparison() : comparison)
                .isComplete();
    }

    /** Returns true while a cut-over should wait, because only the source knows the exact ages of the backlog. */
    public boolean isComparingBacklog() {
        return comparison != null
                && !comparison.isComplete()
                && context.node().environment().getClock().getMonotonicMillis() - comparison.startMillis
                        < MAX_CUT_OVER_DELAY_MILLIS;
    }

    private BacklogComparison restartComparison() {
        if (comparison != null) {
            comparison.cancel();
        }
        comparison = new BacklogComparison(context, replica, peers, pendingSet, sink);
        comparison.start();
        return comparison;
    }

    public void close() {
        submittedTasks.values().forEach(this::withdrawTask);
        context.scheduler().outageListeners.remove(outageListener);
        pendingSet.close();
    }

    PeerGroup getPeers() {
        return peers;
    }

    boolean isSubmitted(PendingChunk chunk) {
        return submittedTasks.containsKey(chunk);
    }

    private void routeChunks(List<PendingChunk> chunks) {
        long nowMillis = context.node().environment().getClock().getMonotonicMillis();
        List<EmbeddingTask> tasks = new ArrayList<>();
        List<VectorSink.ChunkVector> reusedVectors = new ArrayList<>();
        List<VectorSink.ChunkFailure> postponedRetries = new ArrayList<>();
        for (PendingChunk chunk : chunks) {
            if (!chunk.isPending()) {
                continue;
            }
            ChunkText text = chunk.getText();
            RetryQueue.Entry retryEntry = retryQueue.findEntry(chunk);
            if (retryEntry != null && chunk.getPeerCheckGeneration() == peers.getGeneration()) {
                if (!peers.isEmbedding() && !(retryEntry.needsOwnAttempt() && peers.canSubstitute())) {
                    postponedRetries.add(new VectorSink.ChunkFailure(chunk, null, true));
                    continue;
                }
            } else if (!peers.mayEmbedChunk(chunk)) {
                if (text != null) {
                    // This releases the feed's buffer, which a chunk must not retain while it waits for the peers.
                    text.decompressText();
                    if (peers.hasHandedOver() && peers.hasPulledVector()) {
                        context.scheduler().offerTestChunk(chunk, text);
                    }
                }
                puller.addChunk(chunk);
                continue;
            }
            pendingSet.markLevelWithPeers(chunk, nowMillis);
            ByteString code = retryEntry == null && !submittedTasks.containsKey(chunk)
                    ? recentVectors.findCode(chunk.getWorkspaceKey(), chunk.getHash())
                    : null;
            if (code != null) {
                reusedVectors.add(new VectorSink.ChunkVector(chunk, code, null, false));
            } else if (text == null) {
                textFetcher.addChunk(chunk);
            } else if (detachedTasks.isEmpty() || !detachedTasks.remove(submittedTasks.get(chunk))) {
                tasks.add(new EmbeddingTask(
                        schedulerClient, chunk, text, sink.needsRefinedCodes(chunk.getWorkspaceKey()), retryEntry));
                submittedTasks.put(chunk, tasks.getLast());
            }
        }
        if (!postponedRetries.isEmpty()) {
            // The caller may be in the middle of a commit.
            replica.getLoop().execute(() -> sink.storeFailures(postponedRetries));
        }
        if (!reusedVectors.isEmpty()) {
            replica.getLoop().execute(() -> context.metrics().reusedChunks.increment(sink.storeVectors(reusedVectors)));
        }
        if (gated && !tasks.isEmpty()) {
            context.backfillGate()
                    .submitTasks(tasks.stream()
                            .filter(task -> task.retryEntry == null)
                            .toList());
            tasks.removeIf(task -> task.retryEntry == null);
        }
        if (!tasks.isEmpty()) {
            context.scheduler().submitTasks(tasks);
        }
        textFetcher.startRequests();
        puller.startPulls();
    }

    /** Returns false if a call for {@code task} is in flight. */
    private boolean withdrawTask(EmbeddingTask task) {
        if (gated) {
            context.backfillGate().removeTasks(List.of(task));
        }
        return context.scheduler().withdrawTask(task);
    }

    private void handlePeerChange() {
        List<PendingChunk> withdrawnChunks = new ArrayList<>();
        if (taskGeneration != peers.getGeneration()) {
            taskGeneration = peers.getGeneration();
            pendingSet.setOwnerVersion(Long.MAX_VALUE);
            if (peers.getMode() == PeerGroup.Mode.OWNER && comparison != null) {
                // The previous owner has stopped embedding, and may be deleted soon.
                restartComparison();
            }
            // A task in flight stays submitted, which makes a new owner wait for its vector.
            submittedTasks.values().removeIf(task -> withdrawTask(task) && withdrawnChunks.add(task.chunk));
            if (peers.isEmbedderFailing()) {
                submittedTasks.values().stream()
                        .filter(detachedTasks::add)
                        .forEach(task -> withdrawnChunks.add(task.chunk));
            }
        }
        routeChunks(withdrawnChunks);
    }

    /** Stores the results of all calls that have finished, in one write. */
    private void storeReturnedTasks() {
        List<VectorSink.ChunkVector> vectors = new ArrayList<>();
        List<VectorSink.ChunkFailure> failures = new ArrayList<>();
        List<PendingChunk> withdrawnChunks = new ArrayList<>();
        for (List<EmbeddingTask> tasks = returnedTasks.poll(); tasks != null; tasks = returnedTasks.poll()) {
            for (EmbeddingTask task : tasks) {
                submittedTasks.remove(task.chunk);
                boolean detached = detachedTasks.remove(task);
                switch (task.outcome) {
                    case EmbeddingTask.Embedded embedded ->
                        vectors.add(
                                new VectorSink.ChunkVector(task.chunk, embedded.code(), embedded.retryCause(), false));
                    case EmbeddingTask.Failed failed ->
                        failures.add(new VectorSink.ChunkFailure(task.chunk, failed.cause(), false));
                    case EmbeddingTask.Postponed _ ->
                        failures.add(new VectorSink.ChunkFailure(task.chunk, null, false));
                    case null -> {
                        if (!detached) {
                            withdrawnChunks.add(task.chunk);
                        }
                    }
                }
            }
        }
        if (!failures.isEmpty()) {
            sink.storeFailures(failures);
        }
        for (VectorSink.ChunkVector vector : vectors) {
            if (vector.retryCause() == null && vector.chunk().isPending()) {
                recentVectors.putCode(
                        vector.chunk().getWorkspaceKey(), vector.chunk().getHash(), vector.code());
            }
        }
        if (!vectors.isEmpty()) {
            context.metrics().embeddedChunks.increment(sink.storeVectors(vectors));
        }
        routeChunks(withdrawnChunks);
    }

    private final class PendingListener implements PendingSet.Listener {
        @Override
        public void addChunks(List<PendingChunk> chunks) {
            routeChunks(coalescer.holdChunks(chunks));
        }

        @Override
        public boolean isSubmitted(PendingChunk chunk) {
            return VectorSupplier.this.isSubmitted(chunk);
        }

        @Override
        public void cancelChunk(PendingChunk chunk) {
            coalescer.removeChunk(chunk);
            puller.removeChunk(chunk);
            textFetcher.removeChunk(chunk);
            EmbeddingTask task = submittedTasks.remove(chunk);
            if (task != null) {
                withdrawTask(task);
            }
        }
    }

    private final class SchedulerClient implements EmbeddingTask.Client {
        @Override
        public void returnTasks(List<EmbeddingTask> tasks) {
            if (gated) {
                context.backfillGate().finishTasks(tasks);
            }
            returnedTasks.add(tasks);
            storeTask.scheduleFlush();
        }
    }
}
