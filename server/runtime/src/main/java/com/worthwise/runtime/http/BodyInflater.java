package com.worthwise.runtime.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.compression.JdkZlibDecoder;
import io.netty.handler.codec.compression.ZlibWrapper;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Inflates a sequence of compressed members. Unlike Netty's decoder, it can tell whether the last one is complete. */
final class BodyInflater extends ByteToMessageDecoder {
    private final ZlibWrapper wrapper;
    private @Nullable MemberDecoder member;

    private static final class MemberDecoder extends JdkZlibDecoder {
        MemberDecoder(ZlibWrapper wrapper) {
            // Without a maximum, the decoder passes on each 64 KiB instead of collecting the output of one input.
            super(wrapper, false, 0);
        }

        void decodeBytes(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
            decode(context, input, output);
        }

        void releaseInflater(ChannelHandlerContext context) throws Exception {
            handlerRemoved0(context);
        }
    }

    BodyInflater(ZlibWrapper wrapper) {
        this.wrapper = wrapper;
    }

    /** Returns true if the input ends before the checksum of a member. */
    boolean isInsideMember() {
        return member != null;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws Exception {
        MemberDecoder current = member == null ? new MemberDecoder(wrapper) : member;
        member = current;
        current.decodeBytes(context, input, output);
        if (current.isClosed()) {
            releaseMember(context);
        }
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) throws Exception {
        releaseMember(context);
    }

    private void releaseMember(ChannelHandlerContext context) throws Exception {
        if (member != null) {
            member.releaseInflater(context);
            member = null;
        }
    }
}
