package com.worthwise.protocol;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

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

    /** Returns the name of {@code role} in the HTTP API, the command line and metrics. */
    public static String formatRole(Role role) {
        return role.name().toLowerCase(Locale.ROOT);
    }
}
