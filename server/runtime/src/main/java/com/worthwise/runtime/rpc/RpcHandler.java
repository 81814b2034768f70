package com.worthwise.runtime.rpc;

import java.util.concurrent.CompletableFuture;

/** Serves one {@link RpcMethod}. It is called on a network thread, so it must not block. */
@FunctionalInterface
public interface RpcHandler<Q, R> {
    /**
     * An {@link RpcException}, thrown or in the future, reaches the caller unchanged. Any other exception reaches it as
     * {@link RpcStatus#INTERNAL}.
     */
    CompletableFuture<R> handleRequest(Q request);
}
