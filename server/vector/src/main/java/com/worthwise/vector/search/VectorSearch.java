package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.DocumentList;
import com.worthwise.index.QueryVector;
import com.worthwise.index.ScanOptions;
import com.worthwise.index.Shortlist;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.DeferredChunks;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.vector.extent.ExtentDatabase;
import com.worthwise.vector.extent.ScanTarget;
import com.worthwise.vector.extent.ScoreEstimates;
import com.worthwise.vector.extent.WorkspaceView;
import com.worthwise.vector.rows.ChunkReader;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.StoredChunk;
import com.worthwise.vector.rows.VectorTables;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteOrder;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One search of one workspace in one replica, on one worker thread at a time. */
public final class VectorSearch implements ScanTarget {
    /** Fewer reads cost less than the further call for them. */
    private static final int MIN_DEFERRED_COUNT = 12;

    private static final int MAX_BATCH_SIZE = 1024;

    private final SearchContext context;
    private final ExtentDatabase database;
    private final ReplicaIndexes indexes;
    private final SearchVectorsRequest request;
    private final long deadlineMillis;
    private final QueryVector query;

    private final TopCandidates candidates;
    private final @Nullable ScoreEstimates estimates;
    private final Set<ByteString> excludedKeys;

    /** The chunks that were offered by handle. Entries that share a handle would each offer all of its chunks. */
    private final Set<Map.Entry<ByteString, ChunkHash>> offeredChunks = new HashSet<>();

    /** The exact scores of the chunks that were read by handle, in a search that needs estimates. */
    private final Long2DoubleOpenHashMap scoresByHandle = new Long2DoubleOpenHashMap(0);

    /** Null until it is needed. An index has postings for the filter. */
    private @Nullable AccessFilter filter;

    // Set by scanIndex.
    private @Nullable CachedWorkspace cached;
    private WorkspaceIndex.@Nullable Matches indexMatches;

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
        query = context.codec()
                .prepareQuery(request.getQueryVector()
                        .asReadOnlyByteBuffer()
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asFloatBuffer());

