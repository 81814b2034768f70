package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.QueryVector;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.extent.ScanTarget;
import com.worthwise.vector.extent.WorkspaceView;
import com.worthwise.vector.rows.StoredChunk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;

/** One search of one workspace in one replica, on a worker thread. */
public final class VectorSearch implements ScanTarget {
    private final SearchContext context;
    private final ExtentDatabase database;
    private final ReplicaIndexes indexes;
    private final SearchVectorsRequest request;
    private final long deadlineMillis;
    private final QueryVector query;
    private final AccessFilter filter;
    private final TopCandidates candidates;

    /** {@code request} must ask for at least one candidate. The search fails once {@code deadlineMillis} has passed. */
    public VectorSearch(
            SearchContext context,
            ExtentDatabase database,
            ReplicaIndexes indexes,
            SearchVectorsRequest request,
            long deadlineMillis) {
        this.context = context;
        this.database = database;
        this.indexes = indexes;
        this.request = request;
        this.deadlineMillis = deadlineMillis;
        float[] vector = new float[context.codec().getDimensions()];
        ByteBuffer bytes = request.getQueryVector().asReadOnlyByteBuffer();
        bytes.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(vector);
        query = context.codec().prepareQuery(vector);
        filter = new AccessFilter(request.getFilter());
        candidates = new TopCandidates(request.getCandidateCount());
    }

    /** Sets the candidates of {@code response}, and whether they are all that pass the filter. It can lower its freshness. */
    public void findCandidates(SearchVectorsResponse.Builder response) {
        checkDeadline();
        CachedWorkspace cached = request.getExact() ? null : indexes.findLoadedWorkspace(request.getWorkspaceKey());
        response.setExhausted(cached == null ? scanExtents() : searchIndex(cached, response));
        candidates.addToResponse(response);
    }

    private boolean scanExtents() {
        context.metrics().scanSearches.increment();
        try (WorkspaceView workspace = database.openWorkspace(request.getWorkspaceKey())) {
            if (!request.getExact()) {
                indexes.recordScan(request.getWorkspaceKey(), workspace.countVectors());
            }
            return workspace.findCandidates(query, request.getExact(), this);
        }
    }

    private boolean searchIndex(CachedWorkspace cached, SearchVectorsResponse.Builder response) {
        context.metrics().indexSearches.increment();
        WorkspaceIndex.Matches matches = Objects.requireNonNull(cached.getLoadedIndex())
                .findMatches(
                        query,
                        request.getFilter(),
                        candidates.getCapacity(),
                        request.getTarget().getMinVersion());
        if (matches == null) {
            return scanExtents();
        }
        response.setFreshness(matches.queuedAge().limitFreshness(response.getFreshness()));
        rerankMatches(matches);
        cached.recordSearch(matches.shortlist(), candidates.getCapacity());
        context.metrics().scannedSignCodes.increment(matches.shortlist().scannedCount());
        return matches.shortlist().complete();
    }

    private void rerankMatches(WorkspaceIndex.Matches matches) {
        long[] documentHashes = matches.documentHashes();
        int[] chunkTags = matches.shortlist().chunkTags();
        for (int start = 0, end; ; start = end) {
            end = matches.shortlist().findBatchEnd(start, candidates.getMinScore());
            if (end == start) {
                return;
            }
            context.metrics().indexReranks.increment(end - start);
            for (StoredChunk chunk :
                    database.readChunks(request.getWorkspaceKey(), documentHashes, chunkTags, start, end)) {
                float score = query.scoreCode(chunk.code(), 0, chunk.code().length);
                candidates.offerCandidate(score, chunk.documentKey(), chunk.hash(), chunk.version());
            }
        }
    }

    @Override
    public int getCandidateCount() {
        return candidates.getCapacity();
    }

    @Override
    public float getMinScore() {
        return candidates.getMinScore();
    }

    @Override
    public boolean matchesAccess(ByteString encodedAccess) {
        return filter.matchesAccess(encodedAccess);
    }

    @Override
    public void offerCandidate(float score, ByteString documentKey, ChunkHash hash, long version) {
        candidates.offerCandidate(score, documentKey, hash, version);
    }

    @Override
    public void checkDeadline() {
        if (context.clock().getMonotonicMillis() > deadlineMillis) {
            throw new RpcException(
                    RpcStatus.OVERLOADED, "the search exceeded timeoutMillis=" + request.getTimeoutMillis());
        }
    }
}
