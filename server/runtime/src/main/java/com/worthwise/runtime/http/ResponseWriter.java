package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpChunkedInput;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.stream.ChunkedStream;
import io.netty.handler.stream.ChunkedWriteHandler;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Collections;
import java.util.function.LongSupplier;

/** Writes a response, whose body stays charged until the socket has taken it. */
final class ResponseWriter {
    /** A larger body is copied to native memory in parts of this size, as the client reads it. */
    private static final int PART_BYTES = 128 << 10;

    private ResponseWriter() {}

    /** Closes {@code memory} when the write has ended, and unless {@code keepAlive} the connection too.
     * If the handler has assigned it no tenant, the body must fit into {@code unadmittedPool}. */
    static void writeResponse(
            ChannelHandlerContext context,
            HttpResponse response,
            String requestId,
            HttpVersion requestVersion,
            boolean keepAlive,
            FairPool.Lease memory,
            FairPool unadmittedPool) {
        int bodyLength = response.getBodyLength();
        DefaultHttpResponse message = createMessage(response, requestId);
        // A client of HTTP/1.0 waits for the connection to close unless the response says otherwise.
        HttpUtil.setKeepAlive(message.headers(), keepAlive ? requestVersion : HttpVersion.HTTP_1_1, keepAlive);
        ChannelFuture write;
        LongSupplier sentBytes = () -> bodyLength;
        if (bodyLength <= PART_BYTES) {
            write = context.writeAndFlush(message);
        } else {
            if (context.pipeline().get(ChunkedWriteHandler.class) == null && !context.isRemoved()) {
                context.pipeline().addBefore(context.name(), null, new ChunkedWriteHandler());
            }
            ChunkedStream parts = new ChunkedStream(openBody(response), PART_BYTES);
            sentBytes = parts::transferredBytes;
            context.write(message);
            write = context.writeAndFlush(new HttpChunkedInput(parts));
        }
        if (write.isDone()) {
            memory.close();
        } else {
            FairPool.Lease unadmittedMemory = unadmittedPool.openLease();
            if (memory.hasTenant()) {
                memory.setAmount(bodyLength);
            } else if (!unadmittedMemory.tryGrow(bodyLength)) {
                context.close();
            }
            TransferDeadline deadline = new TransferDeadline(context.executor(), sentBytes, context::close);
            write.addListener(_ -> {
                deadline.cancel();
                unadmittedMemory.close();
                memory.close();
            });
        }
        write.addListener(keepAlive ? ChannelFutureListener.CLOSE_ON_FAILURE : ChannelFutureListener.CLOSE);
    }

    /** Writes a small {@code response} with {@code Connection: close}, but leaves the connection open. */
    static void writeLastResponse(ChannelHandlerContext context, HttpResponse response) {
        DefaultHttpResponse message = createMessage(response, RequestIds.generateId());
        HttpUtil.setKeepAlive(message, false);
        context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    /** The result includes the body unless that exceeds {@link #PART_BYTES}. */
    private static DefaultHttpResponse createMessage(HttpResponse response, String requestId) {
        int bodyLength = response.getBodyLength();
        HttpResponseStatus status = HttpResponseStatus.valueOf(response.status());
        DefaultHttpResponse message = bodyLength <= PART_BYTES
                ? new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(response.body()))
                : new DefaultHttpResponse(HttpVersion.HTTP_1_1, status);
        response.headers().forEach(message.headers()::add);
        message.headers().add(RequestIds.HEADER, requestId);
        message.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, bodyLength);
        return message;
    }

    private static InputStream openBody(HttpResponse response) {
        return new SequenceInputStream(Collections.enumeration(
                response.bodySegments().stream().map(ByteArrayInputStream::new).toList()));
    }
}
