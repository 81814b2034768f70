package com.worthwise.backup.task;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Limits the number of concurrent steps, which start in order of arrival. Confined to one loop. */
public final class Permits {
    private final Queue<CompletableFuture<Boolean>> waiters = new ArrayDeque<>();
    private int freeCount;

    public Permits(int permitCount) {
        freeCount = permitCount;
    }

    public <T> CompletableFuture<T> runWithPermit(Tasks tasks, Supplier<CompletableFuture<T>> step) {
        CompletableFuture<Boolean> permit = new CompletableFuture<>();
        waiters.add(permit);
        grantPermit();
        return permit.thenCompose(_ -> tasks.<T>runStep(step)).whenComplete((_, _) -> {
            freeCount++;
            grantPermit();
        });
    }

    private void grantPermit() {
        if (freeCount > 0 && !waiters.isEmpty()) {
            freeCount--;
            waiters.remove().complete(true);
        }
    }
}
