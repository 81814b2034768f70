package com.worthwise.routing.tenant;

import com.worthwise.protocol.TenantMethods;
import com.worthwise.protocol.message.UsageMeasure;
import com.worthwise.protocol.message.WorkspaceRanking;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.NodeEnvironment;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Measures what each workspace uses of one node, in the last minute. Thread-safe. */
public final class WorkspaceMeter {
    private static final int SECONDS_PER_SLICE = 10;
    private static final int WINDOW_SECONDS = 60;

    private final Clock clock;

    /** The completed seconds, by their number divided by {@link #SECONDS_PER_SLICE}. */
    private final NavigableMap<Long, UsageSketch> slicesByNumber = new TreeMap<>();

    private long secondNumber;
    private UsageSketch currentSecond = new UsageSketch();

    public WorkspaceMeter(Clock clock) {
        this.clock = clock;
        secondNumber = Math.floorDiv(clock.getMonotonicMillis(), 1000);
    }

    public void registerHandlers(NodeEnvironment environment) {
        environment
                .getTransport()
                .registerHandler(
                        TenantMethods.READ_USAGE,
                        request -> CompletableFuture.supplyAsync(
                                () -> rankRates(request.getMeasure()), environment.getWorkerExecutor()));
    }

    /** Counts one search, write or refusal. */
    public synchronized void countEvent(String workspaceId, UsageMeasure measure) {
        advanceTime();
        currentSecond.addAmount(workspaceId, measure, 1);
    }

    /** Records work that used {@code cpuNanos} of a core, and that occupied a thread for {@code busyNanos}. An empty {@code workspaceId} is ignored. */
    public synchronized void recordWork(String workspaceId, long cpuNanos, long busyNanos) {
        if (workspaceId.isEmpty()) {
            return;
        }
        advanceTime();
        currentSecond.addAmount(workspaceId, UsageMeasure.CPU_NANOS, cpuNanos);
        currentSecond.addAmount(workspaceId, UsageMeasure.BUSY_NANOS, busyNanos);
    }

    /** Returns the result of {@code work}, which runs on the calling thread, and records its times. */
    public <R> R measureWork(Supplier<String> workspaceId, Supplier<R> work) {
        long startNanos = clock.getMonotonicNanos();
        long startCpuNanos = clock.getThreadCpuNanos();
        try {
            return work.get();
        } finally {
            recordWork(
                    workspaceId.get(),
                    clock.getThreadCpuNanos() - startCpuNanos,
                    clock.getMonotonicNanos() - startNanos);
        }
    }

    /** Returns the highest means per second of the last minute. */
    public WorkspaceRanking rankRates(UsageMeasure measure) {
        Map<String, Double> ratesById = new HashMap<>();
        synchronized (this) {
            advanceTime();
            currentSecond.collectValues(measure, 1.0 / WINDOW_SECONDS, ratesById);
            slicesByNumber.forEach((number, slice) -> {
                // The oldest slice is only partly in the window.
                long includedSeconds = Math.min(SECONDS_PER_SLICE, countSecondsInWindow(number));
                slice.collectValues(measure, (double) includedSeconds / SECONDS_PER_SLICE / WINDOW_SECONDS, ratesById);
            });
        }
        return WorkspaceRankings.rankValues(ratesById, TenantMethods.MAX_RANKING_SIZE);
    }

    private long countSecondsInWindow(long sliceNumber) {
        return (sliceNumber + 1) * SECONDS_PER_SLICE - (secondNumber + 1 - WINDOW_SECONDS);
    }

    private void advanceTime() {
        long nowNumber = Math.floorDiv(clock.getMonotonicMillis(), 1000);
        if (nowNumber == secondNumber) {
            return;
        }
        slicesByNumber
                .computeIfAbsent(Math.floorDiv(secondNumber, SECONDS_PER_SLICE), _ -> new UsageSketch())
                .addSketch(currentSecond);
        currentSecond = new UsageSketch();
        secondNumber = nowNumber;
        slicesByNumber.keySet().removeIf(number -> countSecondsInWindow(number) <= 0);
    }
}
