package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.Bm25;
import com.worthwise.keyword.analysis.QueryTerms;
import com.worthwise.protocol.message.ReadTarget;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchKeywordsRequest;
import com.worthwise.protocol.message.SearchKeywordsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Searches text shards by keyword. With several shards it first sums their statistics, so that their scores are comparable. */
final class KeywordScanner implements ShardScanner {
    private final ShardPlan plan;
    private final SearchQuery query;
    private final QueryTerms terms;
    /** The shards that returned no statistics. They are not searched, because their scores would not be comparable. */
    private final Map<Long, ShardAnswer<SearchKeywordsResponse>> missingAnswersByShardId = new HashMap<>();

    private SearchKeywordsRequest template;
    /**
     * Until this time, which is halfway through the first read, only a replica that can search the whole workspace may answer. Later
     * one that is building its postings answers from those that it has.
     */
    private volatile long buildWaitEndMillis = Long.MAX_VALUE;

    private volatile boolean incomplete;

    /** {@code template} holds the workspace, the terms and the filter. */
    KeywordScanner(ShardPlan plan, SearchQuery query, SearchKeywordsRequest template) {
        this.plan = plan;
        this.query = query;
        this.template = template;
        terms = new QueryTerms(template.getTermsList());
    }

    @Override
    public Role getStore() {
        return Role.TEXT;
    }

    @Override
    public boolean prefersShortScans() {
        return !query.isExact();
    }

    @Override
    public CompletableFuture<List<ShardAnswer<Scan>>> scanShards(
            List<ShardDescriptor> shards, Set<ByteString> excludedKeys, int candidateCount, long deadlineMillis) {
        for (ShardDescriptor shard : shards) {
            plan.context().selector().recordSearch(shard, plan.workspaceKey());
        }
        if (!excludedKeys.isEmpty() || template.getExcludedDocumentKeysCount() > 0) {
            template = template.toBuilder()
                    .clearExcludedDocumentKeys()
                    .addAllExcludedDocumentKeys(excludedKeys)
                    .build();
        }
        CompletableFuture<List<ShardAnswer<SearchKeywordsResponse>>> reads;
        if (shards.size() > 1 && !template.hasStatistics()) {
            missingAnswersByShardId.clear();
            long halfwayMillis = (plan.context().getNowMillis() + deadlineMillis) / 2;
            reads = readShards(shards, 0, halfwayMillis)
                    .thenAccept(this::sumStatistics)
                    .thenCompose(_ -> readShards(shards, candidateCount, deadlineMillis))
                    .thenCompose(answers -> retryMissingShards(shards, answers, candidateCount, deadlineMillis));
        } else {
            reads = readShards(shards, candidateCount, deadlineMillis);
        }
        return reads.thenApply(answers -> {
            List<ShardAnswer<Scan>> scans = new ArrayList<>(answers.size());
            for (ShardAnswer<SearchKeywordsResponse> answer : answers) {
                scans.add(answer.mapResponse(this::recordScan));
            }
            return scans;
        });
    }

    @Override
    public boolean isIncomplete() {
        return incomplete;
    }

    /** The shard can have matched another term with the same hash, or a title that has since been replaced. */
    @Override
    public boolean acceptsHit(Hit hit) {
        // The phrases confirm the required terms.
        return template.getRequiredTermsSuffice()
                || terms.matchesText(hit.text())
                || terms.matchesTitle(
                        hit.candidate().getDocumentKey(), hit.parseHeader().getTitle());
    }

