package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import com.worthwise.runtime.memory.HeapBudget;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.settings.Settings;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves HTTP requests. It is called on a network thread, so it must not block. It assigns a client
 * to a request's memory before it returns, or the connection stays anonymous and can be evicted. */
@FunctionalInterface
public interface HttpHandler {
    /** A request without a {@code Content-Length} is screened a second time when its decoded body exceeds this size. */
    int MAX_SMALL_BODY_BYTES = 64 << 10;

    /** The server answers a larger body with status 413, without calling the handler. */
    int MAX_BODY_BYTES = 32 << 20;

    CompletableFuture<HttpResponse> handleRequest(HttpRequest request);

    /** Returns the pool that bounds the bodies of requests and responses. The server calls this once. */
    default FairPool getMemoryPool() {
        return new FairPool(
                MemoryPlan.forProcess(Settings.DEFAULTS, Set.of(), false).getBytes(HeapBudget.REQUESTS));
    }

    /**
     * Returns a response that refuses a request before its body is read into memory, or null to accept it. The server
     * calls this, with an empty body in {@code head}, unless a small body arrives at once.
     */
    default @Nullable HttpResponse screenRequest(HttpRequest head) {
        return null;
    }

    /** Reports a request that the server or {@link #screenRequest} has refused. Its {@code head} can be incomplete. */
    default void recordRefusal(HttpRequest head, HttpResponse refusal) {}

    /** Reports how long a response has waited for the network thread of its connection. */
    default void recordResponseDelay(long delayNanos) {}
}
