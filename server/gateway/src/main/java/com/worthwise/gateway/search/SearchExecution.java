package com.worthwise.gateway.search;

import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.keyword.analysis.Phrases;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Freshness;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One search on one plan: start the ranking, join the best candidates, and refill until there are {@code top_k}
 * hits, no candidates, or no time. Each step runs after the previous one has completed, so no lock is needed.
 */
final class SearchExecution {
    private static final int MAX_JOIN_CANDIDATE_COUNT = 1024;

    /** How many of the best chunks are expected to share a document. */
    private static final int CHUNKS_PER_DOCUMENT = 3;

    /** A replica that is this far behind is compared with its peers in the background. */
    private static final long SUSPICIOUS_LAG_MILLIS = 500;

    /** The most executions of a search whose documents keep changing before their contexts are read. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    private final ShardPlan plan;
    private final SearchContext context;
    private final SearchQuery query;
    private final Function<ShardPlan, Ranking> createRanking;
    private final Ranking ranking;
    private final int attempt;
    private final long deadlineMillis;
    private final CandidateJoin join;
    private final HitList hitList;
    private final @Nullable ContextReader contextReader;
    private int joinCount;
    /** The rounds in which the join dropped a candidate. */
    private int droppingJoinCount;

    SearchExecution(
            ShardPlan plan, SearchQuery query, Function<ShardPlan, Ranking> createRanking, long deadlineMillis) {
        this(plan, query, createRanking, deadlineMillis, 1);
    }

    private SearchExecution(
            ShardPlan plan,
            SearchQuery query,
            Function<ShardPlan, Ranking> createRanking,
            long deadlineMillis,
            int attempt) {
        this.plan = plan;
        this.query = query;
        this.createRanking = createRanking;
        this.attempt = attempt;
        ranking = createRanking.apply(plan);
        this.deadlineMillis = deadlineMillis;
        context = plan.context();
        join = new CandidateJoin(plan, query.getFilter(), query.getMemory(), query.getTimer(), deadlineMillis);
        contextReader = query.countContextChunks() == 0
                ? null
                : new ContextReader(plan, query, hit -> hasPhrases(hit) && ranking.acceptsHit(hit), deadlineMillis);
        hitList = new HitList(query.getMaxHitsPerDocument());
    }

    CompletableFuture<SearchResult> start() {
        query.getMemory().startExecution();
        query.getTimer().startPhase(PhaseTimer.Phase.SCAN);
        int count =
                query.getTopK() * CHUNKS_PER_DOCUMENT / Math.min(CHUNKS_PER_DOCUMENT, query.getMaxHitsPerDocument());
        return ranking.start(count).thenCompose(_ -> continueSearch());
    }

    private CompletableFuture<SearchResult> continueSearch() {
        int missingCount = query.getTopK() - hitList.getHitCount();
        if (join.hasCheckedVersions()) {
            if (joinCount == 1 && getRemainingMillis() > query.getTimeoutMillis() / 4 && hasOutdatedShard()) {
                return CompletableFuture.failedFuture(ShardPlan.createMovedFailure());
            }
            if (missingCount <= 0 || ranking.isExhausted() || getRemainingMillis() <= 0 || isWorkspaceAbsent()) {
                return contextReader == null
                        ? CompletableFuture.completedFuture(createResult())
                        : addContexts(contextReader);
            }
        }
        // Drops are rare, so the first round reads no spare text. Later rounds double, to cross a long run of them.
        // Without drops they only replace the chunks of full documents, which takeCandidates skips without a read.
        int doublingCount = Math.min(joinCount, droppingJoinCount + 2);
        List<Candidate> candidates =
                takeCandidates(Math.min(MAX_JOIN_CANDIDATE_COUNT, missingCount << Math.min(doublingCount, 10)));
        if (candidates.isEmpty() && join.hasCheckedVersions()) {
            query.getTimer().startPhase(PhaseTimer.Phase.SCAN);
            ranking.skipDocuments(hitList.listFullDocuments());
            return ranking.isExhausted() ? continueSearch() : ranking.refill().thenCompose(_ -> continueSearch());
        }
        joinCount++;
        query.getMemory().reserveChunks(candidates.size());
        int maxHitCount = hitList.getHitCount() + candidates.size();
        return join.joinCandidates(candidates)
                .thenCompose(hits -> addHits(hits, candidates.size()))
                .thenCompose(_ -> {
                    query.getMemory().releaseChunks(maxHitCount - hitList.getHitCount());
                    return continueSearch();
                });
    }

