package com.worthwise.runtime.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The Netty event loops of a process, on epoll where it is available. */
public final class NetworkThreads implements AutoCloseable {
    /**
     * Netty's default allocator does not pool buffers above 16 KiB if the heap has at most 512 MiB, so each socket read
     * would allocate and clear native memory. This one has 1 heap arena, 4 direct arenas, chunks of 4 MiB, and caches 8
     * buffers of each size for a thread.
     */
    public static final ByteBufAllocator ALLOCATOR = new PooledByteBufAllocator(true, 1, 4, 8192, 9, 8, 8, false);

    private static final int CONNECT_TIMEOUT_MILLIS = 2000;
    // Without it, retransmission backs off for minutes during a partition and the link stays dead after it heals.
    private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS = 5000;
    private static final int ACCEPT_BACKLOG = 4096;

    /**
     * The time for which a thread runs tasks before it polls its sockets. With Netty's 1 s, a client that falls behind
     * reads no response, so it opens a connection for each request and falls further behind.
     */
    private static final long TASK_QUANTUM_MILLIS = 20;

    static {
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private final EventLoopGroup group;
    private final EventLoopGroup priorityGroup;
    private final EventLoopGroup controlGroup;
    private final EventLoopGroup searchGroup;
    private final EventLoopGroup commitGroup;

    public NetworkThreads(int threadCount) {
        this(threadCount, Duration.ZERO);
    }

    /** Under load, each thread polls at most once in {@code pollInterval}. */
    public NetworkThreads(int threadCount, Duration pollInterval) {
        this(threadCount, pollInterval, 1, pollInterval, () -> 0);
    }

    /** {@code loadDelayNanos} lengthens the intervals of a busy node. Pacing the search threads too saved no CPU. */
    public NetworkThreads(
            int threadCount,
            Duration pollInterval,
            int searchThreadCount,
            Duration searchPollInterval,
            LongSupplier loadDelayNanos) {
        long pollNanos = pollInterval.toNanos();
        group = createGroup("network", threadCount, () -> Math.max(pollNanos, loadDelayNanos.getAsLong()));
        priorityGroup = createGroup("network-priority", 1, () -> pollNanos);
        controlGroup = createGroup("network-control", 1, () -> pollNanos);
        commitGroup = createGroup("network-commit", Math.ceilDiv(threadCount, 4), () -> loadDelayNanos.getAsLong() / 2);
        searchGroup = createGroup("network-search", searchThreadCount, searchPollInterval::toNanos);
    }

    public EventLoopGroup getGroup() {
        return group;
    }

    /** Returns a loop outside {@link #getGroup}, for small messages that must not wait. Its thread starts on first use. */
    public EventLoop getPriorityLoop() {
        return priorityGroup.next();
    }

    /** Returns a loop outside {@link #getGroup} for the calls of the controller, so that client requests delay no heartbeat. */
    public EventLoop getControlLoop() {
        return controlGroup.next();
    }

    /** Returns the loops outside {@link #getGroup} for the steps of searches. Their threads start on first use. */
    public EventLoopGroup getSearchGroup() {
        return searchGroup;
    }

    /** Returns the loops for writes and Raft messages. These are batched already, so only a busy node paces their polls. */
    public EventLoopGroup getCommitGroup() {
        return commitGroup;
    }

    /** Returns the loop of the calling thread if it is in {@code group}, which saves a wake-up, or else the next one. */
    public static EventLoop chooseLoop(EventLoopGroup group) {
        EventLoop current = findCurrentLoop(group);
        return current == null ? group.next() : current;
    }

    public static @Nullable EventLoop findCurrentLoop(EventLoopGroup group) {
        for (EventExecutor loop : group) {
            if (loop.inEventLoop()) {
                return (EventLoop) loop;
            }
        }
        return null;
    }

    /** Opens a connection on {@code loop}. The host is resolved on another thread, because that can block. */
    public Future<Channel> connect(EventLoop loop, InetSocketAddress address, ChannelHandler handler) {
        return connect(loop, address, null, handler);
    }

    /** The same, through a tunnel of {@code proxy} unless it is null. */
    public Future<Channel> connect(
            EventLoop loop, InetSocketAddress address, @Nullable HttpProxy proxy, ChannelHandler handler) {
        Bootstrap bootstrap = new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .option(ChannelOption.ALLOCATOR, ALLOCATOR)
                .option(ChannelOption.RECVBUF_ALLOCATOR, createReceiveAllocator())
                .handler(handler);
        if (Epoll.isAvailable()) {
            bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MILLIS);
        }
        Promise<Channel> result = loop.newPromise();
        Thread.startVirtualThread(new Connector(bootstrap, address, proxy, handler, result)::resolveAndConnect);
        return result;
    }

    public ServerBootstrap createServerBootstrap() {
        return new ServerBootstrap()
                .group(group)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .option(ChannelOption.SO_REUSEADDR, true)
                // By default Netty accepts so few in each pass that a busy thread leaves connections waiting for
                // seconds.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator()
                                .respectMaybeMoreData(false)
                                .maxMessagesPerRead(ACCEPT_BACKLOG))
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.ALLOCATOR, ALLOCATOR)
                .childOption(ChannelOption.RECVBUF_ALLOCATOR, createReceiveAllocator());
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        priorityGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        controlGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        commitGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        searchGroup.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private static EventLoopGroup createGroup(String name, int threadCount, LongSupplier pollIntervalNanos) {
        IoHandlerFactory handlers = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(name, true),
                executor -> new PacedIoHandler(handlers.newHandler(executor), pollIntervalNanos)) {
            @Override
            protected IoEventLoop newChild(Executor executor, IoHandlerFactory factory, Object... arguments) {
                return new SingleThreadIoEventLoop(
                        this,
                        executor,
                        factory,
                        Integer.MAX_VALUE,
                        RejectedExecutionHandlers.reject(),
                        TASK_QUANTUM_MILLIS);
            }
        };
    }

    /** A buffer that holds a typical page makes a request one read call. */
    private static RecvByteBufAllocator createReceiveAllocator() {
        return new AdaptiveRecvByteBufAllocator(32 << 10, 32 << 10, 512 << 10);
    }
}
