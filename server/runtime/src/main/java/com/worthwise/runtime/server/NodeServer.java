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
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Accepts connections and tells the protocols apart by the first byte, which is zero for RPC alone. */
public final class NodeServer implements AutoCloseable {
    private static final long FIRST_BYTE_TIMEOUT_SECONDS = 120;

    private final HttpServerConnections httpConnections;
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
        ChannelFuture binding = threads.createServerBootstrap()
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
            ByteBuf bytes = (ByteBuf) message;
            if (transport != null && bytes.getByte(bytes.readerIndex()) == 0) {
                transport.addServerHandlers(context.pipeline());
            } else {
                httpConnections.addServerHandlers(context.pipeline());
            }
            context.pipeline().remove(this);
            context.fireChannelRead(message);
        }

        @Override
        public void handlerRemoved(ChannelHandlerContext context) {
            timeoutTask.cancel(false);
            synchronized (pendingChannels) {
                pendingChannels.remove(context.channel());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
