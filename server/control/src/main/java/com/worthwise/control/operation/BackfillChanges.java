package com.worthwise.control.operation;

import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.ShardChanges;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.runtime.timing.RetryPolicy;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the changes of backfills, one at a time for each partition. A failed change is decided again after a delay. */
final class BackfillChanges {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackfillChanges.class);

    private final LeaderContext context;
    private final ShardChanges shardChanges;
    private final Set<Long> changingPartitionIds = new HashSet<>();

    BackfillChanges(ClusterObserver cluster) {
        context = cluster.context();
        shardChanges = new ShardChanges(context, cluster.partitions());
    }

    boolean isChanging(PartitionDescriptor partition) {
        return changingPartitionIds.contains(partition.getPartitionId());
    }

    void startChange(
            PartitionDescriptor partition, Function<ShardChanges, CompletableFuture<PartitionDescriptor>> change) {
        long partitionId = partition.getPartitionId();
        if (!changingPartitionIds.add(partitionId)) {
            return;
        }
        context.handleOutcome(
                change.apply(shardChanges),
                changed -> {
                    changingPartitionIds.remove(partitionId);
                    LOGGER.info(
                            "partition {}: embedder={} backfillShardCount={}",
                            partitionId,
                            EmbedderNames.formatName(ShardTables.getEmbedder(changed)),
                            changed.getBackfillShardsCount());
                },
                failure -> {
                    LOGGER.info("partition {}: cannot change the backfill: {}", partitionId, failure.getMessage());
                    context.schedule(RetryPolicy.BACKGROUND.maxDelay(), () -> changingPartitionIds.remove(partitionId));
                });
    }
}
