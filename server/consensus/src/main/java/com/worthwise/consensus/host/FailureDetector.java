package com.worthwise.consensus.host;

import com.google.protobuf.Empty;
import com.worthwise.consensus.message.Keepalive;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.microraft.RaftEngine;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Exchanges one keepalive per pair of nodes for all their groups, and tells a replica when its leader or its majority is
 * gone. It runs on its own timer and network thread, so a long apply or flush causes no election.
 */
final class FailureDetector {
    private static final int KEEPALIVES_PER_TIMEOUT = 4;
    private static final long MIN_INTERVAL_MILLIS = 10;

    private final HostContext host;
    private final Map<Long, LocalReplica<?>> replicasByGroupId;
    private final Transport transport;
    private final long intervalMillis;
    private long lastTickMillis;
    private boolean lastCheckSkipped;

    FailureDetector(HostContext host, Map<Long, LocalReplica<?>> replicasByGroupId) {
        this.replicasByGroupId = replicasByGroupId;
        this.host = host;
        this.transport = host.environment.getTransport();
        this.intervalMillis = Math.max(MIN_INTERVAL_MILLIS, host.leaderTimeoutMillis / KEEPALIVES_PER_TIMEOUT);
        this.lastTickMillis = host.getNowMillis();
    }

    void start() {
        transport.registerHandler(ConsensusMethods.KEEPALIVE, this::receiveKeepalive);
        transport.addDisconnectListener(this::handleDisconnect);
        // Under overload, the shared timer also runs the continuations of requests that have timed out.
        host.environment
                .createDedicatedLoop("raft-keepalive")
                .scheduleRepeatedly(Duration.ofMillis(intervalMillis), this::runTick);
    }

    private void runTick() {
        long nowMillis = host.getNowMillis();
        // After a pause of this process, the keepalives that arrived meanwhile have not been read yet.
        boolean skipCheck = nowMillis - lastTickMillis > 2 * intervalMillis && !lastCheckSkipped;
        lastCheckSkipped = skipCheck;
        lastTickMillis = nowMillis;
        Map<String, Keepalive.Builder> keepalivesByAddress = new TreeMap<>();
        for (LocalReplica<?> replica : replicasByGroupId.values()) {
            PeerContacts contacts = replica.getContacts();
            PeerContacts.Role role = contacts.getRole();
            if (role == null || contacts.isLoopStalled()) {
                continue;
            }
            // The followers then elect a successor, even if this leader's event loop or its appends are blocked.
            if (!contacts.shouldResign()) {
                addKeepalives(keepalivesByAddress, replica, role);
            }
            if (!skipCheck && contacts.isTimeoutElapsed()) {
                replica.runOnEngine(RaftEngine::checkTimeout);
            }
        }
        keepalivesByAddress.remove(host.environment.getAddress());
        host.outbox.selectBatchedPeers(keepalivesByAddress);
        keepalivesByAddress.forEach((address, keepalive) -> transport.send(
                address,
                ConsensusMethods.KEEPALIVE,
                keepalive
                        .setSenderAddress(host.environment.getAddress())
                        .setDiskStatus(host.wal.getDiskStatus().toBuilder().setImpaired(host.isImpaired()))
                        .build()));
    }

    private static void addKeepalives(
            Map<String, Keepalive.Builder> keepalivesByAddress, LocalReplica<?> replica, PeerContacts.Role role) {
        Keepalive.Group group = Keepalive.Group.newBuilder()
                .setGroupId(replica.getGroupId())
                .setTerm(role.term())
                .setFromLeader(role.leader())
                .setReplicatedIndex(replica.getContacts().getReplicatedIndex())
                .setCommitIndex(replica.context.getContent().getCommitIndex())
                .build();
        if (role.leader()) {
            for (Member member : Memberships.listMembers(role.membership())) {
                keepalivesByAddress
                        .computeIfAbsent(member.getAddress(), _ -> Keepalive.newBuilder())
                        .addGroups(group);
            }
        } else if (!role.leaderAddress().isEmpty()) {
            keepalivesByAddress
                    .computeIfAbsent(role.leaderAddress(), _ -> Keepalive.newBuilder())
                    .addGroups(group);
        }
    }

    private CompletableFuture<Empty> receiveKeepalive(Keepalive keepalive) {
        for (Keepalive.Group group : keepalive.getGroupsList()) {
            LocalReplica<?> replica = replicasByGroupId.get(group.getGroupId());
            // A leader that cannot revoke its fence drops its followers' acknowledgments, so it must step down.
            if (replica != null
                    && (group.getFromLeader() || replica.getStallReason().isEmpty())) {
                replica.getContacts().recordKeepalive(keepalive.getSenderAddress(), group);
                if (keepalive.hasDiskStatus()) {
                    replica.getContacts().recordDiskStatus(keepalive.getSenderAddress(), keepalive.getDiskStatus());
                }
            }
        }
        return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }

    private void handleDisconnect(String address) {
        for (LocalReplica<?> replica : replicasByGroupId.values()) {
            if (replica.getLeaderAddress().equals(address)) {
                replica.runOnEngine(engine -> engine.handleDisconnect(address));
            }
        }
    }
}
