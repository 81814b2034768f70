package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.ReadTarget;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Runs the reads of a store's RPC handlers on the worker pool. Thread-safe, and it never blocks. A read fails with
 * UNAVAILABLE if the node has no such open replica, and with OVERLOADED if too many reads are queued.
 */
public interface ReadAdmission {
    /** Checks the state, epoch and range of the replica, waits as {@code target} asks, and runs {@code operation}. */
    <S extends Store, R> CompletableFuture<R> submitRead(
            Class<S> storeClass, ReadTarget target, ReadOperation<S, R> operation);

    /** Runs {@code read} for a peer, on a store in any state: catching up, serving, or retired and still open. */
    <S extends Store, R> CompletableFuture<R> submitPeerRead(Class<S> storeClass, long replicaId, Function<S, R> read);

    /** Returns true if the replica holds {@code key} and reflects every change through {@code version}. */
    default boolean hasAppliedVersion(long replicaId, ByteString key, long version) {
        return false;
    }

    /** Returns true if the node lacks the replica, or has only begun to copy it from a peer. */
    default boolean isReplicaAbsent(long replicaId) {
        return false;
    }
}
