package com.worthwise.runtime.network;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.util.concurrent.Promise;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Opens one connection to {@code target}, directly or through a tunnel of {@code proxy}. It tries each IP address of the
 * host in turn, and adds {@code handler} to the first channel that connects.
 */
record Connector(
        Bootstrap bootstrap,
        InetSocketAddress target,
        @Nullable HttpProxy proxy,
        ChannelHandler handler,
        Promise<Channel> result) {
    /** Blocks while the host is resolved. */
    void resolveAndConnect() {
        InetSocketAddress address = proxy == null ? target : proxy.address();
        try {
            connectToFirst(List.of(InetAddress.getAllByName(address.getHostString())), address.getPort());
        } catch (UnknownHostException e) {
            result.setFailure(e);
        }
    }

    private void connectToFirst(List<InetAddress> hosts, int port) {
        InetSocketAddress resolved = new InetSocketAddress(hosts.getFirst(), port);
        bootstrap
                .clone()
                .disableResolver()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (proxy != null) {
                            channel.pipeline().addLast(new HttpProxyHandler(resolved, proxy.headers()));
                        }
                        channel.pipeline().addLast(new HandlerInstaller());
                    }
                })
                .connect(proxy == null ? resolved : target)
                .addListener(connecting -> {
                    if (connecting.isSuccess()) {
                        return;
                    }
                    if (hosts.size() > 1) {
                        connectToFirst(hosts.subList(1, hosts.size()), port);
                    } else {
                        result.tryFailure(connecting.cause());
                    }
                });
    }

    private final class HandlerInstaller extends ChannelInboundHandlerAdapter {
        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.pipeline().addLast(handler);
            result.trySuccess(context.channel());
            context.fireChannelActive();
        }
    }
}
