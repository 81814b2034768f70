package com.worthwise.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.timeout.IdleStateEvent;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
    /** A smaller response fits the socket's send buffer or the channel's write limit. */
    private static final int TRACKED_RESPONSE_BYTES = 64 << 10;

    private static final int MAX_PIPELINED_REQUEST_COUNT = 16;
    private static final HttpResponse MALFORMED = HttpResponse.ofProblem(
            400,
            "invalid_request",
            "the HTTP request is malformed, or its request line or headers exceed 32 KiB",
            false);
    private static final HttpResponse TOO_LARGE =
            HttpResponse.ofProblem(413, "too_large", "the request body exceeds the limit of 32 MiB", false);
    private static final HttpResponse OVERLOADED =
            HttpResponse.ofProblem(429, "overloaded", "too many request bodies are in memory", true);
    private static final HttpResponse TOO_MANY_CONNECTIONS =
            HttpResponse.ofProblem(429, "overloaded", "too many connections are open", true);
    private static final HttpResponse FAILED =
            HttpResponse.ofProblem(504, "outcome_unknown", "the server failed while it handled the request", false);

    private final HttpServerConnections server;
    private final ThreadLoad load;
    private final boolean admitted;
    private final Queue<Exchange> queuedExchanges = new ArrayDeque<>();
    private @Nullable Exchange receivingExchange;
    private boolean responding;

    private static final class Exchange {
        final String method;
        final String uri;
        final io.netty.handler.codec.http.HttpRequest head;
        BodyBuffer body = new BodyBuffer(0);
        long reservedBytes;
        boolean keepAlive;

        @Nullable
        HttpResponse refusal;

        Exchange(io.netty.handler.codec.http.HttpRequest head) {
            this.head = head;
            method = head.method().name();
            uri = head.uri();
            keepAlive = HttpUtil.isKeepAlive(head);
        }
    }

    /** A connection that is not {@code admitted} answers its first request with 429 and closes. */
    HttpServerConnection(HttpServerConnections server, ThreadLoad load, boolean admitted) {
        this.load = load;
        this.admitted = admitted;
        this.server = server;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message instanceof io.netty.handler.codec.http.HttpRequest head) {
            receivingExchange = new Exchange(head);
        }
        Exchange exchange = receivingExchange;
        if (exchange == null) {
            return;
        }
        if (message.decoderResult().isFailure()) {
            exchange.keepAlive = false;
            exchange.refusal = MALFORMED;
        } else if (message instanceof HttpContent content) {
            exchange.refusal = reserveBody(
                    exchange,
                    exchange.body.getLength() + (long) content.content().readableBytes());
            if (exchange.refusal == null) {
                exchange.body.appendContent(content.content());
            }
        } else {
            beginRequest(context, exchange);
        }
        if (exchange.refusal != null || message instanceof LastHttpContent) {
            receivingExchange = null;
            queuedExchanges.add(exchange);
            serveNextRequest(context);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        serveNextRequest(context);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        if (receivingExchange != null) {
            server.releaseBytes(receivingExchange.reservedBytes);
            receivingExchange = null;
        }
        queuedExchanges.forEach(exchange -> server.releaseBytes(exchange.reservedBytes));
        queuedExchanges.clear();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent && !responding) {
            context.close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        context.close();
    }

    private void beginRequest(ChannelHandlerContext context, Exchange exchange) {
        if (!admitted) {
            exchange.refusal = TOO_MANY_CONNECTIONS;
            exchange.keepAlive = false;
            return;
        }
        long contentLength = HttpUtil.getContentLength(exchange.head, 0L);
        if (isExcessRequest(context)) {
            exchange.refusal = server.getHandler().shedRequest(exchange.method, exchange.uri);
        }
        if (exchange.refusal == null
                && (contentLength > SCREENED_BODY_BYTES || HttpUtil.isTransferEncodingChunked(exchange.head))) {
            exchange.refusal =
                    server.getHandler().screenRequest(exchange.method, exchange.uri, exchange.head.headers());
        }
        if (exchange.refusal == null) {
            exchange.refusal = reserveBody(exchange, contentLength);
        }
        boolean expectsContinue = HttpUtil.is100ContinueExpected(exchange.head);
        if (exchange.refusal != null) {
            // Such a client may or may not send the body, so the start of its next request would be ambiguous.
            exchange.keepAlive &= !expectsContinue;
            return;
        }
        exchange.body = new BodyBuffer((int) contentLength);
        if (expectsContinue) {
            context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        }
    }

    private boolean isExcessRequest(ChannelHandlerContext context) {
        long nowMillis = getNowMillis();
        if (load.startProbe(nowMillis)) {
            server.scheduleProbe(context.executor(), () -> load.finishProbe(getNowMillis()));
        }
        return load.countRequest(nowMillis);
    }

    private static long getNowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Raises the reservation of {@code exchange} to {@code bodyBytes}, or returns the refusal. */
    private @Nullable HttpResponse reserveBody(Exchange exchange, long bodyBytes) {
        if (bodyBytes > HttpHandler.MAX_BODY_BYTES) {
            return TOO_LARGE;
        }
        if (bodyBytes > exchange.reservedBytes) {
            if (!server.tryReserveBytes(bodyBytes - exchange.reservedBytes)) {
                return OVERLOADED;
            }
            exchange.reservedBytes = bodyBytes;
        }
        return null;
    }

    private void serveNextRequest(ChannelHandlerContext context) {
        context.channel().config().setAutoRead(queuedExchanges.size() < MAX_PIPELINED_REQUEST_COUNT);
        if (responding || queuedExchanges.isEmpty() || !context.channel().isWritable()) {
            return;
        }
        responding = true;
        Exchange exchange = queuedExchanges.remove();
        long reservedBytes = exchange.reservedBytes;
        boolean keepAlive = exchange.keepAlive;
        callHandler(exchange)
                .whenCompleteAsync(
                        (response, failure) -> {
                            if (failure != null) {
                                LOGGER.error("the HTTP handler failed", failure);
                            }
                            server.releaseBytes(reservedBytes);
                            writeResponse(
                                    context, failure == null ? response : FAILED, keepAlive && !server.isDraining());
                        },
                        context.executor());
    }

    private CompletableFuture<HttpResponse> callHandler(Exchange exchange) {
        if (exchange.refusal != null) {
            return CompletableFuture.completedFuture(exchange.refusal);
        }
        try {
            return server.getHandler()
                    .handleRequest(new HttpRequest(
                            exchange.method, exchange.uri, exchange.head.headers(), exchange.body.toArray()));
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    private void writeResponse(ChannelHandlerContext context, HttpResponse response, boolean keepAlive) {
        FullHttpResponse message = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1,
                HttpResponseStatus.valueOf(response.status()),
                Unpooled.wrappedBuffer(response.body()));
        response.headers().forEach(message.headers()::add);
        message.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, response.body().length);
        HttpUtil.setKeepAlive(message, keepAlive);
        boolean tracked = response.body().length > TRACKED_RESPONSE_BYTES;
        ChannelFuture write =
                context.writeAndFlush(message, keepAlive && !tracked ? context.voidPromise() : context.newPromise());
        if (tracked) {
            server.getUnsentResponses().trackWrite(write, response.body().length);
        }
        if (keepAlive) {
            responding = false;
            serveNextRequest(context);
        } else {
            write.addListener(ChannelFutureListener.CLOSE);
        }
    }
}
