package com.worthwise.control.planner;

import com.google.protobuf.ByteString;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** What one role of a node holds once all running moves have finished. Change it through its {@link NodePool}. */
final class NodeLoad {
    static final Comparator<NodeLoad> FEWEST_REPLICAS_FIRST = Comparator.<NodeLoad>comparingInt(
                    load -> load.replicaCount)
            .thenComparingLong(load -> load.sizeBytes)
            .thenComparing(NodeLoad::getAddress);

    private static final double MAX_INDEX_FILL = 0.97;

    final NodeView node;
    /** The healthy replica sets with a replica here. */
    final List<ReplicaSet> movableSets = new ArrayList<>();

    int replicaCount;
    long sizeBytes;
    long chunkCount;
    long busyMicrosPerSecond;
    long indexBytes;
    /** Raft leaders or embedding owners. */
    int leaderCount;

    int incomingCopyCount;
    long incomingBytes;
    int outgoingCopyCount;

    private final BooleanSupplier hasSpareIndexMemory;
    private final Map<ByteString, Integer> replicaCountsByWorkspace = new HashMap<>();
    private final Map<ByteString, Integer> ownerCountsByWorkspace = new HashMap<>();

    /** {@code hasSpareIndexMemory} tells whether the role's nodes together can keep their indexes within the preferred sizes. */
    NodeLoad(NodeView node, BooleanSupplier hasSpareIndexMemory) {
        this.node = node;
        this.hasSpareIndexMemory = hasSpareIndexMemory;
    }

    /** Orders nodes by their suitability to lead the shard or partition of {@code replica}, best first. */
    static Comparator<NodeLoad> orderByLeaders(ReplicaLoad replica) {
        return Comparator.<NodeLoad>comparingInt(load -> load.getSiblingOwnerCount(replica))
                .thenComparingInt(load -> load.leaderCount);
    }

    void countReplica(int delta, ReplicaLoad replica) {
        replicaCount += delta;
        sizeBytes += delta * replica.sizeBytes();
        chunkCount += delta * replica.chunkCount();
        indexBytes += delta * replica.indexBytes();
        busyMicrosPerSecond += delta * replica.busyMicrosPerSecond();
        if (replica.hasSiblings()) {
            replicaCountsByWorkspace.merge(replica.workspaceKey(), delta, Integer::sum);
        }
    }

    void countLeader(int delta, ReplicaLoad replica) {
        leaderCount += delta;
        if (replica.hasSiblings()) {
            ownerCountsByWorkspace.merge(replica.workspaceKey(), delta, Integer::sum);
        }
    }

    /** Returns the number of replicas here of the shard of {@code replica} and its siblings, or 0 without siblings. */
    int getSiblingCount(ReplicaLoad replica) {
        return replicaCountsByWorkspace.getOrDefault(replica.workspaceKey(), 0);
    }

    /** Like {@link #getSiblingCount}, for embedding owners. */
    int getSiblingOwnerCount(ReplicaLoad replica) {
        return ownerCountsByWorkspace.getOrDefault(replica.workspaceKey(), 0);
    }

    /** Returns true if the indexes of {@code replica} fit here, with some memory left for their growth. */
    boolean hasIndexMemory(ReplicaLoad replica) {
        return replica.indexBytes() == 0
                || (double) (indexBytes + replica.indexBytes()) <= MAX_INDEX_FILL * (double) getIndexCapacityBytes();
    }

    boolean lacksIndexMemory() {
        return indexBytes > getIndexCapacityBytes();
    }

    long getIndexCapacityBytes() {
        return hasSpareIndexMemory.getAsBoolean() ? getPreferredIndexBytes() : getMaxIndexBytes();
    }

    long getPreferredIndexBytes() {
        long preferredBytes = node.vectorCapacity().getPreferredIndexBytes();
        return preferredBytes == 0 ? getMaxIndexBytes() : preferredBytes;
    }

    private long getMaxIndexBytes() {
        long capacityBytes = node.vectorCapacity().getIndexBytes();
        return capacityBytes == 0 ? Long.MAX_VALUE : capacityBytes;
    }

    boolean isCopying() {
        return incomingCopyCount > 0 || outgoingCopyCount > 0;
    }

    String getAddress() {
        return node.address();
    }

    /** A node without a configured failure domain is a domain of its own. */
    String getDomain() {
        return node.getDomain();
    }

    /** Returns true if the node's replicas may stay on it. */
    boolean isRetained() {
        return node.health() != Health.LOST && !node.draining();
    }
}
