package com.worthwise.store.text;

import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays the cut-over to a text replica while it builds postings that searches use at its source. A build takes several times as
 * long as the copy, so it delays no shard without keyword searches, and none whose replicas are down. It runs on the replica's loop.
 * With {@code keyword.eager_indexing}, all postings count as used.
 */
final class CutOverCondition {
    private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);
    /** The wait for long queues is limited, because an import can outpace the indexer. */
    private static final long MAX_QUEUE_WAIT_MILLIS = 10_000;

    private final KeywordContext context;
    private long nextStatusMillis = Long.MIN_VALUE;
    private long queueDeadlineMillis = Long.MAX_VALUE;
    /** Null until the source has been asked. */
    private volatile @Nullable Boolean sourceUsesPostings;

    CutOverCondition(KeywordContext context) {
        this.context = context;
    }

    boolean isSatisfied(KeywordTable table, @Nullable ShardDescriptor source) {
        if (hasCurrentPostings(table)) {
            return true;
        }
        if (source != null && context.getNowMillis() >= nextStatusMillis) {
            nextStatusMillis = context.getNowMillis() + STATUS_INTERVAL.toMillis();
            Futures.collectResults(source.getReplicasList().stream()
                            .map(this::fetchPostingsUsed)
                            .toList())
                    .thenAccept(answers -> sourceUsesPostings = answers.contains(true));
        }
        return Boolean.FALSE.equals(sourceUsesPostings);
    }

    /** Returns true once {@link #isSatisfied} has learned that the replica needs postings. */
    boolean needsPostings() {
        return Boolean.TRUE.equals(sourceUsesPostings);
    }

    private boolean hasCurrentPostings(KeywordTable table) {
        if (!table.isDiscoveryFinished()
                || table.getWorkspaces().stream()
                        .anyMatch(workspace ->
                                !workspace.progress.isBuilt() && workspace.number <= table.getLastDiscoveredNumber())) {
            return false;
        }
        queueDeadlineMillis = Math.min(queueDeadlineMillis, context.getNowMillis() + MAX_QUEUE_WAIT_MILLIS);
        return context.getNowMillis() >= queueDeadlineMillis
                || table.getWorkspaces().stream().allMatch(workspace -> KeywordSearch.canScanQueue(workspace, context));
    }

    private CompletableFuture<Boolean> fetchPostingsUsed(Replica source) {
        ReplicaRequest request =
                ReplicaRequest.newBuilder().setReplicaId(source.getReplicaId()).build();
        return context.environment
                .getTransport()
                .call(source.getAddress(), StoreMethods.GET_REPLICA_STATUS, request, STATUS_INTERVAL)
                .thenApply(status -> (context.eagerIndexing || status.getPostingsUsed())
                        && status.getState() == StoreReplicaStatus.State.SERVING)
                .exceptionally(_ -> false);
    }
}
