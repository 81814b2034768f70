package com.worthwise.runtime;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The unfinished results of an owner whose event loop discards its tasks when it closes. Thread-safe. */
public final class PendingResults {
    private final Map<Long, CompletableFuture<?>> resultsById = new LinkedHashMap<>();
    private long nextResultId;
    private @Nullable Throwable closeFailure;

    /** Returns a future with the outcome of {@code source}, unless {@link #failAll} comes first. */
    public <T extends @Nullable Object> CompletableFuture<T> trackResult(CompletableFuture<T> source) {
        CompletableFuture<T> result = new CompletableFuture<>();
        long resultId;
        synchronized (this) {
            if (closeFailure != null) {
                return CompletableFuture.failedFuture(closeFailure);
            }
            resultId = nextResultId++;
            resultsById.put(resultId, result);
        }
        result.whenComplete((_, _) -> removeResult(resultId));
        Futures.forwardOutcome(source, result);
        return result;
    }

    /** Fails the unfinished results, and all later ones, with {@code failure}. */
    public void failAll(Throwable failure) {
        List<CompletableFuture<?>> unfinished;
        synchronized (this) {
            closeFailure = failure;
            unfinished = List.copyOf(resultsById.values());
        }
        unfinished.forEach(result -> result.completeExceptionally(failure));
    }

    private synchronized void removeResult(long resultId) {
        resultsById.remove(resultId);
    }
}
