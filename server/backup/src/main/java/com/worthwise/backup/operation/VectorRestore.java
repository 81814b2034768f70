package com.worthwise.backup.operation;

import com.google.protobuf.ByteString;
import com.worthwise.backup.bucket.Bucket;
import com.worthwise.backup.bucket.Chains;
import com.worthwise.backup.task.Tasks;
import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.BackupManifest;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;

/**
 * Loads the vectors of a restore point into every vector replica of a range, before the documents arrive. A replica then takes
 * each new chunk's vector from those instead of embedding it.
 */
final class VectorRestore {
    private static final Set<RpcStatus> NODE_FAILURES = EnumSet.of(RpcStatus.UNREACHABLE, RpcStatus.TIMEOUT);

    private VectorRestore() {}

    /**
     * @param chains the vectors of {@code point} to load. A shard that is not known to have their model embeds its chunks again
     * @param targetRange the keys that get them
     * @param targetWorkspaceKey the workspace of {@code targetRange}, or empty if the keys stay the same
     */
    static CompletableFuture<?> loadVectors(
            RestoreCluster cluster,
            Bucket bucket,
            BackupManifest point,
            List<ObjectChain> chains,
            KeyRange targetRange,
            ByteString targetWorkspaceKey,
            Phase phase) {
        List<ObjectChain> usableChains = new ArrayList<>();
        return cluster.listShards(targetRange)
                .thenCompose(shards -> cluster.tasks()
                        .runForEach(
                                shards.stream()
                                        .filter(shard -> shard.getStore() == Role.VECTOR)
                                        .map(ShardDescriptor::getEmbedder)
                                        .distinct()
                                        .toList(),
                                1,
                                embedder -> cluster.context()
                                        .getModels()
                                        .selectUsableChains(cluster.tasks(), point, chains, embedder)
                                        .thenAccept(usableChains::addAll)))
                .thenCompose(_ -> loadChains(cluster, bucket, usableChains, targetRange, targetWorkspaceKey, phase));
    }

    private static CompletableFuture<?> loadChains(
            RestoreCluster cluster,
            Bucket bucket,
            List<ObjectChain> chains,
            KeyRange targetRange,
            ByteString targetWorkspaceKey,
            Phase phase) {
        return runOnReplicas(
                cluster,
                targetRange,
                (shard, replica) -> cluster.tasks()
                        .runForEach(
                                Chains.selectEmbedder(
                                        targetWorkspaceKey.isEmpty()
                                                ? Chains.selectRange(chains, shard.getRange())
                                                : chains,
                                        shard.getEmbedder()),
                                RestoreCluster.CONCURRENCY,
                                chain -> {
                                    BackupJob.Builder job = createJob(replica)
                                            .setLoad(BackupJob.Load.newBuilder()
                                                    .setChain(chain)
                                                    .setTargetWorkspaceKey(targetWorkspaceKey));
                                    LongConsumer progress = phase.addPart(chain.getTotalBytes());
                                    return cluster.retryStep(() ->
                                            cluster.context().runJob(bucket, replica.getAddress(), job, progress));
                                })
                        .exceptionally(failure -> {
                            // A replica whose node is down gets its vectors from its peer when it returns.
                            if (NODE_FAILURES.contains(
                                    RpcException.fromFailure(failure).getStatus())) {
                                return true;
                            }
                            throw Tasks.createRejection(
                                    "cannot load the vectors, which --skip-vectors would embed again: "
                                            + Tasks.describeFailure(failure));
                        }));
    }

    /** Deletes the loaded vectors of {@code range}. A replica that misses this deletes them at its next erasure. */
    static CompletableFuture<?> unloadVectors(RestoreCluster cluster, Bucket bucket, KeyRange range) {
        return runOnReplicas(
                cluster,
                range,
                (_, replica) -> cluster.context()
                        .runJob(bucket, replica.getAddress(), createJob(replica).setUnload(range), _ -> {})
                        .handle((_, _) -> true));
    }

    private static CompletableFuture<?> runOnReplicas(
            RestoreCluster cluster,
            KeyRange range,
            BiFunction<ShardDescriptor, Replica, CompletableFuture<Boolean>> action) {
        return cluster.listShards(range)
                .thenCompose(shards -> Futures.collectResults(shards.stream()
                        .filter(shard -> shard.getStore() == Role.VECTOR)
                        .flatMap(shard -> shard.getReplicasList().stream().map(replica -> action.apply(shard, replica)))
                        .toList()));
    }

    private static BackupJob.Builder createJob(Replica replica) {
        return BackupJob.newBuilder().setRole(Role.VECTOR).setTargetId(replica.getReplicaId());
    }
}
