package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.routing.queue.FairQueue;
import com.worthwise.runtime.timing.LingerPolicy;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.message.PulledVector;
import com.worthwise.vector.message.RequestedChunk;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.pending.PendingAge;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingSet;
import com.worthwise.vector.pending.RetryQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Asks the peers for the vectors of resident chunks, in batches that are fair across workspaces. The owner holds a
 * request until it has embedded the chunks, so a batch usually takes one round trip. It runs on the replica's loop.
 *
 * <p>A workspace for which a pull finds nothing is blocked. Its chunks are polled from a separate queue, so that they
 * take no pull from the workspaces whose vectors the owner has.
 */
final class VectorPuller {
    private static final int MAX_PULL_COUNT = 32;

    /** The limit for blocked workspaces while nothing is found, which keeps polling cheap during an embedder stall. */
    private static final int MAX_UNPRODUCTIVE_PULL_COUNT = 2;

    private static final int MAX_BATCH_SIZE = 512;

    /** Consecutive chunks of a workspace have adjacent keys, which are cheaper to read and to insert. */
    private static final int READY_TURN_SIZE = 32;

    private static final Duration PULL_LINGER = Duration.ofMillis(40);
    private static final int MAX_WAIT_MILLIS = 200;
    private static final Duration RETRY_DELAY = RetryPolicy.BACKGROUND.firstDelay();

    private final EmbeddingContext context;
    private final ReplicaHandle replica;
    private final PeerGroup peers;
    private final PendingSet pendingSet;
    private final RetryQueue retryQueue;
    private final VectorSink sink;
    private final Consumer<List<PendingChunk>> router;
    private final PullQueue readyQueue = new PullQueue(false);
    private final PullQueue blockedQueue = new PullQueue(true);
    private final LingerPolicy partialPullTask;

    /** {@code router} gets back the chunks that this replica has to embed, and those whose retry is due. */
    VectorPuller(
            EmbeddingContext context,
            ReplicaHandle replica,
            PeerGroup peers,
            PendingSet pendingSet,
            RetryQueue retryQueue,
            VectorSink sink,
            Consumer<List<PendingChunk>> router) {
        this.context = context;
        this.replica = replica;
        this.peers = peers;
        this.pendingSet = pendingSet;
        this.retryQueue = retryQueue;
        this.sink = sink;
        this.router = router;
        partialPullTask =
                new LingerPolicy(replica.getLoop(), context.node().environment().getClock(), PULL_LINGER, () -> {
                    readyQueue.startPulls(1);
                    blockedQueue.startPulls(1);
                });
    }

    static RequestedChunk.Builder describeChunk(PendingChunk chunk) {
        return RequestedChunk.newBuilder()
                .setDocumentKey(chunk.getDocument().getKey())
                .setChunkHash(chunk.getHash().toBytes())
                .setDocumentVersion(chunk.getDocument().getVersion());
    }

    /** Returns true if the peer's {@code result} has raised the age of {@code chunk}. */
    static boolean adoptAge(PendingChunk chunk, PulledVector result) {
        return result.getPendingVersion() > 0
                && chunk.raiseAge(new PendingAge(result.getPendingVersion(), result.getPendingLogTimeMillis()));
    }

    void addChunk(PendingChunk chunk) {
        selectQueue(chunk).addElement(chunk, chunk.isOverdue());
    }

    void removeChunk(PendingChunk chunk) {
        readyQueue.chunks.removeElement(chunk);
        blockedQueue.chunks.removeElement(chunk);
    }

    /** Starts the pulls that are full at once, and a partial one when the interval allows. */
    void startPulls() {
        readyQueue.startPulls(MAX_BATCH_SIZE);
        blockedQueue.startPulls(MAX_BATCH_SIZE);
        if (readyQueue.canStartPull(1) || blockedQueue.canStartPull(1)) {
            partialPullTask.scheduleFlush();
        }
    }

    /** Returns false if {@code vector} is provisional and {@code chunk} already has a provisional one. */
    private boolean isImprovement(PendingChunk chunk, PulledVector vector) {
        return !vector.hasRetryCause() || !retryQueue.isProvisional(chunk);
    }

    private FairQueue<PendingChunk> selectQueue(PendingChunk chunk) {
        return pendingSet.isWorkspaceBlocked(chunk.getWorkspaceKey()) ? blockedQueue.chunks : readyQueue.chunks;
    }

    /** Chunks that wait for a pull, with their own limit on the pulls in flight. */
    private final class PullQueue {
        final FairQueue<PendingChunk> chunks = new FairQueue<>(PendingChunk::getWorkspaceKey);
        final boolean blocked;
        int pullCount;
        int pullLimit = MAX_PULL_COUNT;

