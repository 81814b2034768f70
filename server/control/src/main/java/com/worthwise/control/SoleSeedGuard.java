package com.worthwise.control;

import com.worthwise.consensus.replica.SoleVoterGuard;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.SecretOrigin;
import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a cluster's only seed from starting a second controller after it lost its disk. An empty data directory and
 * silence do not show that a cluster is new, so the seed founds one only on evidence. Thread-safe.
 */
final class SoleSeedGuard implements SoleVoterGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(SoleSeedGuard.class);

    private final String address;
    private final int expectedNodeCount;
    private final SeedHistory history;
    private final Set<String> newAddresses = new TreeSet<>();
    private final Set<Role> newRoles = EnumSet.noneOf(Role.class);
    private final Set<String> joinedAddresses = new TreeSet<>();
    private String loggedReason = "";

    SoleSeedGuard(String address, int expectedNodeCount, SeedHistory history) {
        this.address = address;
        this.expectedNodeCount = expectedNodeCount;
        this.history = history;
    }

    synchronized void recordHeartbeat(HeartbeatRequest heartbeat) {
        String senderAddress = heartbeat.getNode().getAddress();
        if (senderAddress.equals(address)) {
            return;
        }
        if (heartbeat.getNeverJoined()
                && !heartbeat.hasControllerReplica()
                && heartbeat.getPartitionReplicasCount() + heartbeat.getStoreReplicasCount() == 0) {
            joinedAddresses.remove(senderAddress);
            newAddresses.add(senderAddress);
            newRoles.addAll(heartbeat.getNode().getRolesList());
        } else {
            joinedAddresses.add(senderAddress);
        }
    }

    @Override
    public synchronized String findWaitReason(boolean founding) {
        String reason = founding ? findFoundingObstacle() : describeGrowthRecord();
        if (!reason.isEmpty() && !reason.equals(loggedReason)) {
            LOGGER.warn("not starting the controller on this node alone: {}", reason);
        }
        loggedReason = reason;
        return reason;
    }

    private String findFoundingObstacle() {
        if (!joinedAddresses.isEmpty()) {
            return "the nodes at " + joinedAddresses + " belong to an existing cluster: start its other log nodes, or"
                    + " empty every data directory to found a new one";
        }
        if (newAddresses.size() + 1 < expectedNodeCount) {
            return (newAddresses.size() + 1) + " of " + expectedNodeCount
                    + " expected nodes have started: start the other nodes";
        }
        String growthReason = describeGrowthRecord();
        if (!growthReason.isEmpty()) {
            return growthReason;
        }
        // A gateway may run without a persistent disk, and then always looks new.
        return history.isClusterNew() || newRoles.stream().anyMatch(role -> role != Role.GATEWAY)
                ? ""
                : "the only seed has an empty data directory, and its secret may belong to an existing cluster: start the"
                        + " other nodes, or for a new cluster, create the file "
                        + SecretOrigin.NEW_CLUSTER_FILE_NAME + " in the data directory";
    }

    private String describeGrowthRecord() {
        String path = history.findGrowthRecord();
        return path.isEmpty()
                ? ""
                : "the cluster has other log nodes, which this data directory does not know: start them, or if they are"
                        + " gone with their data, delete " + path;
    }
}
