package com.worthwise.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContentDecompressor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import java.util.Locale;
import java.util.Set;

/** Inflates gzip and deflate bodies in parts, and stops once the request is refused. Other messages pass unchanged. */
final class RequestDecompressor extends HttpContentDecompressor {
    private static final Set<String> ENCODINGS = Set.of("gzip", "x-gzip", "deflate");

    private boolean active;

    RequestDecompressor() {
        // Without a maximum, the decoder passes on each 64 KiB instead of collecting the output of one input.
        super(0);
    }

    /** Passes the rest of the current body without inflating it. */
    void skipRemainingBody() {
        active = false;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
        if (message instanceof HttpMessage head) {
            String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING);
            active = encoding != null && ENCODINGS.contains(encoding.toLowerCase(Locale.ROOT));
        }
        if (active) {
            super.channelRead(context, message);
        } else {
            context.fireChannelRead(message);
        }
    }

    /** The superclass would read on although the connection has turned reading off. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
    }
}
