package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.ChunkContext;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.GetContextsRequest;
import com.worthwise.protocol.message.GetContextsResponse;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Adds the surrounding text to the best hits of one search.
 *
 * <p>A context is text of the hit's version. If the text store has replaced that version meanwhile, it returns its newer row,
 * which it has checked against the readers and the filter, and all hits of the document move to that row. A hit whose chunk
 * is gone, or that matched only through a replaced title, is removed, and the search replaces it like any outdated candidate.
 * The store returns nothing for a document whose contexts have outgrown the response, as it does for one that is now hidden.
 */
final class ContextReader {
    private static final int MAX_CONTEXT_BYTES = 32 << 20;

    /** Bounds the time for which one read occupies a thread of a store. A larger document has a read of its own. */
    private static final int MAX_BATCH_BYTES = 4 << 20;

    /** Covers the growth of contexts and rows in an edit during the search. */
    private static final int SPARE_RESPONSE_BYTES = 32 << 10;

    /** The fields around the text of a context. */
    private static final int CONTEXT_OVERHEAD_BYTES = 16;

    /** The least time for the reads, so that a join that ends just before the deadline is not wasted. */
    private static final long MIN_READ_MILLIS = 200;

    private final ShardPlan plan;
    private final SearchQuery query;
    private final Predicate<Hit> matchesSearch;
    private final long deadlineMillis;

    // Guarded by this object, because the shards answer concurrently.
    private final Map<Candidate, Hit> completedHits = new HashMap<>();
    private final List<Freshness> freshnessLimits = new ArrayList<>();
    private boolean hasUnreadDocument;

    /** The hits of one document. They can have different versions after an earlier call has moved some of them. */
    private record Document(ByteString key, List<Hit> hits) {}

    ContextReader(ShardPlan plan, SearchQuery query, Predicate<Hit> matchesSearch, long deadlineMillis) {
        this.plan = plan;
        this.query = query;
        this.matchesSearch = matchesSearch;
        this.deadlineMillis = deadlineMillis;
    }

    /** Returns the freshness of each text shard that lagged or failed at the cost of a hit. */
    synchronized List<Freshness> getFreshnessLimits() {
        return List.copyOf(freshnessLimits);
    }

    /** Returns true if hits were removed although their chunks may still match, because the store returned nothing for their document. */
    synchronized boolean hasUnreadDocument() {
        return hasUnreadDocument;
    }

    /** The result is true if hits were removed that the search should replace. Otherwise each of the best hits has a context. */
    CompletableFuture<Boolean> addContexts(HitList hitList) {
        query.getTimer().startPhase(PhaseTimer.Phase.JOIN);
        int hitCount = hitList.getHitCount();
        Set<ByteString> documentKeys = new HashSet<>();
        for (Hit hit : hitList.listBestHits(query.getTopK())) {
            if (hit.context() == null) {
                documentKeys.add(hit.candidate().getDocumentKey());
            }
        }
        long readDeadlineMillis = Math.max(deadlineMillis, plan.context().getNowMillis() + MIN_READ_MILLIS);
        List<CompletableFuture<?>> reads = new ArrayList<>();
        for (Map.Entry<ShardDescriptor, List<Document>> entry :
                plan.groupByShard(Role.TEXT, groupHits(hitList.listBestHits(hitCount), documentKeys), Document::key)) {
            reads.add(readBatches(entry.getKey(), entry.getValue(), readDeadlineMillis));
        }
        return CompletableFuture.allOf(reads.toArray(new CompletableFuture<?>[0]))
                .thenApply(_ -> replaceHits(hitList, documentKeys) && hitList.getHitCount() < hitCount);
    }

    /** Returns false if a shard has failed. No hit without a context remains then, because the search ends. */
    private synchronized boolean replaceHits(HitList hitList, Set<ByteString> documentKeys) {
        boolean answered = freshnessLimits.isEmpty();
        hitList.replaceHits(hit -> documentKeys.contains(hit.candidate().getDocumentKey())
                ? completedHits.remove(hit.candidate())
                : answered || hit.context() != null ? hit : null);
        return answered;
    }

    private List<Document> groupHits(List<Hit> hits, Set<ByteString> documentKeys) {
        Map<ByteString, Document> documentsByKey = new LinkedHashMap<>();
        long contextBytes = 0;
        for (Hit hit : hits) {
            ByteString key = hit.candidate().getDocumentKey();
            if (!documentKeys.contains(key)) {
                continue;
            }
            if (hit.text().isEmpty()) {
                completeHit(new Hit(
                        hit.candidate(), hit.row(), hit.chunks(), 0, hit.text(), ChunkContext.getDefaultInstance()));
            } else {
                documentsByKey
                        .computeIfAbsent(key, _ -> new Document(key, new ArrayList<>()))
                        .hits
                        .add(hit);
                contextBytes += measureContext(hit);
            }
        }
        if (contextBytes > MAX_CONTEXT_BYTES) {
            throw ApiException.ofExceededLimit(
                    "the context of the hits", MAX_CONTEXT_BYTES, "bytes; lower top_k or context_chunks");
        }
        return List.copyOf(documentsByKey.values());
    }

