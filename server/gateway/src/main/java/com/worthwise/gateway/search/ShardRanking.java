package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.worthwise.gateway.http.ApiException;
import com.worthwise.gateway.http.ErrorCode;
import com.worthwise.gateway.metrics.GatewayMetrics;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.Candidate;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The candidates of all shards of one store, merged by score. */
final class ShardRanking implements Ranking {
    private static final int MAX_SCAN_CANDIDATE_COUNT = 65_536;
    private static final long MIN_SCAN_MILLIS = 100;
    private static final int REFILL_FACTOR = 4;
    private static final int MAX_EXCLUDING_CANDIDATE_COUNT = 256;

    private final ShardPlan plan;
    private final SearchContext context;
    private final SearchQuery query;
    private final ShardScanner scanner;
    private final long deadlineMillis;
    private final List<ShardDescriptor> shards;
    private final CandidatePool pool = new CandidatePool();
    private final List<ShardAnswer<?>> scans = new ArrayList<>();
    /** The number of documents that the last scan of each shard excluded. */
    private final Map<Long, Integer> excludedCountsByShardId = new HashMap<>();

    private Set<ByteString> skippedKeys = Set.of();
    private int firstCandidateCount;
    private boolean incomplete;

    ShardRanking(ShardPlan plan, SearchQuery query, ShardScanner scanner, long deadlineMillis) {
        this.plan = plan;
        this.query = query;
        this.scanner = scanner;
        this.deadlineMillis = deadlineMillis;
        context = plan.context();
        shards = plan.listShards(scanner.getStore());
    }

    @Override
    public CompletableFuture<?> start(int count) {
        return start(count, CandidateCounts.computeFullCount(count));
    }

    /** The same, with at most {@code maxCandidateCount} from each shard, which must exceed {@code count}. */
    CompletableFuture<?> start(int count, int maxCandidateCount) {
        int candidateCount = scanner.prefersShortScans()
                ? Math.min(maxCandidateCount, CandidateCounts.computeFirstCount(count, shards.size()))
                : maxCandidateCount;
        firstCandidateCount = candidateCount;
        // With several shards, a quarter of the time is kept for joining what the responsive ones returned.
        long scanDeadlineMillis = shards.size() == 1 || query.getMinVersion() > 0
                ? deadlineMillis
                : deadlineMillis - getRemainingMillis() / 4;
        query.getMemory().reserveCandidates(candidateCount * shards.size(), plan.workspaceKey());
        return scanner.scanWorkspace(shards, count, candidateCount, scanDeadlineMillis)
                .thenCompose(answers -> addFirstScans(answers, count, maxCandidateCount, scanDeadlineMillis));
    }

    @Override
    public List<Candidate> takeCandidates(int maxCount) {
        return pool.takeCandidates(maxCount);
    }

    @Override
    public CompletableFuture<?> refill() {
        CandidatePool.OpenShard open = Objects.requireNonNull(pool.findBestOpenShard());
        long shardId = open.shard().getShardId();
        boolean longestScan = open.requestedCount() >= MAX_SCAN_CANDIDATE_COUNT;
        boolean excludesMore = skippedKeys.size() > excludedCountsByShardId.getOrDefault(shardId, 0);
        if ((longestScan && !excludesMore) || getRemainingMillis() <= 0) {
            incomplete = true;
            pool.closeShard(open.shard());
            return CompletableFuture.completedFuture(null);
        }
        context.metrics().countEvent(GatewayMetrics.Event.REFILL);
        int candidateCount = Math.min(MAX_SCAN_CANDIDATE_COUNT, REFILL_FACTOR * open.requestedCount());
        if (excludesMore) {
            excludedCountsByShardId.put(shardId, skippedKeys.size());
            // The next documents can be as long as the excluded ones, and then most of a longer scan would be skipped
            // too.
            candidateCount = Math.max(firstCandidateCount, Math.min(candidateCount, MAX_EXCLUDING_CANDIDATE_COUNT));
        }
        return scanShards(
                List.of(open.shard()), skippedKeys, candidateCount, deadlineMillis - getRemainingMillis() / 4);
    }

    @Override
    public void skipDocuments(Set<ByteString> documentKeys) {
        if (documentKeys.size() > skippedKeys.size()) {
            query.getMemory().releaseCandidates(pool.removeDocuments(documentKeys));
        }
        skippedKeys = documentKeys;
    }

    @Override
    public boolean isExhausted() {
        return pool.isExhausted();
    }

    @Override
    public boolean acceptsHit(Hit hit) {
        return scanner.acceptsHit(hit);
    }

