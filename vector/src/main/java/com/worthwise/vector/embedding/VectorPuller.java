package com.worthwise.vector.embedding;

import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.message.PulledVector;
import com.worthwise.vector.message.RequestedChunk;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Asks the peers for the vectors of resident chunks, in batches that are fair across workspaces. The owner holds a
 * request until it has embedded the chunks, so a batch usually takes one round trip. It runs on the replica's loop.
 */
final class VectorPuller {
    private static final int MAX_PULL_COUNT = 16;

    /** The limit while the owner delivers nothing, which keeps polling cheap during an embedder stall. */
    private static final int MAX_UNPRODUCTIVE_PULL_COUNT = 2;

    private static final int MAX_BATCH_SIZE = 512;
    private static final long PULL_INTERVAL_MILLIS = 40;
    private static final int MAX_WAIT_MILLIS = 200;
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration QUARANTINE_RETRY_DELAY = Duration.ofSeconds(2);

    private final EmbeddingContext context;
    private final ReplicaHandle replica;
    private final PeerGroup peers;
    private final PendingSet pendingSet;
    private final VectorSink sink;
    private final Consumer<List<PendingChunk>> router;
    private final FairQueue<PendingChunk> queue = new FairQueue<>(PendingChunk::getWorkspaceKey);
    private final CoalescedTask partialPullTask;
    private int pullCount;
    private int pullLimit = MAX_PULL_COUNT;

    /** {@code router} gets back the chunks that this replica has to embed, and those whose retry is due. */
    VectorPuller(
            EmbeddingContext context,
            ReplicaHandle replica,
            PeerGroup peers,
            PendingSet pendingSet,
            VectorSink sink,
            Consumer<List<PendingChunk>> router) {
        this.context = context;
        this.replica = replica;
        this.peers = peers;
        this.pendingSet = pendingSet;
        this.sink = sink;
        this.router = router;
        partialPullTask = new CoalescedTask(
                replica.getLoop(), context.node().environment().getClock(), PULL_INTERVAL_MILLIS, () -> startPulls(1));
    }

    void addChunk(PendingChunk chunk) {
        queue.addLast(chunk);
    }

    void removeChunk(PendingChunk chunk) {
        queue.removeElement(chunk);
    }

    /** Starts the pulls that are full at once, and a partial one when the interval allows. */
    void startPulls() {
        startPulls(MAX_BATCH_SIZE);
        if (canStartPull(1)) {
            partialPullTask.requestRun();
        }
    }

    private boolean canStartPull(int minBatchSize) {
        return pullCount < pullLimit
                && queue.getSize() >= minBatchSize
                && peers.getMode() != PeerGroup.Mode.RETIRED
                && !peers.isTakingOver();
    }

    private void startPulls(int minBatchSize) {
        while (canStartPull(minBatchSize)) {
            List<PendingChunk> chunks = new ArrayList<>();
            while (chunks.size() < MAX_BATCH_SIZE && !queue.isEmpty()) {
                chunks.add(queue.takeNext());
            }
            pullCount++;
            new Pull(chunks).askNextSource();
        }
    }

    /** One batch, which asks each source in turn for the chunks that are still missing. */
    private final class Pull {
        private final long startMillis = getNowMillis();
        private final long generation = peers.getGeneration();
        private final Iterator<PeerGroup.Peer> sources = peers.selectSources().iterator();
        private final List<PeerGroup.Peer> answeredPeers = new ArrayList<>();
        private final Map<PendingChunk, PulledVector.Status> statuses = new HashMap<>();
        private final List<PendingChunk> chunks;
        private boolean ownerActive;
        private boolean productive;

        Pull(List<PendingChunk> chunks) {
            this.chunks = chunks;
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
                request.addChunks(RequestedChunk.newBuilder()
                        .setDocumentKey(chunk.getDocument().getKey())
                        .setChunkHash(chunk.getHash().toBytes())
                        .setSlot(chunk.getSlot())
                        .setDocumentVersion(chunk.getDocument().getVersion()));
            }
            long firstVersion = minVersion;
            PeerGroup.Peer peer = sources.next();
            peers.callPeer(peer, request, response -> {
                if (response != null) {
                    answeredPeers.add(peer);
                    ownerActive |= peer.recordProgress(response, firstVersion);
                    storeResponse(response);
                }
                askNextSource();
            });
        }

        private void storeResponse(PullVectorsResponse response) {
            List<VectorSink.ChunkVector> found = new ArrayList<>(chunks.size());
            for (int index = 0; index < chunks.size(); index++) {
                PulledVector vector = response.getVectors(index);
                if (vector.getStatus() == PulledVector.Status.FOUND) {
                    found.add(new VectorSink.ChunkVector(chunks.get(index), vector.getCode()));
                } else if (statuses.get(chunks.get(index)) != PulledVector.Status.EMBEDDING) {
                    statuses.put(chunks.get(index), vector.getStatus());
                }
            }
            if (!found.isEmpty()) {
                productive = true;
                context.metrics().pulledChunks.increment(sink.storeVectors(found));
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
            List<PendingChunk> quarantinedChunks = new ArrayList<>();
            for (PendingChunk chunk : chunks) {
                PulledVector.Status status = statuses.getOrDefault(chunk, PulledVector.Status.PENDING);
                if (checked && status != PulledVector.Status.EMBEDDING) {
                    chunk.recordPeerCheck(generation);
                    embeddableChunks.add(chunk);
                } else if (status == PulledVector.Status.QUARANTINED) {
                    pendingSet.quarantineChunk(chunk);
                    quarantinedChunks.add(chunk);
                } else {
                    retriedChunks.add(chunk);
                    if (status != PulledVector.Status.SUPERSEDED
                            && (ownerActive || peers.haveOthersTimedOut(answeredPeers))) {
                        pendingSet.markLevelWithPeers(chunk);
                    }
                }
            }
            if (!quarantinedChunks.isEmpty()) {
                pendingSet.finishCommit();
                replica.getLoop().schedule(QUARANTINE_RETRY_DELAY, () -> router.accept(quarantinedChunks));
            }
            pullLimit = productive || retriedChunks.isEmpty() ? MAX_PULL_COUNT : MAX_UNPRODUCTIVE_PULL_COUNT;
            if (retriedChunks.isEmpty() || getNowMillis() - startMillis >= RETRY_DELAY.toMillis()) {
                releasePull(retriedChunks);
            } else {
                replica.getLoop().schedule(RETRY_DELAY, () -> releasePull(retriedChunks));
            }
            router.accept(embeddableChunks);
        }

        private void releasePull(List<PendingChunk> retriedChunks) {
            pullCount--;
            for (PendingChunk chunk : retriedChunks.reversed()) {
                if (chunk.isPending()) {
                    queue.addFirst(chunk);
                }
            }
            startPulls();
        }

        private long getNowMillis() {
            return context.node().environment().getClock().getMonotonicMillis();
        }
    }
}
