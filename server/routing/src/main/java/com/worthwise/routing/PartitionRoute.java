package com.worthwise.routing;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.GetPartitionRequest;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What this node knows of one partition. There is one instance for each partition, which its router updates. */
public final class PartitionRoute {
    private final long partitionId;
    private final ReplicaGroupClient client;

    volatile KeyRange range = KeyRange.getDefaultInstance();
    volatile @Nullable PartitionDescriptor descriptor;

    // Guarded by the router's lock.
    long rangeEpoch = -1;
    long nextLookupMillis = Long.MIN_VALUE;

    @Nullable
    CompletableFuture<PartitionDescriptor> runningRefresh;

    public PartitionRoute(long partitionId, ReplicaGroupClient client) {
        this.partitionId = partitionId;
        this.client = client;
    }

    public long getPartitionId() {
        return partitionId;
    }

    public ReplicaGroupClient getClient() {
        return client;
    }

    /** Reads the descriptor, members and applied version at the leader, linearizably. */
    public CompletableFuture<GetPartitionResponse> readPartition(Duration attemptTimeout, Duration timeout) {
        GetPartitionRequest request = GetPartitionRequest.newBuilder()
                .setPartitionId(partitionId)
                .setLinearizable(true)
                .build();
        return client.callLeader(LogMethods.GET_PARTITION, request, attemptTimeout, timeout);
    }

    public KeyRange getRange() {
        return range;
    }

    /** Returns the newest descriptor that this node has seen, or null if it has seen none. */
    public @Nullable PartitionDescriptor getDescriptor() {
        return descriptor;
    }

    /** Returns the epoch of {@link #getDescriptor}, or 0. */
    public long getDescriptorEpoch() {
        PartitionDescriptor known = descriptor;
        return known == null ? 0 : known.getEpoch();
    }
}
