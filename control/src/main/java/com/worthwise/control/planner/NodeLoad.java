package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What one role of a node holds once all running moves have finished. Change it through its {@link NodePool}. */
final class NodeLoad {
    static final Comparator<NodeLoad> LIGHTEST_FIRST = Comparator.<NodeLoad>comparingInt(load -> load.replicaCount)
            .thenComparingLong(load -> load.sizeBytes)
            .thenComparing(NodeLoad::getAddress);

    final NodeView node;
    /** The healthy replica sets with a replica here. */
    final List<ReplicaSet> movableSets = new ArrayList<>();

    int replicaCount;
    long sizeBytes;
    /** Raft leaders or embedding owners. */
    int leaderCount;

    int incomingCopyCount;
    long incomingBytes;
    int outgoingCopyCount;

    NodeLoad(NodeView node) {
        this.node = node;
    }

    String getAddress() {
        return node.address();
    }

    /** A node without a configured failure domain is a domain of its own. */
    String getDomain() {
        return node.failureDomain().isEmpty() ? node.address() : node.failureDomain();
    }

    /** Returns true if the node's replicas may stay on it. */
    boolean isRetained() {
        return node.health() != Health.LOST && !node.draining();
    }
}
