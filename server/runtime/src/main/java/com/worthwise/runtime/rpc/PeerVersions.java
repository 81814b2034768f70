package com.worthwise.runtime.rpc;

import com.worthwise.runtime.format.ClusterVersion;
import io.netty.channel.Channel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps connections open only between releases that both support the required cluster version. Thread-safe. */
final class PeerVersions {
    private final ClusterVersion ownVersion;
    private final Map<Channel, Integer> newestVersionsByChannel = new ConcurrentHashMap<>();

    PeerVersions(ClusterVersion ownVersion) {
        this.ownVersion = ownVersion;
        ownVersion.addListener(this::closeOutdatedChannels);
    }

    ClusterVersion.State getOwnState() {
        return ownVersion.getState();
    }

    /** Throws UNREACHABLE unless the authenticated {@code peer} can work with this node. */
    void admitPeer(Channel channel, ClusterVersion.State peer) {
        // Registering first lets a concurrent raise close the channel, if the check below misses it.
        newestVersionsByChannel.put(channel, peer.newest());
        channel.closeFuture().addListener(_ -> newestVersionsByChannel.remove(channel));
        ClusterVersion.State own = ownVersion.getState();
        if (peer.newest() < own.required()) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE,
                    "the cluster requires version " + own.required() + ", but the peer's release supports only up to "
                            + peer.newest() + ": upgrade the peer");
        }
        if (own.newest() < peer.required()) {
            throw new RpcException(
                    RpcStatus.UNREACHABLE,
                    "the peer requires cluster version " + peer.required() + ", but this release supports only up to "
                            + own.newest() + ": upgrade this node");
        }
        // A new or restored directory can get the peer's formats before its first heartbeat response.
        ownVersion.raiseVersions(0, peer.active());
    }

    private void closeOutdatedChannels() {
        int required = ownVersion.getState().required();
        newestVersionsByChannel.forEach((channel, newest) -> {
            if (newest < required) {
                channel.close();
            }
        });
    }
}
