package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Authenticates one inbound connection and serves its requests. */
final class ServerConnection extends SimpleChannelInboundHandler<Frame> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ServerConnection.class);

    private final HandlerRegistry handlers;
    private final TimelineFilter timelineFilter;
    private final Handshake handshake;
    private final FrameDecoder decoder;
    private final IntFunction<@Nullable EventLoop> findDedicatedLoop;
    private volatile State state = State.EXPECTING_HELLO;
    private long lastCallId;
    private volatile long clientTimelineId = TimelineFilter.NO_TIMELINE_ID;
    private @Nullable ResponseBatch currentBatch;
    private long remainingBatchCount;

    /** Not empty while the channel moves to another loop. A response written meanwhile could run on either. */
    private final List<Frame> deferredRequests = new ArrayList<>();

    private enum State {
        EXPECTING_HELLO,
        EXPECTING_PROOF,
        AUTHENTICATED,
        /** Frames are discarded. */
        CLOSING
    }

    ServerConnection(
            HandlerRegistry handlers,
            TimelineFilter timelineFilter,
            Handshake handshake,
            FrameDecoder decoder,
            IntFunction<@Nullable EventLoop> findDedicatedLoop) {
        this.handlers = handlers;
        this.timelineFilter = timelineFilter;
        this.handshake = handshake;
        this.decoder = decoder;
        this.findDedicatedLoop = findDedicatedLoop;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        context.executor()
                .schedule(
                        () -> {
                            if (state != State.AUTHENTICATED) {
                                context.close();
                            }
                        },
                        Handshake.TIMEOUT_SECONDS,
                        TimeUnit.SECONDS);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Frame frame) {
        switch (state) {
            case EXPECTING_HELLO -> {
                context.writeAndFlush(handshake.answerHello(frame).encodeFrame());
                state = State.EXPECTING_PROOF;
            }
            case EXPECTING_PROOF -> {
                handshake.verifyProof(context.channel(), frame);
                decoder.allowFullMessages();
                state = State.AUTHENTICATED;
            }
            case AUTHENTICATED -> {
                if (frame.type() == Frame.Type.TIMELINE) {
                    clientTimelineId = Handshake.parseTimelineId(frame);
                } else {
                    acceptRequest(context, frame);
                }
            }
            case CLOSING -> {}
        }
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof FrameDecoder.BatchStart(long frameCount)) {
            currentBatch = new ResponseBatch(context, frameCount);
            remainingBatchCount = frameCount;
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    /** Stops reading requests while the client does not read its responses. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        LOGGER.debug("closing the connection from {}: {}", context.channel().remoteAddress(), cause.toString());
        if (state == State.AUTHENTICATED && context.channel().isOpen()) {
            // This resets the connection, because the client takes an orderly close as evidence that this process has
            // exited.
            context.channel().config().setOption(ChannelOption.SO_LINGER, 0);
        }
        state = State.CLOSING;
        context.close();
    }

    /** Ends the service of calls. The client closes the channel, because closing it with unread data would reset it. */
    void sendGoAway(Channel channel) {
        if (!channel.eventLoop().inEventLoop()) {
            // The channel can move to another loop before the task runs, so the task checks again.
            channel.eventLoop().execute(() -> sendGoAway(channel));
            return;
        }
        if (state == State.EXPECTING_HELLO) {
            channel.close();
        } else {
            channel.writeAndFlush(new Frame(Frame.Type.GOAWAY, 0, lastCallId, new byte[0]).encodeFrame());
        }
        state = State.CLOSING;
    }

    private void acceptRequest(ChannelHandlerContext context, Frame frame) {
        // A connection carries one block of methods, which is unknown until its first request.
        EventLoop dedicatedLoop =
                lastCallId == 0 && deferredRequests.isEmpty() ? findDedicatedLoop.apply(frame.code()) : null;
        if (!deferredRequests.isEmpty()) {
            deferredRequests.add(frame);
        } else if (dedicatedLoop == null || dedicatedLoop.inEventLoop()) {
            serveRequest(context, frame);
        } else {
            deferredRequests.add(frame);
            Channel channel = context.channel();
            ChannelPromise registration = new DefaultChannelPromise(channel, dedicatedLoop);
            registration.addListener(_ -> serveDeferredRequests(context));
            channel.deregister().addListener(_ -> dedicatedLoop.register(registration));
        }
    }

    private void serveDeferredRequests(ChannelHandlerContext context) {
        if (state == State.AUTHENTICATED) {
            deferredRequests.forEach(frame -> serveRequest(context, frame));
        }
        deferredRequests.clear();
    }

    private void serveRequest(ChannelHandlerContext context, Frame frame) {
        ResponseBatch batch = remainingBatchCount-- > 0 ? currentBatch : null;
        long callId = frame.callId();
        if (callId <= lastCallId) {
            return;
        }
        lastCallId = callId;
        int methodId = frame.code();
        boolean expectsResponse = frame.type() == Frame.Type.REQUEST;
        CompletableFuture<? extends MessageLite> result;
        try {
            timelineFilter.checkCaller(clientTimelineId, methodId);
            result = dispatchFrame(handlers.getMethod(methodId), frame);
        } catch (RpcException e) {
            result = CompletableFuture.failedFuture(e);
        }
        result.whenComplete((response, failure) -> {
            NettyTransport.logUnexpectedFailure(methodId, failure);
            if (expectsResponse && batch != null) {
                batch.addResponse(encodeOutcome(methodId, callId, response, failure));
            } else if (expectsResponse) {
                context.writeAndFlush(encodeOutcome(methodId, callId, response, failure), context.voidPromise());
            }
        });
    }

    private <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> dispatchFrame(
            RpcMethod<Q, R> method, Frame frame) {
        return handlers.dispatchRequest(method, frame.parsePayload(method.requestParser()));
    }

    private static ByteBuf encodeOutcome(int methodId, long callId, MessageLite response, @Nullable Throwable failure) {
        if (failure != null) {
            return Frame.createFailure(callId, RpcException.fromFailure(failure))
                    .encodeFrame();
        }
        try {
            return Frame.encodeMessage(Frame.Type.RESPONSE, methodId, callId, response);
        } catch (RpcException e) {
            // The request has had its effect, so this must not look like a refusal.
            return Frame.createFailure(callId, new RpcException(RpcStatus.INTERNAL, String.valueOf(e.getMessage())))
                    .encodeFrame();
        }
    }
}
