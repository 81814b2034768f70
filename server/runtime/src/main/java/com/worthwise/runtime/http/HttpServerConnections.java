package com.worthwise.runtime.http;

import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.memory.FairPool;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.ChannelGroupFuture;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** What the HTTP connections of one server share: the handler and the memory budgets. */
public final class HttpServerConnections {
    private static final int IDLE_TIMEOUT_SECONDS = 120;
    private static final Duration MAX_DRAIN_TIME = Duration.ofSeconds(10);
    private static final int MAX_HEAD_BYTES = 32 << 10;
    /** Unusually large heads, and unread responses to requests without a key, share a pool of this fraction of the handler's, so that they take nothing from requests with a key. */
    private static final int HEAD_POOL_DIVISOR = 4;

    private final HttpHandler handler;
    private final ChannelGroup channels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private final FairPool memoryPool;
    private final FairPool headPool;
    private final ConnectionBudget connectionBudget;
    private final AtomicInteger unfinishedBodyCount = new AtomicInteger();
    private final AtomicBoolean receivedWhileDraining = new AtomicBoolean();
    private volatile boolean draining;

    public HttpServerConnections(HttpHandler handler) {
        this(handler, ProcessResources.getMaxConnectionCount(), ProcessResources.getMaxInboundConnectionCount());
    }

    HttpServerConnections(HttpHandler handler, int maxConnectionCount, int unchargedConnectionCount) {
        this.handler = handler;
        memoryPool = handler.getMemoryPool();
        headPool = new FairPool(memoryPool.getCapacity() / HEAD_POOL_DIVISOR);
        connectionBudget = new ConnectionBudget(maxConnectionCount, unchargedConnectionCount, memoryPool);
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
                new HttpServerConnection(this, decompressor, headMemory, pipeline.channel()));
    }

    /**
     * Closes each connection after its next response. Blocks until none is left, or none has been receiving a request for
     * {@code quietPeriod}, but at most for {@link #MAX_DRAIN_TIME}. Then refuses the next request of each idle
     * connection: closing it would race with a request that the client is sending.
     */
    public void drainConnections(Duration quietPeriod) {
        draining = true;
        long deadlineNanos = System.nanoTime() + MAX_DRAIN_TIME.toNanos();
        ChannelGroupFuture closed = channels.newCloseFuture();
        boolean active = true;
        while (active && !closed.awaitUninterruptibly(quietPeriod.toMillis())) {
            active = (receivedWhileDraining.getAndSet(false) || unfinishedBodyCount.get() > 0)
                    && System.nanoTime() - deadlineNanos < 0;
        }
        channels.forEach(channel -> channel.pipeline().fireUserEventTriggered(HttpServerConnection.DRAIN_END_EVENT));
    }

    /** Closes the remaining connections, so that no client sends a request on one while the process exits. */
    public void closeConnections(Duration timeout) {
        if (draining) {
            // A client closes its connection when it has read the last response.
            channels.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
        }
        channels.close().awaitUninterruptibly(timeout.toMillis());
    }

    HttpHandler getHandler() {
        return handler;
    }

    ConnectionBudget getConnectionBudget() {
        return connectionBudget;
    }

    FairPool getHeadPool() {
        return headPool;
    }

    FairPool getMemoryPool() {
        return memoryPool;
    }

    void recordReceivedRequest() {
        if (draining) {
            receivedWhileDraining.set(true);
        }
    }

    /** Counts the bodies that did not arrive with their head and have not ended. */
    void addUnfinishedBodies(int delta) {
        unfinishedBodyCount.addAndGet(delta);
    }

    boolean isDraining() {
        return draining;
    }
}
