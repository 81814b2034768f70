package com.worthwise.runtime.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.collection.LongObjectHashMap;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The outbound connection to one peer, which is opened on demand. Its state belongs to one network thread.
 *
 * <p>A call that fails before its frame was handed to the socket fails as UNREACHABLE, which is a definite refusal.
 * So does a call that a stopping peer reports as not served.
 */
final class ClientConnection {
    private static final long MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_BATCHED_FRAME_COUNT = 64;
    private static final int SMALL_MESSAGE_BYTES = 64 << 10;
    private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final NettyTransport transport;
    private final String address;
    private final EventLoop loop;
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Queue<Call<?>> unsentCalls = new ArrayDeque<>();
    private final LongObjectHashMap<Call<?>> sentCalls = new LongObjectHashMap<>();
    private @Nullable Channel authenticatedChannel;
    private final List<ByteBuf> batchedFrames = new ArrayList<>();
    private @Nullable Channel batchChannel;
    private boolean batching;
    private boolean connecting;
    private long lastCallId;
    private long announcedTimelineId;
    private long reconnectAtNanos = System.nanoTime();
    private String lastFailure = "";
    /** Whether the last authenticated channel has had no I/O error. This side closes such a channel only if the peer is stopping. */
    private boolean channelIntact;

    private volatile boolean peerExited;

    /** Set by {@link #sendOnlyCall}. The end of such a connection says nothing about the peer. */
    private volatile boolean singleUse;

    private @Nullable Future<Channel> lastConnect;

    ClientConnection(NettyTransport transport, String address, EventLoop loop) {
        this.transport = transport;
        this.address = address;
        this.loop = loop;
    }

    /** Sends a request, or a one-way message if {@code timeout} is null. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> sendMessage(
            RpcMethod<Q, R> method, Q message, @Nullable Duration timeout) {
        // Large messages are refused first, so that they cannot keep out the small ones of other workspaces.
        if (queuedBytes.get() > (message.getSerializedSize() > SMALL_MESSAGE_BYTES ? 1 : 3) * MAX_QUEUED_BYTES) {
            return CompletableFuture.failedFuture(
                    new RpcException(RpcStatus.OVERLOADED, "the send queue for " + address + " is full"));
        }
        Call<R> call;
        try {
            Frame.Type type = timeout == null ? Frame.Type.ONE_WAY : Frame.Type.REQUEST;
            call = new Call<>(Frame.encodeMessage(type, method.id(), 0, message), method.responseParser());
        } catch (RpcException e) {
            return CompletableFuture.failedFuture(e);
        }
        queuedBytes.addAndGet(call.sizeBytes);
        Runnable task = () -> startCall(call, timeout);
        if (!transport.addToBatch(this, task)) {
            loop.execute(task);
        }
        return call.result;
    }

    /** Implements {@link Transport#callOnNewConnection} on an unused connection, and closes that afterwards. */
    <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> sendOnlyCall(
            RpcMethod<Q, R> method, Q request, Duration connectTimeout, Duration timeout) {
        singleUse = true;
        CompletableFuture<R> result = sendMessage(method, request, timeout);
        // The timer starts after the task that connects.
        loop.execute(() -> loop.schedule(
                () -> {
                    if (lastConnect != null && !lastConnect.isDone()) {
                        handleDisconnect("no connection within " + connectTimeout.toMillis() + " ms");
                    }
                },
                connectTimeout.toNanos(),
                TimeUnit.NANOSECONDS));
        result.whenCompleteAsync((_, _) -> closeOnceConnected(), loop);
        return result;
    }

    private void closeOnceConnected() {
        Future<Channel> connect = lastConnect;
        if (connect != null) {
            connect.addListener(_ -> {
                if (connect.isSuccess()) {
                    connect.getNow().close();
                }
            });
        }
    }

    /** See {@link Transport#hasExited}. Thread-safe. */
    boolean hasPeerExited() {
        return peerExited;
    }

