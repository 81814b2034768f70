package com.worthwise.runtime.http;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.compression.DecompressionException;
import io.netty.handler.codec.compression.ZlibWrapper;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContentDecoder;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Inflates gzip and deflate bodies in parts, and stops once the request is refused. Other messages pass unchanged. */
final class RequestDecompressor extends HttpContentDecoder {
    private static final Set<String> ENCODINGS = Set.of("gzip", "x-gzip", "deflate");

    private boolean active;
    private @Nullable BodyInflater inflater;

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
        // The superclass would replace a failed message by a successful one.
        if (!active
                || (message instanceof HttpObject part && part.decoderResult().isFailure())) {
            context.fireChannelRead(message);
        } else if (message instanceof LastHttpContent last) {
            super.channelRead(context, new DefaultHttpContent(last.content()));
            if (Objects.requireNonNull(inflater).isInsideMember()) {
                throw new DecompressionException("the body ends before its checksum");
            }
            super.channelRead(context, LastHttpContent.EMPTY_LAST_CONTENT);
        } else {
            super.channelRead(context, message);
        }
    }

    @Override
    protected EmbeddedChannel newContentDecoder(String encoding) {
        inflater = new BodyInflater(encoding.equalsIgnoreCase("deflate") ? ZlibWrapper.ZLIB_OR_NONE : ZlibWrapper.GZIP);
        return EmbeddedChannel.builder()
                .channelId(ctx.channel().id())
                .config(ctx.channel().config())
                .handlers(inflater)
                .build();
    }

    /** The superclass would read on although the connection has turned reading off. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        context.fireChannelReadComplete();
    }
}
