package com.worthwise.consensus;

import com.worthwise.consensus.host.RaftHost;
import com.worthwise.consensus.replica.EpochRegistry;
import com.worthwise.protocol.message.RegisterNodeRequest;
import com.worthwise.protocol.message.RegisterNodeResponse;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The table of node epochs, outside the simulated network. It reports every node as silent, so leaders decide alone. */
final class FakeController {
    private static final Duration LATENCY = Duration.ofMillis(1);

    /** The nodes that cannot register. */
    final Set<String> disconnectedAddresses = new HashSet<>();

    private final Map<String, Long> epochsByAddress = new TreeMap<>();

    EpochRegistry createRegistry(NodeEnvironment node) {
        return request -> Futures.createDelay(node.getTimer(), LATENCY).thenApply(_ -> registerNode(request));
    }

    void startHeartbeats(NodeEnvironment node, RaftHost host) {
        node.getTimer()
                .scheduleRepeatedly(
                        Duration.ofMillis(250),
                        () -> host.observeNodeEpochs(getEpoch(node.getAddress()), new TreeMap<>(epochsByAddress)));
    }

    long getEpoch(String address) {
        return epochsByAddress.getOrDefault(address, 0L);
    }

    private RegisterNodeResponse registerNode(RegisterNodeRequest request) {
        if (disconnectedAddresses.contains(request.getAddress())) {
            throw new RpcException(RpcStatus.UNREACHABLE, "the controller is unreachable");
        }
        long previousEpoch = getEpoch(request.getAddress());
        epochsByAddress.put(request.getAddress(), previousEpoch + 1);
        return RegisterNodeResponse.newBuilder()
                .setNodeEpoch(previousEpoch + 1)
                .setPreviousNodeEpoch(previousEpoch)
                .putAllPeerEpochs(epochsByAddress)
                .build();
    }
}
