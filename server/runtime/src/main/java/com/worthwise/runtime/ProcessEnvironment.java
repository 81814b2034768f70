package com.worthwise.runtime;

import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.http.HttpClient;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.NettyHttpClient;
import com.worthwise.runtime.memory.MemoryGovernor;
import com.worthwise.runtime.memory.MemoryPlan;
import com.worthwise.runtime.network.HttpProxy;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.relay.RelayingTransport;
import com.worthwise.runtime.rpc.NettyTransport;
import com.worthwise.runtime.server.NodeServer;
import com.worthwise.runtime.settings.ReloadableSettings;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.runtime.timing.LoadPacer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The environment of a real node: system clocks, threads, TCP and the local file system. */
public final class ProcessEnvironment implements NodeEnvironment {
    /** The exit status after {@link #halt}. */
    public static final int HALT_STATUS = 70;

    /** The system property with a node's share of the cores, if its machine runs several nodes. */
    public static final String OWN_CORE_COUNT_PROPERTY = "worthwise.ownCoreCount";

    private static final int MAX_HTTP_CONNECTION_COUNT = 512;

    /** Twice the most flush threads of the storage engine. */
    private static final int FLUSH_THREAD_COUNT = 12;

    private final String address;
    private final MemoryPlan memoryPlan;
    private final MemoryGovernor memoryGovernor;
    private final ReloadableSettings reloadableSettings;
    private final Clock clock = new SystemClock();
    private final BackgroundBudget backgroundBudget = new BackgroundBudget(clock);
    private final CpuSampler cpuSampler = new CpuSampler(clock);
    private final SecureRandom seedSource = new SecureRandom();
    private final PrometheusMeterRegistry meterRegistry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final NetworkThreads networkThreads;
    private final @Nullable Supplier<SslContext> serverTls;
    private final NettyTransport transport;
    private final RelayingTransport relayingTransport;
    private final Disk disk;
    private final LoadPacer pacer = new LoadPacer(getOwnCoreCount());
    private final EventLoop timer =
            new ThreadEventLoop("timer", true, pacer::getDelayNanos, failure -> halt("a timer task failed", failure));
    // A task of an event loop can block on the disk, so this pool has no limit below the number of loops.
    private final Executor loopPool = new WorkerPool(
            Executors.newCachedThreadPool(new DefaultThreadFactory("loop", true)),
            timer,
            clock,
            Integer.MAX_VALUE,
            pacer::getDelayNanos);
    private final Executor commitPool = new WorkerPool(
            Executors.newCachedThreadPool(new DefaultThreadFactory("commit", true)), timer, clock, Integer.MAX_VALUE);
    private final Executor workerThreads = Executors.newCachedThreadPool(new DefaultThreadFactory("worker", true));
    // Its tasks wait for the disk for about half of their time.
    private final Executor requestPool =
            new WorkerPool(this::wakeWorker, timer, clock, countThreads(3), pacer::getDelayNanos);
    private final Executor sharedWorkerQueue = createWorkerQueue(2);
    private final Executor workerExecutor = task -> {
        if (!WorkerContinuations.tryDeferTask(task)) {
            sharedWorkerQueue.execute(task);
        }
    };
    // Callers bound their own number of background tasks, and a limit here would let a compaction delay an fsync.
    private final Executor backgroundPool = Executors.newCachedThreadPool(new DefaultThreadFactory("background", true));
    private final Executor flushPool = new WorkerPool(backgroundPool, timer, clock, FLUSH_THREAD_COUNT);

    public ProcessEnvironment(String address, MemoryPlan memoryPlan, Disk disk, ClusterSecret nodeSecret) {
        this.address = address;
        this.memoryPlan = memoryPlan;
        memoryGovernor = new MemoryGovernor(memoryPlan);
        Gauge.builder("worthwise.memory.withheld.bytes", memoryGovernor::getWithheldBytes)
                .register(meterRegistry);
        Settings settings = memoryPlan.resolveSettings();
        reloadableSettings = new ReloadableSettings(settings);
        networkThreads = createNetworkThreads(settings);
        boolean usesTls = TlsContexts.isTlsEnabled(settings);
        serverTls = usesTls ? reloadableSettings.registerLoader(TlsContexts::createNodeServerContext) : null;
        transport = new NettyTransport(
                address,
                networkThreads,
                nodeSecret,
                usesTls ? reloadableSettings.registerLoader(TlsContexts::createNodeClientContext) : null);
        transport.setClusterVersion(disk.getClusterVersion());
        transport.registerMeters(meterRegistry);
        relayingTransport = new RelayingTransport(address, transport);
        this.disk = disk;
        sampleLoad(settings.get(RuntimeSettings.BUSY_POLL_INTERVAL));
    }

    /** Serves RPC and HTTP on {@code listenAddress}. */
    public NodeServer startServer(InetSocketAddress listenAddress, HttpHandler handler) {
        boolean loopback =
                !listenAddress.isUnresolved() && listenAddress.getAddress().isLoopbackAddress();
        if (serverTls == null && !loopback && !getSettings().get(RuntimeSettings.ALLOW_PLAINTEXT)) {
            throw new IllegalArgumentException("listening on " + listenAddress.getHostString()
                    + " without TLS exposes keys and page text: set " + RuntimeSettings.TLS_CERTIFICATE_FILE.key()
                    + ", or set " + RuntimeSettings.ALLOW_PLAINTEXT.key() + "=true");
        }
        return new NodeServer(listenAddress, networkThreads, serverTls, handler, transport);
    }

    @Override
    public String getAddress() {
        return address;
    }

    @Override
    public Settings getSettings() {
        return reloadableSettings.getSettings();
    }

