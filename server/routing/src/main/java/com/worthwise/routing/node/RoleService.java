package com.worthwise.routing.node;

import com.worthwise.routing.erasure.ErasureTarget;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The part of a node that serves one or more roles. */
public interface RoleService {
    /** Opens local data and registers the RPC handlers and heartbeat participants. It does not wait for other nodes. */
    void start();

    /** Returns true if every local replica serves, or for a gateway, if it can route requests. */
    boolean isReady();

    /** Hands over leadership, finishes accepted requests and flushes. The process exits afterwards. */
    CompletableFuture<@Nullable Void> stopGracefully();

    /** Returns the files that can hold content of documents, in a stable order. Thread-safe. */
    default List<ErasureTarget> listErasureTargets() {
        return List.of();
    }
}
