package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.ChunkHash;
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
import com.worthwise.vector.pending.PendingSet;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.ModelIdentity;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the pulls of other replicas. It waits on the replica's loop, and reads the vectors on a worker thread. */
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
        if (!request.getModelIdentity().equals(model.description())) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "the peer has " + model.description() + ", but the caller has " + request.getModelIdentity());
        }
        WaitingPull pull = new WaitingPull(request);
        replica.getLoop().execute(() -> acceptPull(pull));
        return pull.response;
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
        for (; pull.readyCount < pull.request.getChunksCount() && supplier.isEmbedding(); pull.readyCount++) {
            RequestedChunk requested = pull.request.getChunks(pull.readyCount);
            PendingChunk chunk = findResidentChunk(requested);
            boolean awaited = chunk != null
                    ? !chunk.isQuarantined()
                    : requested.getDocumentVersion() > replica.getAppliedVersion()
                            || pendingSet.maySpillDocument(requested.getDocumentKey(), requested.getDocumentVersion());
            if (awaited) {
                return false;
            }
        }
        return true;
    }

    private void answerPull(WaitingPull pull) {
        List<RequestedChunk> chunks = pull.request.getChunksList();
        PulledVector.@Nullable Status[] residentStatuses = new PulledVector.Status[chunks.size()];
        for (int index = 0; index < chunks.size(); index++) {
            PendingChunk chunk = findResidentChunk(chunks.get(index));
            if (chunk != null && chunk.isQuarantined()) {
                residentStatuses[index] = PulledVector.Status.QUARANTINED;
            } else if (chunk != null) {
                residentStatuses[index] =
                        supplier.isSubmitted(chunk) ? PulledVector.Status.EMBEDDING : PulledVector.Status.PENDING;
            }
        }
        PullVectorsResponse.Builder response = PullVectorsResponse.newBuilder()
                .setAppliedVersion(replica.getAppliedVersion())
                .setEmbedding(supplier.isEmbedding());
        Supplier<PullVectorsResponse> read = () -> {
            for (int index = 0; index < chunks.size(); index++) {
                PulledVector.Status status = residentStatuses[index];
                response.addVectors(
                        status != null
                                ? createMiss(status)
                                : readVector(chunks.get(index), response.getAppliedVersion()));
            }
            return response.build();
        };
        Futures.forwardOutcome(readExecutor.submitRead(read), pull.response);
    }

    private PulledVector readVector(RequestedChunk requested, long appliedVersion) {
        ByteString documentKey = requested.getDocumentKey();
        ChunkHash hash = ChunkHash.fromBytes(requested.getChunkHash());
        PulledVector vector = readSlot(documentKey, requested.getSlot(), hash);
        if (vector != null) {
            return vector;
        }
        byte[] row = replica.getDatabase().getValue(VectorTables.DOCUMENTS, documentKey.toByteArray());
        int slot = row == null ? -1 : new DocumentRow(row).findSlot(hash);
        if (slot < 0 && appliedVersion >= requested.getDocumentVersion()) {
            return createMiss(PulledVector.Status.SUPERSEDED);
        }
        vector = slot < 0 || slot == requested.getSlot() ? null : readSlot(documentKey, slot, hash);
        return vector != null ? vector : createMiss(PulledVector.Status.PENDING);
    }

    private @Nullable PulledVector readSlot(ByteString documentKey, int slot, ChunkHash hash) {
        byte[] value = replica.getDatabase().getValue(VectorTables.VECTORS, VectorRows.createKey(documentKey, slot));
        return value == null || !VectorRows.getHash(value).equals(hash)
                ? null
                : PulledVector.newBuilder().setCode(VectorRows.getCode(value)).build();
    }

    private @Nullable PendingChunk findResidentChunk(RequestedChunk requested) {
        return pendingSet.findResidentChunk(requested.getDocumentKey(), ChunkHash.fromBytes(requested.getChunkHash()));
    }

    private static PulledVector createMiss(PulledVector.Status status) {
        return PulledVector.newBuilder().setStatus(status).build();
    }

    private static final class WaitingPull {
        final PullVectorsRequest request;
        final CompletableFuture<PullVectorsResponse> response = new CompletableFuture<>();
        int readyCount;
        EventLoop.@Nullable ScheduledTask timeout;

        WaitingPull(PullVectorsRequest request) {
            this.request = request;
        }
    }
}
