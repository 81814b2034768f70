package com.worthwise.gateway.search;

import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One search on one plan: scan the vector shards, join the best candidates, and refill until there are {@code top_k}
 * hits, no candidates, or no time. Each step runs after the previous one has completed, so no lock is needed.
 */
final class SearchExecution {
    private static final int MAX_SCAN_CANDIDATE_COUNT = 65_536;
    private static final int MAX_JOIN_CANDIDATE_COUNT = 1024;
    private static final int REFILL_FACTOR = 4;

    /** A vector replica that is this far behind is compared with its peers in the background. */
    private static final long SUSPICIOUS_LAG_MILLIS = 500;

    private final ShardPlan plan;
    private final SearchContext context;
    private final SearchQuery query;
    private final SearchVectorsRequest template;
    private final long deadlineMillis;
    private final List<ShardDescriptor> vectorShards;
    private final CandidatePool pool = new CandidatePool();
    private final CandidateJoin join;

    /** Every scan counts, because metadata that is pinned after the first one can hide what a later one finds. */
    private final List<ShardAnswer<SearchVectorsResponse>> scans = new ArrayList<>();

    private boolean hasMissingVectorShard;
    private boolean hasUnreadCandidates;
    private int joinCount;

    /** {@code template} holds the fields that every scan of this search shares. */
    SearchExecution(ShardPlan plan, SearchQuery query, SearchVectorsRequest template, long deadlineMillis) {
        this.plan = plan;
        this.query = query;
        this.template = template;
        this.deadlineMillis = deadlineMillis;
        context = plan.context();
        vectorShards = plan.listShards(Role.VECTOR);
        join = new CandidateJoin(plan, template.getFilter(), query.getMemory(), deadlineMillis);
    }

    CompletableFuture<SearchResult> start() {
        query.getMemory().startExecution();
        int candidateCount = template.getExact()
                ? CandidateCounts.computeFullCount(query.getTopK())
                : CandidateCounts.computeFirstCount(query.getTopK(), vectorShards.size());
        // With several shards, a quarter of the time is kept for joining what the responsive ones returned.
        long scanDeadlineMillis = vectorShards.size() == 1 || query.getMinVersion() > 0
                ? deadlineMillis
                : deadlineMillis - getRemainingMillis() / 4;
        List<CompletableFuture<ShardAnswer<SearchVectorsResponse>>> reads = new ArrayList<>();
        for (ShardDescriptor shard : vectorShards) {
            reads.add(scanShard(shard, candidateCount, scanDeadlineMillis));
        }
        return Futures.collectResults(reads).thenCompose(answers -> {
            requireAnyResponse(answers);
            answers.forEach(answer -> addScan(answer, candidateCount));
            return completeShortScans(scanDeadlineMillis);
        });
    }

    /** Asks again, in parallel, each shard that has more of the best {@code top_k} than its first scan returned. */
    private CompletableFuture<SearchResult> completeShortScans(long scanDeadlineMillis) {
        int fullCount = CandidateCounts.computeFullCount(query.getTopK());
        List<CompletableFuture<ShardAnswer<SearchVectorsResponse>>> reads = new ArrayList<>();
        for (CandidatePool.OpenShard open : pool.listLimitingShards(query.getTopK())) {
            if (open.requestedCount() < fullCount) {
                context.metrics().countEvent(GatewayMetrics.Event.REFILL);
                reads.add(scanShard(open.shard(), fullCount, scanDeadlineMillis));
            }
        }
        if (reads.isEmpty()) {
            return continueSearch();
        }
        return Futures.collectResults(reads).thenCompose(answers -> {
            answers.forEach(answer -> addScan(answer, fullCount));
            return continueSearch();
        });
    }

    private CompletableFuture<ShardAnswer<SearchVectorsResponse>> scanShard(
            ShardDescriptor shard, int candidateCount, long scanDeadlineMillis) {
        SearchVectorsRequest request = template.toBuilder()
                .setCandidateCount(candidateCount)
                .setTimeoutMillis((int) Math.max(1, getRemainingMillis()))
                .build();
        query.getMemory().reserveCandidates(candidateCount, plan.workspaceKey());
        plan.notifyStandbys(shard);
        return plan.readShard(shard, ShardRequest.forVectors(request), query.getMinVersion(), scanDeadlineMillis);
    }

