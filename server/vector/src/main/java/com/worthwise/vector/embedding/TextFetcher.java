package com.worthwise.vector.embedding;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.FetchDocumentsRequest;
import com.worthwise.protocol.message.FetchDocumentsResponse;
import com.worthwise.routing.queue.FairQueue;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.pending.PendingChunk;
import com.worthwise.vector.pending.PendingDocument;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Reads from the log the text of resident chunks that did not get it from the feed. It runs on the replica's loop. */
final class TextFetcher {
    private static final int MAX_REQUEST_COUNT = 4;
    private static final int MAX_DOCUMENT_COUNT = 256;
    private static final int MAX_RESPONSE_BYTES = 4 << 20;
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final EmbeddingContext context;
    private final ReplicaHandle replica;
    private final VectorSink sink;
    private final Consumer<List<PendingChunk>> router;
    private final FairQueue<PendingChunk> queue = new FairQueue<>(PendingChunk::getWorkspaceKey);
    private int requestCount;
    private long failureCount;

    /** {@code router} gets each chunk back: at once with its text, or after a delay without. */
    TextFetcher(EmbeddingContext context, ReplicaHandle replica, VectorSink sink, Consumer<List<PendingChunk>> router) {
        this.context = context;
        this.replica = replica;
        this.sink = sink;
        this.router = router;
    }

    void addChunk(PendingChunk chunk) {
        queue.addElement(chunk, chunk.isOverdue());
    }

    void removeChunk(PendingChunk chunk) {
        queue.removeElement(chunk);
    }

    void startRequests() {
        while (requestCount < MAX_REQUEST_COUNT && !queue.isEmpty()) {
            List<List<PendingChunk>> chunksByDocument = new ArrayList<>();
            FetchDocumentsRequest.Builder request = FetchDocumentsRequest.newBuilder()
                    .setPartitionId(replica.getRoute().getPartitionId())
                    .setMinVersion(replica.getAppliedVersion())
                    .setMaxBytes(MAX_RESPONSE_BYTES);
            while (chunksByDocument.size() < MAX_DOCUMENT_COUNT && !queue.isEmpty()) {
                List<PendingChunk> chunks = new ArrayList<>(List.of(queue.takeNext()));
                PendingDocument document = chunks.getFirst().getDocument();
                document.getChunks().stream().filter(queue::removeElement).forEach(chunks::add);
                chunksByDocument.add(chunks);
                request.addDocumentKeys(document.getKey());
            }
            requestCount++;
            Futures.handleOnLoop(
                    replica.getRoute()
                            .getClient()
                            .callAnyReplica(LogMethods.FETCH_DOCUMENTS, request.build(), ATTEMPT_TIMEOUT, TIMEOUT),
                    replica.getLoop(),
                    response -> handleResponse(chunksByDocument, response),
                    failure -> handleFailure(chunksByDocument, failure));
        }
    }

    private void handleResponse(List<List<PendingChunk>> chunksByDocument, FetchDocumentsResponse response) {
        requestCount--;
        failureCount = 0;
        context.metrics().fetchedDocuments.increment(response.getDocumentsCount());
        Map<ByteString, Change> documentsByKey = new HashMap<>();
        response.getDocumentsList().forEach(document -> documentsByKey.put(document.getKey(), document));
        List<PendingChunk> readyChunks = new ArrayList<>();
        List<PendingChunk> supersededChunks = new ArrayList<>();
        for (int index = 0; index < chunksByDocument.size(); index++) {
            PendingDocument document = chunksByDocument.get(index).getFirst().getDocument();
            Change source = documentsByKey.get(document.getKey());
            if (source != null && source.getKind() == Change.Kind.DOCUMENT_TOMBSTONE) {
                // The feed has not removed the document at this version, so the log has no intact copy of its text.
                if (source.getVersion() <= replica.getAppliedVersion()) {
                    sink.storeFailures(chunksByDocument.get(index).stream()
                            .map(chunk -> new VectorSink.ChunkFailure(chunk, RetryCause.RETRY_CAUSE_REFUSED, false))
                            .toList());
                }
            } else if (source != null) {
                document.extractTexts(source);
            }
            for (PendingChunk chunk : chunksByDocument.get(index)) {
                boolean superseded = chunk.getText() == null && index < response.getProcessedCount();
                (superseded ? supersededChunks : readyChunks).add(chunk);
            }
        }
        if (!supersededChunks.isEmpty()) {
            // Only the feed may remove a chunk, because a still later version can bring it back.
            replica.getLoop().schedule(RetryPolicy.BACKGROUND.maxDelay(), () -> router.accept(supersededChunks));
        }
        router.accept(readyChunks);
    }

    private void handleFailure(List<List<PendingChunk>> chunksByDocument, Throwable failure) {
        context.node().router().learnFromFailure(failure);
        replica.getLoop().schedule(RetryPolicy.BACKGROUND.getDelay(++failureCount), () -> {
            requestCount--;
            router.accept(chunksByDocument.stream().flatMap(List::stream).toList());
        });
    }
}
