package com.worthwise.runtime.http;

import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.HttpProxy;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.network.TlsContexts;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 client with a stack of idle connections for each network thread, so that a request needs no lock. */
public final class NettyHttpClient implements HttpClient {
    // Below the idle timeout of common servers, so that a request does not race with the server's close.
    private static final Duration DEFAULT_IDLE_TIMEOUT = Duration.ofSeconds(4);

    private final String authority;
    private final InetSocketAddress address;
    private final @Nullable HttpProxy tunnelProxy;
    private final @Nullable HttpProxy forwardProxy;
    private final NetworkThreads threads;
    private final EventLoopGroup group;
    private final int maxConnectionCount;
    private final long maxIdleNanos;
    private final @Nullable SslContext tls;
    private final AtomicInteger activeCount = new AtomicInteger();
    private final IdentityHashMap<EventLoop, Deque<HttpClientConnection>> idleConnectionsByLoop =
            new IdentityHashMap<>();
    private volatile boolean closed;

    /** {@code caFile} holds the certificates to trust for https, or is null for the trust store of the JDK. */
    public NettyHttpClient(URI origin, NetworkThreads threads, int maxConnectionCount, @Nullable Path caFile) {
        this(origin, threads, maxConnectionCount, caFile, DEFAULT_IDLE_TIMEOUT);
    }

    /** {@code idleTimeout} must be below that of the server. */
    public NettyHttpClient(
            URI origin, NetworkThreads threads, int maxConnectionCount, @Nullable Path caFile, Duration idleTimeout) {
        this(origin, threads, maxConnectionCount, caFile, idleTimeout, threads.getGroup(), null);
    }

    /** Creates a client whose requests run on {@code group}, and pass through {@code proxy} unless it is null. */
    public NettyHttpClient(
            URI origin,
            NetworkThreads threads,
            int maxConnectionCount,
            @Nullable Path caFile,
            EventLoopGroup group,
            @Nullable HttpProxy proxy) {
        this(origin, threads, maxConnectionCount, caFile, DEFAULT_IDLE_TIMEOUT, group, proxy);
    }

    private NettyHttpClient(
            URI origin,
            NetworkThreads threads,
            int maxConnectionCount,
            @Nullable Path caFile,
            Duration idleTimeout,
            EventLoopGroup group,
            @Nullable HttpProxy proxy) {
        this.group = group;
        this.maxIdleNanos = idleTimeout.toNanos();
        boolean secure = "https".equalsIgnoreCase(origin.getScheme());
        this.address = Addresses.parseOrigin(origin);
        this.authority = origin.getRawAuthority().replaceFirst(".*@", "");
        this.tunnelProxy = secure ? proxy : null;
        this.forwardProxy = secure ? null : proxy;
        this.threads = threads;
        this.maxConnectionCount = maxConnectionCount;
        this.tls = secure ? TlsContexts.createClientContext(caFile) : null;
        group.forEach(loop -> idleConnectionsByLoop.put((EventLoop) loop, new ArrayDeque<>()));
    }

    @Override
    public CompletableFuture<HttpResponse> sendRequest(HttpRequest request, Duration timeout) {
        if (activeCount.incrementAndGet() > maxConnectionCount) {
            activeCount.decrementAndGet();
            return CompletableFuture.failedFuture(new RpcException(
                    RpcStatus.OVERLOADED, "all " + maxConnectionCount + " connections to " + authority + " are busy"));
        }
        CompletableFuture<HttpResponse> result = new CompletableFuture<>();
        EventLoop loop = NetworkThreads.chooseLoop(group);
        loop.execute(() -> startRequest(loop, request, timeout, result));
        return result;
    }

    @Override
    public void close() {
        closed = true;
        idleConnectionsByLoop.forEach((loop, connections) -> {
            if (!loop.isShuttingDown()) {
                loop.execute(() -> List.copyOf(connections).forEach(HttpClientConnection::close));
            }
        });
    }

    private void startRequest(
            EventLoop loop, HttpRequest request, Duration timeout, CompletableFuture<HttpResponse> result) {
        Deque<HttpClientConnection> idleConnections = idleConnectionsByLoop.getOrDefault(loop, new ArrayDeque<>());
        while (!idleConnections.isEmpty() && !idleConnections.getLast().isReusable(maxIdleNanos)) {
            idleConnections.removeLast().close();
        }
        // Steady traffic keeps the connections of a burst open. The handshakes that would replace them at the next
        // pause
        // delay all requests, which then need still more connections.
        HttpClientConnection idle =
                idleConnections.isEmpty() || idleConnections.getLast().isReusable(maxIdleNanos / 2)
                        ? idleConnections.pollFirst()
                        : idleConnections.pollLast();
        HttpClientConnection connection = idle != null && idle.isReusable(maxIdleNanos) ? idle : openConnection(loop);
        Future<?> timeoutTask =
                loop.schedule(() -> connection.expireRequest(timeout), timeout.toNanos(), TimeUnit.NANOSECONDS);
        connection.sendRequest(encodeRequest(request)).whenComplete((response, failure) -> {
            timeoutTask.cancel(false);
            activeCount.decrementAndGet();
            // Without this bound, each thread would keep as many connections as it ever had in use.
            boolean poolFull = idleConnections.size() >= Math.ceilDiv(maxConnectionCount, idleConnectionsByLoop.size());
            if (closed || poolFull || !connection.isReusable(maxIdleNanos)) {
                connection.close();
            } else {
                idleConnections.addFirst(connection);
            }
            if (failure == null) {
                result.complete(response);
            } else {
                result.completeExceptionally(failure);
            }
        });
    }

    private HttpClientConnection openConnection(EventLoop loop) {
        HttpClientConnection connection = new HttpClientConnection(authority, tls != null);
        threads.connect(
                        loop,
                        forwardProxy == null ? address : forwardProxy.address(),
                        tunnelProxy,
                        new ChannelInitializer<>() {
                            @Override
                            protected void initChannel(Channel channel) {
                                if (tls != null) {
                                    channel.pipeline()
                                            .addLast(tls.newHandler(
                                                    channel.alloc(), address.getHostString(), address.getPort()));
                                }
                                HttpDecoderConfig config = new HttpDecoderConfig()
                                        .setMaxChunkSize(Integer.MAX_VALUE)
                                        .setMaxHeaderSize(64 << 10);
                                channel.pipeline().addLast(new HttpClientCodec(config, false, false), connection);
                            }
                        })
                .addListener(connecting -> {
                    if (!connecting.isSuccess()) {
                        connection.failRequest(String.valueOf(connecting.cause().getMessage()));
                    }
                });
        return connection;
    }

    private FullHttpRequest encodeRequest(HttpRequest request) {
        FullHttpRequest message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(request.method()),
                request.uri(),
                Unpooled.wrappedBuffer(request.body()));
        message.headers()
                .set(request.headers())
                .set(HttpHeaderNames.HOST, authority)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, request.body().length);
        if (forwardProxy != null) {
            message.setUri("http://" + authority + request.uri()).headers().add(forwardProxy.headers());
        }
        return message;
    }
}
