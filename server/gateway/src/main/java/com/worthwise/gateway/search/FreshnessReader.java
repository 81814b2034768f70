package com.worthwise.gateway.search;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.CheckVersionsResponse;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.RejectedDocument;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.SearchVectorsRequest;
import com.worthwise.protocol.message.SearchVectorsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the freshness of a workspace from every shard of the three stores, without searching. Thread-safe. */
public final class FreshnessReader {
    private static final int TIMEOUT_MILLIS = 1000;
    private static final int MAX_REJECTED_DOCUMENT_COUNT = 100;

    private final SearchContext context;

    FreshnessReader(SearchContext context) {
        this.context = context;
    }

    /** {@code check} is a version check of the workspace that has just returned. */
    public CompletableFuture<FreshnessReport> readFreshness(ByteString workspaceKey, CheckVersionsResponse check) {
        long startMillis = context.getNowMillis();
        long committedVersion = check.getWorkspace().getLatestVersion();
        return ShardPlan.runWithPlan(context, workspaceKey, startMillis + 2 * TIMEOUT_MILLIS, plan -> {
                    List<CompletableFuture<Freshness>> limits = new ArrayList<>();
                    for (Role store : ShardTables.STORE_ROLES) {
                        readStore(plan, store, ShardRequest.forFreshness(store, workspaceKey, TIMEOUT_MILLIS), limits);
                    }
                    return Futures.collectResults(limits);
                })
                .thenApply(limits -> FreshnessReport.combineLimits(
                        committedVersion,
                        check.getLogTimeMillis() + context.getNowMillis() - startMillis,
                        check,
                        limits));
    }

    /** Returns the first documents that have rejected chunks, from the vector shards that answer. */
    public CompletableFuture<List<RejectedDocument>> listRejectedDocuments(
            ByteString workspaceKey, FreshnessReport freshness) {
        if (freshness.rejectedChunkCount() == 0) {
            return CompletableFuture.completedFuture(List.of());
        }
        ShardRequest<SearchVectorsRequest, SearchVectorsResponse> request =
                ShardRequest.forVectors(SearchVectorsRequest.newBuilder()
                        .setWorkspaceKey(workspaceKey)
                        .setTimeoutMillis(TIMEOUT_MILLIS)
                        .setMaxRejectedDocumentCount(MAX_REJECTED_DOCUMENT_COUNT)
                        .build());
        long deadlineMillis = context.getNowMillis() + TIMEOUT_MILLIS;
        return ShardPlan.runWithPlan(
                        context,
                        workspaceKey,
                        deadlineMillis + TIMEOUT_MILLIS,
                        plan -> Futures.collectResults(plan.listShards(Role.VECTOR).stream()
                                .map(shard -> plan.readShard(shard, request, 0, deadlineMillis))
                                .toList()))
                .thenApply(answers -> answers.stream()
                        .flatMap(answer -> Stream.ofNullable(answer.response()))
                        .flatMap(response -> response.getRejectedDocumentsList().stream())
                        .limit(MAX_REJECTED_DOCUMENT_COUNT)
                        .toList());
    }

    private <Q extends MessageLite, R extends MessageLite> void readStore(
            ShardPlan plan, Role store, ShardRequest<Q, R> request, List<CompletableFuture<Freshness>> limits) {
        for (ShardDescriptor shard : plan.listShards(store)) {
            limits.add(plan.readShard(shard, request, 0, context.getNowMillis() + TIMEOUT_MILLIS)
                    // The last known freshness of a vector shard can be that of another workspace, and this response
                    // has no partial flag to qualify it.
                    .thenApply(answer -> answer.response() == null && StoreTrait.PENDING_CHUNKS.appliesTo(store)
                            ? Freshness.getDefaultInstance()
                            : answer.freshness()));
        }
    }
}