    /** Runs {@code tasks}, each of which starts a call, and combines the frames that they write. */
    void startBatch(List<Runnable> tasks) {
        loop.execute(() -> {
            batching = true;
            tasks.forEach(Runnable::run);
            batching = false;
            flushBatch();
        });
    }

    private void startCall(Call<?> call, @Nullable Duration timeout) {
        if (timeout != null) {
            call.timeoutTask = loop.schedule(() -> expireCall(call, timeout), timeout.toNanos(), TimeUnit.NANOSECONDS);
        }
        if (authenticatedChannel != null) {
            writeCall(authenticatedChannel, call);
        } else if (connecting) {
            unsentCalls.add(call);
        } else if (System.nanoTime() - reconnectAtNanos < 0) {
            discardCall(call, lastFailure);
        } else {
            unsentCalls.add(call);
            openConnection();
        }
    }

    private void writeCall(Channel channel, Call<?> call) {
        long timelineId = transport.getTimelineId();
        if (timelineId != announcedTimelineId) {
            flushBatch();
            announcedTimelineId = timelineId;
            channel.write(Handshake.createTimelineFrame(timelineId).encodeFrame());
        }
        call.callId = ++lastCallId;
        if (call.timeoutTask != null) {
            sentCalls.put(call.callId, call);
        }
        Frame.setCallId(call.frame, call.callId);
        boolean batched = batching && call.sizeBytes <= Frame.MAX_BATCHED_BYTES;
        if (!batched || batchedFrames.size() == MAX_BATCHED_FRAME_COUNT) {
            flushBatch();
        }
        if (batched) {
            batchChannel = channel;
            batchedFrames.add(call.frame);
        } else {
            writeFrame(channel, call.frame, call.sizeBytes);
        }
    }

    private void flushBatch() {
        Channel channel = batchChannel;
        if (channel != null) {
            int sizeBytes =
                    batchedFrames.stream().mapToInt(ByteBuf::readableBytes).sum();
            ByteBuf frame = Frame.combineFrames(batchedFrames);
            batchedFrames.clear();
            batchChannel = null;
            writeFrame(channel, frame, sizeBytes);
        }
    }

    private void writeFrame(Channel channel, ByteBuf frame, int chargedBytes) {
        channel.writeAndFlush(frame).addListener(result -> {
            queuedBytes.addAndGet(-chargedBytes);
            channelIntact &= result.isSuccess();
        });
    }

    private void expireCall(Call<?> call, Duration timeout) {
        if (sentCalls.remove(call.callId) != null) {
            call.fail(RpcStatus.TIMEOUT, "no response from " + address + " within " + timeout.toMillis() + " ms");
        } else if (unsentCalls.remove(call)) {
            // With singleUse, the peer's machine has accepted the connection, and its process has not answered the
            // handshake.
            discardCall(
                    call,
                    singleUse ? RpcStatus.TIMEOUT : RpcStatus.UNREACHABLE,
                    "no connection within " + timeout.toMillis() + " ms");
        }
    }

    private void discardCall(Call<?> call, String reason) {
        discardCall(call, RpcStatus.UNREACHABLE, reason);
    }

    private void discardCall(Call<?> call, RpcStatus status, String reason) {
        call.frame.release();
        queuedBytes.addAndGet(-call.sizeBytes);
        call.fail(status, "cannot reach " + address + ": " + reason);
    }

    private void openConnection() {
        connecting = true;
        lastConnect = transport.connect(loop, address, new ResponseHandler());
        lastConnect.addListener(result -> {
            peerExited = channelIntact
                    && result.cause() instanceof ConnectException
                    && !(result.cause() instanceof ConnectTimeoutException);
            if (!result.isSuccess()) {
                handleDisconnect(String.valueOf(result.cause().getMessage()));
            }
        });
    }

