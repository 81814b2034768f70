package com.worthwise.log;

import com.worthwise.consensus.host.RaftHost;
import com.worthwise.protocol.ClusterSettings;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Erases the write-ahead log, which holds the commands of all partition replicas of the node. */
record WalEraser(RaftHost raftHost, LogContext context) implements ErasureTarget {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** The erasure deletes the commands that a late follower reads. It waits for one at most this long, and a share of its deadline. */
    private static final Duration MAX_FOLLOWER_WAIT = Duration.ofSeconds(90);

    private static final int DEADLINE_DIVISOR = 24;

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
        EventLoop timer = context.getEnvironment().getTimer();
        Duration maxDelay = context.getEnvironment().getSettings().get(ClusterSettings.ERASURE_MAX_DELAY);
        Duration maxWait = Collections.min(List.of(MAX_FOLLOWER_WAIT, maxDelay.dividedBy(DEADLINE_DIVISOR)));
        return Futures.pollCondition(timer, POLL_INTERVAL, maxWait, () -> !context.hasLateFollower())
                .thenCompose(_ -> Futures.failAfterTimeout(
                        raftHost.eraseAppliedEntries(),
                        timer,
                        TIMEOUT,
                        () -> new RpcException(RpcStatus.TIMEOUT, "a replica took no checkpoint within " + TIMEOUT)));
    }
}