    /**
     * Reads the missing statistics again, and with them searches all {@code shards} again. Completes with {@code firstAnswers} unless
     * more shards answer that search.
     */
    private CompletableFuture<List<ShardAnswer<SearchKeywordsResponse>>> retryMissingShards(
            List<ShardDescriptor> shards,
            List<ShardAnswer<SearchKeywordsResponse>> firstAnswers,
            int candidateCount,
            long scanDeadlineMillis) {
        List<ShardDescriptor> silentShards = firstAnswers.stream()
                .filter(ShardRanking::isSilent)
                .map(ShardAnswer::shard)
                .filter(shard -> missingAnswersByShardId.containsKey(shard.getShardId()))
                .toList();
        long nowMillis = plan.context().getNowMillis();
        if (silentShards.isEmpty() || countResponses(firstAnswers) == 0 || nowMillis >= scanDeadlineMillis) {
            return CompletableFuture.completedFuture(firstAnswers);
        }
        // With min_version, scanDeadlineMillis leaves no time for the join.
        long deadlineMillis = query.getMinVersion() == 0 ? scanDeadlineMillis : (nowMillis + scanDeadlineMillis) / 2;
        SearchKeywordsRequest firstTemplate = template;
        silentShards.forEach(shard -> missingAnswersByShardId.remove(shard.getShardId()));
        return readShards(silentShards, 0, deadlineMillis)
                .thenCompose(statistics -> {
                    sumStatistics(statistics);
                    return countResponses(statistics) == 0 || plan.context().getNowMillis() >= deadlineMillis
                            ? CompletableFuture.completedFuture(firstAnswers)
                            : readShards(shards, candidateCount, deadlineMillis);
                })
                .thenApply(answers -> {
                    if (countResponses(answers) > countResponses(firstAnswers)) {
                        return answers;
                    }
                    template = firstTemplate;
                    return firstAnswers;
                });
    }

    private static long countResponses(List<ShardAnswer<SearchKeywordsResponse>> answers) {
        return answers.stream().filter(answer -> answer.response() != null).count();
    }

    /** Reads only the statistics if {@code candidateCount} is 0. */
    private CompletableFuture<List<ShardAnswer<SearchKeywordsResponse>>> readShards(
            List<ShardDescriptor> shards, int candidateCount, long deadlineMillis) {
        buildWaitEndMillis = Math.min(buildWaitEndMillis, (plan.context().getNowMillis() + deadlineMillis) / 2);
        SearchKeywordsRequest request =
                candidateCount == 0 ? template.toBuilder().clearStatistics().build() : template;
        List<CompletableFuture<ShardAnswer<SearchKeywordsResponse>>> reads = new ArrayList<>();
        for (ShardDescriptor shard : shards) {
            ShardAnswer<SearchKeywordsResponse> missing = missingAnswersByShardId.get(shard.getShardId());
            reads.add(
                    missing != null
                            ? CompletableFuture.completedFuture(missing)
                            : plan.readShard(
                                    shard,
                                    ShardRequest.forKeywords(
                                            target -> createAttempt(request, candidateCount, target, deadlineMillis)),
                                    query.getMinVersion(),
                                    deadlineMillis));
        }
        return Futures.collectResults(reads);
    }

    private SearchKeywordsRequest createAttempt(
            SearchKeywordsRequest request, int candidateCount, ReadTarget target, long deadlineMillis) {
        long nowMillis = plan.context().getNowMillis();
        return request.toBuilder()
                .setTarget(target)
                .setCandidateCount(candidateCount)
                .setTimeoutMillis((int) Math.max(1, deadlineMillis - nowMillis))
                .setAcceptsIncomplete(nowMillis >= buildWaitEndMillis)
                .build();
    }

    private Scan recordScan(SearchKeywordsResponse response) {
        if (response.getIncomplete()) {
            incomplete = true;
        }
        return new Scan(response.getCandidatesList(), response.getExhausted());
    }

    private void sumStatistics(List<ShardAnswer<SearchKeywordsResponse>> answers) {
        for (ShardAnswer<SearchKeywordsResponse> answer : answers) {
            SearchKeywordsResponse response = answer.response();
            if (response == null) {
                missingAnswersByShardId.put(answer.shard().getShardId(), answer);
            } else {
                template = template.toBuilder()
                        .setStatistics(
                                template.hasStatistics()
                                        ? Bm25.addStatistics(template.getStatistics(), response.getStatistics())
                                        : response.getStatistics())
                        .build();
            }
        }
    }
}
