package com.worthwise.runtime.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.TooLongFrameException;
import java.util.List;

/** Splits a byte stream into {@link Frame}s. */
public final class FrameDecoder extends ByteToMessageDecoder {
    private int maxPayloadBytes;

    /** The event before the {@code frameCount} frames of a batch. */
    record BatchStart(long frameCount) {}

    public FrameDecoder(int maxPayloadBytes) {
        this.maxPayloadBytes = maxPayloadBytes;
    }

    /** Raises the limit once the peer is authenticated. */
    void allowFullMessages() {
        maxPayloadBytes = Transport.MAX_MESSAGE_BYTES;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.readableBytes() < Frame.HEADER_BYTES) {
            return;
        }
        long payloadBytes = input.getUnsignedInt(input.readerIndex());
        if (payloadBytes > maxPayloadBytes) {
            input.skipBytes(input.readableBytes());
            throw new TooLongFrameException(
                    "frame of " + payloadBytes + " bytes: the peer is not a node, or only one side uses TLS");
        }
        if (maxPayloadBytes == Transport.MAX_MESSAGE_BYTES && Frame.peekType(input) == Frame.Type.BATCH) {
            context.fireUserEventTriggered(new BatchStart(Frame.readBatchHeader(input)));
        } else if (input.readableBytes() >= Frame.HEADER_BYTES + payloadBytes) {
            output.add(Frame.readFrame(input));
        }
    }
}
