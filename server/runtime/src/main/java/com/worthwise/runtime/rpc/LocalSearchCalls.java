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
import org.jspecify.annotations.Nullable;

/**
 * Completes the calls that the steps of searches make to their own node, without a task or a timer for each. Thread-safe.
 *
 * <p>A worker that produces a response also runs the caller's continuation. Any other thread can be that of a Raft group,
 * so it hands the response to a search thread. One periodic task finds the few calls that are about to time out.
 */
final class LocalSearchCalls {
    /** A call gets a timer of its own once its deadline is nearer than this. */
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(100);

    private final EventLoopGroup searchGroup;
    private final Queue<Call> calls = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean checkScheduled = new AtomicBoolean();

    private static final class Call {
        final Duration timeout;
        final long deadlineNanos;

        /** Null once the handler has responded, so that the queue keeps no response reachable. */
        volatile @Nullable CompletableFuture<?> result;

        Call(CompletableFuture<?> result, Duration timeout) {
            this.result = result;
            this.timeout = timeout;
            deadlineNanos = System.nanoTime() + timeout.toNanos();
        }

        void expire() {
            CompletableFuture<?> pendingResult = result;
            if (pendingResult != null) {
                pendingResult.completeExceptionally(NettyTransport.createLocalTimeout(timeout));
            }
        }
    }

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
        Call call = new Call(result, timeout);
        if (!tryScheduleExpiry(call)) {
            calls.add(call);
            scheduleCheck();
        }
        outcome.whenComplete((response, failure) -> {
            call.result = null;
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
                    .schedule(this::checkCalls, CHECK_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    /** Returns false if the next check precedes the deadline of {@code call}. */
    private boolean tryScheduleExpiry(Call call) {
        long remainingNanos = call.deadlineNanos - System.nanoTime();
        if (remainingNanos > CHECK_INTERVAL.toNanos()) {
            return false;
        }
        NetworkThreads.chooseLoop(searchGroup).schedule(call::expire, remainingNanos, TimeUnit.NANOSECONDS);
        return true;
    }

    private void checkCalls() {
        calls.removeIf(call -> call.result == null || tryScheduleExpiry(call));
        checkScheduled.set(false);
        if (!calls.isEmpty()) {
            scheduleCheck();
        }
    }
}
