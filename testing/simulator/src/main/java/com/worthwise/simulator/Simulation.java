package com.worthwise.simulator;

import com.worthwise.runtime.settings.Settings;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The event queue and the machines of one run.
 *
 * <pre>{@code
 * Simulation simulation = new Simulation(seed);
 * SimulatedNode node = simulation.startNode("a:1", Settings.DEFAULTS);
 * Service service = new Service(node);
 * Result result = simulation.waitForResult(service.callSomething());
 * node.crash();
 * node = simulation.startNode("a:1", Settings.DEFAULTS); // same disk, without the unsynced writes
 * }</pre>
 *
 * A node that halts fails the run, unless {@link #allowHalts} accepts the cause.
 */
public final class Simulation {
    private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(120);

    private final long seed;
    private final SplittableRandom random;
    private final SimulatedNetwork network;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
    private final Map<String, SimulatedNode> nodes = new HashMap<>();
    private final Map<String, SimulatedDisk> disks = new HashMap<>();
    private long nowNanos;
    private double cpuUtilization;
    private long nextSequence;
    private long eventCount;
    private long traceHash;
    private Predicate<Throwable> allowedHalts = _ -> false;
    private @Nullable AssertionError failure;

    private record Event(long timeNanos, long sequence, Runnable task) {}

    public Simulation(long seed) {
        this.seed = seed;
        random = new SplittableRandom(seed);
        network = new SimulatedNetwork(this);
    }

    /** Starts a process at {@code address} ({@code host:port}) on that machine's disk. None may be running there. */
    public SimulatedNode startNode(String address, Settings settings) {
        if (findRunningNode(address) != null) {
            throw new IllegalStateException("a node is running at " + address);
        }
        SimulatedNode node = new SimulatedNode(this, address, settings, getDisk(address));
        nodes.put(address, node);
        return node;
    }

    public @Nullable SimulatedNode findRunningNode(String address) {
        SimulatedNode node = nodes.get(address);
        return node != null && node.isRunning() ? node : null;
    }

    public SimulatedDisk getDisk(String address) {
        return disks.computeIfAbsent(address, _ -> new SimulatedDisk());
    }

    /** Sets the disk of the next start: a new one for an empty disk, or an earlier {@link SimulatedDisk#createCopy}. */
    public void replaceDisk(String address, SimulatedDisk disk) {
        disks.put(address, disk);
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Sets the utilization that every node reports, which scales its batches. It is 0 at first. */
    public void setCpuUtilization(double cpuUtilization) {
        this.cpuUtilization = cpuUtilization;
    }

    double getCpuUtilization() {
        return cpuUtilization;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public long getSeed() {
        return seed;
    }

    public long getNowNanos() {
        return nowNanos;
    }

    public long getEventCount() {
        return eventCount;
    }

    /** Returns a hash of the times of all events and the sizes of all messages. It is equal for equal runs. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Lets nodes halt, and stay down, if {@code causes} accepts an exception in the halt's chain of causes. */
    public void allowHalts(Predicate<Throwable> causes) {
        allowedHalts = causes;
    }

    /** Runs {@code task} after {@code delay}, outside any node. An exception from it fails the run. */
    public void schedule(Duration delay, Runnable task) {
        scheduleAt(nowNanos + delay.toNanos(), task);
    }

    public void runFor(Duration duration) {
        runEvents(() -> false, duration);
    }

    /** Runs until {@code condition} holds, which is checked after every event, or fails after {@code timeout}. */
    public void runUntil(String description, Duration timeout, BooleanSupplier condition) {
        if (!runEvents(condition, timeout)) {
            throw new AssertionError(describeRun() + ": timeout after " + timeout + " waiting until " + description);
        }
    }

    /** Runs until {@code future} completes, and returns {@code future.join()}. */
    public <T extends @Nullable Object> T waitForResult(CompletableFuture<T> future) {
        runUntil("a future completes", DEFAULT_TIMEOUT, future::isDone);
        return future.join();
    }

    void scheduleAt(long timeNanos, Runnable task) {
        events.add(new Event(Math.max(timeNanos, nowNanos), nextSequence++, task));
    }

    RandomGenerator splitRandom() {
        return random.split();
    }

    void addToTrace(long value) {
        traceHash = Long.rotateLeft(traceHash, 5) * 0x9E3779B97F4A7C15L + value;
    }

    void reportHalt(String address, Throwable halt) {
        for (Throwable cause = halt; cause != null; cause = cause.getCause()) {
            if (allowedHalts.test(cause)) {
                return;
            }
        }
        if (failure == null) {
            failure = new AssertionError(describeRun() + ": node " + address + " halted: " + halt.getMessage(), halt);
        }
    }

    private boolean runEvents(BooleanSupplier condition, Duration timeout) {
        long deadlineNanos = nowNanos + timeout.toNanos();
        while (true) {
            if (failure != null) {
                throw failure;
            }
            if (condition.getAsBoolean()) {
                return true;
            }
            Event event = events.peek();
            if (event == null || event.timeNanos > deadlineNanos) {
                nowNanos = Math.max(nowNanos, deadlineNanos);
                return false;
            }
            events.remove();
            nowNanos = event.timeNanos;
            eventCount++;
            addToTrace(nowNanos);
            event.task.run();
        }
    }

    private String describeRun() {
        return "seed " + seed + " at " + nowNanos / 1_000_000 + " ms";
    }
}
