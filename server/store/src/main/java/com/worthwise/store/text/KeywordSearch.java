package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.Bm25;
import com.worthwise.keyword.KeywordDocument;
import com.worthwise.keyword.PostingsSearch;
import com.worthwise.keyword.QueryTerms;
import com.worthwise.keyword.TextScan;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeywordStatistics;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.AccessTerms;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One keyword search in a text replica: a scan of a small workspace, or else its postings and a scan of its queued documents. */
final class KeywordSearch {
    /** A workspace that grows fast is scanned up to this multiple of the threshold, while its postings are built. */
    private static final int MAX_WORKSPACE_SCAN_FACTOR = 8;

    private static final int MAX_QUEUE_SCAN_FACTOR = 2;
    /** A scan of the threshold divided by this costs about as much as a search of postings. */
    private static final int CHEAP_SCAN_DIVISOR = 8;
    /** A queue up to the threshold divided by this is scanned whole, and is not worth indexing. */
    private static final int SHORT_QUEUE_DIVISOR = 64;
    /** Building postings costs about this many scans, so a small workspace gets them after that many on average. */
    private static final int SCANS_PER_BUILD = 11;
    /** The remaining time divided by this is kept for the response and the gateway's join. */
    private static final int RESPONSE_TIME_DIVISOR = 3;

    private final KeywordIndex index;
    private final KeywordContext context;
    private final SearchKeywordsRequest request;
    private final long deadlineMillis;
    /** From this time, a search that can give an incomplete response does so instead of risking its timeout. */
    private final long stopMillis;

    private final QueryTerms terms;
    private final TextScan scan;
    private final Set<ByteString> queuedKeys = new TreeSet<>(Keys::compareKeys);
    private Freshness freshness;
    /** True if a read of the statistics leaves a long queue to the search that follows it. */
    private boolean queueSkipped;
    /** True if the postings are too far behind the rows to leave their outdated documents to the gateway. */
    private boolean postingsOutdated;

    private boolean incomplete;

    KeywordSearch(KeywordIndex index, SearchKeywordsRequest request, Freshness freshness, long deadlineMillis) {
        this.index = index;
        this.request = request;
        this.freshness = freshness;
        this.deadlineMillis = deadlineMillis;
        context = index.context;
        stopMillis = deadlineMillis - (deadlineMillis - context.getNowMillis()) / RESPONSE_TIME_DIVISOR;
        terms = new QueryTerms(request.getTermsList());
        scan = new TextScan(terms, request.getFilter());
    }

    static boolean canScanQueue(IndexedWorkspace workspace, KeywordContext context) {
        return workspace.queuedCost.get() <= (long) MAX_QUEUE_SCAN_FACTOR * context.scanThreshold;
    }

    SearchKeywordsResponse runSearch() {
        requireNotExpired();
        IndexedWorkspace workspace = index.table.findWorkspace(request.getWorkspaceKey());
        if (workspace != null && workspace.progress.isBuilt()) {
            // The queue is read before the postings, so a document that is indexed meanwhile is in at least one of
            // them.
            if (workspace.queuedCost.get() > 0) {
                scanQueue(workspace);
            }
            index.postingsUsed = true;
        } else if ((workspace == null || !workspace.exceedsScanLimit) && tryScanWorkspace()) {
            return createResponse(null);
        } else {
            if (workspace != null) {
                workspace.exceedsScanLimit = true;
            }
            omitDocumentsOrRefuse("the workspace's keyword index is being built");
            if (workspace == null) {
                return createResponse(null);
            }
            postingsOutdated = true;
        }
        context.indexSearches.increment();
        return index.callIndex(
                postings -> postings.searchWorkspace(workspace.number, terms, this::isExpired, search -> {
                    workspace.chunkCount = search.getStatistics().getChunkCount();
                    return createResponse(search);
                }));
    }

    /** Returns false if the workspace is too large for a scan. */
    private boolean tryScanWorkspace() {
        ByteString workspaceKey = request.getWorkspaceKey();
        try (Database.Snapshot snapshot = createSnapshot()) {
            long maxCost = (long) MAX_WORKSPACE_SCAN_FACTOR * context.scanThreshold;
            long cost = DocumentReader.measureWorkspace(snapshot, workspaceKey, maxCost);
            if (cost >= context.scanThreshold
                    || (cost > context.scanThreshold / CHEAP_SCAN_DIVISOR
                            && context.scanCount.incrementAndGet() % SCANS_PER_BUILD == 0)) {
                index.requestPostings(workspaceKey);
            }
            if (cost >= maxCost) {
                return false;
            }
            boolean mayStop = request.getTarget().getMinVersion() == 0;
            DocumentReader reader = new DocumentReader(snapshot, mayStop ? this::scanUntilStop : this::scanDocument);
            try (DatabaseReader.Cursor cursor = DocumentReader.openCursor(snapshot, workspaceKey)) {
                while (cursor.advance()) {
                    if (mayStop && isNearDeadline()) {
                        omitDocuments();
                        return true;
                    }
                    byte[] row = cursor.getValue();
                    if (!TextLayout.hasMetadata(row)) {
                        index.backfill.backfillRange(Keys.getPrefixRange(workspaceKey));
                        omitDocumentsOrRefuse("the workspace's titles are being read from the log");
                        break;
                    }
                    reader.addDocument(cursor.getKey(), row);
                }
            }
            reader.readBatch();
            return true;
        }
    }

