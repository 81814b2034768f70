package com.worthwise.runtime.rpc;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.util.collection.IntObjectHashMap;

/** Counts the frames, bytes and socket writes that a node sends to other nodes. */
final class TrafficMeters {
    private final MeterRegistry registry;
    private final Counter socketWrites;

    private record MethodCounters(Counter frames, Counter bytes) {}

    TrafficMeters(MeterRegistry registry) {
        this.registry = registry;
        socketWrites = Counter.builder("worthwise.rpc.socket.writes")
                .description("Flushes of one or more frames to another node")
                .register(registry);
    }

    /** Returns the handler for one channel. It must be nearer to the socket than the consolidation of flushes. */
    ChannelHandler createHandler() {
        return new ChannelOutboundHandlerAdapter() {
            private final IntObjectHashMap<MethodCounters> countersByMethodId = new IntObjectHashMap<>();

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                ByteBuf frame = (ByteBuf) message;
                int methodId = Frame.getMethodId(frame);
                MethodCounters counters = countersByMethodId.get(methodId);
                if (counters == null) {
                    counters = registerCounters(Integer.toString(methodId));
                    countersByMethodId.put(methodId, counters);
                }
                counters.frames.increment();
                counters.bytes.increment(frame.readableBytes());
                context.write(message, promise);
            }

            @Override
            public void flush(ChannelHandlerContext context) {
                socketWrites.increment();
                context.flush();
            }
        };
    }

    /**
     * Returns the handler for a connection that this node opens to {@code peerAddress}. It counts both directions, because the
     * peer learns this node's address only after TLS. It must be nearest to the socket.
     */
    ChannelHandler createPeerHandler(String peerAddress) {
        Counter bytes = Counter.builder("worthwise.rpc.peer")
                .baseUnit("bytes")
                .description(
                        "Sent and received on the connections that this node opened to a peer, including TLS records")
                .tag("peer", peerAddress)
                .register(registry);
        return new ChannelDuplexHandler() {
            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                bytes.increment(((ByteBuf) message).readableBytes());
                context.fireChannelRead(message);
            }

            @Override
            public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
                bytes.increment(((ByteBuf) message).readableBytes());
                context.write(message, promise);
            }
        };
    }

    private MethodCounters registerCounters(String methodId) {
        return new MethodCounters(
                Counter.builder("worthwise.rpc.sent.frames")
                        .description("Requests and responses sent to other nodes; method 0 is failures and handshakes")
                        .tag("method", methodId)
                        .register(registry),
                Counter.builder("worthwise.rpc.sent")
                        .baseUnit("bytes")
                        .tag("method", methodId)
                        .register(registry));
    }
}