        PullQueue(boolean blocked) {
            this.blocked = blocked;
        }

        boolean canStartPull(int minBatchSize) {
            return pullCount < pullLimit
                    && chunks.getSize() >= minBatchSize
                    && peers.getMode() != PeerGroup.Mode.RETIRED
                    && !peers.isTakingOver();
        }

        void startPulls(int minBatchSize) {
            while (canStartPull(minBatchSize)) {
                List<PendingChunk> batch = new ArrayList<>();
                while (batch.size() < MAX_BATCH_SIZE && !chunks.isEmpty()) {
                    chunks.takeTurn(blocked ? 1 : Math.min(READY_TURN_SIZE, MAX_BATCH_SIZE - batch.size()), batch);
                }
                pullCount++;
                new Pull(this, batch).askNextSource();
            }
        }
    }

    /** One batch, which asks each source in turn for the chunks that are still missing. */
    private final class Pull {
        private final long startMillis = getNowMillis();
        private final long generation = peers.getGeneration();
        private final Iterator<PeerGroup.Peer> sources = peers.selectSources().iterator();
        private final List<PeerGroup.Peer> answeredPeers = new ArrayList<>();
        private final Map<PendingChunk, PulledVector.Status> statuses = new HashMap<>();
        private final Set<ByteString> foundWorkspaceKeys = new LinkedHashSet<>();
        private final PullQueue origin;
        private final List<PendingChunk> chunks;
        private final int requestedCount;
        private boolean ownerActive;

        /** The highest applied version among the answering peers that embed, or -1. */
        private long ownerVersion = -1;

        Pull(PullQueue origin, List<PendingChunk> chunks) {
            this.origin = origin;
            this.chunks = chunks;
            requestedCount = chunks.size();
        }

        void askNextSource() {
            chunks.removeIf(chunk -> !chunk.isPending());
            if (chunks.isEmpty() || ownerActive || !sources.hasNext()) {
                // Never from within startPulls, whose caller may be in the middle of a commit.
                if (answeredPeers.isEmpty()) {
                    replica.getLoop().execute(this::finishPull);
                } else {
                    finishPull();
                }
                return;
            }
            PullVectorsRequest.Builder request = PullVectorsRequest.newBuilder().setMaxWaitMillis(MAX_WAIT_MILLIS);
            long minVersion = Long.MAX_VALUE;
            for (PendingChunk chunk : chunks) {
                minVersion = Math.min(minVersion, chunk.getDocument().getVersion());
                request.addChunks(describeChunk(chunk));
            }
            long firstVersion = minVersion;
            PeerGroup.Peer peer = sources.next();
            // A pull of a backlog is often held for its whole wait, which would delay the others of a batch.
            boolean batched = !origin.blocked && requestedCount < MAX_BATCH_SIZE;
            peers.callPeer(peer, request, batched, response -> {
                if (response != null) {
                    answeredPeers.add(peer);
                    ownerActive |= peer.recordProgress(response, firstVersion);
                    if (response.getEmbedding()) {
                        ownerVersion = Math.max(ownerVersion, response.getAppliedVersion());
                    }
                    storeResponse(response);
                }
                askNextSource();
            });
        }

        private void storeResponse(PullVectorsResponse response) {
            List<VectorSink.ChunkVector> found = new ArrayList<>(chunks.size());
            List<VectorSink.ChunkFailure> rejections = new ArrayList<>();
            List<PendingChunk> raisedChunks = new ArrayList<>();
            for (int index = 0; index < chunks.size(); index++) {
                PendingChunk chunk = chunks.get(index);
                PulledVector vector = response.getVectors(index);
                if (vector.getStatus() == PulledVector.Status.FOUND && isImprovement(chunk, vector)) {
                    found.add(VectorSink.ChunkVector.fromPeer(chunk, vector));
                    foundWorkspaceKeys.add(chunk.getWorkspaceKey());
                } else if (vector.getStatus() == PulledVector.Status.REJECTED
                        && !chunk.isRetry()
                        && ((response.getEmbedding() && !peers.isEmbedding())
                                || vector.getRetryCause() == RetryCause.RETRY_CAUSE_CRASHED)) {
                    rejections.add(new VectorSink.ChunkFailure(chunk, vector.getRetryCause(), true));
                    foundWorkspaceKeys.add(chunk.getWorkspaceKey());
                } else if (statuses.get(chunk) != PulledVector.Status.EMBEDDING) {
                    boolean hanging = vector.getStatus() == PulledVector.Status.EMBEDDING
                            && response.getEmbedderFailing()
                            && context.scheduler().isResponsive();
                    statuses.put(chunk, hanging ? PulledVector.Status.PENDING : vector.getStatus());
                }
                if (adoptAge(chunk, vector)) {
                    raisedChunks.add(chunk);
                    foundWorkspaceKeys.add(chunk.getWorkspaceKey());
                }
            }
            for (ByteString workspaceKey : foundWorkspaceKeys) {
                blockedQueue.chunks.removeWorkspace(workspaceKey).forEach(readyQueue.chunks::addLast);
            }
            if (!rejections.isEmpty()) {
                sink.storeFailures(rejections);
            }
            if (!found.isEmpty()) {
                peers.recordPulledVector();
                context.metrics().pulledChunks.increment(sink.storeVectors(found));
            }
            if (!raisedChunks.isEmpty()) {
                pendingSet.storeRaisedAges(raisedChunks, getNowMillis());
            }
        }

