package com.worthwise.vector;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.EncodedData;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.ReadSamplesResponse;
import com.worthwise.vector.message.SampledChunk;
import com.worthwise.vector.pending.RetryQueue;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Reads random vectors of one replica, with their texts from the log, for a check of the embedder's model. Thread-safe. */
final class ChunkSampler {
    private static final int SAMPLE_COUNT = 4;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final ReplicaHandle replica;

    ChunkSampler(ReplicaHandle replica) {
        this.replica = replica;
    }

    /**
     * Blocks on the disk. Returns no sample if the replica has no vector. The shortest text is first, because it is the
     * least likely to have been embedded in parts.
     */
    CompletableFuture<ReadSamplesResponse> readSamples(long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        Map<ChunkHash, ByteString> codesByHash = new HashMap<>();
        Set<ByteString> documentKeys = new LinkedHashSet<>();
        for (int attempt = 0; attempt < SAMPLE_COUNT; attempt++) {
            // Keys start with a hash. The last attempt starts at the first key, since the others can lie after all
            // rows.
            byte[] startKey = new byte[attempt < SAMPLE_COUNT - 1 ? Long.BYTES : 0];
            random.nextBytes(startKey);
            try (DatabaseReader.Cursor cursor =
                    replica.getDatabase().openCursor(VectorTables.VECTORS, startKey, new byte[0])) {
                for (int rowCount = 0;
                        rowCount < SAMPLE_COUNT && codesByHash.size() <= attempt && cursor.advance();
                        rowCount++) {
                    ChunkHash hash = VectorRows.getHash(cursor.getValue());
                    ByteString documentKey = VectorRows.getDocumentKey(cursor.getKey());
                    // A vector that waits for a retry is not exact.
                    if (RetryQueue.readEntry(replica.getDatabase(), documentKey, hash) == null) {
                        codesByHash.put(hash, VectorRows.getCode(cursor.getValue()));
                        documentKeys.add(documentKey);
                    }
                }
            }
        }
        if (documentKeys.isEmpty()) {
            return CompletableFuture.completedFuture(createResponse(List.of()));
        }
        FetchDocumentsRequest request = FetchDocumentsRequest.newBuilder()
                .setPartitionId(replica.getRoute().getPartitionId())
                .setMinVersion(replica.getAppliedVersion())
                .setMaxBytes(MAX_RESPONSE_BYTES)
                .addAllDocumentKeys(documentKeys)
                .build();
        return replica.getRoute()
                .getClient()
                .callAnyReplica(LogMethods.FETCH_DOCUMENTS, request, ATTEMPT_TIMEOUT, TIMEOUT)
                .thenApply(response -> createResponse(extractSamples(response.getDocumentsList(), codesByHash)));
    }

    private ReadSamplesResponse createResponse(List<SampledChunk> samples) {
        ReadSamplesResponse.Builder response = ReadSamplesResponse.newBuilder().addAllChunks(samples);
        if (samples.isEmpty()) {
            response.addEmptyShardIds(replica.getShard().getShardId());
        }
        return response.build();
    }

    private List<SampledChunk> extractSamples(List<Change> documents, Map<ChunkHash, ByteString> codesByHash) {
        List<SampledChunk> samples = new ArrayList<>();
        for (Change document : documents) {
            if (document.getKind() != Change.Kind.DOCUMENT) {
                continue;
            }
            DocumentText text = DocumentText.fromChange(document);
            ChunkList chunks = text.getChunks();
            for (int index = 0; index < chunks.getChunkCount(); index++) {
                ByteString code = text.canReadChunk(index) ? codesByHash.remove(chunks.getHash(index)) : null;
                if (code != null) {
                    samples.add(SampledChunk.newBuilder()
                            .setText(ByteString.copyFrom(text.readChunk(index)))
                            .setCode(code)
                            .build());
                }
            }
        }
        if (samples.isEmpty()) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "the log no longer has the sampled chunks: replicaId=" + replica.getReplicaId());
        }
        // Releases differ in whether they embed encoded data.
        samples.removeIf(sample -> !EncodedData.removeData(sample.getText()).equals(sample.getText()));
        samples.sort(Comparator.comparingInt(sample -> sample.getText().size()));
        return samples;
    }
}
