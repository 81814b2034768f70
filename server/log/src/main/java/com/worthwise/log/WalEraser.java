package com.worthwise.log;

import com.worthwise.consensus.host.RaftHost;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Erases the write-ahead log, which holds the commands of all partition replicas of the node. */
record WalEraser(RaftHost raftHost, EventLoop timer) implements ErasureTarget {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    @Override
    public String getName() {
        return "the shared files of the log";
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public boolean isShared() {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return Futures.failAfterTimeout(
                raftHost.eraseAppliedEntries(),
                timer,
                TIMEOUT,
                () -> new RpcException(RpcStatus.TIMEOUT, "a replica took no checkpoint within " + TIMEOUT));
    }
}
