package com.worthwise.runtime;

import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.relay.RelayingTransport;
import com.worthwise.runtime.settings.Settings;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.URI;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The resources of one node process. Thread-safe. An exception that escapes a task of any executor halts the node. */
public interface NodeEnvironment {
    /** Returns the advertised {@code host:port}, which identifies this node in the cluster. */
    String getAddress();

    Settings getSettings();

    /** Returns the division of the node's memory. The default is that of a machine with 32 GiB. */
    default MemoryPlan getMemoryPlan() {
        return MemoryPlan.forTotalBytes(getSettings(), 32L << 30);
    }

    /** The default never withholds memory. */
    default MemoryGovernor getMemoryGovernor() {
        return new MemoryGovernor(getMemoryPlan());
    }

    /** Returns a supplier of the result of {@code loader}, which runs now and at each reload. Register it once for a process. */
    default <T> Supplier<T> registerLoader(Function<Settings, T> loader) {
        T value = loader.apply(getSettings());
        return () -> value;
    }

    Clock getClock();

    /** Returns the busy share, from 0 to 1, of the cores that this node can use, in about the last second. It can read files. */
    default double getCpuUtilization() {
        return 0;
    }

    /** The same for this process alone, relative to its own cores if its machine runs several nodes. It can exceed 1. */
    default double getProcessCpuUtilization() {
        return getCpuUtilization();
    }

    /** Returns a new generator for use by one thread. Its sequence differs between starts of a node. */
    RandomGenerator createRandom();

    /** Returns a new serial executor. A task that blocks on the disk delays other loops by milliseconds at most. */
    EventLoop createEventLoop(String name);

    /** Returns a new serial executor for short tasks that acknowledgments wait for. Only such loops share its threads. */
    default EventLoop createCommitLoop(String name) {
        return createEventLoop(name);
    }

    /** Returns a new serial executor with a thread of its own, whose timers are not rounded. */
    default EventLoop createDedicatedLoop(String name) {
        return createEventLoop(name);
    }

    /** Returns the pool, two threads for each core, for reads and parsing that a request waits for. */
    Executor getWorkerExecutor();

    /**
     * Returns a new queue for tasks of a few milliseconds at most. It shares the threads of {@link #getWorkerExecutor}, and
     * occupies at most {@code coreShare} of them for each core.
     */
    default Executor createWorkerQueue(double coreShare) {
        return createWorkerPool(coreShare);
    }

    /** Returns a new pool with {@code coreShare} threads for each core, and at least two, for long tasks. */
    Executor createWorkerPool(double coreShare);

    /** Returns the pool for long or blocking work, such as flushes, compactions and index builds. */
    Executor getBackgroundExecutor();

    /** The same for the routine flushes of databases, which wait for each other, so that only a few get a thread at a time. */
    default Executor getFlushExecutor() {
        return getBackgroundExecutor();
    }

    BackgroundBudget getBackgroundBudget();

    /** Background work that will miss its deadline calls this every second or so. Under load, the node then refuses some puts. */
    default void reportLateWork() {
        getBackgroundBudget().reportLateWork(getCpuUtilization(), getProcessCpuUtilization());
    }

    /** Returns the shared loop for timeouts and retry delays. Its tasks must not block. */
    EventLoop getTimer();

    RelayingTransport getTransport();

    /** Returns a client for the scheme, host and port of {@code origin}. */
    HttpClient createHttpClient(URI origin);

    /** Returns a client for a step of searches, which shares its network thread with their RPCs. */
    default HttpClient createSearchHttpClient(URI origin) {
        return createHttpClient(origin);
    }

    Disk getDisk();

    MeterRegistry getMeterRegistry();

    /** Reports an unexpected exception in work on data that can be recomputed. The caller then discards that state. */
    void reportDefect(String consequence, RuntimeException cause);

    /** Stops the process at once, after a violated invariant or a failed fsync. The call does not return. */
    void halt(String reason, @Nullable Throwable cause);
}