        private void finishPull() {
            chunks.removeIf(chunk -> !chunk.isPending());
            if (generation == peers.getGeneration() && (ownerActive || !chunks.isEmpty())) {
                peers.recordOwnerActivity(ownerActive, startMillis);
            }
            boolean checked = generation == peers.getGeneration()
                    && peers.isEmbedding()
                    && peers.haveOthersTimedOut(answeredPeers);
            List<PendingChunk> embeddableChunks = new ArrayList<>();
            List<PendingChunk> retriedChunks = new ArrayList<>();

            for (PendingChunk chunk : chunks) {
                PulledVector.Status status = statuses.getOrDefault(chunk, PulledVector.Status.PENDING);
                // A retry asks the peers once, and does not wait for them.
                if (chunk.isRetry() || (checked && status != PulledVector.Status.EMBEDDING)) {
                    chunk.recordPeerCheck(generation);
                    embeddableChunks.add(chunk);

                } else {
                    retriedChunks.add(chunk);
                    if (status != PulledVector.Status.SUPERSEDED
                            && (ownerActive || peers.haveOthersTimedOut(answeredPeers))) {
                        pendingSet.markLevelWithPeers(chunk, getNowMillis());
                    }
                }
            }

            if (origin.blocked) {
                int resolvedCount = requestedCount - retriedChunks.size();
                origin.pullLimit =
                        Math.max(MAX_UNPRODUCTIVE_PULL_COUNT, MAX_PULL_COUNT * resolvedCount / requestedCount);
            }
            if (!answeredPeers.isEmpty()) {
                pendingSet.setOwnerVersion(ownerVersion < 0 || peers.isEmbedding() ? Long.MAX_VALUE : ownerVersion);
            }
            blockWorkspaces(retriedChunks);
            pendingSet.finishCommit();
            if (retriedChunks.isEmpty() || getNowMillis() - startMillis >= RETRY_DELAY.toMillis()) {
                releasePull(retriedChunks);
            } else {
                replica.getLoop().schedule(RETRY_DELAY, () -> releasePull(retriedChunks));
            }
            router.accept(embeddableChunks);
        }

        private void blockWorkspaces(List<PendingChunk> missedChunks) {
            Set<ByteString> workspaceKeys = new LinkedHashSet<>();
            missedChunks.forEach(chunk -> workspaceKeys.add(chunk.getWorkspaceKey()));
            workspaceKeys.removeAll(foundWorkspaceKeys);
            long nowMillis = getNowMillis();
            workspaceKeys.forEach(workspaceKey -> pendingSet.blockWorkspace(workspaceKey, nowMillis));
            // A first miss is common just ahead of the owner's progress, so only a repeated one evicts.
            if (origin.blocked && ownerVersion >= 0 && !peers.isEmbedding()) {
                pendingSet.evictWorkspaces(workspaceKeys, nowMillis);
            }
        }

        private void releasePull(List<PendingChunk> retriedChunks) {
            origin.pullCount--;
            retriedChunks.removeIf(chunk -> !chunk.isPending());
            if (origin.blocked) {
                retriedChunks.reversed().forEach(chunk -> selectQueue(chunk).addFirst(chunk));
                retriedChunks.stream()
                        .map(PendingChunk::getWorkspaceKey)
                        .distinct()
                        .forEach(this::prioritizeFirstChunk);
            } else {
                retriedChunks.forEach(VectorPuller.this::addChunk);
            }
            startPulls();
        }

        /** Earlier misses reorder the queue, so the polls might otherwise ask only for chunks that the owner embeds much later. */
        private void prioritizeFirstChunk(ByteString workspaceKey) {
            PendingChunk first = pendingSet.findFirstResidentChunk(workspaceKey);
            if (first != null && blockedQueue.chunks.removeElement(first)) {
                blockedQueue.chunks.addFirst(first);
            }
        }

        private long getNowMillis() {
            return context.node().environment().getClock().getMonotonicMillis();
        }
    }
}
