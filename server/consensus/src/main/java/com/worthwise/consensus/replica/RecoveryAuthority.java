package com.worthwise.consensus.replica;

import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PartitionReplacement;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Names the history that a forced recovery begins, so that the former voters share no group with it: a new timeline for the
 * controller, and a new ID for a partition. The controller's module implements it. Futures fail with {@code RpcException}.
 */
public interface RecoveryAuthority {
    /** For a host without a controller, whose groups keep their IDs. */
    RecoveryAuthority NONE = new RecoveryAuthority() {};

    /** Ends a conflict with another timeline in favor of this node's, or fails with REJECTED if that needs another command. */
    default CompletableFuture<?> resolveTimelineConflict(boolean dataLossAccepted) {
        return CompletableFuture.completedFuture(true);
    }

    /** Throws REJECTED if a restored replica of {@code groupId} could displace a group of this node's timeline. */
    default void requireRestorable(long groupId) {}

    /** Moves this node, and those that the controller's survivor at {@code survivorAddress} reaches, to a new timeline. */
    default CompletableFuture<?> startTimeline(String survivorAddress) {
        return CompletableFuture.completedFuture(true);
    }

    /**
     * Creates the partition that replaces {@code partitionId}, which has no usable replica. Fails with REJECTED while one of {@code
     * survivors} or a quarantined replica has any of its keys.
     */
    default CompletableFuture<PartitionReplacement> replaceLostPartition(
            long partitionId, List<PartitionLocation> survivors) {
        return CompletableFuture.failedFuture(new RpcException(
                RpcStatus.REJECTED, "no reachable replica has a complete state: group=" + partitionId));
    }

    /**
     * Creates a partition that the backup fills, if that has every acknowledged write of {@code survivor} and later ones. Otherwise it
     * returns nothing. Fails with REJECTED if one of the nodes at {@code logAddresses} has a backup, but cannot compare the two.
     */
    default CompletableFuture<Optional<PartitionReplacement>> replaceOutdatedSurvivor(
            SurvivorHistory survivor, List<String> logAddresses) {
        return CompletableFuture.completedFuture(Optional.empty());
    }

    /**
     * Runs {@code recovery} once the unreachable members of {@code partition} have stopped serving, if one of {@code logAddresses} has a
     * witness that they reach. That stops only members without a controller, so with a backup it fails unless this node reaches the controller.
     */
    default CompletableFuture<PartitionReplacement> runWithWitness(
            PartitionLocation partition,
            List<String> logAddresses,
            Supplier<CompletableFuture<PartitionReplacement>> recovery) {
        return recovery.get();
    }

    /** Tells the reachable nodes of the controller that this node has founded, and gives it a directory of {@code survivors}. */
    default CompletableFuture<?> publishEmptyController(List<PartitionLocation> survivors) {
        return CompletableFuture.completedFuture(true);
    }

    /** Allocates the ID under which a replica of {@code partitionId} continues. */
    default CompletableFuture<PartitionReplacement> startReplacement(long partitionId) {
        return CompletableFuture.completedFuture(PartitionReplacement.newBuilder()
                .setPartitionId(partitionId)
                .setNewPartitionId(partitionId)
                .build());
    }

    /**
     * Completes once other nodes can find the new partition of {@code replacement}.
     *
     * @param survivorAddress its only member, or an empty string if the controller creates it
     */
    default CompletableFuture<?> publishReplacement(PartitionReplacement replacement, String survivorAddress) {
        return CompletableFuture.completedFuture(true);
    }
}
