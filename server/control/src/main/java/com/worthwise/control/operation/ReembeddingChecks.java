package com.worthwise.control.operation;

import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StartOperationRequest;
import com.worthwise.protocol.message.StoreReplicaStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongBiFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether the nodes have the settings and the disk space for the reembedding {@code request}. */
record ReembeddingChecks(ClusterObserver cluster, StartOperationRequest.Reembedding request) {
    /** Returns the partitions that the request covers. Throws UNAVAILABLE if one has not reported its shards. */
    List<PartitionDescriptor> listPartitions() {
        return cluster.partitions().getPartitions().stream()
                .map(TrackedPartition::getDescriptor)
                .filter(partition -> request.getRangesCount() == 0
                        || request.getRangesList().stream()
                                .anyMatch(range -> KeyRanges.isOverlapping(range, partition.getRange())))
                .toList();
    }

    List<PartitionDescriptor> listUnswitchedPartitions() {
        return listPartitions().stream()
                .filter(partition -> !ShardTables.getEmbedder(partition).equals(request.getEmbedder()))
                .toList();
    }

    /** Returns null if every running vector and gateway node has the embedder, as the model to which its name is bound. */
    @Nullable
    String findSettingProblem() {
        String embedder = request.getEmbedder();
        List<String> expected = cluster.context().state.listModels(embedder).stream()
                .map(ReembeddingChecks::describeModel)
                .toList();
        String source = "the embedder " + EmbedderNames.formatName(embedder) + " is bound to ";
        for (TrackedNode node : cluster.registry().getNodes()) {
            if (node.models.isEmpty()
                    || !cluster.registry()
                            .getHealth(node.descriptor.getAddress())
                            .isUp()) {
                continue;
            }
            String nodeLabel = "node " + node.descriptor.getName();
            Optional<String> configured = node.models.stream()
                    .filter(model -> model.getEmbedder().equals(embedder))
                    .map(ReembeddingChecks::describeModel)
                    .findFirst();
            if (configured.isEmpty()) {
                return nodeLabel + " has no embedder " + EmbedderNames.formatName(embedder) + ": set "
                        + EmbedderNames.formatKey(embedder, "document_url")
                        + " on every node, and restart them one at a time";
            }
            if (expected.isEmpty()) {
                expected = List.of(configured.get());
                source = nodeLabel + " has ";
            } else if (!expected.contains(configured.get())) {
                return nodeLabel + " has " + configured.get() + ", but " + source + expected.getFirst();
            }
        }
        return null;
    }

    /** Returns null if each node can hold the growth of all its shards, and both sets of vectors of any one partition. */
    @Nullable
    String findDiskProblem() {
        Map<String, Long> growthBytes = new TreeMap<>();
        Map<String, Long> overlapBytes = new TreeMap<>();
        for (PartitionDescriptor partition : listUnswitchedPartitions()) {
            Map<String, Long> oldBytes =
                    sumBytesByAddress(partition, (_, shard) -> measureShard(shard, StoreReplicaStatus::getSizeBytes));
            estimateNewBytes(partition).forEach((address, newBytes) -> {
                long releasedBytes = Math.min(newBytes, oldBytes.getOrDefault(address, 0L));
                growthBytes.merge(address, newBytes - releasedBytes, Long::sum);
                overlapBytes.merge(address, releasedBytes, Math::max);
            });
        }
        overlapBytes.forEach((address, byteCount) -> growthBytes.merge(address, byteCount, Long::sum));
        return findDiskProblem(growthBytes);
    }

    /** Returns null if each running node keeps {@code placement.min_free_disk} after it has written its {@code bytesByAddress}. */
    @Nullable
    String findDiskProblem(Map<String, Long> bytesByAddress) {
        for (Map.Entry<String, Long> entry : bytesByAddress.entrySet()) {
            TrackedNode node = cluster.registry().findNode(entry.getKey());
            if (node == null
                    || entry.getValue() == 0
                    || !cluster.registry().getHealth(entry.getKey()).isUp()) {
                continue;
            }
            long reservedBytes = cluster.context().limits.getReservedDiskBytes(node.totalDiskBytes);
            if (node.freeDiskBytes - entry.getValue() < reservedBytes) {
                return "node " + node.descriptor.getName()
                        + " lacks the disk space for the new vectors: required_bytes=" + entry.getValue()
                        + " free_bytes=" + node.freeDiskBytes + ", of which placement.min_free_disk reserves "
                        + reservedBytes;
            }
        }
        return null;
    }

    /**
     * Returns the size of the new replicas of {@code partition} on each node that has one of its vector shards. What a current replica
     * stores beside its vectors, such as attributes and readers, is stored again.
     */
    Map<String, Long> estimateNewBytes(PartitionDescriptor partition) {
        return sumBytesByAddress(partition, (address, shard) -> {
            TrackedNode node = cluster.registry().findNode(address);
            long chunkCount = measureShard(shard, StoreReplicaStatus::getChunkCount);
            if (node == null || chunkCount == 0) {
                return 0;
            }
            long oldVectorBytes =
                    chunkCount * node.vectorCapacity.getChunkBytesByEmbedderOrDefault(shard.getEmbedder(), 0);
            return Math.max(0, measureShard(shard, StoreReplicaStatus::getSizeBytes) - oldVectorBytes)
                    + chunkCount * node.vectorCapacity.getChunkBytesByEmbedderOrDefault(request.getEmbedder(), 0);
        });
    }

    /** Returns the highest value of {@code measure} among the reported replicas of {@code shard}, or 0. */
    long measureShard(ShardDescriptor shard, ToLongFunction<StoreReplicaStatus> measure) {
        return shard.getReplicasList().stream()
                .flatMap(replica -> Stream.ofNullable(cluster.registry().findStoreReplica(replica)))
                .mapToLong(report -> measure.applyAsLong(report.status()))
                .max()
                .orElse(0);
    }

    private static Map<String, Long> sumBytesByAddress(
            PartitionDescriptor partition, ToLongBiFunction<String, ShardDescriptor> measure) {
        Map<String, Long> bytesByAddress = new TreeMap<>();
        for (ShardDescriptor shard : ShardTables.findShards(partition, Role.VECTOR, partition.getRange())) {
            shard.getReplicasList()
                    .forEach(replica -> bytesByAddress.merge(
                            replica.getAddress(), measure.applyAsLong(replica.getAddress(), shard), Long::sum));
        }
        return bytesByAddress;
    }

    private static String describeModel(ModelRecord model) {
        return EmbedderNames.describeIdentity(model) + " "
                + EmbedderNames.formatKey(model.getEmbedder(), "query_prefix") + "=\"" + model.getQueryPrefix() + "\"";
    }
}
