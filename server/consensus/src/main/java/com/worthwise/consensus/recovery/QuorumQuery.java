package com.worthwise.consensus.recovery;

import com.worthwise.consensus.message.WaitingReplica;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.RecoveryDirectory;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Finds the groups that can elect no leader, also those whose replicas are running or all unreachable. Thread-safe. */
public final class QuorumQuery {
    private final HostContext host;
    private final ReplicaLister lister;

    public QuorumQuery(HostContext host) {
        this.host = host;
        this.lister = new ReplicaLister(host);
    }

    /** Fails with UNAVAILABLE while a node at {@code addresses} is starting. */
    public CompletableFuture<List<WaitingReplica>> listGroupsWithoutQuorum(
            Collection<String> addresses, RecoveryDirectory directory) {
        return ClusterStatusQuery.queryGroups(lister, addresses, Set.of(), directory.indexMemberships())
                .thenApply(groups -> groups.stream()
                        .filter(group -> !group.hasQuorum()
                                && !group.listMembers().isEmpty()
                                && !directory.replacedPartitionIds().contains(group.groupId()))
                        .map(this::describeGroup)
                        .toList());
    }

    private WaitingReplica describeGroup(GroupSummary group) {
        return WaitingReplica.newBuilder()
                .setGroupId(group.groupId())
                .setAddress(host.environment.getAddress())
                .setReason("no leader, and unreachable members "
                        + Memberships.listAddresses(group.listUnreachableMembers()))
                .build();
    }
}
