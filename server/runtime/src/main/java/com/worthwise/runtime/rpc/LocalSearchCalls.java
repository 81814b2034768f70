package com.worthwise.runtime.rpc;

import com.worthwise.runtime.WorkerContinuations;
import com.worthwise.runtime.network.NetworkThreads;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Completes the calls that the steps of searches make to their own node, without a task or a timer for each. Thread-safe.
 *
 * <p>A worker that produces a response also runs the caller's continuation. Any other thread can be that of a Raft group,
 * so it hands the response to a search thread. One periodic task enforces the timeouts of all calls.
 */
final class LocalSearchCalls {
    private static final long TIMEOUT_RESOLUTION_MILLIS = 10;

    private final EventLoopGroup searchGroup;
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    private record Call(CompletableFuture<?> result, long startNanos, Duration timeout) {}

    LocalSearchCalls(EventLoopGroup searchGroup) {
        this.searchGroup = searchGroup;
    }

    /** Returns the result of the call whose handler has returned {@code outcome}. */
    <R> CompletableFuture<R> trackCall(CompletableFuture<R> outcome, Duration timeout) {
        CompletableFuture<R> result = new CompletableFuture<>();
        if (outcome.isDone()) {
            outcome.whenComplete((response, failure) -> NettyTransport.completeCall(result, response, failure));
            return result;
        }
        calls.add(new Call(result, System.nanoTime(), timeout));
        scheduleCheck();
        outcome.whenComplete((response, failure) -> {
            Runnable continuation = () -> NettyTransport.completeCall(result, response, failure);
            if (!WorkerContinuations.tryDeferContinuation(continuation)) {
                NetworkThreads.chooseLoop(searchGroup).execute(continuation);
            }
        });
        return result;
    }

    private void scheduleCheck() {
        if (!checkScheduled.get() && checkScheduled.compareAndSet(false, true)) {
            NetworkThreads.chooseLoop(searchGroup)
                    .schedule(this::expireCalls, TIMEOUT_RESOLUTION_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void expireCalls() {
        long nowNanos = System.nanoTime();
        calls.removeIf(call -> {
            if (nowNanos - call.startNanos() >= call.timeout().toNanos()) {
                call.result().completeExceptionally(NettyTransport.createLocalTimeout(call.timeout()));
            }
            return call.result().isDone();
        });
        checkScheduled.set(false);
        if (!calls.isEmpty()) {
            scheduleCheck();
        }
    }
}
