package com.worthwise.routing;

import com.worthwise.protocol.copy.FileTransfers;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.runtime.NodeEnvironment;
import java.util.List;

/** What every role of a node is constructed with. */
public record NodeContext(
        NodeEnvironment environment,
        ControllerLink controllerLink,
        PartitionRouter router,
        FileTransfers fileTransfers,
        PeerDiscovery peerDiscovery) {
    /** Returns a context whose heartbeats have not started yet. */
    public static NodeContext createContext(
            NodeEnvironment environment, NodeDescriptor node, List<String> seedAddresses) {
        ControllerLink link = new ControllerLink(environment, node, seedAddresses);
        PartitionRouter router = new PartitionRouter(environment, link.getController());
        link.addParticipant(router);
        PeerDiscovery peerDiscovery = new PeerDiscovery(environment, link, router);
        link.addParticipant(peerDiscovery);
        peerDiscovery.registerHandler();
        return new NodeContext(environment, link, router, new FileTransfers(environment), peerDiscovery);
    }
}