    private int measureContext(Hit hit) {
        return hit.chunks()
                .getRangeBytes(
                        Math.max(0, hit.chunkIndex() - query.getContextChunks()),
                        Math.min(hit.chunks().getChunkCount() - 1, hit.chunkIndex() + query.getContextChunks()));
    }

    /** Reads the contexts of the first documents, and then those of the others. */
    private CompletableFuture<?> readBatches(ShardDescriptor shard, List<Document> documents, long readDeadlineMillis) {
        GetContextsRequest.Builder request = GetContextsRequest.newBuilder()
                .setContextChunks(query.getContextChunks())
                .setFilter(query.getFilter().toBuilder().clearDocuments());
        long textBytes = 0;
        long responseBytes = SPARE_RESPONSE_BYTES;
        long latestVersion = 0;
        for (Document document : documents) {
            if (textBytes + responseBytes >= MAX_BATCH_BYTES) {
                break;
            }
            GetContextsRequest.Document.Builder requested =
                    request.addDocumentsBuilder().setDocumentKey(document.key).setVersion(Long.MAX_VALUE);
            for (Hit hit : document.hits) {
                requested.addChunkHashes(hit.candidate().getChunkHash());
                // The replica compares its text with the oldest version, and must have reached the newest.
                requested.setVersion(Math.min(requested.getVersion(), hit.row().getVersion()));
                latestVersion = Math.max(latestVersion, hit.row().getVersion());
                responseBytes += CONTEXT_OVERHEAD_BYTES + measureContext(hit);
            }
            textBytes += document.hits.getFirst().chunks().getEndByte();
            responseBytes += document.hits.getFirst().row().getSerializedSize();
        }
        query.getMemory().reserveContexts(responseBytes);
        GetContextsRequest template = request.setTextBytes(textBytes)
                .setMaxResponseBytes(responseBytes)
                .build();
        ShardRequest<GetContextsRequest, GetContextsResponse> read = new ShardRequest<>(
                StoreMethods.GET_CONTEXTS,
                target -> template.toBuilder().setTarget(target).build(),
                GetContextsResponse::getFreshness,
                false);
        long minVersion = latestVersion;
        int count = template.getDocumentsCount();
        return plan.readShard(shard, read, minVersion, readDeadlineMillis)
                .thenCompose(answer -> acceptAnswer(template, answer, documents, minVersion) && count < documents.size()
                        ? readBatches(shard, documents.subList(count, documents.size()), readDeadlineMillis)
                        : CompletableFuture.completedFuture(null));
    }

    /** Returns false if the shard did not answer, or has not reached {@code minVersion}. */
    private synchronized boolean acceptAnswer(
            GetContextsRequest request,
            ShardAnswer<GetContextsResponse> answer,
            List<Document> documents,
            long minVersion) {
        RpcException failure = answer.failure();
        if (failure != null && failure.getStatus() == RpcStatus.OVERLOADED) {
            throw failure;
        }
        GetContextsResponse response = answer.response();
        for (int index = 0; response != null && index < response.getDocumentsCount(); index++) {
            GetContextsResponse.Document contexts = response.getDocuments(index);
            List<Hit> hits = documents.get(index).hits;
            hasUnreadDocument |= contexts.getContextsCount() < hits.size();
            long servedVersion = contexts.hasNewerRow()
                    ? contexts.getNewerRow().getVersion()
                    : request.getDocuments(index).getVersion();
            for (int hitIndex = 0; hitIndex < contexts.getContextsCount(); hitIndex++) {
                // A lagging replica can lack the version to which an earlier read has moved a hit.
                if (hits.get(hitIndex).row().getVersion() <= servedVersion) {
                    completeHit(attachContext(hits.get(hitIndex), contexts, contexts.getContexts(hitIndex)));
                }
            }
        }
        boolean complete = response != null && answer.freshness().getVersion() >= minVersion;
        if (!complete) {
            freshnessLimits.add(answer.freshness());
        }
        return complete;
    }

    private synchronized void completeHit(@Nullable Hit hit) {
        if (hit != null) {
            completedHits.put(hit.candidate(), hit);
        }
    }

    private @Nullable Hit attachContext(Hit hit, GetContextsResponse.Document document, ChunkContext context) {
        if (context.getText().isEmpty()) {
            return null;
        }
        if (!document.hasNewerRow()) {
            return new Hit(hit.candidate(), hit.row(), hit.chunks(), hit.chunkIndex(), hit.text(), context);
        }
        ChunkList chunks = new ChunkList(document.getNewerRow().getChunkList());
        int chunkIndex = chunks.findChunk(ChunkHash.fromBytes(hit.candidate().getChunkHash()));
        Hit moved = new Hit(hit.candidate(), document.getNewerRow(), chunks, chunkIndex, hit.text(), context);
        // Keywords and phrases can have matched the title.
        boolean sameTitle =
                moved.parseHeader().getTitleBytes().equals(hit.parseHeader().getTitleBytes());
        return sameTitle || matchesSearch.test(moved) ? moved : null;
    }
}
