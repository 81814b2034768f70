package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import com.worthwise.runtime.ClusterSecret;
import com.worthwise.runtime.format.ClusterVersion;
import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.NetworkThreads;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * RPC over TCP. Each block of 100 method IDs has its own connection to a peer, so that a large transfer of one subsystem
 * does not delay the heartbeats of another. A message to this node is handed over without serialization.
 */
public final class NettyTransport implements Transport {
    private static final Logger LOGGER = LoggerFactory.getLogger(NettyTransport.class);
    private static final WriteBufferWaterMark RESPONSE_QUEUE_BYTES = new WriteBufferWaterMark(8 << 20, 16 << 20);

    /** The calls of the {@link #batchCalls} that is running on this thread. */
    private static final ScopedValue<Map<ClientConnection, List<Runnable>>> BATCH = ScopedValue.newInstance();

    private final String ownAddress;
    private final NetworkThreads threads;
    private final LocalSearchCalls localSearchCalls;
    private final ClusterSecret secret;
    private final @Nullable Supplier<SslContext> clientTls;
    private final HandlerRegistry handlers = new HandlerRegistry();
    private final TimelineFilter timelineFilter = new TimelineFilter();
    private final Map<ConnectionKey, ClientConnection> connections = new ConcurrentHashMap<>();
    private final Map<String, String> loggedFailuresByAddress = new ConcurrentHashMap<>();
    private final List<Consumer<String>> disconnectListeners = new CopyOnWriteArrayList<>();
    private final ChannelGroup inboundChannels = new DefaultChannelGroup(GlobalEventExecutor.INSTANCE);
    private volatile TrafficMeters meters = new TrafficMeters(new CompositeMeterRegistry());
    private volatile PeerVersions peerVersions = new PeerVersions(ClusterVersion.forClient());
    private volatile boolean draining;

    private record ConnectionKey(String address, int methodBlock) {}

    /** {@code clientTls} is null without TLS. */
    public NettyTransport(
            String ownAddress, NetworkThreads threads, ClusterSecret secret, @Nullable Supplier<SslContext> clientTls) {
        this.ownAddress = ownAddress;
        this.threads = threads;
        localSearchCalls = new LocalSearchCalls(threads.getSearchGroup());
        this.secret = secret;
        this.clientTls = clientTls;
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
            String address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return address.equals(ownAddress)
                ? callLocally(method, request, timeout)
                : getConnection(address, method).sendMessage(method, request, timeout);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callOnNewConnection(
            String address, RpcMethod<Q, R> method, Q request, Duration connectTimeout, Duration timeout) {
        return address.equals(ownAddress)
                ? callLocally(method, request, timeout)
                : createConnection(address, method).sendOnlyCall(method, request, connectTimeout, timeout);
    }

    @Override
    public <Q extends MessageLite> void send(String address, RpcMethod<Q, ?> method, Q message) {
        if (address.equals(ownAddress)) {
            NetworkThreads.chooseLoop(threads.getGroup()).execute(() -> dispatchLocally(method, message));
        } else {
            getConnection(address, method).sendMessage(method, message, null);
        }
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
        handlers.registerHandler(method, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
        disconnectListeners.add(listener);
    }

    @Override
    public boolean hasExited(String address, RpcMethod<?, ?> method) {
        return getConnection(address, method).hasPeerExited();
    }

    @Override
    public void setTimelineId(long timelineId) {
        timelineFilter.setTimelineId(timelineId);
    }

    /** Counts the traffic of the connections that open after this call. */
    @Override
    public void batchCalls(Runnable calls) {
        Map<ClientConnection, List<Runnable>> batch = new HashMap<>();
        try {
            ScopedValue.where(BATCH, batch).run(calls);
        } finally {
            batch.forEach(ClientConnection::startBatch);
        }
    }

    /** Returns false outside {@link #batchCalls}. */
    boolean addToBatch(ClientConnection connection, Runnable task) {
        return BATCH.isBound()
                && BATCH.get()
                        .computeIfAbsent(connection, _ -> new ArrayList<>())
                        .add(task);
    }

    /** A node calls this before its first connection. */
    public void setClusterVersion(ClusterVersion version) {
        peerVersions = new PeerVersions(version);
    }

    public void registerMeters(MeterRegistry registry) {
        meters = new TrafficMeters(registry);
    }

    /** Makes {@code pipeline} serve an inbound connection from another node. */
    public void addServerHandlers(ChannelPipeline pipeline) {
        FrameDecoder decoder = new FrameDecoder(Handshake.MAX_PAYLOAD_BYTES);
        pipeline.channel().config().setWriteBufferWaterMark(RESPONSE_QUEUE_BYTES);
        pipeline.addLast(
                meters.createHandler(),
                createFlushConsolidator(),
                decoder,
                new ServerConnection(handlers, timelineFilter, createHandshake(), decoder, this::findDedicatedLoop));
        inboundChannels.add(pipeline.channel());
        if (draining) {
            pipeline.close();
        }
    }

    /**
     * Stops serving other nodes, and blocks until they have closed their connections or {@code timeout} has passed.
     * Without this, a write that is sent while the process exits has an unknown outcome and cannot be retried.
     */
    public void drainConnections(Duration timeout) {
        draining = true;
        for (Channel channel : inboundChannels) {
            ServerConnection connection = channel.pipeline().get(ServerConnection.class);
            if (connection != null) {
                connection.sendGoAway(channel);
            }
        }
        inboundChannels.newCloseFuture().awaitUninterruptibly(timeout.toMillis());
    }

    static void logUnexpectedFailure(int methodId, @Nullable Throwable failure) {
        if (failure != null && HandlerRegistry.isUnexpectedFailure(failure)) {
            LOGGER.error("the handler of method {} failed", methodId, failure);
        }
    }

    static <R> void completeCall(CompletableFuture<R> result, R response, @Nullable Throwable failure) {
        if (failure == null) {
            result.complete(response);
        } else {
            result.completeExceptionally(RpcException.fromFailure(failure));
        }
    }

    static RpcException createLocalTimeout(Duration timeout) {
        return new RpcException(RpcStatus.TIMEOUT, "no response from this node within " + timeout.toMillis() + " ms");
    }

    long getTimelineId() {
        return timelineFilter.getTimelineId();
    }

    String getOwnAddress() {
        return ownAddress;
    }

    Handshake createHandshake() {
        return new Handshake(secret, peerVersions);
    }

    Future<Channel> connect(EventLoop loop, String address, ChannelHandler responseHandler) {
        InetSocketAddress peer = Addresses.parseAddress(address);
        return threads.connect(loop, peer, new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.pipeline().addLast(meters.createPeerHandler(address));
                if (clientTls != null) {
                    channel.pipeline()
                            .addLast(clientTls.get().newHandler(channel.alloc(), peer.getHostString(), peer.getPort()));
                }
                channel.pipeline()
                        .addLast(
                                meters.createHandler(),
                                createFlushConsolidator(),
                                new FrameDecoder(MAX_MESSAGE_BYTES),
                                responseHandler);
            }
        });
    }

