package com.worthwise.consensus.host;

import com.google.protobuf.Empty;
import com.worthwise.consensus.message.TrustDisksResponse;
import com.worthwise.consensus.message.WaitingReplica;
import com.worthwise.consensus.recovery.QuorumQuery;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.RecoveryDirectory;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;

/**
 * Serves {@code recover --trust-disks}. The node that receives it renews the trust of every log node in rounds, because partitions can
 * continue only after the controller. Each replica decides from its own reports whether a majority is intact.
 */
final class TrustDisksHandler {
    private static final Duration ROUND_INTERVAL = Duration.ofMillis(250);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    /** The request ends when the same groups have waited for this long. */
    private static final long PROGRESS_TIMEOUT_MILLIS = 20_000;

    private static final long TIMEOUT_MILLIS = 150_000;
    /** A parent that has just continued can replay a split, whose child then waits. */
    private static final long SETTLING_MILLIS = 3000;

    private final HostContext host;
    private final Map<Long, LocalReplica<?>> replicasByGroupId;

    TrustDisksHandler(HostContext host, Map<Long, LocalReplica<?>> replicasByGroupId) {
        this.host = host;
        this.replicasByGroupId = replicasByGroupId;
    }

    void registerHandlers(Transport transport) {
        transport.registerHandler(ConsensusMethods.TRUST_DISKS, _ -> new Request().runRound());
        transport.registerHandler(ConsensusMethods.TRUST_LOCAL_DISK, _ -> trustLocalDisk());
    }

    private CompletableFuture<TrustDisksResponse> trustLocalDisk() {
        host.diskTrust.grantTrust();
        Set<String> memberAddresses = new TreeSet<>();
        replicasByGroupId
                .values()
                .forEach(replica ->
                        memberAddresses.addAll(replica.getMembership().listAddresses()));
        return Futures.collectResults(replicasByGroupId.values().stream()
                        .map(LocalReplica::describeRestartWait)
                        .toList())
                .thenApply(replicas -> TrustDisksResponse.newBuilder()
                        .addAllMemberAddresses(memberAddresses)
                        .addAllWaitingReplicas(replicas.stream()
                                .filter(replica -> !replica.getReason().isEmpty())
                                .toList())
                        .build());
    }

    /** One round runs at a time. */
    private final class Request {
        private final Set<String> addresses = new ConcurrentSkipListSet<>(List.of(host.environment.getAddress()));
        /** The last response of each node, so that one which stops answering does not count as continued. */
        private final Map<String, TrustDisksResponse> responsesByAddress = new ConcurrentSkipListMap<>();

        private final Set<Long> continuedGroupIds = new TreeSet<>();
        private final long startMillis = host.getNowMillis();
        private Set<Long> waitingGroupIds = Set.of();
        private long changeMillis = startMillis;
        private volatile RecoveryDirectory directory = new RecoveryDirectory(Set.of(), List.of(), List.of(), Set.of());
        private final QuorumQuery quorumQuery = new QuorumQuery(host);

        CompletableFuture<TrustDisksResponse> runRound() {
            host.epochs.recordedMemberships.fetchDirectory().thenAccept(fetched -> {
                addresses.addAll(fetched.logAddresses());
                directory = fetched;
            });
            return Futures.collectResults(
                            List.copyOf(addresses).stream().map(this::callNode).toList())
                    .thenCompose(_ -> finishRound());
        }

        private CompletableFuture<Boolean> callNode(String address) {
            return host.environment
                    .getTransport()
                    .call(address, ConsensusMethods.TRUST_LOCAL_DISK, Empty.getDefaultInstance(), CALL_TIMEOUT)
                    .handle((response, failure) -> {
                        if (failure == null) {
                            responsesByAddress.put(address, response);
                            addresses.addAll(response.getMemberAddressesList());
                        }
                        return true;
                    });
        }

        private CompletableFuture<TrustDisksResponse> finishRound() {
            List<WaitingReplica> waitingReplicas = responsesByAddress.values().stream()
                    .flatMap(response -> response.getWaitingReplicasList().stream())
                    .toList();
            Set<Long> groupIds =
                    waitingReplicas.stream().map(WaitingReplica::getGroupId).collect(Collectors.toSet());
            long nowMillis = host.getNowMillis();
            if (!groupIds.equals(waitingGroupIds)) {
                continuedGroupIds.addAll(waitingGroupIds);
                continuedGroupIds.removeAll(groupIds);
                waitingGroupIds = groupIds;
                changeMillis = nowMillis;
            }
            if (nowMillis - changeMillis < (groupIds.isEmpty() ? SETTLING_MILLIS : PROGRESS_TIMEOUT_MILLIS)
                    && nowMillis - startMillis < TIMEOUT_MILLIS) {
                return scheduleRound();
            }
            return waitingReplicas.isEmpty()
                    ? confirmQuorums()
                    : CompletableFuture.completedFuture(createResponse(waitingReplicas));
        }

        /** Only a starting replica waits under the restart rule, so a group without one can lack its majority all the same. */
        private CompletableFuture<TrustDisksResponse> confirmQuorums() {
            return quorumQuery
                    .listGroupsWithoutQuorum(List.copyOf(addresses), directory)
                    .thenCompose(
                            groups -> groups.isEmpty() || host.getNowMillis() - changeMillis >= PROGRESS_TIMEOUT_MILLIS
                                    ? CompletableFuture.completedFuture(createResponse(groups))
                                    : scheduleRound());
        }

        private CompletableFuture<TrustDisksResponse> scheduleRound() {
            return Futures.createDelay(host.environment.getTimer(), ROUND_INTERVAL)
                    .thenCompose(_ -> runRound());
        }

        private TrustDisksResponse createResponse(List<WaitingReplica> waitingReplicas) {
            waitingReplicas.forEach(replica -> continuedGroupIds.remove(replica.getGroupId()));
            return TrustDisksResponse.newBuilder()
                    .addAllWaitingReplicas(waitingReplicas)
                    .addAllContinuedGroupIds(continuedGroupIds)
                    .build();
        }
    }
}
