package com.worthwise.simulator;

import com.worthwise.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs tasks in submission order, each after a short random delay, so that the seed interleaves the loops. */
final class SimulatedEventLoop implements EventLoop {
    private static final long MAX_DELAY_NANOS = 100_000;

    private final Simulation simulation;
    private final SimulatedNode node;
    private final List<Runnable> blockedTasks = new ArrayList<>();
    private long lastTaskNanos;
    private boolean closed;
    private boolean blocked;
    private boolean runningTask;

    SimulatedEventLoop(Simulation simulation, SimulatedNode node) {
        this.simulation = simulation;
        this.node = node;
    }

    @Override
    public void execute(Runnable task) {
        long nowNanos = simulation.getNowNanos();
        lastTaskNanos =
                Math.max(lastTaskNanos, nowNanos + simulation.getRandom().nextLong(MAX_DELAY_NANOS));
        node.scheduleTask(lastTaskNanos - nowNanos, () -> runTask(task));
    }

    @Override
    public ScheduledTask schedule(Duration delay, Runnable task) {
        AtomicReference<@Nullable Runnable> pendingTask = new AtomicReference<>(task);
        node.scheduleTask(delay.toNanos(), () -> {
            Runnable pending = pendingTask.get();
            if (pending != null) {
                runTask(pending);
            }
        });
        return () -> pendingTask.set(null);
    }

    @Override
    public boolean isCurrentThread() {
        return runningTask;
    }

    @Override
    public void close() {
        closed = true;
    }

    /** A blocked loop keeps its tasks, and runs them in order when it is unblocked. */
    void setBlocked(boolean newBlocked) {
        blocked = newBlocked;
        if (!blocked) {
            blockedTasks.forEach(this::execute);
            blockedTasks.clear();
        }
    }

    private void runTask(Runnable task) {
        if (blocked) {
            blockedTasks.add(task);
        } else if (!closed) {
            runningTask = true;
            try {
                task.run();
            } finally {
                runningTask = false;
            }
        }
    }
}
