package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.DiskException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** The handlers of one node, by method ID. Thread-safe. */
public final class HandlerRegistry {
    private static final int METHOD_ID_LIMIT = 1200;

    private final AtomicReferenceArray<@Nullable Registration<?, ?>> registrations =
            new AtomicReferenceArray<>(METHOD_ID_LIMIT);

    private record Registration<Q extends MessageLite, R extends MessageLite>(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {}

    /** Returns true if a handler's {@code failure} indicates a bug, not a refusal or a disk fault. */
    public static boolean isUnexpectedFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return !(cause instanceof RpcException || cause instanceof DiskException);
    }

    public <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        if (!registrations.compareAndSet(method.id(), null, new Registration<>(method, handler))) {
            throw new IllegalStateException("method ID " + method.id() + " of " + method.name() + " has a handler");
        }
    }

    /** Returns the registered method with {@code methodId}, or throws UNAVAILABLE. */
    public RpcMethod<?, ?> getMethod(int methodId) {
        return getRegistration(methodId).method;
    }

    /** Calls the handler of {@code method}. Every failure is in the returned future. */
    @SuppressWarnings("unchecked") // A method ID determines the message types.
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> dispatchRequest(
            RpcMethod<Q, R> method, Q request) {
        try {
            return ((Registration<Q, R>) getRegistration(method.id())).handler.handleRequest(request);
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private Registration<?, ?> getRegistration(int methodId) {
        Registration<?, ?> registration = methodId < METHOD_ID_LIMIT ? registrations.get(methodId) : null;
        if (registration == null) {
            throw new RpcException(RpcStatus.UNAVAILABLE, "the node does not serve method " + methodId);
        }
        return registration;
    }
}