        candidates = new TopCandidates(request.getCandidateCount());
        estimates = request.getEstimateCount() == 0 || request.getExact()
                ? null
                : new ScoreEstimates(request.getEstimateCount());
        excludedKeys = request.getExcludedDocumentKeysCount() == 0
                ? Set.of()
                : Set.copyOf(request.getExcludedDocumentKeysList());
    }

    /** Sets the candidates of {@code response}, and whether they are all that pass the filter. It can lower its freshness. */
    public void findCandidates(SearchVectorsResponse.Builder response) {
        scanIndex();
        finishSearch(response);
    }

    /** The first half of {@link #findCandidates}, which searches the workspace's index if it can. It never reads from the disk. */
    public void scanIndex() {
        checkDeadline();
        cached = request.hasDeferredChunks() ? null : indexes.findLoadedWorkspace(request.getWorkspaceKey());
        if (cached != null && !request.getExact()) {
            context.metrics().indexSearches.increment();
            indexMatches = Objects.requireNonNull(cached.getLoadedIndex())
                    .findMatches(
                            query,
                            new IndexFilter(request.getFilter(), this::isExpired),
                            excludedKeys,
                            getResultCount(),
                            new ScanOptions(
                                    request.getWorkspaceShare() > 0 ? request.getWorkspaceShare() : 1,
                                    request.getReducedScan()),
                            new ChunkHandles(
                                    new LongArrayList(request.getKeywordChunks().getDocumentHashesList()),
                                    new IntArrayList(request.getKeywordChunks().getChunkTagsList())),
                            request.getTarget().getMinVersion());
        }
    }

    /** The second half of {@link #findCandidates}. */
    public void finishSearch(SearchVectorsResponse.Builder response) {
        checkDeadline();
        if (request.hasDeferredChunks()) {
            DeferredChunks chunks = request.getDeferredChunks();
            scoreChunks(new ChunkHandles(
                    new LongArrayList(chunks.getDocumentHashesList()), new IntArrayList(chunks.getChunkTagsList())));
        } else {
            response.setExhausted(
                    (cached == null || (request.getExact() && !excludedKeys.isEmpty()))
                            ? scanExtents()
                            : request.getExact()
                                    ? scoreAllMatches(cached, response)
                                    : scoreIndexMatches(cached, response));
        }
        candidates.addToResponse(response);
        if (estimates != null) {
            response.setEstimatedChunks(estimates.buildMessage());
        }
    }

    private boolean scanExtents() {
        context.metrics().scanSearches.increment();
        try (WorkspaceView workspace = database.openWorkspace(request.getWorkspaceKey())) {
            if (!request.getExact()) {
                indexes.recordScan(request.getWorkspaceKey(), workspace.countItems());
            }
            return workspace.findCandidates(query, request.getExact(), this);
        }
    }

    /** The postings spare an exact search with a selective filter the scan of every document. */
    private boolean scoreAllMatches(CachedWorkspace cached, SearchVectorsResponse.Builder response) {
        WorkspaceIndex.MatchingChunks matches = Objects.requireNonNull(cached.getLoadedIndex())
                .listFewMatches(
                        new IndexFilter(request.getFilter(), this::isExpired),
                        request.getTarget().getMinVersion());
        checkDeadline();
        if (matches == null) {
            return scanExtents();
        }
        response.setFreshness(matches.queuedAge().limitFreshness(response.getFreshness()));
        scoreChunks(matches.handles());
        return !candidates.isFull();
    }

    private int getResultCount() {
        return Math.max(candidates.getCapacity(), request.getEstimateCount());
    }

    private boolean scoreIndexMatches(CachedWorkspace cached, SearchVectorsResponse.Builder response) {
        WorkspaceIndex.Matches matches = indexMatches;
        if (matches == null) {
            return scanExtents();
        }
        response.setFreshness(matches.queuedAge().limitFreshness(response.getFreshness()));
        rerankMatches(matches, response);
        if (estimates != null) {
            offerEstimates(matches, estimates);
            response.setLargeIndex(cached.getChunkCount() >= context.clusteringThreshold() / 2);
        }
        cached.recordSearch(matches.shortlist(), getResultCount());
        context.metrics().scannedSignCodes.increment(matches.shortlist().scannedCount());
        return matches.shortlist().complete() && (estimates == null || !candidates.isFull());
    }

    private void rerankMatches(WorkspaceIndex.Matches matches, SearchVectorsResponse.Builder response) {
        Shortlist shortlist =
                estimates == null ? matches.shortlist() : matches.shortlist().limitResults(candidates.getCapacity());
        int start = 0;
        int end = shortlist.findBatchEnd(0, candidates.getMinScore());
        if (request.getWorkspaceShare() > 0 && end >= candidates.getCapacity() + MIN_DEFERRED_COUNT) {
            start = Math.max(candidates.getCapacity(), end - StoreMethods.MAX_DEFERRED_CHUNK_COUNT);
            scoreBatch(matches.documentHashes(), shortlist.chunkTags(), 0, start);
            if (candidates.isFull()) {
                DeferredChunks.Builder deferred = response.getDeferredChunksBuilder();
                for (int rank = start;
                        rank < end && shortlist.upperBounds()[rank] >= candidates.getMinScore();
                        rank++) {
                    deferred.addDocumentHashes(matches.documentHashes()[rank])
                            .addChunkTags(shortlist.chunkTags()[rank])
                            .addUpperBounds(shortlist.upperBounds()[rank]);
                }
                return;
            }
        }
        if (start == 0 && estimates != null && request.getKeywordChunks().getHitCount() > 0) {
            scoreBestAndUncertain(matches, end);
            start = end;
            end = shortlist.findBatchEnd(start, candidates.getMinScore());
        }
        for (; start < end; start = end, end = shortlist.findBatchEnd(start, candidates.getMinScore())) {
            scoreBatch(matches.documentHashes(), shortlist.chunkTags(), start, end);
        }
    }

    /** Reads the ranks below {@code endRank} in one batch with those that decide the hits of the fusion. */
    private void scoreBestAndUncertain(WorkspaceIndex.Matches matches, int endRank) {
        ChunkHandles handles = new ChunkHandles(
                new LongArrayList(matches.documentHashes(), 0, endRank),
                new IntArrayList(matches.shortlist().chunkTags(), 0, endRank));
        IntArrayList ranks =
                FusionBoundary.listUncertainRanks(request.getKeywordChunks(), matches, request.getEstimateCount());
        for (int index = 0; index < ranks.size(); index++) {
            if (ranks.getInt(index) >= endRank) {
                handles.documentHashes().add(matches.documentHashes()[ranks.getInt(index)]);
                handles.chunkTags().add(matches.shortlist().chunkTags()[ranks.getInt(index)]);
            }
        }
        scoreChunks(handles);
    }

    private void offerEstimates(WorkspaceIndex.Matches matches, ScoreEstimates results) {
        Shortlist shortlist = matches.shortlist();
        for (int rank = 0; rank < shortlist.chunkTags().length; rank++) {
            long documentHash = matches.documentHashes()[rank];
            int chunkTag = shortlist.chunkTags()[rank];
            results.offerChunk(
                    (float) scoresByHandle.getOrDefault(
                            ChunkHandles.hashHandle(documentHash, chunkTag),
                            shortlist.estimates()[rank]),
                    documentHash,
                    chunkTag);
        }
    }

    private void scoreChunks(ChunkHandles handles) {
        long[] documentHashes = handles.documentHashes().toLongArray();
        int[] chunkTags = handles.chunkTags().toIntArray();
        for (int start = 0; start < chunkTags.length; start += MAX_BATCH_SIZE) {
            checkDeadline();
            scoreBatch(documentHashes, chunkTags, start, Math.min(chunkTags.length, start + MAX_BATCH_SIZE));
        }
    }

    private void scoreBatch(long[] documentHashes, int[] chunkTags, int start, int end) {
        context.metrics().indexReranks.increment(end - start);
        List<StoredChunk> chunks =
                database.readChunks(request.getWorkspaceKey(), documentHashes, chunkTags, start, end);
        LongSet sharedHashes = findSharedDocumentHashes(chunks);
        for (StoredChunk chunk : chunks) {
            float score = query.scoreCode(chunk.code(), 0, chunk.code().length);
            if (estimates != null) {
                scoresByHandle.put(
                        ChunkHandles.hashHandle(
                                ChunkReader.getDocumentHash(chunk.documentKey()),
                                chunk.hash().getTag()),
                        score);
            }
            if (score >= candidates.getMinScore()
                    && !excludedKeys.contains(chunk.documentKey())
                    && (!sharedHashes.contains(ChunkReader.getDocumentHash(chunk.documentKey()))
                            || passesFilter(chunk.documentKey()))
                    && offeredChunks.add(Map.entry(chunk.documentKey(), chunk.hash()))) {
                candidates.offerCandidate(score, chunk.documentKey(), chunk.hash(), chunk.version());
            }
        }
    }

    /** Returns the hashes that several documents of {@code chunks} have. The index may have selected only one of them. */
    private static LongSet findSharedDocumentHashes(List<StoredChunk> chunks) {
        Long2ObjectOpenHashMap<ByteString> keysByHash = new Long2ObjectOpenHashMap<>(chunks.size());
        LongSet sharedHashes = new LongOpenHashSet(0);
        for (StoredChunk chunk : chunks) {
            long documentHash = ChunkReader.getDocumentHash(chunk.documentKey());
            ByteString previousKey = keysByHash.put(documentHash, chunk.documentKey());
            if (previousKey != null && !previousKey.equals(chunk.documentKey())) {
                sharedHashes.add(documentHash);
            }
        }
        return sharedHashes;
    }

    private boolean passesFilter(ByteString documentKey) {
        byte[] row = database.getValue(VectorTables.DOCUMENTS, documentKey.toByteArray());
        return row != null && getFilter().matchesAccess(new DocumentRow(row).getAccess());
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
    public boolean matchesAccess(DocumentList documents, int documentIndex) {
        return getFilter().matchesAccess(documents, documentIndex);
    }

    @Override
    public boolean matchesDocumentHash(long documentHash) {
        return getFilter().matchesDocumentHash(documentHash);
    }

    @Override
    public Set<ByteString> getExcludedKeys() {
        return excludedKeys;
    }

    @Override
    public @Nullable ScoreEstimates getEstimates() {
        return estimates;
    }

    @Override
    public void offerCandidate(float score, ByteString documentKey, ChunkHash hash, long version) {
        candidates.offerCandidate(score, documentKey, hash, version);
    }

    private AccessFilter getFilter() {
        if (filter == null) {
            filter = new AccessFilter(request.getFilter());
        }
        return filter;
    }

    private boolean isExpired() {
        return context.clock().getMonotonicMillis() > deadlineMillis;
    }

    @Override
    public void checkDeadline() {
        if (isExpired()) {
            throw new RpcException(
                    RpcStatus.OVERLOADED, "the search exceeded timeoutMillis=" + request.getTimeoutMillis());
        }
    }
}
