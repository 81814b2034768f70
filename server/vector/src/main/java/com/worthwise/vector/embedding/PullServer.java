package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.PartitionEpochs;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.PullVectorsRequest;
import com.worthwise.vector.message.PullVectorsResponse;
import com.worthwise.vector.message.PulledVector;
import com.worthwise.vector.message.RequestedChunk;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingDocument;
import com.worthwise.vector.pending.PendingSet;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.ModelIdentity;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the pulls of other replicas. It waits on the replica's loop, and reads older vectors on a worker thread. */
public final class PullServer {
    public static final RpcMethod<PullVectorsRequest, PullVectorsResponse> PULL_VECTORS =
            new RpcMethod<>(500, "pull_vectors", PullVectorsRequest.parser(), PullVectorsResponse.parser());

    private static final int MAX_WAITING_COUNT = 256;
    private static final int MAX_WAIT_MILLIS = 500;

    /** Runs a read on a worker thread while the replica is open. */
    @FunctionalInterface
    public interface ReadExecutor {
        CompletableFuture<PullVectorsResponse> submitRead(Supplier<PullVectorsResponse> read);
    }

    private final ReplicaHandle replica;
    private final ModelIdentity model;
    private final PendingSet pendingSet;
    private final VectorSupplier supplier;
    private final ReadExecutor readExecutor;
    private final List<WaitingPull> waitingPulls = new ArrayList<>();

    public PullServer(
            ReplicaHandle replica,
            ModelIdentity model,
            PendingSet pendingSet,
            VectorSupplier supplier,
            ReadExecutor readExecutor) {
        this.replica = replica;
        this.model = model;
        this.pendingSet = pendingSet;
        this.supplier = supplier;
        this.readExecutor = readExecutor;
    }

