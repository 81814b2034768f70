package com.worthwise.protocol;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Queries on the shard table of a partition. */
public final class ShardTables {
    public static final List<Role> STORE_ROLES = List.of(Role.TEXT, Role.METADATA, Role.VECTOR);

    private ShardTables() {}

    /** Returns the current shards of {@code store} that overlap {@code range}. */
    public static List<ShardDescriptor> findShards(PartitionDescriptor partition, Role store, KeyRange range) {
        List<ShardDescriptor> shards = new ArrayList<>(1);
        for (ShardDescriptor shard : partition.getShardsList()) {
            if (shard.getStoreValue() == store.getNumber() && KeyRanges.isOverlapping(shard.getRange(), range)) {
                shards.add(shard);
            }
        }
        return shards;
    }

    /** Returns the current shards of {@code partition}, followed by its backfill shards. */
    public static List<ShardDescriptor> listAllShards(PartitionDescriptor partition) {
        return partition.getBackfillShardsCount() == 0
                ? partition.getShardsList()
                : Stream.concat(partition.getShardsList().stream(), partition.getBackfillShardsList().stream())
                        .toList();
    }

    /** Returns the embedder of the current vector shards of {@code partition}. */
    public static String getEmbedder(PartitionDescriptor partition) {
        for (int index = partition.getShardsCount() - 1; index >= 0; index--) {
            if (partition.getShards(index).getStoreValue() == Role.VECTOR_VALUE) {
                return partition.getShards(index).getEmbedder();
            }
        }
        return EmbedderNames.DEFAULT;
    }

    /** Returns the start keys of the current vector shards of {@code partition} that lie strictly inside {@code range}. */
    public static List<ByteString> listVectorBoundaries(PartitionDescriptor partition, KeyRange range) {
        return findShards(partition, Role.VECTOR, range).stream()
                .map(shard -> shard.getRange().getStartKey())
                .filter(key -> Keys.compareKeys(key, range.getStartKey()) > 0)
                .toList();
    }

    /** Returns the name of {@code role} in the HTTP API, the command line and metrics. */
    public static String formatRole(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }
}
