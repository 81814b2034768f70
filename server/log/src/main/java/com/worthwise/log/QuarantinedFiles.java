package com.worthwise.log;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.concurrent.CompletableFuture;

/** A quarantined replica, from which nothing is erased. Its files can hold rows from before any of its splits. */
record QuarantinedFiles(String name, String nodeAddress) implements ErasureTarget {
    @Override
    public String getName() {
        return "the quarantined replica " + name;
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return CompletableFuture.failedFuture(new RpcException(
                RpcStatus.REJECTED,
                "it may be the only copy of acknowledged writes; to discard those, run `worthwise quarantine --node "
                        + nodeAddress + " --delete " + name + "`"));
    }
}
