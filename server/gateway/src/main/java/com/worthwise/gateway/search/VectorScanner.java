package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.DeferredChunks;
import com.worthwise.protocol.message.KeywordChunks;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Scans vector shards. {@code template} holds the fields that every scan of the search shares. A hybrid search has {@code estimates}. */
record VectorScanner(
        ShardPlan plan,
        SearchQuery query,
        SearchVectorsRequest template,
        @Nullable VectorEstimates estimates) implements ShardScanner {
    private static final int KEYWORD_CHUNKS_CLUSTER_VERSION = 5;

    /** Every shard of {@code plan} then has the model that has embedded the query. */
    VectorScanner {
        Objects.requireNonNull(query.getModel()).requireSameEmbedder(plan);
    }

    @Override
    public Role getStore() {
        return Role.VECTOR;
    }

    @Override
    public boolean prefersShortScans() {
        return !template.getExact();
    }

    @Override
    public CompletableFuture<List<ShardAnswer<Scan>>> scanShards(
            List<ShardDescriptor> shards, Set<ByteString> excludedKeys, int candidateCount, long deadlineMillis) {
        return scanShards(shards, excludedKeys, candidateCount, 0, deadlineMillis);
    }

    /**
     * A shard alone cannot tell which of its chunks can reach the result, and would read as many full codes as the whole
     * workspace needs. So each scores its best few, and then only the deferred chunks that can outscore those of all.
     */
    @Override
    public CompletableFuture<List<ShardAnswer<Scan>>> scanWorkspace(
            List<ShardDescriptor> shards, int resultCount, int candidateCount, long deadlineMillis) {
        int fusedCount = estimates == null ? 0 : estimates.getRequiredCount();
        int estimateCount = estimates == null
                ? 0
                : Math.min(fusedCount, CandidateCounts.computeFirstCount(fusedCount, shards.size()));
        if (shards.size() == 1 || template.getExact()) {
            return scanShards(shards, Set.of(), candidateCount, estimateCount, deadlineMillis);
        }
        query.getMemory().reserveDeferredChunks(shards.size());
        // A shard that does not answer must leave time for the deferred chunks of the others.
        long firstDeadlineMillis =
                query.getMinVersion() > 0 ? deadlineMillis : deadlineMillis - getRemainingMillis(deadlineMillis) / 5;
        return Futures.collectResults(shards.stream()
                        .map(shard -> searchShard(
                                shard,
                                Set.of(),
                                candidateCount,
                                estimateCount,
                                KeyRanges.computeShare(shard.getRange(), plan.workspaceKey()),
                                firstDeadlineMillis))
                        .toList())
                .thenCompose(answers -> {
                    float minScore = findMinScore(answers, resultCount);
                    return Futures.collectResults(answers.stream()
                            .map(answer -> scoreDeferredChunks(answer, minScore, candidateCount, deadlineMillis))
                            .toList());
                });
    }

    private CompletableFuture<List<ShardAnswer<Scan>>> scanShards(
            List<ShardDescriptor> shards,
            Set<ByteString> excludedKeys,
            int candidateCount,
            int estimateCount,
            long deadlineMillis) {
        List<CompletableFuture<ShardAnswer<Scan>>> scans = new ArrayList<>(shards.size());
        for (ShardDescriptor shard : shards) {
            scans.add(searchShard(shard, excludedKeys, candidateCount, estimateCount, 0, deadlineMillis)
                    .thenApply(VectorScanner::convertAnswer));
        }
        return Futures.collectResults(scans);
    }

    private CompletableFuture<ShardAnswer<SearchVectorsResponse>> searchShard(
            ShardDescriptor shard,
            Set<ByteString> excludedKeys,
            int candidateCount,
            int estimateCount,
            double workspaceShare,
            long deadlineMillis) {
        plan.notifyStandbys(shard);
        SearchVectorsRequest.Builder request = template.toBuilder()
                .setCandidateCount(candidateCount)
                .setEstimateCount(estimateCount)
                .setReducedScan(estimateCount > 0 && estimates != null && estimates.isScanReduced())
                .addAllExcludedDocumentKeys(excludedKeys)
                .setWorkspaceShare((float) workspaceShare);
        KeywordChunks keywordChunks = estimates == null ? null : estimates.getKeywordChunks();
        if (request.getReducedScan() && keywordChunks != null && canNameKeywordChunks()) {
            request.setKeywordChunks(
                    workspaceShare == 0
                            ? keywordChunks
                            : keywordChunks.toBuilder().clearHitCount().build());
        }
        return readShard(shard, request, deadlineMillis);
    }

    private boolean canNameKeywordChunks() {
        return plan.context().environment().getDisk().getClusterVersion().isActive(KEYWORD_CHUNKS_CLUSTER_VERSION);
    }

    private CompletableFuture<ShardAnswer<Scan>> scoreDeferredChunks(
            ShardAnswer<SearchVectorsResponse> first, float minScore, int candidateCount, long deadlineMillis) {
        SearchVectorsResponse response =
                Objects.requireNonNullElse(first.response(), SearchVectorsResponse.getDefaultInstance());
        DeferredChunks deferred = response.getDeferredChunks();
        DeferredChunks.Builder promising = DeferredChunks.newBuilder();
        for (int index = 0;
                index < deferred.getUpperBoundsCount() && deferred.getUpperBounds(index) >= minScore;
                index++) {
            promising.addDocumentHashes(deferred.getDocumentHashes(index)).addChunkTags(deferred.getChunkTags(index));
        }
        if (promising.getChunkTagsCount() == 0) {
            return CompletableFuture.completedFuture(convertAnswer(first));
        }
        SearchVectorsRequest.Builder request =
                template.toBuilder().setCandidateCount(candidateCount).setDeferredChunks(promising);
        return readShard(first.shard(), request, deadlineMillis)
                .thenApply(second -> new ShardAnswer<>(
                        first.shard(),
                        second.mapResponse(scored -> mergeResponses(response, scored, candidateCount))
                                .response(),
                        // Another replica may have answered.
                        first.freshness().getVersion() <= second.freshness().getVersion()
                                ? first.freshness()
                                : second.freshness(),
                        second.failure()));
    }

    private CompletableFuture<ShardAnswer<SearchVectorsResponse>> readShard(
            ShardDescriptor shard, SearchVectorsRequest.Builder request, long deadlineMillis) {
        request.setTimeoutMillis((int) Math.max(1, getRemainingMillis(deadlineMillis)));
        CompletableFuture<ShardAnswer<SearchVectorsResponse>> read =
                plan.readShard(shard, ShardRequest.forVectors(request.build()), query.getMinVersion(), deadlineMillis);
        if (estimates == null || (request.getEstimateCount() == 0 && !request.hasDeferredChunks())) {
            return read;
        }
        return read.thenApply(answer -> {
            if (answer.response() != null) {
                estimates.addResponse(answer.response());
                if (answer.response().getLargeIndex() && canNameKeywordChunks()) {
                    plan.context()
                            .history()
                            .recordLargeIndex(
                                    plan.workspaceKey(), plan.context().getNowMillis());
                }
            }
            return answer;
        });
    }

    private long getRemainingMillis(long deadlineMillis) {
        return deadlineMillis - plan.context().getNowMillis();
    }

    /** Returns the lowest of the best {@code count} scores, or negative infinity if there are fewer. */
    private static float findMinScore(List<ShardAnswer<SearchVectorsResponse>> answers, int count) {
        double[] scores = answers.stream()
                .map(ShardAnswer::response)
                .filter(Objects::nonNull)
                .flatMap(response -> response.getCandidatesList().stream())
                .mapToDouble(Candidate::getScore)
                .sorted()
                .toArray();
        return scores.length < count ? Float.NEGATIVE_INFINITY : (float) scores[scores.length - count];
    }

    private static Scan mergeResponses(SearchVectorsResponse first, SearchVectorsResponse second, int candidateCount) {
        return new Scan(
                Stream.concat(first.getCandidatesList().stream(), second.getCandidatesList().stream())
                        .sorted(CandidatePool.BY_DESCENDING_SCORE)
                        .limit(candidateCount)
                        .toList(),
                false);
    }

    private static ShardAnswer<Scan> convertAnswer(ShardAnswer<SearchVectorsResponse> answer) {
        return answer.mapResponse(response -> new Scan(response.getCandidatesList(), response.getExhausted()));
    }
}
