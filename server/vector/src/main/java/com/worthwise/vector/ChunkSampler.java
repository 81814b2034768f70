package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.EncodedData;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReadAdmission;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.ReadSamplesResponse;
import com.worthwise.vector.message.SampledChunk;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One read of stored chunks for a check of the embedder's model. It visits random documents of one replica, one at a time, and takes
 * from each the chunk that is the easiest to embed again, with its text from the log.
 */
final class ChunkSampler {
    private static final int SAMPLE_COUNT = 4;

    /** A replica counts as having no vector of a model if this many documents have only encoded data or provisional vectors. */
    private static final int MAX_DOCUMENT_COUNT = 256;

    /** A shorter text can consist of unknown tokens, and so says little about the model. */
    private static final int MIN_PREFERRED_TEXT_BYTES = 32;

    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final Comparator<Candidate> PREFERENCE = Comparator.comparing(Candidate::hasData)
            .thenComparing(candidate -> candidate.text().size() < MIN_PREFERRED_TEXT_BYTES)
            .thenComparingInt(candidate -> candidate.text().size());

    private final ReadAdmission admission;
    private final long replicaId;
    private final RandomGenerator random;
    private final Set<ByteString> visitedDocumentKeys = new HashSet<>();
    private final List<SampledChunk> samples = new ArrayList<>();

    /** True if the log lacked the chunk of a stored vector, so that no sample does not mean no vector. */
    private boolean documentOutdated;

    private record Candidate(ChunkHash hash, ByteString text, boolean hasData) {}

    ChunkSampler(ReadAdmission admission, long replicaId, long seed) {
        this.admission = admission;
        this.replicaId = replicaId;
        random = new SplittableRandom(seed);
    }

    /** Returns no sample if the replica has no exact vector of a text. */
    CompletableFuture<ReadSamplesResponse> readSamples() {
        return submitRead(this::sampleNextDocument);
    }

    private CompletableFuture<ReadSamplesResponse> submitRead(
            Function<ReplicaHandle, CompletableFuture<ReadSamplesResponse>> read) {
        return admission
                .submitPeerRead(VectorStore.class, replicaId, store -> read.apply(store.getReplica()))
                .thenCompose(Function.identity());
    }

    private CompletableFuture<ReadSamplesResponse> sampleNextDocument(ReplicaHandle replica) {
        byte[] vectorKey = samples.size() < SAMPLE_COUNT && visitedDocumentKeys.size() < MAX_DOCUMENT_COUNT
                ? selectVectorKey(replica)
                : null;
        if (vectorKey == null) {
            return CompletableFuture.completedFuture(createResponse(replica));
        }
        ByteString documentKey = VectorRows.getDocumentKey(vectorKey);
        visitedDocumentKeys.add(documentKey);
        FetchDocumentsRequest request = FetchDocumentsRequest.newBuilder()
                .setPartitionId(replica.getRoute().getPartitionId())
                .setMinVersion(replica.getAppliedVersion())
                .setMaxBytes(MAX_RESPONSE_BYTES)
                .addDocumentKeys(documentKey)
                .build();
        return replica.getRoute()
                .getClient()
                .callAnyReplica(LogMethods.FETCH_DOCUMENTS, request, ATTEMPT_TIMEOUT, TIMEOUT)
                .thenCompose(response -> submitRead(current -> {
                    addSample(current.getDatabase(), vectorKey, response.getDocumentsList());
                    return sampleNextDocument(current);
                }));
    }

    /** Returns the key of a vector of a random document that has not been visited, or null if there is none. */
    private byte @Nullable [] selectVectorKey(ReplicaHandle replica) {
        // The documents of a workspace share a prefix, so the first draw can only select the workspace.
        byte[] vectorKey = findUnvisitedKey(replica, drawKey(replica.getRange(), ByteString.EMPTY));
        return vectorKey == null
                ? null
                : findUnvisitedKey(
                        replica,
                        drawKey(replica.getRange(), Keys.getWorkspaceKey(VectorRows.getDocumentKey(vectorKey))));
    }

    private byte[] drawKey(KeyRange range, ByteString prefix) {
        return KeyRanges.interpolateKey(range, prefix, random.nextDouble()).toByteArray();
    }

    /** Continues at the first key after the last one. */
    private byte @Nullable [] findUnvisitedKey(ReplicaHandle replica, byte[] startKey) {
        for (byte[] firstKey : List.of(startKey, new byte[0])) {
            byte[] vectorKey = findNextKey(replica, firstKey);
            while (vectorKey != null && visitedDocumentKeys.contains(VectorRows.getDocumentKey(vectorKey))) {
                vectorKey = findNextKey(replica, VectorTables.getPrefixEnd(VectorRows.getDocumentKey(vectorKey)));
            }
            if (vectorKey != null) {
                return vectorKey;
            }
        }
        return null;
    }

    private static byte @Nullable [] findNextKey(ReplicaHandle replica, byte[] startKey) {
        try (DatabaseReader.Cursor cursor =
                replica.getDatabase().openCursor(VectorTables.VECTORS, startKey, new byte[0])) {
            return cursor.advance() ? cursor.getKey() : null;
        }
    }

    private void addSample(DatabaseReader database, byte[] selectedVectorKey, List<Change> documents) {
        if (documents.isEmpty() || documents.getFirst().getKind() != Change.Kind.DOCUMENT) {
            documentOutdated = true;
            return;
        }
        DocumentText text = DocumentText.fromChange(documents.getFirst());
        documentOutdated |= !text.getChunks().collectHashes().contains(VectorRows.getKeyHash(selectedVectorKey));
        ByteString documentKey = VectorRows.getDocumentKey(selectedVectorKey);
        for (Candidate candidate : listCandidates(text)) {
            byte[] value = database.getValue(VectorTables.VECTORS, VectorRows.createKey(documentKey, candidate.hash()));
            // A vector that waits for a retry is not exact.
            if (value != null && RetryQueue.readEntry(database, documentKey, candidate.hash()) == null) {
                samples.add(SampledChunk.newBuilder()
                        .setText(candidate.text())
                        .setCode(VectorRows.getCode(value))
                        .build());
                return;
            }
        }
    }

    /** Omits the chunks that are only encoded data, because their vectors can be placeholders. */
    private static List<Candidate> listCandidates(DocumentText text) {
        ChunkList chunks = text.getChunks();
        return IntStream.range(0, chunks.getChunkCount())
                .filter(text::canReadChunk)
                .boxed()
                .<Candidate>mapMulti((index, candidates) -> {
                    ByteString chunk = ByteString.copyFrom(text.readChunk(index));
                    ByteString remainder = EncodedData.removeData(chunk);
                    if (!remainder.isEmpty()) {
                        candidates.accept(new Candidate(chunks.getHash(index), chunk, !remainder.equals(chunk)));
                    }
                })
                .sorted(PREFERENCE)
                .toList();
    }

    private ReadSamplesResponse createResponse(ReplicaHandle replica) {
        if (samples.isEmpty() && documentOutdated) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE, "the log no longer has the sampled chunks: replicaId=" + replicaId);
        }
        samples.sort(Comparator.comparingInt(sample -> sample.getText().size()));
        ReadSamplesResponse.Builder response = ReadSamplesResponse.newBuilder().addAllChunks(samples);
        if (samples.isEmpty()) {
            response.addEmptyShardIds(replica.getShard().getShardId());
        }
        return response.build();
    }
}