    @Override
    public <T> Supplier<T> registerLoader(Function<Settings, T> loader) {
        return reloadableSettings.registerLoader(loader);
    }

    /** See {@link ReloadableSettings#replaceSettings}. */
    public void replaceSettings(Settings settings) {
        reloadableSettings.replaceSettings(settings);
    }

    @Override
    public MemoryPlan getMemoryPlan() {
        return memoryPlan;
    }

    @Override
    public MemoryGovernor getMemoryGovernor() {
        return memoryGovernor;
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
        return backgroundBudget;
    }

    @Override
    public Clock getClock() {
        return clock;
    }

    @Override
    public double getCpuUtilization() {
        return cpuSampler.getUtilization();
    }

    @Override
    public double getProcessCpuUtilization() {
        return cpuSampler.getProcessCoreCount() / getOwnCoreCount();
    }

    @Override
    public RandomGenerator createRandom() {
        return new SplittableRandom(seedSource.nextLong());
    }

    @Override
    public EventLoop createEventLoop(String name) {
        return new PooledEventLoop(loopPool, timer, createFailureHandler(name));
    }

    @Override
    public EventLoop createCommitLoop(String name) {
        return new PooledEventLoop(commitPool, timer, createFailureHandler(name));
    }

    @Override
    public EventLoop createDedicatedLoop(String name) {
        return new ThreadEventLoop(name, false, createFailureHandler(name));
    }

    private Consumer<Throwable> createFailureHandler(String loopName) {
        return failure -> halt("a task of event loop " + loopName + " failed", failure);
    }

    @Override
    public Executor getWorkerExecutor() {
        return workerExecutor;
    }

    @Override
    public Executor createWorkerQueue(double coreShare) {
        return wrapWorkerTasks(new LimitedExecutor(requestPool, countThreads(coreShare)));
    }

    @Override
    public Executor createWorkerPool(double coreShare) {
        return wrapWorkerTasks(
                new WorkerPool(this::wakeWorker, timer, clock, countThreads(coreShare), pacer::getDelayNanos));
    }

    private Executor wrapWorkerTasks(Executor pool) {
        return task -> pool.execute(() -> runTask(() -> WorkerContinuations.runTask(task)));
    }

    private static int countThreads(double coreShare) {
        return Math.max(2, (int) (coreShare * Runtime.getRuntime().availableProcessors()));
    }

    @Override
    public Executor getFlushExecutor() {
        return task -> flushPool.execute(() -> runTask(task));
    }

    @Override
    public Executor getBackgroundExecutor() {
        return task -> backgroundPool.execute(() -> runTask(task));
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
        return createEmbedderClient(origin, networkThreads.getGroup());
    }

    @Override
    public HttpClient createSearchHttpClient(URI origin) {
        return createEmbedderClient(origin, networkThreads.getSearchGroup());
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public PrometheusMeterRegistry getMeterRegistry() {
        return meterRegistry;
    }

    @Override
    public void reportDefect(String consequence, RuntimeException cause) {
        LoggerFactory.getLogger(ProcessEnvironment.class).error("internal error: {}", consequence, cause);
    }

    @Override
    public void halt(String reason, @Nullable Throwable cause) {
        ProcessHalt.haltProcess(reason, cause);
    }

    private void sampleLoad(Duration maxDelay) {
        pacer.recordSample(
                clock.getMonotonicNanos(), ProcessResources.getCpuTime().toNanos(), maxDelay);
        timer.schedule(LoadPacer.SAMPLE_INTERVAL, () -> sampleLoad(maxDelay));
    }

    private static int getOwnCoreCount() {
        return Math.max(
                1,
                Integer.getInteger(OWN_CORE_COUNT_PROPERTY, Runtime.getRuntime().availableProcessors()));
    }

    /**
     * Every thread pays for its own polls, so the defaults are low. But on saturated cores a thread runs for only a third of the time
     * in which it is runnable, and the HTTP threads must then still read and refuse all that arrives.
     */
    private NetworkThreads createNetworkThreads(Settings settings) {
        int ownCoreCount = getOwnCoreCount();
        int threadCount = settings.get(RuntimeSettings.NETWORK_THREAD_COUNT);
        int searchThreadCount = settings.get(RuntimeSettings.SEARCH_THREAD_COUNT);
        return new NetworkThreads(
                threadCount > 0 ? threadCount : Math.max(2, ownCoreCount / 2),
                settings.get(RuntimeSettings.POLL_INTERVAL),
                searchThreadCount > 0 ? searchThreadCount : Math.max(1, ownCoreCount / 4),
                settings.get(RuntimeSettings.SEARCH_POLL_INTERVAL),
                pacer::getDelayNanos);
    }

    /** A search thread first reads the rest of its sockets, so that one wake-up serves all their requests. */
    private void wakeWorker(Runnable worker) {
        var searchLoop = NetworkThreads.findCurrentLoop(networkThreads.getSearchGroup());
        if (searchLoop != null) {
            searchLoop.execute(() -> workerThreads.execute(worker));
        } else {
            workerThreads.execute(worker);
        }
    }

    private HttpClient createEmbedderClient(URI origin, EventLoopGroup group) {
        String caFile = getSettings().get(RuntimeSettings.EMBEDDER_CA_FILE);
        return new NettyHttpClient(
                origin,
                networkThreads,
                MAX_HTTP_CONNECTION_COUNT,
                caFile.isEmpty() ? null : Path.of(caFile),
                group,
                HttpProxy.findProxy(origin, System.getenv()));
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException | Error e) {
            halt("a task on thread " + Thread.currentThread().getName() + " failed", e);
        }
    }
}