    @Override
    public List<ShardRanking> listSources() {
        return List.of(this);
    }

    /** Returns true if the workspace has several shards or a large index, and no scan waits for {@code min_version} until the deadline. */
    boolean isWorthDelaying() {
        return query.getMinVersion() == 0
                && (shards.size() > 1
                        || plan.context()
                                .history()
                                .hasLargeIndex(
                                        plan.workspaceKey(), plan.context().getNowMillis()));
    }

    Role getStore() {
        return scanner.getStore();
    }

    /** Every scan counts, because metadata that is pinned after the first one can hide what a later one finds. */
    List<ShardAnswer<?>> getScans() {
        return scans;
    }

    /** Returns true if a shard did not answer, or has candidates that will not be read. */
    boolean isIncomplete() {
        return incomplete || scanner.isIncomplete();
    }

    boolean hasOutdatedShard() {
        for (ShardDescriptor shard : shards) {
            if (plan.isOutdated(shard)) {
                return true;
            }
        }
        return false;
    }

    private CompletableFuture<?> addFirstScans(
            List<ShardAnswer<ShardScanner.Scan>> answers, int count, int maxCandidateCount, long scanDeadlineMillis) {
        if (shards.size() > 1
                && answers.stream().allMatch(ShardRanking::isSilent)
                && getRemainingMillis() >= MIN_SCAN_MILLIS) {
            // There is nothing to join in the time that was kept for it.
            return start(count, maxCandidateCount);
        }
        for (ShardAnswer<ShardScanner.Scan> answer : answers) {
            addScan(answer, firstCandidateCount);
        }
        requireAnyResponse(answers);
        return firstCandidateCount < maxCandidateCount
                ? completeShortScans(count, maxCandidateCount, scanDeadlineMillis)
                : CompletableFuture.completedFuture(null);
    }

    /** Asks again, in parallel, each shard that has more of the best {@code count} than its first scan returned. */
    private CompletableFuture<?> completeShortScans(int count, int fullCount, long scanDeadlineMillis) {
        List<ShardDescriptor> shortShards = new ArrayList<>();
        for (CandidatePool.OpenShard open : pool.listLimitingShards(count)) {
            context.metrics().countEvent(GatewayMetrics.Event.REFILL);
            shortShards.add(open.shard());
        }
        return shortShards.isEmpty()
                ? CompletableFuture.completedFuture(null)
                : scanShards(shortShards, Set.of(), fullCount, scanDeadlineMillis);
    }

    private CompletableFuture<List<ShardAnswer<ShardScanner.Scan>>> scanShards(
            List<ShardDescriptor> scannedShards,
            Set<ByteString> excludedKeys,
            int candidateCount,
            long scanDeadlineMillis) {
        query.getMemory().reserveCandidates(candidateCount * scannedShards.size(), plan.workspaceKey());
        return scanner.scanShards(scannedShards, excludedKeys, candidateCount, scanDeadlineMillis)
                .thenApply(answers -> {
                    answers.forEach(answer -> addScan(answer, candidateCount));
                    return answers;
                });
    }

    private void addScan(ShardAnswer<ShardScanner.Scan> answer, int candidateCount) {
        scans.add(answer);
        ShardScanner.Scan scan = answer.response();
        if (scan == null) {
            incomplete = true;
            pool.closeShard(answer.shard());
        } else {
            pool.addScan(answer.shard(), candidateCount, scan);
        }
    }

    static boolean isSilent(ShardAnswer<?> answer) {
        RpcException failure = answer.failure();
        return answer.response() == null && (failure == null || failure.getStatus() != RpcStatus.OVERLOADED);
    }

    private void requireAnyResponse(List<ShardAnswer<ShardScanner.Scan>> answers) {
        for (ShardAnswer<ShardScanner.Scan> answer : answers) {
            if (answer.response() != null) {
                return;
            }
        }
        RpcException failure = answers.isEmpty() ? null : answers.getFirst().failure();
        boolean overloaded = failure != null && failure.getStatus() == RpcStatus.OVERLOADED;
        if (!overloaded && getStore() == Role.TEXT) {
            // Silent text shards make the response partial, as they do in the join.
            return;
        }
        throw new ApiException(
                overloaded ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE,
                "no " + ShardTables.formatRole(getStore()) + " shard of the workspace answered in time"
                        + (failure == null ? "" : ": " + failure.getMessage()));
    }

    private long getRemainingMillis() {
        return deadlineMillis - context.getNowMillis();
    }
}
