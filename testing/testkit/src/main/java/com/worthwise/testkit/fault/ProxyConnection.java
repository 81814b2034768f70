package com.worthwise.testkit.fault;

import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.Frame;
import com.worthwise.runtime.rpc.FrameDecoder;
import com.worthwise.runtime.rpc.Handshake;
import com.worthwise.runtime.rpc.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection through a {@link FaultProxy}. Both of its channels run on one thread.
 *
 * <p>A blocked direction holds its frames and its close, and delivers them when it heals, as TCP does. Requests are
 * renumbered, because the server would otherwise ignore one that a later request overtook.
 */
final class ProxyConnection extends SimpleChannelInboundHandler<Frame> {
    private static final double LOSS_RATE = 0.01;
    private static final double DUPLICATE_RATE = 0.05;
    private static final double DELAY_RATE = 0.05;
    private static final int MAX_DELAY_MILLIS = 2000;
    private static final int RETRY_INTERVAL_MILLIS = 10;

    private final FaultProxy proxy;
    private final NetworkThreads threads;
    private final Channel client;
    private final InetSocketAddress serverAddress;
    private final Map<Long, Long> clientCallIds = new HashMap<>();
    private final Direction requests;
    private final Direction responses;
    private String clientName = "";
    private @Nullable Channel server;
    private boolean connecting;
    private long lastCallId;

    ProxyConnection(
            FaultProxy proxy,
            NetworkThreads threads,
            Channel client,
            String serverName,
            InetSocketAddress serverAddress) {
        this.proxy = proxy;
        this.threads = threads;
        this.client = client;
        this.serverAddress = serverAddress;
        requests = new Direction(() -> connecting
                || proxy.isBlocked(clientName, serverName)
                || (server != null && server.isActive() && !server.isWritable()));
        responses = new Direction(
                () -> proxy.isBlocked(serverName, clientName) || (client.isActive() && !client.isWritable()));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        if (frame.type() == Frame.Type.HELLO) {
            clientName = proxy.getNodeName(Handshake.getSenderAddress(frame));
            connectToServer();
        }
        requests.relayFrame(client, frame, this::sendToServer);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        requests.enqueueAction(client, () -> {
            if (server != null) {
                server.close();
            }
        });
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void connectToServer() {
        connecting = true;
        threads.connect(client.eventLoop(), serverAddress, new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        server = channel;
                        channel.pipeline()
                                .addLast(new FrameDecoder(Transport.MAX_MESSAGE_BYTES), new ResponseHandler());
                    }
                })
                .addListener(result -> {
                    connecting = false;
                    if (!result.isSuccess()) {
                        responses.enqueueAction(client, client::close);
                    }
                });
    }

    private void sendToServer(Frame frame) {
        if (server == null) {
            return;
        }
        // A second copy of a request keeps its ID, as a duplicated packet would.
        boolean request = frame.type() == Frame.Type.REQUEST;
        long callId = isHandshake(frame) ? 0 : ++lastCallId;
        if (request) {
            clientCallIds.put(callId, frame.callId());
        }
        for (int count = request && drawFault(DUPLICATE_RATE) ? 2 : 1; count > 0; count--) {
            server.writeAndFlush(new Frame(frame.type(), frame.code(), callId, frame.payload()).encodeFrame());
        }
    }

    private boolean drawFault(double rate) {
        return proxy.hasMessageFaults() && ThreadLocalRandom.current().nextDouble() < rate;
    }

    private static boolean isHandshake(Frame frame) {
        return frame.callId() == 0;
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<Frame> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            Long callId = clientCallIds.remove(frame.callId());
            Frame response = new Frame(frame.type(), frame.code(), callId == null ? 0 : callId, frame.payload());
            FeedReplay replay = proxy.findFeedReplay(clientName);
            responses.relayFrame(
                    context.channel(),
                    replay == null ? response : replay.filterResponse(response),
                    relayed -> client.writeAndFlush(relayed.encodeFrame()));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            responses.enqueueAction(context.channel(), client::close);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    /** The ordered deliveries of one direction. While they wait, the source is not read, which bounds them. */
    private final class Direction {
        private final BooleanSupplier blocked;
        private final Queue<Runnable> actions = new ArrayDeque<>();

        Direction(BooleanSupplier blocked) {
            this.blocked = blocked;
        }

        void relayFrame(Channel source, Frame frame, Consumer<Frame> send) {
            Runnable delivery = () -> enqueueAction(source, () -> send.accept(frame));
            if (isHandshake(frame)) {
                delivery.run();
                return;
            }
            if (frame.type() != Frame.Type.REQUEST && drawFault(DUPLICATE_RATE)) {
                delayDelivery(delivery);
            }
            if (drawFault(DELAY_RATE)) {
                delayDelivery(delivery);
            } else if (!drawFault(LOSS_RATE)) {
                delivery.run();
            }
        }

        void enqueueAction(Channel source, Runnable action) {
            actions.add(action);
            if (actions.size() == 1) {
                runActions(source);
            }
        }

        private void runActions(Channel source) {
            while (!actions.isEmpty() && !blocked.getAsBoolean()) {
                actions.element().run();
                actions.remove();
            }
            source.config().setAutoRead(actions.isEmpty());
            if (!actions.isEmpty()) {
                client.eventLoop().schedule(() -> runActions(source), RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            }
        }

        private void delayDelivery(Runnable delivery) {
            client.eventLoop()
                    .schedule(delivery, ThreadLocalRandom.current().nextInt(MAX_DELAY_MILLIS), TimeUnit.MILLISECONDS);
        }
    }
}
