package com.worthwise.simulator;

import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.relay.RelayingTransport;
import com.worthwise.runtime.settings.Settings;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One process, from its start until it is killed, crashes or halts. A task takes no virtual time. */
public final class SimulatedNode implements NodeEnvironment, Clock {
    private static final long WALL_CLOCK_ORIGIN_MILLIS = 1_800_000_000_000L;
    private static final long MAX_WORKER_DELAY_NANOS = 300_000;
    private static final long MAX_BACKGROUND_DELAY_NANOS = 3_000_000;

    private final Simulation simulation;
    private final String address;
    private final Settings settings;
    private final SimulatedVolume volume;
    private final Disk disk;
    private final SimulatedTransport transport;
    private final RelayingTransport relayingTransport;
    private final EventLoop timer;
    private final MeterRegistry meterRegistry = new SimpleMeterRegistry();
    private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
    private final List<Runnable> blockedTasks = new ArrayList<>();
    private final List<RuntimeException> defects = new ArrayList<>();
    private final Map<Double, Duration> poolDelaysByCoreShare = new HashMap<>();
    private final long monotonicOffsetNanos;
    private @Nullable BackgroundBudget backgroundBudget;
    private long wallClockOffsetMillis;
    private boolean running = true;
    private boolean paused;
    private boolean syncsBlocked;
    private boolean nextReadBlocked;
    private @Nullable SimulatedEventLoop walLoop;
    private boolean defectsTolerated;

    SimulatedNode(Simulation simulation, String address, Settings settings, SimulatedDisk contents) {
        this.simulation = simulation;
        this.address = address;
        this.settings = settings;
        monotonicOffsetNanos = simulation.getRandom().nextLong(1L << 50);
        volume = new SimulatedVolume(this, contents, simulation.getRandom());
        disk = SimulatedStorage.startEngine(this, volume);
        transport = new SimulatedTransport(simulation, this);
        relayingTransport = new RelayingTransport(address, transport);
        timer = new SimulatedEventLoop(simulation, this);
    }

    /** Ends the process as {@code kill -9} does: file writes survive, unflushed database writes do not. */
    public void kill() {
        if (running) {
            running = false;
            deferredTasks.clear();
            transport.closeConnections();
        }
    }

    /** Ends the process as a power loss does: each unsynced sector and directory change is kept or lost at random. */
    public void crash() {
        kill();
        volume.getContents().loseUnsyncedWrites(simulation.getRandom());
    }

    /** Crashes the node in the middle of a task, just before its {@code operationCount}-th next change of the disk. */
    public void crashAtDiskOperation(int operationCount) {
        volume.crashAtOperation(operationCount);
    }

    /** Stops running tasks. Timers and messages accumulate, and the node's clock keeps advancing. */
    public void pause() {
        paused = true;
    }

    public void resume() {
        paused = false;
        while (!paused && !deferredTasks.isEmpty()) {
            runTask(deferredTasks.remove());
        }
    }

    /** Lets the node continue after {@link #reportDefect}, as a real one does. By default a defect fails the test. */
    public void tolerateDefects() {
        defectsTolerated = true;
    }

    public List<RuntimeException> listDefects() {
        return List.copyOf(defects);
    }

    public boolean isRunning() {
        return running;
    }

    public void jumpWallClock(Duration offset) {
        wallClockOffsetMillis += offset.toMillis();
    }

    /** Serves the requests of other nodes' {@link #createHttpClient} clients for this node's address. */
    public void setHttpHandler(HttpHandler handler) {
        transport.setHttpHandler(handler);
    }

    @Override
    public String getAddress() {
        return address;
    }

    @Override
    public Settings getSettings() {
        return settings;
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
        if (backgroundBudget == null) {
            backgroundBudget = new BackgroundBudget(this);
        }
        return backgroundBudget;
    }

    @Override
    public double getCpuUtilization() {
        return simulation.getCpuUtilization();
    }

    @Override
    public Clock getClock() {
        return this;
    }

