package com.worthwise.control.operation;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.SweepProgress;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.control.state.VerificationRecords;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.StoreMethods;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.VerificationCounts;
import com.worthwise.protocol.message.VerifyPartitionRequest;
import com.worthwise.protocol.message.VerifyReplicaRequest;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has every store replica compare its rows with the log. A replica that cannot be reached is never skipped: the cursor
 * waits until it is back or replaced, and the operation fails after the stall timeout.
 *
 * <p>The cursors of the metadata store also compare the log's replicas with each other. Three log nodes cannot replace a member
 * that is down, so the result only names it. It also only names a store replica of a removed node if no node can replace it.
 */
final class VerificationOperation extends SweepOperation {
    private static final Duration COMPARISON_TIMEOUT = Duration.ofMinutes(1);
    private static final int LOG_COMPARISON_CLUSTER_VERSION = 5;

    private final Set<String> skippedNodeNames = new TreeSet<>();
    private final Set<String> removedAddresses = new TreeSet<>();

    /** For each partition, a version that it had after the operation began. */
    private final Map<Long, Long> minVersions = new HashMap<>();

    /** By the start key of a visit, so that a repeated visit counts once. */
    private final Map<ByteString, Integer> lostDocumentCounts = new HashMap<>();

    VerificationOperation(ClusterObserver cluster, OperationRecord record) {
        super(cluster, record);
    }

    @Override
    SweepProgress.Builder getProgress() {
        return record.getVerificationBuilder();
    }

    @Override
    CompletableFuture<Visit> visitRange(ShardDescriptor shard, KeyRange range) {
        List<Replica> replicas = listComparedReplicas(shard);
        // The first replica decides how far this visit goes, and the others compare the same keys.
        return getMinVersion(range.getStartKey())
                .thenCompose(minVersion -> compareRows(shard, replicas.getFirst(), true, range, minVersion)
                        .thenCompose(first -> {
                            KeyRange compared = KeyRanges.createRange(range.getStartKey(), first.endKey());
                            List<CompletableFuture<Visit>> visits = new ArrayList<>();
                            replicas.stream()
                                    .skip(1)
                                    .forEach(replica -> visits.add(compareAllRows(
                                            compared, rest -> compareRows(shard, replica, false, rest, minVersion))));
                            if (shard.getStore() == Role.METADATA
                                    && context.isClusterVersionActive(LOG_COMPARISON_CLUSTER_VERSION)) {
                                visits.add(compareLogReplicas(compared, minVersion));
                            }
                            return Futures.collectResults(visits)
                                    .thenApply(others ->
                                            others.stream().reduce(first, VerificationOperation::mergeVisits));
                        }));
    }

    @Override
    void recordCounts(VerificationCounts counts) {
        record.getStatusBuilder().setVerification(addCounts(record.getStatus().getVerification(), counts));
    }

    /** The stored format has no count of lost documents, so a leader that continues the operation reports them as missing. */
    @Override
    OperationRecord createDurableRecord() {
        OperationRecord.Builder durable = record.clone();
        if (isRunning() && !lostDocumentCounts.isEmpty()) {
            VerificationCounts.Builder counts = durable.getStatusBuilder().getVerificationBuilder();
            counts.setMissingCount(counts.getMissingCount() + countLostDocuments());
        }
        return VerificationRecords.removeDocumentIds(durable.build());
    }

    @Override
    void finishSweep() {
        for (TrackedNode node : cluster.registry().getNodes()) {
            String cause = node.traffic.getModelMismatch();
            if (!cause.isEmpty()
                    && cluster.registry()
                            .getHealth(node.descriptor.getAddress())
                            .isUp()) {
                finishOperation(OperationStatus.State.FAILED, node.descriptor.getName() + " reports a " + cause);
                return;
            }
        }
        VerificationCounts counts = record.getStatus().getVerification();
        long differenceCount = counts.getMissingCount() + counts.getOrphanedCount() + counts.getMismatchedCount();
        String differences = differenceCount + " differences" + VerificationRecords.EXAMPLES_PREFIX
                + String.join("; ", getProgress().getFindingsList());
        if (!lostDocumentCounts.isEmpty()) {
            finishOperation(
                    OperationStatus.State.FAILED,
                    countLostDocuments() + " documents have no intact copy and get 500 document_damaged."
                            + " `worthwise export` names them. Put or delete each"
                            + (differenceCount == 0 ? "" : ". There are also " + differences));
            return;
        }
        finishOperation(
                OperationStatus.State.SUCCEEDED,
                differenceCount == 0
                        ? "every store replica agrees with the log"
                                + (skippedNodeNames.isEmpty()
                                        ? ""
                                        : ". The log replicas of nodes that were down were not compared: "
                                                + String.join(", ", skippedNodeNames))
                                + (removedAddresses.isEmpty()
                                        ? ""
                                        : ". The replicas of removed nodes were not compared, and need new nodes: "
                                                + String.join(", ", removedAddresses))
                        : differences);
    }

    private long countLostDocuments() {
        return lostDocumentCounts.values().stream()
                .mapToLong(Integer::longValue)
                .sum();
    }

    /** Omits the replicas of removed nodes if every node with the shard's role already has one, because no repair can then start. */
    private List<Replica> listComparedReplicas(ShardDescriptor shard) {
        Map<Boolean, List<Replica>> replicasByRegistration = shard.getReplicasList().stream()
                .collect(Collectors.partitioningBy(
                        replica -> cluster.registry().findNode(replica.getAddress()) != null));
        List<Replica> registered = replicasByRegistration.getOrDefault(true, List.of());
        if (registered.isEmpty() || registered.size() < countNodes(cluster, shard.getStore())) {
            return shard.getReplicasList();
        }
        replicasByRegistration
                .getOrDefault(false, List.of())
                .forEach(replica -> removedAddresses.add(replica.getAddress()));
        return registered;
    }

