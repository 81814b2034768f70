package com.worthwise.backup.task;

import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.timing.RetryPolicy;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A scope of asynchronous steps. Call it on its loop, on which all of its futures complete too. After {@link #cancel}, every
 * further step fails.
 */
public final class Tasks {
    private static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(200, 2000);
    private static final Duration REPLICA_TIMEOUT = Duration.ofSeconds(60);

    private final EventLoop loop;
    private final RandomGenerator random;
    private final @Nullable Tasks parent;
    private boolean cancelled;

    public Tasks(EventLoop loop, RandomGenerator random) {
        this(loop, random, null);
    }

    private Tasks(EventLoop loop, RandomGenerator random, @Nullable Tasks parent) {
        this.parent = parent;
        this.loop = loop;
        this.random = random;
    }

    /** Returns the failure of a step that no retry can help. */
    public static RpcException createRejection(String message) {
        return new RpcException(RpcStatus.REJECTED, message);
    }

    public static boolean isRejection(Throwable failure) {
        return RpcException.fromFailure(failure).getStatus() == RpcStatus.REJECTED;
    }

    public static String describeFailure(Throwable failure) {
        return String.valueOf(RpcException.fromFailure(failure).getMessage());
    }

    /** Returns a scope on the same loop that is cancelled with this one, or separately. */
    public Tasks createScope() {
        return new Tasks(loop, random, this);
    }

    public void cancel() {
        cancelled = true;
    }

    /** Returns a random positive ID. */
    public long generateId() {
        return random.nextLong(1, Long.MAX_VALUE);
    }

    /** Starts {@code step} and returns its outcome, or the exception that it throws, in a later task of the loop. */
    public <T> CompletableFuture<T> runStep(Supplier<? extends CompletableFuture<? extends T>> step) {
        CompletableFuture<? extends T> started;
        try {
            started = isCancelled()
                    ? CompletableFuture.<T>failedFuture(
                            new RpcException(RpcStatus.UNAVAILABLE, "the task was cancelled"))
                    : step.get();
        } catch (RuntimeException e) {
            started = CompletableFuture.<T>failedFuture(e);
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        Futures.handleOnLoop(started, loop, result::complete, result::completeExceptionally);
        return result;
    }

    /** Like {@link #runStep}, for a step on the loop of a replica, which discards its tasks when the replica closes. */
    public CompletableFuture<Boolean> runWithTimeout(Supplier<CompletableFuture<?>> step) {
        return runWithTimeout("the replica", REPLICA_TIMEOUT, () -> step.get().thenApply(_ -> true));
    }

    /** Like {@link #runStep}, but fails as UNAVAILABLE after {@code timeout}, with a message that names {@code subject}. */
    public <T> CompletableFuture<T> runWithTimeout(
            String subject, Duration timeout, Supplier<CompletableFuture<T>> step) {
        return runStep(() -> Futures.failAfterTimeout(
                step.get(),
                loop,
                timeout,
                () -> new RpcException(
                        RpcStatus.UNAVAILABLE, subject + " did not respond within " + timeout.toSeconds() + " s")));
    }

    /** Completes with true after {@code delay}. */
    public CompletableFuture<Boolean> waitFor(Duration delay) {
        return runStep(() -> Futures.createDelay(loop, delay).thenApply(_ -> true));
    }

    /** Runs {@code step} until its result is false, and then completes with true. */
    public CompletableFuture<Boolean> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        continueRepeating(step, result);
        return result;
    }

    /** Starts {@code action} for each of {@code items} in order, {@code concurrency} at a time. None starts after a failure. */
    public <T> CompletableFuture<Boolean> runForEach(
            Collection<T> items, int concurrency, Function<T, CompletableFuture<?>> action) {
        Queue<T> remaining = new ArrayDeque<>(items);
        List<CompletableFuture<Boolean>> workers = new ArrayList<>();
        for (int count = Math.min(concurrency, remaining.size()); count > 0; count--) {
            workers.add(repeatStep(() -> remaining.isEmpty()
                            ? CompletableFuture.completedFuture(false)
                            : action.apply(remaining.remove()).thenApply(_ -> true))
                    .whenComplete((_, _) -> remaining.clear()));
        }
        return Futures.collectResults(workers).thenApply(_ -> true);
    }

    /** Runs {@code step} up to {@code maxAttemptCount} times, with exponential backoff and jitter. A rejection is final. */
    public <T> CompletableFuture<T> retryStep(
            int maxAttemptCount, Supplier<? extends CompletableFuture<? extends T>> step) {
        return runAttempt(1, maxAttemptCount, step);
    }

    private boolean isCancelled() {
        return cancelled || (parent != null && parent.isCancelled());
    }

    private <T> CompletableFuture<T> runAttempt(
            int attemptNumber, int maxAttemptCount, Supplier<? extends CompletableFuture<? extends T>> step) {
        return this.<T>runStep(step).exceptionallyCompose(failure -> {
            if (attemptNumber == maxAttemptCount || isRejection(failure)) {
                return CompletableFuture.failedFuture(failure);
            }
            long delayNanos = RETRY_POLICY.getDelay(attemptNumber).toNanos();
            return waitFor(Duration.ofNanos(random.nextLong(delayNanos / 2, delayNanos)))
                    .thenCompose(_ -> this.<T>runAttempt(attemptNumber + 1, maxAttemptCount, step));
        });
    }

    private void continueRepeating(Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> result) {
        this.<Boolean>runStep(step).whenComplete((repeats, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
            } else if (repeats) {
                continueRepeating(step, result);
            } else {
                result.complete(true);
            }
        });
    }
}
