package com.worthwise.runtime.http;

import com.worthwise.runtime.ProcessResources;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What the HTTP connections of one server share: the handler, the memory budgets and the load of threads. */
public final class HttpServerConnections {
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final int MAX_HEAD_BYTES = 32 << 10;

    private final HttpHandler handler;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final long maxBufferedBytes =
            Math.max(2L * HttpHandler.MAX_BODY_BYTES, Runtime.getRuntime().maxMemory() / 8);
    private final int maxConnectionCount = ProcessResources.getMaxConnectionCount();
    private final AtomicLong bufferedBytes = new AtomicLong();
    private final UnsentResponses unsentResponses = new UnsentResponses(2 * maxBufferedBytes);
    private final Map<EventExecutor, ThreadLoad> loadsByThread = new ConcurrentHashMap<>();
    private volatile boolean draining;

    public HttpServerConnections(HttpHandler handler) {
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