    /** A refusal lets the gateway try the other replicas, and this one again. */
    private void omitDocumentsOrRefuse(String reason) {
        if (!request.getAcceptsIncomplete()) {
            throw new RpcException(RpcStatus.UNAVAILABLE, reason);
        }
        omitDocuments();
    }

    /** Scans and builds go by key, so an omitted document can have any version. */
    private void omitDocuments() {
        incomplete = true;
        freshness = Freshness.getDefaultInstance();
    }

    /**
     * Scans a short queue, and of a longer one the deferred entries and those that {@code min_version} needs. The others are
     * reported as lag: if every search scanned them, a late indexer would make the searches take its CPU.
     */
    private void scanQueue(IndexedWorkspace workspace) {
        long queuedCost = workspace.queuedCost.get();
        long indexedVersion = workspace.progress.indexedVersion();
        boolean isShort = queuedCost <= context.scanThreshold / SHORT_QUEUE_DIVISOR;
        if (!isShort) {
            index.indexer.requestIndexing(workspace);
            if (request.getCandidateCount() == 0) {
                queueSkipped = true;
                return;
            }
        }
        boolean scannable = canScanQueue(workspace, context);
        postingsOutdated = !scannable;
        long minVersion = isShort ? freshness.getVersion() : request.getTarget().getMinVersion();
        long minLogTimeMillis = workspace.getDeferredLogTimeMillis();
        try (Database.Snapshot snapshot = createSnapshot()) {
            KeywordTable.visitQueue(snapshot, workspace.key, indexedVersion, entry -> {
                Freshness before = entry.previousFreshness();
                if (scannable && (before.getVersion() < minVersion || before.getLogTimeMillis() < minLogTimeMillis)) {
                    queuedKeys.add(entry.documentKey());
                    return true;
                }
                freshness = before.getVersion() < freshness.getVersion() ? before : freshness;
                return false;
            });
            DocumentReader reader = new DocumentReader(snapshot, this::scanDocument);
            reader.addDocuments(queuedKeys, _ -> {});
            reader.readBatch();
        }
    }

    private void scanDocument(KeywordDocument document) {
        requireNotExpired();
        if (!scan.addChunks(document, this::isExpired)) {
            throw createTimeoutFailure();
        }
        context.scannedChunks.increment(document.text().getChunks().getChunkCount());
    }

    /** One page can take longer than the whole timeout. */
    private void scanUntilStop(KeywordDocument document) {
        if (scan.addChunks(document, this::isNearDeadline)) {
            context.scannedChunks.increment(document.text().getChunks().getChunkCount());
        } else {
            omitDocuments();
        }
    }

    private SearchKeywordsResponse createResponse(@Nullable PostingsSearch postings) {
        SearchKeywordsResponse.Builder response =
                SearchKeywordsResponse.newBuilder().setFreshness(freshness);
        if (!request.hasStatistics()) {
            response.setStatistics(
                    postings == null
                            ? scan.getStatistics()
                            : Bm25.addStatistics(scan.getStatistics(), postings.computeStatisticsWithout(queuedKeys)));
        }
        for (int termIndex = 0; queueSkipped && termIndex < request.getTermsCount(); termIndex++) {
            // The highest possible score must include a term that occurs in the queue only.
            response.getStatisticsBuilder()
                    .setMatchCounts(
                            termIndex, Math.max(1, response.getStatistics().getMatchCounts(termIndex)));
        }
        KeywordStatistics statistics = request.hasStatistics() ? request.getStatistics() : response.getStatistics();
        int count = request.getCandidateCount();
        Set<ByteString> excludedKeys = new HashSet<>(request.getExcludedDocumentKeysList());
        List<Candidate> candidates = new ArrayList<>(scan.findCandidates(statistics, excludedKeys, count));
        if (postings != null) {
            excludedKeys.addAll(queuedKeys);
            RowCheck check = new RowCheck(
                    index.replica.getDatabase(),
                    request.getFilter(),
                    excludedKeys,
                    postingsOutdated,
                    this::isNearDeadline);
            candidates.addAll(postings.findCandidates(
                    statistics, AccessTerms.listClauses(request.getFilter()), request.getWorkspaceKey(), check, count));
            incomplete |= check.hasStoppedSearch();
            candidates.sort((left, right) -> Float.compare(right.getScore(), left.getScore()));
        }
        return response.addAllCandidates(candidates.subList(0, Math.min(count, candidates.size())))
                .setExhausted(candidates.size() < count)
                .setIncomplete(incomplete)
                .build();
    }

    private Database.Snapshot createSnapshot() {
        return index.replica
                .getDatabase()
                .createPrefixSnapshot(request.getWorkspaceKey().toByteArray());
    }

    private boolean isNearDeadline() {
        return context.getNowMillis() > stopMillis;
    }

    private boolean isExpired() {
        return context.getNowMillis() > deadlineMillis;
    }

    private void requireNotExpired() {
        if (isExpired()) {
            throw createTimeoutFailure();
        }
    }

    private RpcException createTimeoutFailure() {
        return new RpcException(RpcStatus.TIMEOUT, "the scan exceeded timeout_millis=" + request.getTimeoutMillis());
    }
}