    void notifyDisconnect(String address) {
        disconnectListeners.forEach(listener -> listener.accept(address));
    }

    /** Logs a failure that an operator has to correct, once for each peer and reason. */
    void reportHandshakeFailure(String address, String reason) {
        if (!reason.equals(loggedFailuresByAddress.put(address, reason))) {
            LOGGER.warn("cannot connect to {}: {}", address, reason);
        }
    }

    private ClientConnection getConnection(String address, RpcMethod<?, ?> method) {
        ConnectionKey key = new ConnectionKey(address, RpcMethod.getBlock(method.id()));
        ClientConnection connection = connections.get(key);
        return connection != null
                ? connection
                : connections.computeIfAbsent(key, _ -> createConnection(address, method));
    }

    private ClientConnection createConnection(String address, RpcMethod<?, ?> method) {
        return new ClientConnection(
                this, address, Objects.requireNonNullElseGet(findDedicatedLoop(method.id()), threads.getGroup()::next));
    }

    private @Nullable EventLoop findDedicatedLoop(int methodId) {
        if (RpcMethod.hasPriority(methodId)) {
            return threads.getPriorityLoop();
        }
        if (RpcMethod.isControlCall(methodId)) {
            return threads.getControlLoop();
        }
        if (RpcMethod.isCommitStep(methodId)) {
            return threads.getCommitGroup().next();
        }
        return RpcMethod.isSearchStep(methodId) ? threads.getSearchGroup().next() : null;
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> callLocally(
            RpcMethod<Q, R> method, Q request, Duration timeout) {
        if (RpcMethod.isSearchStep(method.id())) {
            return localSearchCalls.trackCall(dispatchLocally(method, request), timeout);
        }
        CompletableFuture<R> result = new CompletableFuture<>();
        EventLoop loop = RpcMethod.isControlCall(method.id())
                ? threads.getControlLoop()
                : NetworkThreads.chooseLoop(
                        RpcMethod.isCommitStep(method.id()) ? threads.getCommitGroup() : threads.getGroup());
        loop.execute(() -> {
            Future<?> timeoutTask = loop.schedule(
                    () -> result.completeExceptionally(createLocalTimeout(timeout)),
                    timeout.toNanos(),
                    TimeUnit.NANOSECONDS);
            dispatchLocally(method, request)
                    .whenCompleteAsync(
                            (response, failure) -> {
                                timeoutTask.cancel(false);
                                completeCall(result, response, failure);
                            },
                            loop);
        });
        return result;
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> dispatchLocally(
            RpcMethod<Q, R> method, Q request) {
        return handlers.dispatchRequest(method, request)
                .whenComplete((_, failure) -> logUnexpectedFailure(method.id(), failure));
    }

    /** Turns the frames of one pass of the event loop into one write call. */
    private static ChannelHandler createFlushConsolidator() {
        return new FlushConsolidationHandler(FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES, true);
    }
}
