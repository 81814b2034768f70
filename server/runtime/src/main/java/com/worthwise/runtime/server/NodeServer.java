package com.worthwise.runtime.server;

import com.worthwise.runtime.ProcessResources;
import com.worthwise.runtime.http.HttpHandler;
import com.worthwise.runtime.http.HttpServerConnections;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.NettyTransport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Accepts connections and tells the protocols apart by the first byte, which is zero for RPC alone.
 *
 * <p>TLS handshakes have a thread of their own. A client opens a connection for each request that finds none idle, so handshakes that
 * delayed the established connections would cause ever more handshakes.
 */
public final class NodeServer implements AutoCloseable {
    private static final long FIRST_BYTE_TIMEOUT_SECONDS = 120;

    private final HttpServerConnections httpConnections;
    private final EventLoopGroup group;
    private final @Nullable NettyTransport transport;
    private final int maxPendingConnectionCount = Math.max(1, ProcessResources.getMaxInboundConnectionCount() / 2);
    /** The connections before their first byte or in their TLS handshake, oldest first. Guarded by itself. */
    private final SequencedSet<Channel> pendingChannels = new LinkedHashSet<>();

    private final Channel listener;

    /** Starts listening. {@code tls} is null for plaintext, and {@code transport} is null to serve HTTP only. */
    public NodeServer(
            InetSocketAddress address,
            NetworkThreads threads,
            @Nullable Supplier<SslContext> tls,
            HttpHandler handler,
            @Nullable NettyTransport transport) {
        this.httpConnections = new HttpServerConnections(handler);
        this.transport = transport;
        group = threads.getGroup();
        ChannelFuture binding = threads.createServerBootstrap(tls != null)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline().addLast(tls.get().newHandler(channel.alloc()));
                        }
                        channel.pipeline().addLast(new ProtocolSelector(channel));
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": "
                            + binding.cause().getMessage(),
                    new IOException(binding.cause()));
        }
        listener = binding.channel();
    }

    public int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    /** Stops accepting connections, and blocks until the HTTP connections have finished their requests. */
    public void drainConnections(Duration timeout) {
        close();
        httpConnections.drainConnections(timeout);
    }

    /** Ends every inbound connection, and tells other nodes which of their calls were not served. Blocks. */
    public void closeConnections(Duration timeout) {
        close();
        if (transport != null) {
            transport.drainConnections(timeout);
        }
        httpConnections.closeConnections(timeout);
    }

    /** Stops accepting connections. Open ones stay open until their {@link NetworkThreads} are closed. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
    }

    private final class ProtocolSelector extends ChannelInboundHandlerAdapter {
        private final Future<?> timeoutTask;

        /** The bytes and events from the first byte until the connection is on its final thread. */
        private final List<Object> deferredInput = new ArrayList<>();

        ProtocolSelector(Channel channel) {
            timeoutTask =
                    channel.eventLoop().schedule(() -> channel.close(), FIRST_BYTE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            Channel oldest;
            synchronized (pendingChannels) {
                pendingChannels.add(channel);
                oldest = pendingChannels.size() > maxPendingConnectionCount ? pendingChannels.removeFirst() : null;
            }
            // Closing the new connection instead would keep other nodes out.
            if (oldest != null) {
                oldest.close();
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            deferredInput.add(message);
            if (deferredInput.size() > 1) {
                return;
            }
            leavePendingChannels(context.channel());
            ByteBuf bytes = (ByteBuf) message;
            boolean rpc = transport != null && bytes.getByte(bytes.readerIndex()) == 0;
            EventLoop loop = NetworkThreads.chooseLoop(group);
            if (loop.inEventLoop()) {
                startProtocol(context, rpc);
                return;
            }
            // The current read continues before the move, and can reach the end of the input.
            Channel channel = context.channel();
            channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, !rpc);
            ChannelPromise registration = new DefaultChannelPromise(channel, loop);
            registration.addListener(_ -> {
                if (registration.isSuccess() && channel.isActive()) {
                    startProtocol(context, rpc);
                    context.fireChannelReadComplete();
                } else {
                    deferredInput.forEach(ReferenceCountUtil::release);
                }
            });
            channel.deregister().addListener(_ -> loop.register(registration));
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (!deferredInput.isEmpty()) {
                deferredInput.add(event);
            }
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            leavePendingChannels(context.channel());
        }

        private void startProtocol(ChannelHandlerContext context, boolean rpc) {
            if (rpc) {
                Objects.requireNonNull(transport).addServerHandlers(context.pipeline());
            } else {
                httpConnections.addServerHandlers(context.pipeline());
            }
            context.pipeline().remove(this);
            for (Object input : deferredInput) {
                if (input instanceof ByteBuf) {
                    context.fireChannelRead(input);
                } else {
                    context.fireUserEventTriggered(input);
                }
            }
        }

        private void leavePendingChannels(Channel channel) {
            timeoutTask.cancel(false);
            synchronized (pendingChannels) {
                pendingChannels.remove(channel);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
