package com.worthwise.consensus.replica;

import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import java.util.concurrent.CompletableFuture;

/** The controller's linearizable table of node epochs. */
public interface EpochRegistry {
    /** Completes within a bounded time. After a failure, the caller repeats the same {@code request}. */
    CompletableFuture<RegisterNodeResponse> registerNode(RegisterNodeRequest request);
}