    @Override
    public long getMonotonicNanos() {
        return monotonicOffsetNanos + simulation.getNowNanos();
    }

    @Override
    public long getWallClockMillis() {
        return WALL_CLOCK_ORIGIN_MILLIS + wallClockOffsetMillis + simulation.getNowNanos() / 1_000_000;
    }

    @Override
    public RandomGenerator createRandom() {
        return simulation.splitRandom();
    }

    @Override
    public EventLoop createEventLoop(String name) {
        SimulatedEventLoop loop = new SimulatedEventLoop(simulation, this);
        if (name.equals("raft-wal")) {
            walLoop = loop;
        }
        return loop;
    }

    /** Blocks the write-ahead log and all flushes until {@link #unblockDisk}, as an fsync that does not return would. */
    public void blockSyncs() {
        syncsBlocked = true;
        if (walLoop != null) {
            walLoop.setBlocked(true);
        }
    }

    /** Blocks the next task of a worker until {@link #unblockDisk}, as a read that does not return would. */
    public void blockNextRead() {
        nextReadBlocked = true;
    }

    public void unblockDisk() {
        syncsBlocked = false;
        nextReadBlocked = false;
        if (walLoop != null) {
            walLoop.setBlocked(false);
        }
        blockedTasks.forEach(task -> scheduleTask(0, task));
        blockedTasks.clear();
    }

    @Override
    public Executor getWorkerExecutor() {
        return task -> {
            if (nextReadBlocked) {
                nextReadBlocked = false;
                blockedTasks.add(disk.getPendingOperations().beginOperation()::endOperation);
                blockedTasks.add(task);
            } else {
                scheduleTask(simulation.getRandom().nextLong(MAX_WORKER_DELAY_NANOS), task);
            }
        };
    }

    @Override
    public Executor createWorkerPool(double coreShare) {
        return task -> scheduleTask(
                simulation.getRandom().nextLong(MAX_WORKER_DELAY_NANOS)
                        + poolDelaysByCoreShare
                                .getOrDefault(coreShare, Duration.ZERO)
                                .toNanos(),
                task);
    }

    /** Adds {@code delay} to each later task of the worker pools that were created with {@code coreShare}. */
    public void delayWorkerPools(double coreShare, Duration delay) {
        poolDelaysByCoreShare.put(coreShare, delay);
    }

    @Override
    public Executor getBackgroundExecutor() {
        return task -> {
            if (syncsBlocked) {
                blockedTasks.add(task);
            } else {
                scheduleTask(simulation.getRandom().nextLong(MAX_BACKGROUND_DELAY_NANOS), task);
            }
        };
    }

    @Override
    public EventLoop getTimer() {
        return timer;
    }

    @Override
    public RelayingTransport getTransport() {
        return relayingTransport;
    }

    @Override
    public HttpClient createHttpClient(URI origin) {
        return transport.createHttpClient(origin.getAuthority());
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public MeterRegistry getMeterRegistry() {
        return meterRegistry;
    }

    @Override
    public void reportDefect(String consequence, RuntimeException cause) {
        if (!defectsTolerated) {
            stopAfterFailure(cause);
            throw new NodeStoppedError(address);
        }
        defects.add(cause);
    }

    @Override
    public void halt(String reason, @Nullable Throwable cause) {
        stopAfterFailure(new IllegalStateException(reason, cause));
        throw new NodeStoppedError(address);
    }

    SimulatedTransport getSimulatedTransport() {
        return transport;
    }

    void scheduleTask(long delayNanos, Runnable task) {
        if (running) {
            simulation.scheduleAt(simulation.getNowNanos() + delayNanos, () -> runTask(task));
        }
    }

    void runTask(Runnable task) {
        if (running && paused) {
            deferredTasks.add(task);
        } else if (running) {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                stopAfterFailure(e);
            }
        }
    }

    private void stopAfterFailure(Throwable failure) {
        if (running) {
            kill();
            simulation.reportHalt(address, failure);
        }
    }
}
