package com.worthwise.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.worthwise.runtime.memory.FairPool;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;

/** The base of tests that serve connections without sockets, as the handler of their own server. */
public abstract class EmbeddedConnections implements HttpHandler {
    protected final FairPool memory;
    protected final List<EmbeddedChannel> channels = new ArrayList<>();

    protected EmbeddedConnections(int poolBytes) {
        memory = new FairPool(poolBytes);
    }

    @Override
    public final FairPool getMemoryPool() {
        return memory;
    }

    protected final EmbeddedChannel addChannel(HttpServerConnections server) {
        EmbeddedChannel channel = new EmbeddedChannel();
        channels.add(channel);
        server.addServerHandlers(channel.pipeline());
        return channel;
    }

    protected final void releaseChannels() {
        channels.forEach(EmbeddedChannel::finishAndReleaseAll);
        channels.clear();
    }

    protected final long countOpenConnections() {
        return channels.stream().filter(EmbeddedChannel::isOpen).count();
    }

    protected static void sendBytes(EmbeddedChannel channel, String bytes) {
        channel.writeInbound(Unpooled.copiedBuffer(bytes, ISO_8859_1));
        channel.runPendingTasks();
    }

    /** Returns the head of the first unread response, or an empty string, and discards all output. */
    protected static String readResponseHead(EmbeddedChannel channel) {
        String head = channel.outboundMessages().peek() instanceof ByteBuf bytes ? bytes.toString(ISO_8859_1) : "";
        channel.releaseOutbound();
        return head;
    }
}
