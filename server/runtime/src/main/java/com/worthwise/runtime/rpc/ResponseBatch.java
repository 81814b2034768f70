package com.worthwise.runtime.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.Future;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Collects the responses to the requests of one batch, and writes them as one frame. Thread-safe. */
final class ResponseBatch {
    /** How long a response waits for the others, so that one stalled call does not stall the rest. */
    private static final long MAX_DELAY_MILLIS = 15;

    private final ChannelHandlerContext context;
    private final List<ByteBuf> responses = new ArrayList<>();
    private long missingCount;
    private @Nullable Future<?> flushTask;

    ResponseBatch(ChannelHandlerContext context, long requestCount) {
        this.context = context;
        missingCount = requestCount;
    }

    synchronized void addResponse(ByteBuf response) {
        if (response.readableBytes() > Frame.MAX_BATCHED_BYTES) {
            flushResponses();
        }
        responses.add(response);
        if (--missingCount <= 0) {
            flushResponses();
        } else if (flushTask == null) {
            flushTask = context.executor().schedule(this::flushResponses, MAX_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    /** Later responses are written at once. */
    private synchronized void flushResponses() {
        missingCount = 0;
        if (flushTask != null) {
            flushTask.cancel(false);
        }
        if (!responses.isEmpty()) {
            ByteBuf frame = Frame.combineFrames(responses);
            responses.clear();
            context.writeAndFlush(frame, context.voidPromise());
        }
    }
}
