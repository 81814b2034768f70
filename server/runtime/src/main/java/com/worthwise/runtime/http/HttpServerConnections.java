package com.worthwise.runtime.http;

import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.memory.FairPool;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the HTTP connections of one server share: the handler, the memory budgets and the load of threads. */
public final class HttpServerConnections {
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final int MAX_HEAD_BYTES = 32 << 10;
    /** Unusually large heads share a pool of this fraction of the handler's, so that they take nothing from requests with a key. */
    private static final int HEAD_POOL_DIVISOR = 4;

    private final HttpHandler handler;
    private final @Nullable EventExecutorGroup searchThreads;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final FairPool memoryPool;
    private final FairPool headPool;
    private final int maxConnectionCount = ProcessResources.getMaxInboundConnectionCount();
    private final Map<EventExecutor, ThreadLoad> loadsByThread = new ConcurrentHashMap<>();
    private volatile boolean draining;

    /** The delay of {@code searchThreads}, if there are any, counts as that of the thread that reads a request. */
    public HttpServerConnections(HttpHandler handler, @Nullable EventExecutorGroup searchThreads) {
        this.searchThreads = searchThreads;
        this.handler = handler;
        memoryPool = handler.getMemoryPool();
        headPool = new FairPool(memoryPool.getCapacity() / HEAD_POOL_DIVISOR);
    }

    /** Makes {@code pipeline} serve an inbound HTTP connection. */
    public void addServerHandlers(ChannelPipeline pipeline) {
        channels.add(pipeline.channel());
        // A client may close its side after its last request, and still read the responses.
        pipeline.channel().config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        RequestDecompressor decompressor = new RequestDecompressor();
        HeadMemory headMemory = new HeadMemory(headPool);
        pipeline.addLast(
                headMemory,
                new HttpServerCodec(new HttpDecoderConfig()
                        .setHeadersFactory(headMemory.observeFactory(DefaultHttpHeadersFactory.headersFactory()))
                        .setTrailersFactory(headMemory.observeFactory(DefaultHttpHeadersFactory.trailersFactory()))
                        .setMaxInitialLineLength(MAX_HEAD_BYTES)
                        .setMaxHeaderSize(MAX_HEAD_BYTES)
                        .setMaxChunkSize(HttpHandler.MAX_BODY_BYTES)),
                // After the codec, so that the bytes of an unfinished head are no activity.
                new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                decompressor,
                new HttpServerConnection(
                        this,
                        decompressor,
                        headMemory,
                        loadsByThread.computeIfAbsent(pipeline.channel().eventLoop(), _ -> new ThreadLoad()),
                        channels.size() <= maxConnectionCount));
    }

    /**
     * Closes each connection after its next response, and blocks until none is left or {@code timeout} has passed.
     * Closing an idle connection at once would race with a request that the client is sending.
     */
    public void drainConnections(Duration timeout) {
        draining = true;
        channels.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
    }

    /** Closes the remaining connections, so that no client sends a request on one while the process exits. */
    public void closeConnections(Duration timeout) {
        channels.close().awaitUninterruptibly(timeout.toMillis());
    }

    /** Runs {@code probe} on {@code thread} after the probe interval. It is late if a search thread is late, too. */
    void scheduleProbe(EventExecutor thread, Runnable probe) {
        if (searchThreads == null) {
            thread.schedule(probe, ThreadLoad.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            searchThreads.schedule(
                    () -> thread.execute(probe), ThreadLoad.PROBE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    HttpHandler getHandler() {
        return handler;
    }

    FairPool getMemoryPool() {
        return memoryPool;
    }

    boolean isDraining() {
        return draining;
    }
}
