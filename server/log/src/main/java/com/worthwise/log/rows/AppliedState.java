package com.worthwise.log.rows;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.PositionRow;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;

/**
 * The position and descriptor of a replica at one time.
 *
 * @param copying true while the rows are a mixture of states, because a state copy is unfinished
 * @param copyBatchCount the batches of state copies written since the replica was opened
 */
public record AppliedState(PositionRow position, PartitionDescriptor partition, boolean copying, long copyBatchCount) {
    public long getAppliedVersion() {
        return position.getAppliedVersion();
    }

    /** Throws UNAVAILABLE unless the partition is initialized and its rows are consistent. */
    public void requireReadable() {
        if (position.getRestore().getLoading()) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "partitionId=" + partition.getPartitionId() + " waits for `worthwise restore` to complete");
        }
        if (copying || partition.getEpoch() == 0) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "partitionId=" + partition.getPartitionId()
                            + (copying ? " is being copied to this replica" : " is not initialized"));
        }
    }

    /** Throws MOVED unless the partition holds {@code key}. */
    public void requireKey(ByteString key) {
        if (!KeyRanges.containsKey(partition.getRange(), key)) {
            throw createMovedException("key=" + KeyRanges.formatKey(key));
        }
    }

    /** Throws MOVED unless the partition holds all of {@code range}. */
    public void requireRange(KeyRange range) {
        if (!KeyRanges.containsRange(partition.getRange(), range)) {
            throw createMovedException("range=" + KeyRanges.formatRange(range));
        }
    }

    private RpcException createMovedException(String subject) {
        return new RpcException(
                RpcStatus.MOVED,
                subject + " is outside partitionId=" + partition.getPartitionId() + " at epoch=" + partition.getEpoch(),
                partition.toByteString());
    }
}
