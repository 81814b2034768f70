package com.worthwise.store.replica;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import java.util.concurrent.CompletableFuture;

/** A replica whose database was deleted for lack of space, so that it has nothing to erase. */
record DiscardedReplica(String name) implements ErasureTarget {
    @Override
    public String getName() {
        return name;
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return false;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return CompletableFuture.completedFuture(true);
    }
}
