package com.worthwise.backup.operation;

import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.job.BackupModels;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.RestoreStepResponse;
import com.worthwise.protocol.message.StartOperationRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Gives the empty partitions of a new cluster the embedders that they have at the restore point {@code point}. */
record ModelRestore(RestoreCluster cluster, BackupManifest point) {
    /** Fails as REJECTED if a model of the restore point differs from the cluster's. */
    CompletableFuture<?> requireSameModels() {
        return cluster.tasks()
                .runForEach(
                        listEmbedders(),
                        1,
                        embedder -> cluster.context().getModels().compareModels(cluster.tasks(), point, embedder));
    }

    /** Returns true if one of {@code partitions} overlaps a partition of the restore point that has another embedder. */
    boolean needsSwitch(List<RestoreStepResponse> partitions) {
        return partitions.stream()
                .map(RestoreStepResponse::getPartition)
                .anyMatch(partition -> Chains.selectRange(point.getPartitionsList(), partition.getRange()).stream()
                        .anyMatch(
                                chain -> !selectEmbedder(chain.getRange()).equals(ShardTables.getEmbedder(partition))));
    }

    /** Reembeds the partitions that have another embedder. They must have the boundaries of the restore point. */
    CompletableFuture<?> switchPartitions() {
        return cluster.listPartitions(KeyRanges.ALL_KEYS).thenCompose(partitions -> {
            Map<String, StartOperationRequest.Reembedding.Builder> requestsByEmbedder = new TreeMap<>();
            for (RestoreStepResponse response : partitions) {
                PartitionDescriptor partition = response.getPartition();
                String embedder = selectEmbedder(partition.getRange());
                if (!embedder.equals(ShardTables.getEmbedder(partition))) {
                    requestsByEmbedder
                            .computeIfAbsent(
                                    embedder,
                                    _ -> StartOperationRequest.Reembedding.newBuilder()
                                            .setEmbedder(embedder))
                            .addRanges(partition.getRange());
                }
            }
            return cluster.tasks()
                    .runForEach(
                            requestsByEmbedder.values(),
                            1,
                            request -> cluster.runOperation(
                                    "give the partitions the backup's embedder",
                                    StartOperationRequest.newBuilder()
                                            .setOperationId("restore-reembedding-"
                                                    + cluster.tasks().generateId())
                                            .setReembedding(request)
                                            .build()));
        });
    }

    /** Binds each embedder to the model that it has at the restore point. */
    CompletableFuture<?> restoreRecords() {
        return cluster.tasks()
                .runForEach(
                        listEmbedders(),
                        1,
                        embedder -> cluster.callController(
                                ControlMethods.RESOLVE_MODEL, BackupModels.getSavedModel(point, embedder)));
    }

    /** Returns a sentence for the result of the restore if its partitions have several embedders, and otherwise an empty string. */
    String describeUnfinishedChange() {
        List<String> names =
                listEmbedders().stream().map(EmbedderNames::formatName).toList();
        return names.size() < 2
                ? ""
                : ". The model was being changed then, so the partitions have the embedders "
                        + String.join(" and ", names) + ": run `worthwise reembed` to continue";
    }

    private List<String> listEmbedders() {
        return point.getPartitionsList().stream()
                .map(chain -> selectEmbedder(chain.getRange()))
                .distinct()
                .sorted()
                .toList();
    }

    /** Just after a switch, a partition has chains of two embedders. The chunks of the older ones are embedded again. */
    private String selectEmbedder(KeyRange range) {
        KeyRange partitionRange = point.getPartitionsList().stream()
                .map(ObjectChain::getRange)
                .filter(candidate -> KeyRanges.containsKey(candidate, range.getStartKey()))
                .findFirst()
                .orElse(range);
        List<ObjectChain> chains = Chains.selectRange(point.getVectorsList(), partitionRange);
        return (chains.isEmpty() ? point.getVectorsList() : chains)
                .stream()
                        .max(Comparator.comparingLong(ObjectChain::getBaseMillis))
                        .map(ObjectChain::getEmbedder)
                        .orElse(
                                point.getNamedModelsCount() == 0
                                        ? EmbedderNames.DEFAULT
                                        : point.getNamedModels(0).getEmbedder());
    }
}
