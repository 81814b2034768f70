package com.worthwise.runtime;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Combinators for futures. Unlike {@link CompletableFuture#orTimeout}, they take time from an {@link EventLoop}. */
public final class Futures {
    private Futures() {}

    /** Returns the cause inside any {@link CompletionException} wrappers. */
    public static Throwable unwrapFailure(Throwable failure) {
        Throwable current = failure;
        while (current instanceof CompletionException && current.getCause() != null) {
            current = current.getCause();
        }
        return current;
    }

    /** Returns a future that completes on {@code loop} after {@code delay}. */
    public static CompletableFuture<@Nullable Void> createDelay(EventLoop loop, Duration delay) {
        CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
        loop.schedule(delay, () -> future.complete(null));
        return future;
    }

    /** Fails {@code future} with the supplied exception unless it completes within {@code timeout}, and returns it. */
    public static <T extends @Nullable Object> CompletableFuture<T> failAfterTimeout(
            CompletableFuture<T> future, EventLoop loop, Duration timeout, Supplier<? extends Throwable> failure) {
        if (!future.isDone()) {
            EventLoop.ScheduledTask task = loop.schedule(timeout, () -> future.completeExceptionally(failure.get()));
            future.whenComplete((_, _) -> task.cancel());
        }
        return future;
    }

    /** Returns the results in order once all {@code futures} have completed, or one of their failures. */
    public static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
        if (futures.size() == 1) {
            return futures.getFirst().thenApply(Collections::singletonList);
        }
        return CompletableFuture.allOf(futures.toArray(new CompletableFuture<?>[0]))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    /** Completes {@code target} with the result or the unwrapped failure of {@code source}. */
    public static <T extends @Nullable Object> void forwardOutcome(
            CompletableFuture<T> source, CompletableFuture<T> target) {
        source.whenComplete((result, failure) -> {
            if (failure == null) {
                target.complete(result);
            } else {
                target.completeExceptionally(unwrapFailure(failure));
            }
        });
    }

    /**
     * Runs {@code onSuccess} or {@code onFailure} as a task of {@code loop} when {@code future} completes. An exception
     * in a callback halts the node, whereas a dependent stage of the future would hide it.
     */
    public static <T extends @Nullable Object> void handleOnLoop(
            CompletableFuture<T> future, EventLoop loop, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((result, failure) -> loop.execute(() -> {
            if (failure == null) {
                onSuccess.accept(result);
            } else {
                onFailure.accept(unwrapFailure(failure));
            }
        }));
    }

    /**
     * Tests {@code condition} on {@code loop} every {@code interval}. The result is true once it holds, or false after
     * {@code timeout}. It never completes if the loop closes.
     */
    public static CompletableFuture<Boolean> pollCondition(
            EventLoop loop, Duration interval, Duration timeout, BooleanSupplier condition) {
        CompletableFuture<Boolean> result = new CompletableFuture<>();
        loop.execute(new Runnable() {
            private long remainingCount = timeout.dividedBy(interval);

            @Override
            public void run() {
                boolean satisfied = condition.getAsBoolean();
                if (satisfied || remainingCount-- == 0) {
                    result.complete(satisfied);
                } else {
                    loop.schedule(interval, this);
                }
            }
        });
        return result;
    }
}
