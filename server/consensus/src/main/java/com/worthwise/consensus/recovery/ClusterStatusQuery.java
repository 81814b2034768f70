package com.worthwise.consensus.recovery;

import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReplicaSummaries;
import com.worthwise.consensus.message.ReplicaSummary;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** Asks nodes for their replicas once, and then the members that those replicas name. */
final class ClusterStatusQuery {
    private final ReplicaLister lister;
    private final Set<String> visitedAddresses;
    private final Map<Long, MembershipRecord> recordedMemberships;
    private final Map<String, ReplicaSummaries> summariesByAddress = new ConcurrentSkipListMap<>();

    private ClusterStatusQuery(
            ReplicaLister lister, Set<String> excludedAddresses, Map<Long, MembershipRecord> recordedMemberships) {
        this.recordedMemberships = recordedMemberships;
        this.lister = lister;
        this.visitedAddresses = new TreeSet<>(excludedAddresses);
    }

    /**
     * Returns the groups in the order of their IDs. Fails with UNAVAILABLE if a node runs but cannot list its replicas
     * yet, because that node may have the best log.
     *
     * @param recordedMemberships by group ID; these groups are returned even without a reachable replica
     */
    static CompletableFuture<List<GroupSummary>> queryGroups(
            ReplicaLister lister,
            Collection<String> addresses,
            Set<String> excludedAddresses,
            Map<Long, MembershipRecord> recordedMemberships) {
        return new ClusterStatusQuery(lister, excludedAddresses, recordedMemberships).askNodes(addresses);
    }

    private CompletableFuture<List<GroupSummary>> askNodes(Collection<String> addresses) {
        List<CompletableFuture<Boolean>> calls = new ArrayList<>();
        for (String address : addresses) {
            if (visitedAddresses.add(address)) {
                calls.add(askNode(address));
            }
        }
        if (calls.isEmpty()) {
            return CompletableFuture.completedFuture(listGroups());
        }
        return Futures.collectResults(calls)
                .thenCompose(_ -> askNodes(listGroups().stream()
                        .flatMap(group -> Memberships.listAddresses(group.listMembers()).stream())
                        .toList()));
    }

    private CompletableFuture<Boolean> askNode(String address) {
        return lister.listReplicas(address).handle((summaries, failure) -> {
            if (failure == null) {
                summariesByAddress.put(address, summaries);
            } else if (RpcException.fromFailure(failure).getStatus() == RpcStatus.UNAVAILABLE) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "node " + address + " is starting or stopping");
            }
            return failure == null;
        });
    }

    private List<GroupSummary> listGroups() {
        Map<Long, List<ReplicaSummary>> replicasByGroupId = new TreeMap<>();
        recordedMemberships.keySet().forEach(groupId -> replicasByGroupId.put(groupId, new ArrayList<>()));
        for (ReplicaSummaries summaries : summariesByAddress.values()) {
            for (ReplicaSummary replica : summaries.getReplicasList()) {
                replicasByGroupId
                        .computeIfAbsent(replica.getGroupId(), _ -> new ArrayList<>())
                        .add(replica);
            }
        }
        return replicasByGroupId.entrySet().stream()
                .map(entry -> new GroupSummary(
                        entry.getKey(),
                        entry.getValue(),
                        summariesByAddress.keySet(),
                        getRecordedMembership(entry.getKey())))
                .toList();
    }

    private MembershipRecord getRecordedMembership(long groupId) {
        return groupId == ReplicaContext.CONTROLLER_GROUP_ID
                ? summariesByAddress.values().stream()
                        .map(ReplicaSummaries::getRecordedControllerMembership)
                        .reduce(MembershipRecord.getDefaultInstance(), Memberships::selectNewer)
                : recordedMemberships.getOrDefault(groupId, MembershipRecord.getDefaultInstance());
    }
}