    private CompletableFuture<SearchResult> addContexts(ContextReader reader) {
        return reader.addContexts(hitList).thenCompose(needsRefill -> {
            if (!needsRefill) {
                return CompletableFuture.completedFuture(createResult());
            }
            return hasLostMatches()
                            && attempt < MAX_ATTEMPT_COUNT
                            && getRemainingMillis() > query.getTimeoutMillis() / 4
                    ? new SearchExecution(plan, query, createRanking, deadlineMillis, attempt + 1).start()
                    : continueSearch();
        });
    }

    /** Returns true if the read of the contexts may have cost chunks that still match, and that no refill of this ranking returns. */
    private boolean hasLostMatches() {
        return contextReader != null && (contextReader.hasUnreadDocument() || hitList.hasReopenedDocument());
    }

    /** Skips the candidates of documents that have all their hits, or that only share a hash with one of {@code document_ids}. */
    private List<Candidate> takeCandidates(int maxCount) {
        List<Candidate> candidates = new ArrayList<>();
        while (candidates.size() < maxCount) {
            List<Candidate> next = ranking.takeCandidates(maxCount - candidates.size());
            if (next.isEmpty()) {
                break;
            }
            for (Candidate candidate : next) {
                if (!hitList.isDocumentFull(candidate.getDocumentKey())
                        && query.includesDocument(candidate.getDocumentKey())) {
                    candidates.add(candidate);
                }
            }
        }
        return candidates;
    }

    /** A keyword ranking can analyze the text of each hit, which for many hits would delay a network thread. */
    private CompletableFuture<?> addHits(List<Hit> hits, int candidateCount) {
        Runnable task = () -> {
            int acceptedCount = 0;
            for (Hit hit : hits) {
                if (!hasPhrases(hit)) {
                    continue;
                }
                if (ranking.acceptsHit(hit)) {
                    acceptedCount++;
                    hitList.addHit(hit);
                } else {
                    context.metrics().countEvent(GatewayMetrics.Event.STALE_CANDIDATE);
                }
            }
            if (acceptedCount < candidateCount) {
                droppingJoinCount++;
            }
        };
        boolean inline = query.getMode() == SearchMode.VECTOR || hits.size() <= SearchApi.MAX_INLINE_HIT_COUNT;
        return CompletableFuture.runAsync(
                task, inline ? Runnable::run : context.environment().getWorkerExecutor());
    }

    private boolean hasPhrases(Hit hit) {
        Phrases phrases = query.getPhrases();
        return phrases == null
                || phrases.matchesChunk(
                        hit.candidate().getDocumentKey(), hit.parseHeader().getTitle(), hit.text());
    }

    private boolean hasOutdatedShard() {
        for (ShardRanking source : ranking.listSources()) {
            if (source.hasOutdatedShard()) {
                return true;
            }
        }
        return false;
    }

    private boolean isWorkspaceAbsent() {
        return join.getWorkspace().getDeleted() || join.getWorkspace().getLatestVersion() == 0;
    }

    private SearchResult createResult() {
        long committedVersion = join.getWorkspace().getLatestVersion();
        if (isWorkspaceAbsent()) {
            return new SearchResult(
                    List.of(), new FreshnessReport(committedVersion, committedVersion, 0, 0, false), false);
        }
        List<Hit> hits = hitList.listBestHits(query.getTopK());
        for (Hit hit : hits) {
            committedVersion = Math.max(committedVersion, hit.row().getVersion());
        }
        long logTimeMillis = join.estimateLogTimeMillis();
        List<Freshness> limits = new ArrayList<>(join.getFreshnessLimits());
        if (contextReader != null) {
            limits.addAll(contextReader.getFreshnessLimits());
        }
        // A candidate that a silent or lagging store could not resolve may be a better hit than its replacement.
        boolean partial = !limits.isEmpty()
                || hasLostMatches()
                || query.areTermsTruncated()
                || (hits.size() < query.getTopK() && !ranking.isExhausted());
        for (ShardRanking source : ranking.listSources()) {
            partial |= source.isIncomplete();
            Set<Long> countedShardIds = new HashSet<>();
            for (ShardAnswer<?> scan : source.getScans()) {
                // Every scan of a shard reports the same rejected chunks.
                limits.add(
                        countedShardIds.add(scan.shard().getShardId())
                                ? scan.freshness()
                                : scan.freshness().toBuilder()
                                        .clearRejectedChunkCount()
                                        .build());
                if (scan.freshness().getVersion() < committedVersion
                        && logTimeMillis - scan.freshness().getLogTimeMillis() > SUSPICIOUS_LAG_MILLIS) {
                    plan.probeReplicas(scan.shard(), scan.freshness().getVersion() + 1);
                }
            }
        }
        return new SearchResult(
                hits,
                FreshnessReport.combineLimits(committedVersion, logTimeMillis, join.getLatestCheck(), limits),
                partial);
    }

    private long getRemainingMillis() {
        return deadlineMillis - context.getNowMillis();
    }
}