    /** Later calls wait as unsent until the channel's closure refuses them too. */
    private void refuseCallsAbove(long lastServedCallId) {
        authenticatedChannel = null;
        connecting = true;
        for (Call<?> call : List.copyOf(sentCalls.values())) {
            if (call.callId > lastServedCallId) {
                sentCalls.remove(call.callId);
                call.fail(RpcStatus.UNREACHABLE, address + " is stopping");
            }
        }
    }

    private void handleDisconnect(String reason) {
        authenticatedChannel = null;
        connecting = false;
        lastFailure = reason;
        reconnectAtNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
        List<Call<?>> lostCalls = List.copyOf(sentCalls.values());
        sentCalls.clear();
        lostCalls.forEach(
                call -> call.fail(RpcStatus.CONNECTION_LOST, "connection to " + address + " closed: " + reason));
        while (!unsentCalls.isEmpty()) {
            discardCall(unsentCalls.remove(), reason);
        }
        if (!singleUse) {
            transport.notifyDisconnect(address);
        }
    }

    /** Appends the root cause, because OpenSSL has one message for every rejected certificate. */
    private static String describeFailure(Throwable failure) {
        Throwable rootCause = failure;
        while (rootCause.getCause() != null) {
            rootCause = rootCause.getCause();
        }
        String message = String.valueOf(failure.getMessage());
        return message.contains(String.valueOf(rootCause.getMessage())) ? message : message + ": " + rootCause;
    }

    private static final class Call<R> {
        final CompletableFuture<R> result = new CompletableFuture<>();
        final ByteBuf frame;
        final int sizeBytes;
        final Parser<R> responseParser;
        long callId;

        @Nullable
        Future<?> timeoutTask;

        Call(ByteBuf frame, Parser<R> responseParser) {
            this.frame = frame;
            this.sizeBytes = frame.readableBytes();
            this.responseParser = responseParser;
        }

        void complete(Frame response) {
            cancelTimeout();
            if (response.type() == Frame.Type.FAILURE) {
                result.completeExceptionally(response.parseFailure());
                return;
            }
            try {
                result.complete(response.parsePayload(responseParser));
            } catch (RpcException e) {
                result.completeExceptionally(e);
            }
        }

        void fail(RpcStatus status, String message) {
            cancelTimeout();
            result.completeExceptionally(new RpcException(status, message));
        }

        private void cancelTimeout() {
            if (timeoutTask != null) {
                timeoutTask.cancel(false);
            }
        }
    }

    /** The client side of one channel. */
    private final class ResponseHandler extends SimpleChannelInboundHandler<Frame> {
        private final Handshake handshake = transport.createHandshake();
        private boolean authenticated;
        private String closeReason = "closed by the peer";

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.writeAndFlush(
                    handshake.createHello(transport.getOwnAddress()).encodeFrame());
            loop.schedule(
                    () -> {
                        if (!authenticated) {
                            closeReason = "handshake timeout";
                            context.close();
                        }
                    },
                    Handshake.TIMEOUT_SECONDS,
                    TimeUnit.SECONDS);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, Frame frame) {
            if (authenticated && frame.type() == Frame.Type.GOAWAY) {
                closeReason = "the peer is stopping";
                refuseCallsAbove(frame.callId());
                context.close();
                return;
            }
            if (authenticated) {
                Call<?> call = sentCalls.remove(frame.callId());
                if (call != null) {
                    call.complete(frame);
                }
                return;
            }
            context.writeAndFlush(
                    handshake.answerChallenge(context.channel(), frame).encodeFrame());
            authenticated = true;
            channelIntact = true;
            announcedTimelineId = TimelineFilter.NO_TIMELINE_ID;
            connecting = false;
            authenticatedChannel = context.channel();
            while (!unsentCalls.isEmpty()) {
                writeCall(context.channel(), unsentCalls.remove());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            handleDisconnect(closeReason);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            closeReason = describeFailure(cause);
            channelIntact &= !authenticated;
            if (!(cause instanceof IOException)) {
                transport.reportHandshakeFailure(address, closeReason);
            }
            context.close();
        }
    }
}
