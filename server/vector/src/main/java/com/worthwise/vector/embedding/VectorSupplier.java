package com.worthwise.vector.embedding;

import com.worthwise.runtime.timing.LingerPolicy;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.pending.ChunkText;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives each resident chunk of one replica until it has a vector, or is rejected or cancelled. At any time a chunk is with exactly
 * one of the puller, the text fetcher and the scheduler. It runs on the replica's loop.
 */
public final class VectorSupplier {

    private static final Duration STORE_LINGER = Duration.ofMillis(25);
    private static final long MAX_CUT_OVER_DELAY_MILLIS = 60_000;

    private final EmbeddingContext context;

    private final ReplicaHandle replica;
    private final Runnable healthListener;
    private final VectorSink sink;
    private final PendingSet pendingSet;
    private final PeerGroup peers;
    private final VectorPuller puller;
    private final TextFetcher textFetcher;
    private final LingerPolicy storeTask;
    private final EmbeddingTask.Client schedulerClient = new SchedulerClient();
    private final Map<PendingChunk, EmbeddingTask> submittedTasks = new LinkedHashMap<>();
    private final Queue<List<EmbeddingTask>> returnedTasks = new ConcurrentLinkedQueue<>();
    private long taskGeneration;
    private @Nullable BacklogComparison comparison;

    /** {@code capacity} is that of the replica's {@link PendingSet}. */
    public VectorSupplier(EmbeddingContext context, ReplicaHandle replica, IntSupplier capacity, VectorSink sink) {
        this.context = context;

        this.replica = replica;
        this.sink = sink;
        pendingSet = new PendingSet(replica.getDatabase(), capacity, new PendingListener(), context.metrics());
        peers = new PeerGroup(context, replica, this::handlePeerChange);
        puller = new VectorPuller(context, replica, peers, pendingSet, sink, this::routeChunks);
        textFetcher = new TextFetcher(context, replica, sink, this::routeChunks);
        storeTask = new LingerPolicy(
                replica.getLoop(), context.node().environment().getClock(), STORE_LINGER, this::storeReturnedTasks);
        healthListener = () -> replica.getLoop().execute(peers::updatePeers);
        context.scheduler().health.listeners.add(healthListener);
    }

    public PendingSet getPendingSet() {
        return pendingSet;
    }

    /** Returns true if this replica calls the embedder: as the owner, or in place of a silent one. */
    public boolean isEmbedding() {
        return peers.isEmbedding();
    }

    /** Reads the replica's shard, owner and state again. */
    public void updatePeers() {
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
        submittedTasks.values().forEach(context.scheduler()::withdrawTask);
        context.scheduler().health.listeners.remove(healthListener);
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
        for (PendingChunk chunk : chunks) {
            if (!chunk.isPending()) {
                continue;
            }
            ChunkText text = chunk.getText();
            if (!peers.mayEmbedChunk(chunk)) {
                if (text != null) {
                    // This releases the feed's buffer, which a chunk must not retain while it waits for the peers.
                    text.decompressText();
                }
                puller.addChunk(chunk);
                continue;
            }
            pendingSet.markLevelWithPeers(chunk, nowMillis);
            if (text == null) {
                textFetcher.addChunk(chunk);
            } else {
                tasks.add(new EmbeddingTask(
                        schedulerClient, chunk, text, sink.needsRefinedCodes(chunk.getWorkspaceKey())));
                submittedTasks.put(chunk, tasks.getLast());
            }
        }
        if (!tasks.isEmpty()) {
            context.scheduler().submitTasks(tasks);
        }
        textFetcher.startRequests();
        puller.startPulls();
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
            submittedTasks
                    .values()
                    .removeIf(task -> context.scheduler().withdrawTask(task) && withdrawnChunks.add(task.chunk));
        }
        routeChunks(withdrawnChunks);
    }

    /** Stores the results of all calls that have finished, in one write. */
    private void storeReturnedTasks() {
        List<VectorSink.ChunkVector> vectors = new ArrayList<>();
        List<PendingChunk> rejectedChunks = new ArrayList<>();
        List<PendingChunk> withdrawnChunks = new ArrayList<>();
        for (List<EmbeddingTask> tasks = returnedTasks.poll(); tasks != null; tasks = returnedTasks.poll()) {
            for (EmbeddingTask task : tasks) {
                submittedTasks.remove(task.chunk);
                if (task.rejected) {
                    rejectedChunks.add(task.chunk);
                } else if (task.code == null) {
                    withdrawnChunks.add(task.chunk);
                } else {
                    vectors.add(new VectorSink.ChunkVector(task.chunk, task.code));
                }
            }
        }
        if (!rejectedChunks.isEmpty()) {
            sink.rejectChunks(rejectedChunks);
        }
        if (!vectors.isEmpty()) {
            context.metrics().embeddedChunks.increment(sink.storeVectors(vectors));
        }
        routeChunks(withdrawnChunks);
    }

    private final class PendingListener implements PendingSet.Listener {
        @Override
        public void addChunks(List<PendingChunk> chunks) {
            routeChunks(chunks);
        }

        @Override
        public boolean isSubmitted(PendingChunk chunk) {
            return VectorSupplier.this.isSubmitted(chunk);
        }

        @Override
        public void cancelChunk(PendingChunk chunk) {
            puller.removeChunk(chunk);
            textFetcher.removeChunk(chunk);
            EmbeddingTask task = submittedTasks.remove(chunk);
            if (task != null) {
                context.scheduler().withdrawTask(task);
            }
        }
    }

    private final class SchedulerClient implements EmbeddingTask.Client {
        @Override
        public void returnTasks(List<EmbeddingTask> tasks) {
            returnedTasks.add(tasks);
            storeTask.scheduleFlush();
        }
    }
}
