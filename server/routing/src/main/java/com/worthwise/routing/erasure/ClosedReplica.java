package com.worthwise.routing.erasure;

import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.concurrent.CompletableFuture;

/** A replica whose files exist but are not open. It keeps an erasure incomplete until it is opened or deleted. */
public record ClosedReplica(String name, KeyRange range) implements ErasureTarget {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public boolean mayHoldKeys(KeyRange erasedRange) {
        return KeyRanges.isOverlapping(range, erasedRange);
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return CompletableFuture.failedFuture(
                new RpcException(RpcStatus.UNAVAILABLE, "the replica is not open: the node's log has the reason"));
    }
}
