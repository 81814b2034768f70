package com.worthwise.runtime.http;

import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link NettyHttpClient}, with at most one request in flight. It belongs to one network thread. */
final class HttpClientConnection extends SimpleChannelInboundHandler<HttpObject> {
    private static final int MAX_RESPONSE_BYTES = 128 << 20;

    private final String authority;
    private final boolean secure;
    private CompletableFuture<HttpResponse> result = new CompletableFuture<>();
    private BodyBuffer body = new BodyBuffer(0);
    private io.netty.handler.codec.http.@Nullable HttpResponse head;
    private @Nullable FullHttpRequest unsentRequest;
    private @Nullable Channel channel;
    private boolean established;
    private boolean closed;
    private long idleSinceNanos;

    HttpClientConnection(String authority, boolean secure) {
        this.authority = authority;
        this.secure = secure;
    }

    CompletableFuture<HttpResponse> sendRequest(FullHttpRequest request) {
        result = new CompletableFuture<>();
        unsentRequest = request;
        writeRequest();
        return result;
    }

    boolean isReusable(long maxIdleNanos) {
        return !closed && System.nanoTime() - idleSinceNanos < maxIdleNanos;
    }

    void expireRequest(Duration timeout) {
        failRequest(RpcStatus.TIMEOUT, "no response within " + timeout.toMillis() + " ms");
    }

    void failRequest(String reason) {
        failRequest(RpcStatus.CONNECTION_LOST, reason);
    }

    void close() {
        closed = true;
        if (channel != null) {
            channel.close();
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        channel = context.channel();
        established = !secure;
        writeRequest();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            established = handshake.isSuccess();
            if (established) {
                writeRequest();
            } else {
                failRequest("TLS handshake failed: " + handshake.cause().getMessage());
            }
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
        if (message.decoderResult().isFailure()) {
            failRequest("malformed or truncated response");
        } else if (message instanceof io.netty.handler.codec.http.HttpResponse response) {
            head = response.status().codeClass() == HttpStatusClass.INFORMATIONAL ? null : response;
            body = new BodyBuffer((int) Math.min(HttpUtil.getContentLength(response, 0L), MAX_RESPONSE_BYTES));
        } else if (message instanceof HttpContent content && head != null) {
            body.appendContent(content.content());
            if (body.getLength() > MAX_RESPONSE_BYTES) {
                failRequest("the response exceeds " + MAX_RESPONSE_BYTES + " bytes");
            } else if (content instanceof LastHttpContent) {
                completeRequest(head);
            }
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        failRequest("the server closed the connection");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        failRequest(String.valueOf(cause.getMessage()));
    }

    private void writeRequest() {
        if (closed) {
            close();
        } else if (established && channel != null && unsentRequest != null) {
            FullHttpRequest request = unsentRequest;
            unsentRequest = null;
            channel.writeAndFlush(request, channel.voidPromise());
        }
    }

    private void completeRequest(io.netty.handler.codec.http.HttpResponse response) {
        Map<String, String> headers = new HashMap<>();
        response.headers().forEach(header -> headers.put(header.getKey().toLowerCase(Locale.ROOT), header.getValue()));
        byte[] content = body.toArray();
        body = new BodyBuffer(0);
        head = null;
        idleSinceNanos = System.nanoTime();
        closed |= !HttpUtil.isKeepAlive(response);
        // An idle connection must not keep the response reachable.
        CompletableFuture<HttpResponse> finishedResult = result;
        result = new CompletableFuture<>();
        finishedResult.complete(new HttpResponse(response.status().code(), headers, content));
    }

    private void failRequest(RpcStatus statusIfSent, String reason) {
        close();
        result.completeExceptionally(new RpcException(
                unsentRequest == null ? statusIfSent : RpcStatus.UNREACHABLE, authority + ": " + reason));
    }
}
