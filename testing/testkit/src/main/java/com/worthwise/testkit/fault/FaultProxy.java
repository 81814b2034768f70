package com.worthwise.testkit.fault;

import com.worthwise.runtime.network.Addresses;
import com.worthwise.runtime.network.NetworkThreads;
import com.worthwise.runtime.rpc.FrameDecoder;
import com.worthwise.runtime.rpc.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the nodes of a local cluster, each of which advertises a port of the proxy, and injects network faults
 * into their RPC frames. Thread-safe.
 */
final class FaultProxy {
    private final NetworkThreads threads;
    private final Map<String, String> namesByAddress = new ConcurrentHashMap<>();
    private final Set<List<String>> blockedLinks = ConcurrentHashMap.newKeySet();
    private final Map<String, FeedReplay> feedReplays = new ConcurrentHashMap<>();
    private volatile boolean messageFaults;

    FaultProxy(NetworkThreads threads) {
        this.threads = threads;
    }

    /** Forwards {@code advertisedAddress} to {@code listenAddress}, until the network threads are closed. */
    void addNode(String name, String advertisedAddress, String listenAddress) {
        namesByAddress.put(advertisedAddress, name);
        InetSocketAddress target = Addresses.parseAddress(listenAddress);
        threads.createServerBootstrap()
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new FrameDecoder(Transport.MAX_MESSAGE_BYTES),
                                        new ProxyConnection(FaultProxy.this, threads, channel, name, target));
                    }
                })
                .bind(Addresses.resolveAddress(advertisedAddress))
                .syncUninterruptibly();
    }

    void blockLink(String senderName, String receiverName) {
        blockedLinks.add(List.of(senderName, receiverName));
    }

    void healPartitions() {
        blockedLinks.clear();
    }

    boolean isBlocked(String senderName, String receiverName) {
        return blockedLinks.contains(List.of(senderName, receiverName));
    }

    void setMessageFaults(boolean enabled) {
        messageFaults = enabled;
    }

    boolean hasMessageFaults() {
        return messageFaults;
    }

    FeedReplay startRecordingFeed(String name) {
        return feedReplays.compute(name, (_, _) -> new FeedReplay());
    }

    @Nullable
    FeedReplay findFeedReplay(String name) {
        return feedReplays.get(name);
    }

    String getNodeName(String advertisedAddress) {
        return namesByAddress.getOrDefault(advertisedAddress, advertisedAddress);
    }
}