    /** Thread-safe. */
    public CompletableFuture<PullVectorsResponse> handleRequest(PullVectorsRequest request) {
        model.requireSameModel(request.getModelIdentity());
        // An owner with fewer recoveries would wait for an applied version that its log never reaches.
        // One with more would fence this replica for good, if an operator has abandoned its timeline.
        long epoch = replica.getShard().getEpoch();
        if (request.getOwnerEpoch() > 0
                && PartitionEpochs.getRecoveryCount(epoch)
                        != PartitionEpochs.getRecoveryCount(request.getOwnerEpoch())) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "the peer has epoch=" + epoch + ", which counts other forced recoveries than ownerEpoch="
                            + request.getOwnerEpoch());
        }
        WaitingPull pull = new WaitingPull(request);
        replica.getLoop().execute(() -> acceptPull(pull));
        return pull.response;
    }

    /** Finds the chunks that the changes up to {@code version} have added for the waiting pulls. */
    public void resolveWaitingPulls(long version) {
        waitingPulls.forEach(pull -> resolveChunks(pull, version));
    }

    /** Answers the waiting pulls whose chunks are no longer pending. Call it after each commit. */
    public void answerReadyPulls() {
        waitingPulls.removeIf(pull -> {
            boolean ready = isReady(pull);
            if (ready) {
                Objects.requireNonNull(pull.timeout).cancel();
                answerPull(pull);
            }
            return ready;
        });
    }

    private void acceptPull(WaitingPull pull) {
        supplier.getPeers().learnCallerRole(pull.request);
        resolveChunks(pull, replica.getAppliedVersion());
        if (waitingPulls.size() >= MAX_WAITING_COUNT || isReady(pull)) {
            answerPull(pull);
            return;
        }
        waitingPulls.add(pull);
        Duration maxWait = Duration.ofMillis(Math.clamp(pull.request.getMaxWaitMillis(), 0, MAX_WAIT_MILLIS));
        pull.timeout = replica.getLoop().schedule(maxWait, () -> {
            if (waitingPulls.remove(pull)) {
                answerPull(pull);
            }
        });
    }

    private boolean isReady(WaitingPull pull) {
        for (; pull.readyCount < pull.chunks.length && supplier.isEmbedding(); pull.readyCount++) {
            RequestedChunk requested = pull.request.getChunks(pull.readyCount);
            if (pull.chunks[pull.readyCount] == null) {
                pull.chunks[pull.readyCount] = findResidentChunk(requested);
            }
            PendingChunk chunk = pull.chunks[pull.readyCount];
            boolean awaited = chunk != null
                    ? chunk.isPending() && !chunk.isRetry()
                    : requested.getDocumentVersion() > replica.getAppliedVersion()
                            || pendingSet.maySpillDocument(requested.getDocumentKey(), requested.getDocumentVersion());
            if (awaited) {
                return false;
            }
        }
        return true;
    }

    /**
     * Holds on to the requested chunks that are resident, which spares reading their vectors back. It looks each chunk
     * up only once, when {@code appliedVersion} reaches its version.
     */
    private void resolveChunks(WaitingPull pull, long appliedVersion) {
        for (int index = pull.readyCount; index < pull.chunks.length; index++) {
            RequestedChunk requested = pull.request.getChunks(index);
            long version = requested.getDocumentVersion();
            if (pull.chunks[index] == null && version > pull.resolvedVersion && version <= appliedVersion) {
                pull.chunks[index] = findResidentChunk(requested);
            }
        }
        pull.resolvedVersion = appliedVersion;
    }

    private void answerPull(WaitingPull pull) {
        List<RequestedChunk> chunks = pull.request.getChunksList();
        List<@Nullable PulledVector> knownVectors = new ArrayList<>(chunks.size());
        BitSet possiblySpilled = new BitSet();
        boolean hasRetryRows = !supplier.getRetryQueue().isEmpty();
        for (int index = 0; index < chunks.size(); index++) {
            RequestedChunk chunk = chunks.get(index);
            knownVectors.add(findInMemory(chunk, pull.chunks[index]));
            possiblySpilled.set(
                    index,
                    knownVectors.getLast() == null
                            && pendingSet.maySpillDocument(chunk.getDocumentKey(), replica.getAppliedVersion()));
        }
        PullVectorsResponse.Builder response = PullVectorsResponse.newBuilder()
                .setAppliedVersion(replica.getAppliedVersion())
                .setEmbedding(supplier.isEmbedding())
                .setEmbedderFailing(supplier.getPeers().isEmbedderFailing())
                .setCanSubstitute(supplier.getPeers().canSubstitute());
        Supplier<PullVectorsResponse> read = () -> {
            // A chunk goes from pending through the retry queue to an exact vector. Reading in that order never
            // mistakes a
            // provisional vector for an exact one.
            Map<ByteString, Map<ChunkHash, PendingChunk>> pendingChunksByDocument = new HashMap<>();
            Map<Integer, RetryQueue.@Nullable Entry> retryEntriesByIndex = new HashMap<>();
            List<byte[]> keys = new ArrayList<>();
            for (int index = 0; index < chunks.size(); index++) {
                if (knownVectors.get(index) != null) {
                    continue;
                }
                ByteString documentKey = chunks.get(index).getDocumentKey();
                ChunkHash hash = ChunkHash.fromBytes(chunks.get(index).getChunkHash());
                PendingChunk spilled = possiblySpilled.get(index)
                        ? pendingChunksByDocument
                                .computeIfAbsent(documentKey, this::readPendingChunks)
                                .get(hash)
                        : null;
                if (spilled != null && !spilled.isRetry()) {
                    knownVectors.set(index, describePendingChunk(spilled, PulledVector.Status.PENDING));
                    continue;
                }
                if (hasRetryRows || possiblySpilled.get(index)) {
                    retryEntriesByIndex.put(index, RetryQueue.readEntry(replica.getDatabase(), documentKey, hash));
                }
                keys.add(VectorRows.createKey(documentKey, hash));
            }
            Iterator<byte @Nullable []> values =
                    replica.getDatabase().getValues(VectorTables.VECTORS, keys).iterator();
            for (int index = 0; index < chunks.size(); index++) {
                PulledVector known = knownVectors.get(index);
                response.addVectors(
                        known != null
                                ? known
                                : describeVector(
                                        chunks.get(index),
                                        values.next(),
                                        retryEntriesByIndex.get(index),
                                        response.getAppliedVersion()));
            }
            return response.build();
        };
        if (knownVectors.contains(null)) {
            Futures.forwardOutcome(readExecutor.submitRead(read), pull.response);
        } else {
            pull.response.complete(read.get());
        }
    }

    /** Returns null if only the database knows the answer. */
    private @Nullable PulledVector findInMemory(RequestedChunk requested, @Nullable PendingChunk resolved) {
        ByteString code = resolved == null ? null : resolved.getStoredCode();
        if (code != null) {
            return PulledVector.newBuilder().setCode(code).build();
        }
        PendingChunk chunk = findResidentChunk(requested);
        if (chunk == null || chunk.isRetry()) {
            return null;
        }
        return describePendingChunk(
                chunk, supplier.isSubmitted(chunk) ? PulledVector.Status.EMBEDDING : PulledVector.Status.PENDING);
    }

    /** {@code value} is the chunk's row of {@link VectorTables#VECTORS}, or null. */
    private PulledVector describeVector(
            RequestedChunk requested,
            byte @Nullable [] value,
            RetryQueue.@Nullable Entry retryEntry,
            long appliedVersion) {
        PulledVector.Builder vector = PulledVector.newBuilder();
        if (retryEntry != null) {
            vector.setRetryCause(retryEntry.state().getCause());
            if (!retryEntry.provisional()) {
                return vector.setStatus(PulledVector.Status.REJECTED).build();
            }
        }
        if (value != null) {
            return vector.setCode(VectorRows.getCode(value)).build();
        }
        ChunkHash hash = ChunkHash.fromBytes(requested.getChunkHash());
        byte[] row = replica.getDatabase()
                .getValue(VectorTables.DOCUMENTS, requested.getDocumentKey().toByteArray());
        if (row == null || !new DocumentRow(row).listHashes().contains(hash)) {
            return createMiss(
                    appliedVersion >= requested.getDocumentVersion()
                            ? PulledVector.Status.SUPERSEDED
                            : PulledVector.Status.PENDING);
        }
        return createMiss(PulledVector.Status.PENDING);
    }

    /** It also ends the coalescing of the chunk, because the caller no longer holds it. */
    private @Nullable PendingChunk findResidentChunk(RequestedChunk requested) {
        PendingChunk chunk =
                pendingSet.findResidentChunk(requested.getDocumentKey(), ChunkHash.fromBytes(requested.getChunkHash()));
        if (chunk != null) {
            supplier.expediteChunk(chunk);
        }
        return chunk;
    }

    private Map<ChunkHash, PendingChunk> readPendingChunks(ByteString documentKey) {
        Map<ChunkHash, PendingChunk> chunksByHash = new HashMap<>();
        byte[] row = replica.getDatabase().getValue(VectorTables.PENDING, documentKey.toByteArray());
        if (row != null) {
            PendingDocument.decodeRow(documentKey, row)
                    .getChunks()
                    .forEach(chunk -> chunksByHash.put(chunk.getHash(), chunk));
        }
        return chunksByHash;
    }

    private static PulledVector describePendingChunk(PendingChunk chunk, PulledVector.Status status) {
        return PulledVector.newBuilder()
                .setStatus(status)
                .setPendingVersion(chunk.getAge().version())
                .setPendingLogTimeMillis(chunk.getAge().logTimeMillis())
                .build();
    }

    private static PulledVector createMiss(PulledVector.Status status) {
        return PulledVector.newBuilder().setStatus(status).build();
    }

    private static final class WaitingPull {
        final PullVectorsRequest request;
        final CompletableFuture<PullVectorsResponse> response = new CompletableFuture<>();
        final @Nullable PendingChunk[] chunks;
        int readyCount;
        long resolvedVersion;
        EventLoop.@Nullable ScheduledTask timeout;

        WaitingPull(PullVectorsRequest request) {
            this.request = request;
            chunks = new PendingChunk[request.getChunksCount()];
        }
    }
}