    private CompletableFuture<Long> getMinVersion(ByteString key) {
        TrackedPartition partition = cluster.partitions().getPartition(key);
        Long known = minVersions.get(partition.partitionId);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return cluster.partitions().readPartition(partition).thenApply(response -> {
            if (!KeyRanges.containsKey(response.getPartition().getRange(), key)) {
                throw new RpcException(RpcStatus.UNAVAILABLE, "partition " + partition.partitionId + " was split");
            }
            minVersions.put(partition.partitionId, response.getAppliedVersion());
            return response.getAppliedVersion();
        });
    }

    /** {@code comparison} visits a part of its range, from the start. */
    private static CompletableFuture<Visit> compareAllRows(
            KeyRange range, Function<KeyRange, CompletableFuture<Visit>> comparison) {
        return comparison
                .apply(range)
                .thenCompose(visit -> visit.endKey().equals(range.getEndKey())
                        ? CompletableFuture.completedFuture(visit)
                        : compareAllRows(
                                        range.toBuilder()
                                                .setStartKey(visit.endKey())
                                                .build(),
                                        comparison)
                                .thenApply(rest -> mergeVisits(visit, rest)));
    }

    private CompletableFuture<Visit> compareLogReplicas(KeyRange range, long minVersion) {
        TrackedPartition partition = cluster.partitions().getPartition(range.getStartKey());
        String leaderAddress = partition.getLeaderAddress();
        VerifyPartitionRequest.Builder request = VerifyPartitionRequest.newBuilder()
                .setPartitionId(partition.partitionId)
                .setMinVersion(minVersion);
        for (PartitionReplicaStatus.Member member : partition.group.getStatus().getMembersList()) {
            String address = member.getReplica().getAddress();
            if (!cluster.registry().getHealth(address).isUp()) {
                skippedNodeNames.add(cluster.registry().getName(address));
            } else if (!member.getLearner()) {
                request.addMemberAddresses(address);
            }
        }
        return compareAllRows(
                range,
                rest -> cluster.callWhileUp(
                                leaderAddress,
                                LogMethods.VERIFY_PARTITION,
                                request.setRange(rest).build(),
                                COMPARISON_TIMEOUT)
                        .thenApply(response -> new Visit(
                                response.hasNextKey()
                                        ? ByteString.copyFrom(
                                                response.getNextKey().toByteArray())
                                        : rest.getEndKey(),
                                response.getCounts(),
                                response.getExamplesList())));
    }

    private CompletableFuture<Visit> compareRows(
            ShardDescriptor shard, Replica replica, boolean first, KeyRange range, long minVersion) {
        VerifyReplicaRequest request = VerifyReplicaRequest.newBuilder()
                .setReplicaId(replica.getReplicaId())
                .setRange(range)
                .setMinVersion(minVersion)
                .build();
        String replicaName = describeReplica(shard, replica);
        return cluster.callWhileUp(replica.getAddress(), StoreMethods.VERIFY_REPLICA, request, COMPARISON_TIMEOUT)
                .exceptionally(failure -> {
                    RpcException exception = RpcException.fromFailure(failure);
                    throw new RpcException(
                            exception.getStatus(), "cannot verify " + replicaName + ": " + exception.getMessage());
                })
                .thenApply(response -> {
                    // Only the scans of the text store read the texts.
                    if (first && shard.getStore() == Role.TEXT && response.getLostDocumentCount() > 0) {
                        lostDocumentCounts.put(range.getStartKey(), response.getLostDocumentCount());
                    }
                    // Documents and chunks are counted once, and differences once for each replica.
                    VerificationCounts.Builder counts = response.getCounts().toBuilder();
                    if (!first || shard.getStore() != Role.METADATA) {
                        counts.clearCheckedDocumentCount();
                    }
                    if (!first) {
                        counts.clearPendingChunkCount()
                                .clearRejectedChunkCount()
                                .clearRejectedDocuments();
                    }
                    return new Visit(
                            response.hasNextKey()
                                    ? ByteString.copyFrom(response.getNextKey().toByteArray())
                                    : range.getEndKey(),
                            counts.build(),
                            response.getExamplesList().stream()
                                    .map(example -> replicaName + ": " + example)
                                    .toList());
                });
    }

    private static Visit mergeVisits(Visit earlier, Visit later) {
        return new Visit(
                later.endKey(),
                addCounts(earlier.counts(), later.counts()),
                Stream.concat(earlier.findings().stream(), later.findings().stream())
                        .toList());
    }

    private static VerificationCounts addCounts(VerificationCounts left, VerificationCounts right) {
        return VerificationCounts.newBuilder()
                .setCheckedDocumentCount(left.getCheckedDocumentCount() + right.getCheckedDocumentCount())
                .setMissingCount(left.getMissingCount() + right.getMissingCount())
                .setOrphanedCount(left.getOrphanedCount() + right.getOrphanedCount())
                .setMismatchedCount(left.getMismatchedCount() + right.getMismatchedCount())
                .setPendingChunkCount(left.getPendingChunkCount() + right.getPendingChunkCount())
                .setRejectedChunkCount(left.getRejectedChunkCount() + right.getRejectedChunkCount())
                .addAllRejectedDocuments(Stream.concat(
                                left.getRejectedDocumentsList().stream(), right.getRejectedDocumentsList().stream())
                        .limit(StoreMethods.MAX_REJECTED_DOCUMENT_COUNT)
                        .toList())
                .build();
    }
}
