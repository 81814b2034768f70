package com.worthwise.runtime.http;

import com.worthwise.runtime.memory.FairPool;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Charges a pool with the request heads that one connection holds before they reach the handler: unparsed bytes, the headers
 * and trailers that the codec has collected, and the heads of waiting requests. It precedes the codec in the pipeline.
 */
final class HeadMemory extends ChannelInboundHandlerAdapter {
    /** An ordinary head takes less. {@link ConnectionBudget} bounds this part. */
    private static final int UNCHARGED_BYTES = 8 << 10;

    /** What the charge of a connection includes instead. */
    private static final int PREPAID_BYTES = 1 << 10;

    private static final int HEADER_OBJECT_BYTES = 128;
    private static final int REQUEST_OBJECT_BYTES = 512;
    /** The method, the version and the line ends of the request line and the head. */
    private static final int REQUEST_SYNTAX_BYTES = 24;

    private static final int HEADER_SYNTAX_BYTES = 4;

    private final FairPool pool;
    private FairPool.@Nullable Lease lease;
    private @Nullable HttpHeaders unfinishedHeaders;
    private int allowanceBytes = UNCHARGED_BYTES;
    private int lastReadBytes;
    private long unparsedBytes;
    /** The codec's line buffer never shrinks. */
    private long maxLineBytes;

    HeadMemory(FairPool pool) {
        this.pool = pool;
    }

    /** Returns a factory whose latest headers are charged until the codec has passed them on. */
    HttpHeadersFactory observeFactory(HttpHeadersFactory factory) {
        return new HttpHeadersFactory() {
            @Override
            public HttpHeaders newHeaders() {
                unfinishedHeaders = factory.newHeaders();
                return unfinishedHeaders;
            }

            @Override
            public HttpHeaders newEmptyHeaders() {
                return factory.newEmptyHeaders();
            }
        };
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        lastReadBytes = ((ByteBuf) message).readableBytes();
        unparsedBytes += lastReadBytes;
        context.fireChannelRead(message);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        closeLease();
    }

    /** Records that the codec has passed on {@code head}, and returns the bytes that it takes on the heap. */
    long countHead(io.netty.handler.codec.http.HttpRequest head) {
        long textBytes = REQUEST_SYNTAX_BYTES + (long) head.uri().length();
        maxLineBytes = Math.max(maxLineBytes, textBytes);
        for (Iterator<Map.Entry<CharSequence, CharSequence>> headers =
                        head.headers().iteratorCharSequence();
                headers.hasNext(); ) {
            Map.Entry<CharSequence, CharSequence> header = headers.next();
            int lineBytes = HEADER_SYNTAX_BYTES
                    + header.getKey().length()
                    + header.getValue().length();
            maxLineBytes = Math.max(maxLineBytes, lineBytes);
            textBytes += lineBytes;
        }
        countParsedBytes(textBytes);
        return REQUEST_OBJECT_BYTES
                + head.method().name().length()
                + textBytes
                + (long) HEADER_OBJECT_BYTES * head.headers().size();
    }

    /** Records that the codec has passed on a message of {@code byteCount} bytes, which ended in the last read. */
    void countParsedBytes(long byteCount) {
        unparsedBytes = Math.clamp(unparsedBytes - byteCount, 0, lastReadBytes);
        unfinishedHeaders = null;
    }

    /** For a connection beyond the count that the heap holds without a charge. */
    void reduceAllowance() {
        allowanceBytes = PREPAID_BYTES;
    }

    int getAllowanceBytes() {
        return allowanceBytes;
    }

    /** Frees the headers that the codec of a closed connection has collected. */
    void discardHeaders() {
        if (unfinishedHeaders != null) {
            unfinishedHeaders.clear();
        }
    }

    /** Returns false if the pool cannot hold the codec's state and {@code waitingHeadBytes}. */
    boolean tryUpdateCharge(long waitingHeadBytes) {
        long headerCount = unfinishedHeaders == null ? 0 : unfinishedHeaders.size();
        // Buffers grow by doubling.
        long chargedBytes = 2 * (unparsedBytes + maxLineBytes)
                + HEADER_OBJECT_BYTES * headerCount
                + waitingHeadBytes
                - allowanceBytes;
        if (chargedBytes <= 0) {
            closeLease();
            return true;
        }
        if (lease == null) {
            lease = pool.openLease();
        }
        if (chargedBytes > lease.getAmount()) {
            return lease.tryGrow(chargedBytes - lease.getAmount());
        }
        lease.setAmount(chargedBytes);
        return true;
    }

    private void closeLease() {
        if (lease != null) {
            lease.close();
            lease = null;
        }
    }
}
