package com.worthwise.runtime.http;

import com.worthwise.runtime.ProcessResources;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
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
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What the HTTP connections of one server share: the handler, the memory budgets and the load of threads. */
public final class HttpServerConnections {
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final int MAX_HEAD_BYTES = 32 << 10;

    private final HttpHandler handler;
    private final @Nullable EventExecutorGroup searchThreads;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final long maxBufferedBytes =
            Math.max(2L * HttpHandler.MAX_BODY_BYTES, Runtime.getRuntime().maxMemory() / 8);
    private final int maxConnectionCount = ProcessResources.getMaxConnectionCount();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final UnsentResponses unsentResponses = new UnsentResponses(2 * maxBufferedBytes);
    private final Map<EventExecutor, ThreadLoad> loadsByThread = new ConcurrentHashMap<>();
    private volatile boolean draining;

    /** The delay of {@code searchThreads}, if there are any, counts as that of the thread that reads a request. */
    public HttpServerConnections(HttpHandler handler, @Nullable EventExecutorGroup searchThreads) {
        this.searchThreads = searchThreads;
        this.handler = handler;
    }

    /** Makes {@code pipeline} serve an inbound HTTP connection. */
    public void addServerHandlers(ChannelPipeline pipeline) {
        channels.add(pipeline.channel());
        pipeline.addLast(
                new IdleStateHandler(0, 0, IDLE_TIMEOUT_SECONDS),
                new HttpServerCodec(new HttpDecoderConfig()
                        .setMaxInitialLineLength(MAX_HEAD_BYTES)
                        .setMaxHeaderSize(MAX_HEAD_BYTES)
                        .setMaxChunkSize(HttpHandler.MAX_BODY_BYTES)),
                new HttpServerConnection(
                        this,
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

    UnsentResponses getUnsentResponses() {
        return unsentResponses;
    }

    boolean isDraining() {
        return draining;
    }

    boolean tryReserveBytes(long byteCount) {
        if (bufferedBytes.addAndGet(byteCount) > maxBufferedBytes) {
            releaseBytes(byteCount);
            return false;
        }
        return true;
    }

    void releaseBytes(long byteCount) {
        bufferedBytes.addAndGet(-byteCount);
    }
}
