package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends messages to nodes, this one included, by advertised address. Thread-safe.
 *
 * <p>Messages can be lost, delayed and reordered, and one-way messages can be duplicated. A call reaches its handler at
 * most once. Futures complete on a network thread. The step of a search on this node runs its handler on the
 * calling thread, and can complete there or on a worker. A message has at most {@link #MAX_MESSAGE_BYTES}, and the {@code
 * bytes} fields of a received message share its buffer, so copy a small field before retaining it.
 */
public interface Transport {
    int MAX_MESSAGE_BYTES = 64 << 20;

    /** Returns the response, or fails with an {@link RpcException} within {@code timeout}. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout);

    /**
     * Like {@link #call}, but directly and on a connection of its own, so that no retransmission backoff of an earlier outage delays it.
     * It fails within {@code connectTimeout} unless the peer's machine accepts that connection.
     */
    default <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callOnNewConnection(
            String address, RpcMethod<Q, R> method, Q request, Duration connectTimeout, Duration timeout) {
        return call(address, method, request, connectTimeout);
    }

    /** Sends {@code message} without a response. It is dropped if the peer is unreachable or its queue is full. */
    <Q extends MessageLite> void send(String address, RpcMethod<Q, ?> method, Q message);

    /** Registers the only handler of {@code method}. Until then, callers get {@link RpcStatus#UNAVAILABLE}. */
    <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler);

    /**
     * Registers a listener for the address of a peer whose connection was closed or refused. This is a hint for fast
     * failure detection: a paused or partitioned peer produces none.
     */
    void addDisconnectListener(Consumer<String> listener);

    /**
     * Returns true if the process that last accepted the connection for the block of {@code method} has exited: it closed that
     * connection in order, and the latest attempt to reconnect was refused. A firewall can reset and refuse connections, but closes
     * none in order. A process that exits with unread data resets the connection too, so use a block without other traffic.
     */
    boolean hasExited(String address, RpcMethod<?, ?> method);

    /** Sets the timeline that later requests carry, and that the {@link TimelineFilter} requires of callers. */
    void setTimelineId(long timelineId);

    /**
     * Runs {@code calls}. The small calls that it makes to one node may share a frame, and then their responses do too,
     * if they are ready within a few milliseconds of each other. Each call still succeeds or fails alone.
     */
    default void batchCalls(Runnable calls) {
        calls.run();
    }
}