    private static void requireAnyResponse(List<ShardAnswer<SearchVectorsResponse>> answers) {
        for (ShardAnswer<SearchVectorsResponse> answer : answers) {
            if (answer.response() != null) {
                return;
            }
        }
        RpcException failure = answers.isEmpty() ? null : answers.getFirst().failure();
        throw new ApiException(
                failure != null && failure.getStatus() == RpcStatus.OVERLOADED
                        ? ErrorCode.OVERLOADED
                        : ErrorCode.UNAVAILABLE,
                "no vector shard of the workspace answered in time"
                        + (failure == null ? "" : ": " + failure.getMessage()));
    }

    private void addScan(ShardAnswer<SearchVectorsResponse> answer, int candidateCount) {
        scans.add(answer);
        SearchVectorsResponse response = answer.response();
        if (response == null) {
            hasMissingVectorShard = true;
            pool.closeShard(answer.shard());
        } else {
            pool.addResponse(answer.shard(), candidateCount, response);
        }
    }

    private CompletableFuture<SearchResult> continueSearch() {
        int missingCount = query.getTopK() - join.getHits().size();
        if (join.hasCheckedVersions()) {
            if (joinCount == 1 && getRemainingMillis() > query.getTimeoutMillis() / 4 && hasOutdatedShard()) {
                return CompletableFuture.failedFuture(ShardPlan.createMovedFailure());
            }
            if (missingCount <= 0 || pool.isExhausted() || getRemainingMillis() <= 0 || isWorkspaceAbsent()) {
                return CompletableFuture.completedFuture(createResult());
            }
        }
        // Drops are rare, so the first round reads no spare text. Later rounds double, to cross a long run of them.
        List<Candidate> candidates =
                pool.takeCandidates(Math.min(MAX_JOIN_CANDIDATE_COUNT, missingCount << Math.min(joinCount, 10)));
        CandidatePool.OpenShard open = pool.findBestOpenShard();
        if (candidates.isEmpty() && join.hasCheckedVersions() && open != null) {
            return refillFromShard(open);
        }
        joinCount++;
        query.getMemory().reserveChunks(candidates.size());
        return join.joinCandidates(candidates).thenCompose(_ -> continueSearch());
    }

    private CompletableFuture<SearchResult> refillFromShard(CandidatePool.OpenShard open) {
        if (open.requestedCount() >= MAX_SCAN_CANDIDATE_COUNT) {
            hasUnreadCandidates = true;
            pool.closeShard(open.shard());
            return continueSearch();
        }
        context.metrics().countEvent(GatewayMetrics.Event.REFILL);
        int candidateCount = Math.min(MAX_SCAN_CANDIDATE_COUNT, REFILL_FACTOR * open.requestedCount());
        return scanShard(open.shard(), candidateCount, deadlineMillis - getRemainingMillis() / 4)
                .thenCompose(answer -> {
                    addScan(answer, candidateCount);
                    return continueSearch();
                });
    }

    private boolean hasOutdatedShard() {
        for (ShardDescriptor shard : vectorShards) {
            if (plan.isOutdated(shard)) {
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
            return new SearchResult(List.of(), new FreshnessReport(committedVersion, committedVersion, 0, 0), false);
        }
        List<Hit> hits = new ArrayList<>(join.getHits());
        hits.sort((left, right) -> Float.compare(right.score(), left.score()));
        hits = hits.subList(0, Math.min(hits.size(), query.getTopK()));
        for (Hit hit : hits) {
            committedVersion = Math.max(committedVersion, hit.row().getVersion());
        }
        long logTimeMillis = join.estimateLogTimeMillis();
        List<Freshness> limits = new ArrayList<>(join.getFreshnessLimits());
        for (ShardAnswer<SearchVectorsResponse> scan : scans) {
            limits.add(scan.freshness());
            if (scan.freshness().getVersion() < committedVersion
                    && logTimeMillis - scan.freshness().getLogTimeMillis() > SUSPICIOUS_LAG_MILLIS) {
                plan.probeReplicas(scan.shard(), scan.freshness().getVersion() + 1);
            }
        }
        boolean candidatesRemain =
                !pool.isExhausted() || !join.getFreshnessLimits().isEmpty();
        boolean partial = hasMissingVectorShard
                || hasUnreadCandidates
                || join.hasMissingShard()
                || (hits.size() < query.getTopK() && candidatesRemain);
        return new SearchResult(
                hits,
                FreshnessReport.combineLimits(
                        committedVersion, logTimeMillis, join.getMinChangeLogTimeMillis(), limits),
                partial);
    }

    private long getRemainingMillis() {
        return deadlineMillis - context.getNowMillis();
    }
}
