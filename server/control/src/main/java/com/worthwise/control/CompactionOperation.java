package com.worthwise.control;

import com.google.protobuf.Empty;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.SweepProgress;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReplicaRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.VerificationCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Compacts store replicas, one replica of a shard at a time. A replica whose node is down is skipped and reported. */
final class CompactionOperation extends SweepOperation {
    private static final Duration COMPACTION_TIMEOUT = Duration.ofHours(1);

    CompactionOperation(ClusterObserver cluster, OperationRecord record) {
        super(cluster, record);
    }

    @Override
    SweepProgress.Builder getProgress() {
        return record.getCompactionBuilder();
    }

    @Override
    CompletableFuture<Visit> visitRange(ShardDescriptor shard, KeyRange range) {
        List<String> skipped = new ArrayList<>();
        CompletableFuture<Empty> compactions = CompletableFuture.completedFuture(Empty.getDefaultInstance());
        for (Replica replica : shard.getReplicasList()) {
            ReplicaRequest request = ReplicaRequest.newBuilder()
                    .setReplicaId(replica.getReplicaId())
                    .build();
            if (cluster.registry().getHealth(replica.getAddress()).isUp()) {
                compactions = compactions.thenCompose(_ -> cluster.callWhileUp(
                        replica.getAddress(), StoreMethods.COMPACT_REPLICA, request, COMPACTION_TIMEOUT));
            } else {
                skipped.add(describeReplica(shard, replica));
            }
        }
        return compactions.thenApply(
                _ -> new Visit(range.getEndKey(), VerificationCounts.getDefaultInstance(), skipped));
    }

    @Override
    void recordCounts(VerificationCounts counts) {}

    @Override
    void finishSweep() {
        List<String> skipped = getProgress().getFindingsList();
        finishOperation(
                OperationStatus.State.SUCCEEDED,
                skipped.isEmpty()
                        ? "compacted every replica"
                        : "compacted every replica except those on nodes that are down, such as "
                                + String.join("; ", skipped));
    }
}
