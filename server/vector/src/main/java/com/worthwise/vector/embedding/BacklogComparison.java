package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.message.PulledVector;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.pending.PendingSet;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the pending table, which takes the vectors and the closer ages that the peers have. The {@link VectorPuller} sees
 * only resident chunks, and those do not change while the embedder stalls. It runs on the replica's loop.
 */
final class BacklogComparison {
    private static final int MAX_BATCH_SIZE = 512;
    private static final Duration RETRY_DELAY = RetryPolicy.BACKGROUND.firstDelay();

    /** The pass covers the chunks that were pending at this applied version. */
    final long startVersion;

    final long startMillis;

    private final EmbeddingContext context;
    private final ReplicaHandle replica;
    private final PeerGroup peers;
    private final PendingSet pendingSet;
    private final VectorSink sink;

    /** Copies of rows, which are not the instances of {@link #pendingSet}. */
    private final List<PendingChunk> queuedChunks = new ArrayList<>();

    /** Those that a former owner was still embedding. They are requested again after the pass. */
    private final List<PendingChunk> awaitedChunks = new ArrayList<>();

    /** Null after the last row. */
    private byte @Nullable [] nextKey = {};

    private boolean complete;
    private boolean cancelled;

    BacklogComparison(
            EmbeddingContext context, ReplicaHandle replica, PeerGroup peers, PendingSet pendingSet, VectorSink sink) {
        this.context = context;
        this.replica = replica;
        this.peers = peers;
        this.pendingSet = pendingSet;
        this.sink = sink;
        startVersion = replica.getAppliedVersion();
        startMillis = context.node().environment().getClock().getMonotonicMillis();
    }

    void start() {
        replica.getLoop().execute(this::requestBatch);
    }

    void cancel() {
        cancelled = true;
    }

    /** Returns true once every chunk was compared, or no peer is left to compare with. */
    boolean isComplete() {
        return complete;
    }

    private void requestBatch() {
        if (cancelled || peers.getMode() == PeerGroup.Mode.RETIRED) {
            return;
        }
        if (pendingSet.getPendingCount() == 0 || peers.haveOthersTimedOut(List.of())) {
            complete = true;
        } else if (peers.isTakingOver() || peers.isBehindPeers()) {
            replica.getLoop().schedule(RETRY_DELAY, this::requestBatch);
        } else if (readRows()) {
            List<PendingChunk> leadingChunks = queuedChunks.subList(0, Math.min(MAX_BATCH_SIZE, queuedChunks.size()));
            List<PendingChunk> batch = List.copyOf(leadingChunks);
            leadingChunks.clear();
            askNextSource(batch, peers.selectSources().iterator(), new ArrayList<>());
        } else {
            complete = true;
            if (queuedChunks.addAll(awaitedChunks)) {
                awaitedChunks.clear();
                replica.getLoop().schedule(RETRY_DELAY, this::requestBatch);
            }
        }
    }

    /** Queues at least one batch if there is one, and returns false if no chunk is queued. */
    private boolean readRows() {
        if (nextKey != null && queuedChunks.size() < MAX_BATCH_SIZE) {
            try (DatabaseReader.Cursor cursor =
                    replica.getDatabase().openCursor(VectorTables.PENDING, nextKey, new byte[0])) {
                boolean hasRow = cursor.advance();
                for (; hasRow && queuedChunks.size() < MAX_BATCH_SIZE; hasRow = cursor.advance()) {
                    queuedChunks.addAll(
                            PendingDocument.decodeRow(ByteString.copyFrom(cursor.getKey()), cursor.getValue())
                                    .getChunks());
                }
                nextKey = hasRow ? cursor.getKey() : null;
            }
        }
        return !queuedChunks.isEmpty();
    }

    private void askNextSource(
            List<PendingChunk> chunks, Iterator<PeerGroup.Peer> sources, List<PeerGroup.Peer> answeredPeers) {
        if (!chunks.isEmpty() && sources.hasNext()) {
            PullVectorsRequest.Builder request = PullVectorsRequest.newBuilder();
            chunks.forEach(chunk -> request.addChunks(VectorPuller.describeChunk(chunk)));
            PeerGroup.Peer peer = sources.next();
            peers.callPeer(peer, request, false, response -> {
                if (response != null) {
                    answeredPeers.add(peer);
                }
                askNextSource(response == null ? chunks : storeResponse(chunks, response), sources, answeredPeers);
            });
        } else if (chunks.isEmpty()
                || peers.haveOthersTimedOut(answeredPeers)
                || (!peers.isEmbedding() && !answeredPeers.isEmpty())) {
            requestBatch();
        } else {
            queuedChunks.addAll(0, chunks);
            replica.getLoop().schedule(RETRY_DELAY, this::requestBatch);
        }
    }

    /** Returns the chunks to ask the next peer for. */
    private List<PendingChunk> storeResponse(List<PendingChunk> chunks, PullVectorsResponse response) {
        List<PendingChunk> missingChunks = new ArrayList<>();
        Map<ByteString, Map<ChunkHash, PulledVector>> resultsByDocument = new LinkedHashMap<>();
        for (int index = 0; index < chunks.size(); index++) {
            PendingChunk chunk = chunks.get(index);
            PulledVector result = response.getVectors(index);
            boolean found = result.getStatus() == PulledVector.Status.FOUND;
            if (found || VectorPuller.adoptAge(chunk, result)) {
                resultsByDocument
                        .computeIfAbsent(chunk.getDocument().getKey(), _ -> new HashMap<>())
                        .put(chunk.getHash(), result);
            }
            if (!found) {
                boolean awaited = result.getStatus() == PulledVector.Status.EMBEDDING && !response.getEmbedding();
                (awaited ? awaitedChunks : missingChunks).add(chunk);
            }
        }
        if (!resultsByDocument.isEmpty()) {
            pendingSet.updateDocuments(
                    resultsByDocument.keySet(), documents -> storeResults(documents, resultsByDocument));
        }
        return missingChunks;
    }

    private void storeResults(
            List<PendingDocument> documents, Map<ByteString, Map<ChunkHash, PulledVector>> resultsByDocument) {
        List<VectorSink.ChunkVector> vectors = new ArrayList<>();
        for (PendingDocument document : documents) {
            Map<ChunkHash, PulledVector> results = Objects.requireNonNull(resultsByDocument.get(document.getKey()));
            for (PendingChunk chunk : document.getChunks()) {
                PulledVector result = results.get(chunk.getHash());
                if (result != null && result.getStatus() == PulledVector.Status.FOUND) {
                    vectors.add(VectorSink.ChunkVector.fromPeer(chunk, result));
                } else if (result != null) {
                    VectorPuller.adoptAge(chunk, result);
                }
            }
        }
        context.metrics().pulledChunks.increment(sink.storeVectors(vectors));
    }
}
