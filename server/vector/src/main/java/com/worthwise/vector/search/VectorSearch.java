package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.index.QueryVector;
import com.worthwise.index.Shortlist;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One search of one workspace in one replica, on a worker thread. */
public final class VectorSearch {
    private static final int RERANK_BATCH_SIZE = 16;

    /** After this many consecutive documents that fail the filter, a scan looks for the next match among the documents. */
    private static final int MAX_MISMATCH_COUNT = 8;

    private static final int DEADLINE_CHECK_INTERVAL = 8192;

    private final SearchContext context;
    private final Database database;
    private final ReplicaIndexes indexes;
    private final SearchVectorsRequest request;
    private final long deadlineMillis;
    private final QueryVector query;
    private final AccessFilter filter;
    private final TopCandidates candidates;
    private long visitedRowCount;
    private long skippedVectorCount;

    /** {@code request} must ask for at least one candidate. The search fails once {@code deadlineMillis} has passed. */
    public VectorSearch(
            SearchContext context,
            Database database,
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
        response.setExhausted(cached == null ? scanDatabase() : searchIndex(cached, response));
        candidates.addToResponse(response);
    }

    /**
     * Scores the vectors, and reads keys and document rows only for those that would enter the result. Under a selective
     * filter that is nearly all, so it then reads the documents first and skips the vectors of those that fail.
     */
    private boolean scanDatabase() {
        context.metrics().scanSearches.increment();
        ByteString workspaceKey = request.getWorkspaceKey();
        byte[] value = new byte[VectorRows.CODE_OFFSET + context.codec().getRefinedCodeBytes()];
        long vectorCount = 0;
        try (Database.Snapshot snapshot = database.createPrefixSnapshot(workspaceKey.toByteArray());
                DatabaseReader.Cursor vectors =
                        VectorTables.openPrefixCursor(snapshot, VectorTables.VECTORS, workspaceKey);
                DocumentCursor documents = new DocumentCursor(snapshot, workspaceKey)) {
            int mismatchCount = 0;
            while (vectors.advance()) {
                if (++vectorCount == context.cacheThreshold() && !request.getExact()) {
                    indexes.recordScan(workspaceKey, vectorCount);
                }
                countVisitedRow();
                int valueBytes = vectors.readValue(value);
                float score = query.scoreCode(value, VectorRows.CODE_OFFSET, valueBytes);
                if (score < candidates.getMinScore()) {
                    continue;
                }
                if (documents.moveToDocument(vectors.getKey())) {
                    mismatchCount = filter.matchesAccess(documents.getRow().getAccess()) ? 0 : mismatchCount + 1;
                }
                if (mismatchCount == MAX_MISMATCH_COUNT) {
                    if (!documents.moveToNextMatch(this::matchOrSkipDocument)) {
                        break;
                    }
                    vectors.seek(documents.getKey().toByteArray());
                    mismatchCount = 0;
                } else if (mismatchCount == 0) {
                    long version = documents.getRow().getVersion();
                    candidates.offerCandidate(score, documents.getKey(), VectorRows.getHash(value), version);
                }
            }
        }
        if (vectorCount < context.cacheThreshold() && !request.getExact()) {
            indexes.recordScan(workspaceKey, vectorCount + skippedVectorCount);
        }
        context.metrics().readVectors.increment((double) vectorCount);
        return !candidates.isFull() || vectorCount == request.getCandidateCount();
    }

    private boolean matchOrSkipDocument(DocumentRow row) {
        countVisitedRow();
        boolean matches = filter.matchesAccess(row.getAccess());
        skippedVectorCount += matches ? 0 : row.getSlotCount();
        return matches;
    }

    private void countVisitedRow() {
        if (++visitedRowCount % DEADLINE_CHECK_INTERVAL == 0) {
            checkDeadline();
        }
    }

    private boolean searchIndex(CachedWorkspace cached, SearchVectorsResponse.Builder response) {
        context.metrics().indexSearches.increment();
        WorkspaceIndex.Matches matches = cached.getIndex()
                .findMatches(query, filter, candidates, request.getTarget().getMinVersion());
        response.setFreshness(matches.queuedAge().limitFreshness(response.getFreshness()));
        int readCount = matches.unscored().isEmpty() ? 0 : rerankFromDatabase(matches.shortlist(), matches.unscored());
        cached.recordSearch(readCount);
        context.metrics().scannedSignCodes.increment(matches.shortlist().scannedCount());
        context.metrics().cachedVectors.increment(matches.scoredCount());
        context.metrics().readVectors.increment(readCount);
        return matches.shortlist().complete();
    }

    private int rerankFromDatabase(Shortlist shortlist, List<WorkspaceIndex.Match> entries) {

        int rank = 0;
        while (rank < entries.size() && shortlist.isWorthScoring(rank, candidates.getMinScore())) {
            int end = Math.min(entries.size(), Math.max(rank + RERANK_BATCH_SIZE, request.getCandidateCount()));
            rerankMatches(entries.subList(rank, end));
            rank = end;
        }
        return rank;
    }

    private void rerankMatches(List<WorkspaceIndex.Match> matches) {
        List<byte[]> keys = new ArrayList<>(matches.size());
        for (WorkspaceIndex.Match match : matches) {
            keys.add(VectorRows.createKey(match.documentKey(), match.slot()));
        }
        List<byte @Nullable []> values = database.getValues(VectorTables.VECTORS, keys);
        for (int index = 0; index < keys.size(); index++) {
            // A change since the index was read can have removed the vector.
            byte[] value = values.get(index);
            float score = value == null ? 0 : query.scoreCode(value, VectorRows.CODE_OFFSET, value.length);
            if (value != null && score >= candidates.getMinScore()) {
                ByteString documentKey = matches.get(index).documentKey();
                candidates.offerCandidate(
                        score,
                        documentKey,
                        VectorRows.getHash(value),
                        matches.get(index).version());
            }
        }
    }

    private void checkDeadline() {
        if (context.clock().getMonotonicMillis() > deadlineMillis) {
            throw new RpcException(
                    RpcStatus.OVERLOADED, "the search exceeded timeoutMillis=" + request.getTimeoutMillis());
        }
    }
}
