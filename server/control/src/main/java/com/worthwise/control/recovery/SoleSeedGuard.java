package com.worthwise.control.recovery;

import com.worthwise.consensus.replica.SoleVoterGuard;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.runtime.SecretOrigin;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a seed from starting a second controller after it lost its disk. Empty data directories, new nodes and silence
 * do not show that a cluster is new, so a seed founds one only on evidence. Thread-safe.
 */
public final class SoleSeedGuard implements SoleVoterGuard {
    private static final Logger LOGGER = LoggerFactory.getLogger(SoleSeedGuard.class);

    private final String address;
    private final List<String> seedAddresses;
    private final int expectedNodeCount;
    private final SeedHistory history;
    private final Set<String> newAddresses = new TreeSet<>();
    private final Set<String> replicaAddresses = new TreeSet<>();
    private final Set<String> joinedAddresses = new TreeSet<>();
    private String loggedReason = "";

    public SoleSeedGuard(String address, List<String> seedAddresses, int expectedNodeCount, SeedHistory history) {
        this.seedAddresses = seedAddresses;
        this.address = address;
        this.expectedNodeCount = expectedNodeCount;
        this.history = history;
    }

    public synchronized void recordHeartbeat(HeartbeatRequest heartbeat) {
        String senderAddress = heartbeat.getNode().getAddress();
        if (senderAddress.equals(address)) {
            return;
        }
        if (heartbeat.hasControllerReplica()) {
            replicaAddresses.add(senderAddress);
        }
        if (heartbeat.getNeverJoined()
                && !heartbeat.hasControllerReplica()
                && heartbeat.getPartitionReplicasCount() + heartbeat.getStoreReplicasCount() == 0) {
            joinedAddresses.remove(senderAddress);
            newAddresses.add(senderAddress);
        } else {
            joinedAddresses.add(senderAddress);
        }
    }

    @Override
    public List<String> listSeedAddresses() {
        return seedAddresses;
    }

    @Override
    public synchronized List<String> listReplicaAddresses() {
        return List.copyOf(replicaAddresses);
    }

    @Override
    public synchronized String findWaitReason() {
        String reason = findFoundingObstacle();
        if (!reason.isEmpty() && !reason.equals(loggedReason)) {
            LOGGER.warn("not starting the controller of a new cluster: {}", reason);
        }
        loggedReason = reason;
        return reason;
    }

    private String findFoundingObstacle() {
        boolean onlySeed = seedAddresses.size() == 1;
        if (onlySeed && !joinedAddresses.isEmpty()) {
            return "the nodes at " + joinedAddresses + " belong to an existing cluster: start its other log nodes, or"
                    + " empty every data directory to found a new one";
        }
        if (onlySeed && newAddresses.size() + 1 < expectedNodeCount) {
            return (newAddresses.size() + 1) + " of " + expectedNodeCount
                    + " expected nodes have started: start the other nodes";
        }
        return history.isClusterNew()
                ? ""
                : "every seed has an empty data directory, and the secret may belong to an existing cluster: start its"
                        + " other log nodes, or for a new cluster, create the file "
                        + SecretOrigin.NEW_CLUSTER_FILE_NAME + " in the data directory of one seed";
    }
}
