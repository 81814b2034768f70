package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.compression.DecompressionException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection, one at a time and in order.
 *
 * <p>A refused request is answered at once and the rest of its body is discarded, because closing the connection with
 * unread data would reset it before the client has read the answer.
 */
final class HttpServerConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final Logger LOGGER = LoggerFactory.getLogger(HttpServerConnection.class);
    private static final int SCREENED_BODY_BYTES = 64 << 10;
    private static final int MAX_PIPELINED_REQUEST_COUNT = 16;
    /** An idle connection takes 2.6 KiB of heap, and its next head has an allowance. */
    private static final int CONNECTION_BYTES = 4 << 10;

    private static final int TLS_CONNECTION_BYTES = 64 << 10;
    private static final Pattern ORIGIN = Pattern.compile("^https?://[^/?]*/?", Pattern.CASE_INSENSITIVE);

    private static final Object EVICTION_EVENT = new Object();
    static final Object DRAIN_END_EVENT = new Object();

    private final HttpServerConnections server;
    private final int connectionBytes;
    private final RequestDecompressor decompressor;
    private final HeadMemory headMemory;
    private final ConnectionBudget.Slot slot;
    private final Queue<Exchange> queuedExchanges = new ArrayDeque<>();
    private @Nullable Exchange receivingExchange;
    /** Runs until the end of a body that did not arrive with its head, also if the body is discarded. */
    private @Nullable TransferDeadline bodyDeadline;

    private boolean insideBody;
    private long receivedBodyBytes;
    private boolean responding;
    private boolean nextRequestRefused;
    private boolean inputClosed;
    private boolean identified;

    private static final class Exchange {
        final io.netty.handler.codec.http.HttpRequest head;
        final String uri;
        final String requestId;
        final long headBytes;
        final FairPool.Lease memory;
        BodyBuffer body = new BodyBuffer(0);
        boolean screened;
        boolean keepAlive;

        @Nullable
        HttpResponse refusal;

        Exchange(io.netty.handler.codec.http.HttpRequest head, long headBytes, FairPool.Lease memory) {
            this.headBytes = headBytes;
            this.head = head;
            this.memory = memory;
            uri = head.uri().startsWith("/")
                    ? head.uri()
                    : ORIGIN.matcher(head.uri()).replaceFirst("/");
            keepAlive = HttpUtil.isKeepAlive(head);
            requestId = Objects.requireNonNullElseGet(RequestIds.findId(head.headers()), RequestIds::generateId);
        }

        void releaseMemory() {
            // The codec refers to the head until the end of the body.
            head.headers().clear();
            body = new BodyBuffer(0);
            memory.close();
        }

        HttpRequest createRequest(byte[] content) {
            return new HttpRequest(head.method().name(), uri, head.headers(), content, memory, requestId);
        }
    }

    /** A connection that gets no slot answers its first request with 429 and closes. */
    HttpServerConnection(
            HttpServerConnections server, RequestDecompressor decompressor, HeadMemory headMemory, Channel channel) {
        this.server = server;
        this.decompressor = decompressor;
        this.headMemory = headMemory;
        connectionBytes = channel.pipeline().get(SslHandler.class) == null ? CONNECTION_BYTES : TLS_CONNECTION_BYTES;
        slot = server.getConnectionBudget().openSlot(() -> channel.pipeline().fireUserEventTriggered(EVICTION_EVENT));
        channel.closeFuture().addListener(_ -> slot.release());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        trackBody(message);
        if (message instanceof io.netty.handler.codec.http.HttpRequest head) {
            receivingExchange = new Exchange(
                    head, headMemory.countHead(head), server.getMemoryPool().openLease());
        } else if (message instanceof HttpContent content) {
            headMemory.countParsedBytes(content.content().readableBytes());
        }
        Exchange exchange = receivingExchange;
        if (exchange == null) {
            return;
        }
        if (nextRequestRefused) {
            discardExchanges();
            decompressor.skipRemainingBody();
            return;
        }
        HttpResponse refusal;
        if (message.decoderResult().isFailure()) {
            exchange.keepAlive = false;
            refusal = HttpRefusals.MALFORMED;
        } else {
            refusal = message instanceof HttpContent content
                    ? receiveContent(exchange, content)
                    : beginRequest(context, exchange);
        }
        if (refusal != null || message instanceof LastHttpContent) {
            finishRequest(context, exchange, refusal);
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        if (!isAdmitted() && !responding) {
            closeConnection(context, HttpRefusals.TOO_MANY_CONNECTIONS);
        } else if (!tryChargeHeads()) {
            closeConnection(context, HttpRefusals.TOO_MANY_HEADS);
        } else if (insideBody && bodyDeadline == null) {
            server.addUnfinishedBodies(1);
            bodyDeadline = new TransferDeadline(
                    context.executor(), () -> receivedBodyBytes, () -> abortRequest(context, HttpRefusals.TOO_SLOW));
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        serveNextRequest(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        trackBody(LastHttpContent.EMPTY_LAST_CONTENT);
        discardExchanges();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !responding) {
            context.close();
        } else if (event.equals(EVICTION_EVENT)) {
            // A request that was identified during the eviction gets its response first.
            if (!identified) {
                closeConnection(context, HttpRefusals.TOO_MANY_CONNECTIONS);
            }
        } else if (event.equals(DRAIN_END_EVENT) && !responding) {
            refuseNextRequest(context);
        } else if (event instanceof ChannelInputShutdownEvent) {
            inputClosed = true;
            serveNextRequest(context);
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof DecompressionException) {
            abortRequest(context, HttpRefusals.MALFORMED_ENCODING);
        } else {
            context.close();
        }
    }

    private boolean isAdmitted() {
        return slot.getState() != ConnectionBudget.State.RELEASED;
    }

    /** Call it when the handler has seen the request of {@code exchange}. */
    private void identifyClient(Exchange exchange) {
        if (identified || !exchange.memory.hasClient()) {
            return;
        }
        identified = true;
        ConnectionBudget.State state = slot.markIdentified(connectionBytes);
        if (state != ConnectionBudget.State.UNCHARGED) {
            headMemory.reduceAllowance();
            if (state != ConnectionBudget.State.CHARGED) {
                exchange.keepAlive = false;
                exchange.memory.addAmount(connectionBytes);
            }
        }
    }

    private void reportRefusal(Exchange exchange, HttpResponse refusal) {
        server.getHandler().recordRefusal(exchange.createRequest(new byte[0]), refusal);
    }

    private boolean tryChargeHeads() {
        long headBytes = receivingExchange == null ? 0 : receivingExchange.headBytes;
        for (Exchange exchange : queuedExchanges) {
            headBytes += exchange.headBytes;
        }
        return headMemory.tryUpdateCharge(headBytes);
    }

    /** Frees the memory at once, whether or not the client reads. It gets {@code refusal} unless another response is due. */
    private void closeConnection(ChannelHandlerContext context, HttpResponse refusal) {
        if (receivingExchange != null) {
            reportRefusal(receivingExchange, refusal);
        }
        if (!responding) {
            ResponseWriter.writeResponse(
                    context,
                    refusal,
                    receivingExchange == null ? RequestIds.generateId() : receivingExchange.requestId,
                    HttpVersion.HTTP_1_1,
                    false,
                    server.getMemoryPool().openLease(),
                    server.getHeadPool());
        }
        // Netty removes the handlers only after it has read every other socket that is ready.
        headMemory.discardHeaders();
        discardExchanges();
        context.close();
    }

    /**
     * Sends a 503 before the next request arrives, so that the client either closes the idle connection or reads a refusal of
     * the request in flight. The connection stays open, because a reset would fail the client's write of that request.
     */
    private void refuseNextRequest(ChannelHandlerContext context) {
        nextRequestRefused = true;
        discardExchanges();
        context.channel().config().setAutoRead(true);
        ResponseWriter.writeLastResponse(context, HttpRefusals.STOPPING);
    }

    private void discardExchanges() {
        if (receivingExchange != null) {
            receivingExchange.releaseMemory();
            receivingExchange = null;
        }
        queuedExchanges.forEach(Exchange::releaseMemory);
        queuedExchanges.clear();
    }

    private void trackBody(HttpObject message) {
        receivedBodyBytes = message instanceof HttpContent content
                ? receivedBodyBytes + content.content().readableBytes()
                : 0;
        insideBody = !(message instanceof LastHttpContent);
        if (!insideBody && bodyDeadline != null) {
            bodyDeadline.cancel();
            bodyDeadline = null;
            server.addUnfinishedBodies(-1);
        }
    }

    private @Nullable HttpResponse beginRequest(ChannelHandlerContext context, Exchange exchange) {
        if (!isAdmitted()) {
            exchange.keepAlive = false;
            return HttpRefusals.TOO_MANY_CONNECTIONS;
        }
        long contentLength = HttpUtil.getContentLength(exchange.head, 0L);
        HttpResponse refusal = contentLength > SCREENED_BODY_BYTES || HttpUtil.isTransferEncodingChunked(exchange.head)
                ? screenRequest(exchange, contentLength)
                : null;
        String encoding = exchange.head.headers().get(HttpHeaderNames.CONTENT_ENCODING);
        if (refusal == null && encoding != null && !HttpHeaderValues.IDENTITY.contentEqualsIgnoreCase(encoding)) {
            refusal = HttpRefusals.UNSUPPORTED_ENCODING;
        }
        boolean expectsContinue = HttpUtil.is100ContinueExpected(exchange.head);
        if (refusal != null) {
            // Such a client may or may not send the body, so the start of its next request would be ambiguous.
            exchange.keepAlive &= !expectsContinue;
            return refusal;
        }
        exchange.body = new BodyBuffer((int) contentLength);
        if (expectsContinue) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
        return null;
    }

    private @Nullable HttpResponse screenRequest(Exchange exchange, long contentLength) {
        exchange.screened = true;
        HttpResponse refusal = server.getHandler().screenRequest(exchange.createRequest(new byte[0]));
        identifyClient(exchange);
        if (refusal != null && (refusal.status() != 429 || contentLength <= HttpHandler.MAX_BODY_BYTES)) {
            return refusal;
        }
        if (contentLength > HttpHandler.MAX_BODY_BYTES) {
            return HttpRefusals.TOO_LARGE;
        }
        return exchange.memory.canGrow(contentLength) ? null : HttpRefusals.OVERLOADED;
    }

    private @Nullable HttpResponse receiveContent(Exchange exchange, HttpContent content) {
        int byteCount = content.content().readableBytes();
        // Only the handler knows whether a request that finds the pool full has a reserve.
        boolean skipsScreening =
                content instanceof LastHttpContent && (byteCount == 0 || exchange.memory.canGrow(byteCount));
        HttpResponse refusal = exchange.screened || skipsScreening ? null : screenRequest(exchange, 0);
        if (refusal == null
                && receivedBodyBytes > HttpHandler.MAX_SMALL_BODY_BYTES
                && receivedBodyBytes - byteCount <= HttpHandler.MAX_SMALL_BODY_BYTES
                && !HttpUtil.isContentLengthSet(exchange.head)) {
            refusal = screenRequest(exchange, 0);
        }
        if (refusal != null || byteCount == 0) {
            return refusal;
        }
        if (receivedBodyBytes > HttpHandler.MAX_BODY_BYTES) {
            return HttpRefusals.TOO_LARGE;
        }
        int growthBytes = exchange.body.computeGrowth(byteCount);
        if (growthBytes > 0 && !exchange.memory.tryGrow(growthBytes)) {
            return HttpRefusals.OVERLOADED;
        }
        exchange.body.appendContent(content.content());
        return null;
    }

    private void abortRequest(ChannelHandlerContext context, HttpResponse refusal) {
        if (receivingExchange != null) {
            receivingExchange.keepAlive = false;
            finishRequest(context, receivingExchange, refusal);
        } else {
            inputClosed = true;
            serveNextRequest(context);
        }
    }

    private void finishRequest(ChannelHandlerContext context, Exchange exchange, @Nullable HttpResponse refusal) {
        if (refusal != null) {
            exchange.refusal = refusal;
            reportRefusal(exchange, refusal);
            exchange.releaseMemory();
            decompressor.skipRemainingBody();
        }
        receivingExchange = null;
        server.recordReceivedRequest();
        queuedExchanges.add(exchange);
        serveNextRequest(context);
    }

    private void serveNextRequest(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(queuedExchanges.size() < MAX_PIPELINED_REQUEST_COUNT);
        if (inputClosed && !responding && queuedExchanges.isEmpty()) {
            context.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        }
        if (responding || queuedExchanges.isEmpty() || !context.channel().isWritable()) {
            return;
        }
        responding = true;
        Exchange exchange = queuedExchanges.remove();
        if (queuedExchanges.isEmpty()) {
            // Releases the heads of the queue. The end of a read acts on a refusal.
            tryChargeHeads();
        }
        if (exchange.headBytes > headMemory.getAllowanceBytes()) {
            exchange.memory.addAmount(exchange.headBytes);
        }
        CompletableFuture<HttpResponse> outcome = callHandler(exchange);
        identifyClient(exchange);
        // The callback must not keep the body reachable.
        FairPool.Lease memory = exchange.memory;
        HttpVersion version = exchange.head.protocolVersion();
        boolean keepAlive = exchange.keepAlive;
        String requestId = exchange.requestId;
        outcome.whenCompleteAsync(
                (response, failure) -> {
                    if (failure != null) {
                        LOGGER.error("the HTTP handler failed: request_id={}", requestId, failure);
                    }
                    boolean staysOpen = keepAlive && !server.isDraining();
                    ResponseWriter.writeResponse(
                            context,
                            failure == null ? response : HttpRefusals.FAILED,
                            requestId,
                            version,
                            staysOpen,
                            memory,
                            server.getHeadPool());
                    if (staysOpen) {
                        responding = false;
                        serveNextRequest(context);
                    }
                },
                task -> runOnNetworkThread(context, task));
    }

    private void runOnNetworkThread(ChannelHandlerContext context, Runnable task) {
        long queuedNanos = System.nanoTime();
        context.executor().execute(() -> {
            server.getHandler().recordResponseDelay(System.nanoTime() - queuedNanos);
            task.run();
        });
    }

    private CompletableFuture<HttpResponse> callHandler(Exchange exchange) {
        if (exchange.refusal != null) {
            return CompletableFuture.completedFuture(exchange.refusal);
        }
        try {
            return server.getHandler().handleRequest(exchange.createRequest(exchange.body.toArray()));
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
