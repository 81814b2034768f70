package com.worthwise.gateway.search;

import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Scans vector shards. {@code template} holds the fields that every scan of the search shares. */
record VectorScanner(ShardPlan plan, SearchQuery query, SearchVectorsRequest template) implements ShardScanner {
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
            List<ShardDescriptor> shards, int candidateCount, long deadlineMillis) {
        SearchVectorsRequest request = template.toBuilder()
                .setCandidateCount(candidateCount)
                .setTimeoutMillis(
                        (int) Math.max(1, deadlineMillis - plan.context().getNowMillis()))
                .build();
        List<CompletableFuture<ShardAnswer<Scan>>> reads = new ArrayList<>();
        for (ShardDescriptor shard : shards) {
            plan.notifyStandbys(shard);
            reads.add(plan.readShard(shard, ShardRequest.forVectors(request), query.getMinVersion(), deadlineMillis)
                    .thenApply(answer -> answer.mapResponse(
                            response -> new Scan(response.getCandidatesList(), response.getExhausted()))));
        }
        return Futures.collectResults(reads);
    }
}
