package com.worthwise.vector;

import com.worthwise.embedder.check.StoredSample;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.GetClusterStatusRequest;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ReadAdmission;
import com.worthwise.vector.embedding.EmbeddingContext;
import com.worthwise.vector.message.ReadSamplesRequest;
import com.worthwise.vector.message.ReadSamplesResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds stored chunks for a check of the embedder's model, on this node or on the other vector nodes. Thread-safe. */
final class ModelSamples implements StoredSample.Source {
    static final RpcMethod<ReadSamplesRequest, ReadSamplesResponse> READ_SAMPLES =
            new RpcMethod<>(505, "read_samples", ReadSamplesRequest.parser(), ReadSamplesResponse.parser());

    private static final Duration CONTROLLER_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(4);

    private final EmbeddingContext context;
    private final NodeEnvironment environment;
    private final OpenStores openStores;
    private volatile @Nullable ReadAdmission admission;

    ModelSamples(EmbeddingContext context, OpenStores openStores) {
        this.context = context;
        this.openStores = openStores;
        environment = context.node().environment();
    }

    void setAdmission(ReadAdmission admission) {
        this.admission = admission;
    }

    @Override
    public CompletableFuture<List<StoredSample>> readSamples() {
        return sampleReplicas().thenApply(this::decodeSamples);
    }

    @Override
    public CompletableFuture<List<StoredSample>> readClusterSamples() {
        return readSamples()
                .thenCompose(samples -> samples.isEmpty()
                        ? context.node()
                                .controllerLink()
                                .getController()
                                .callLeader(
                                        ControlMethods.GET_CLUSTER_STATUS,
                                        GetClusterStatusRequest.getDefaultInstance(),
                                        CONTROLLER_TIMEOUT,
                                        CONTROLLER_TIMEOUT)
                                .thenCompose(this::sampleNodes)
                        : CompletableFuture.completedFuture(samples));
    }

    /** Reads the open replicas of the model in random order, until one has vectors. */
    CompletableFuture<ReadSamplesResponse> sampleReplicas() {
        long seed = environment.getClock().getMonotonicNanos();
        List<Long> replicaIds = openStores.listReplicaIds(context.model());
        Collections.shuffle(replicaIds, new SplittableRandom(seed));
        CompletableFuture<ReadSamplesResponse> result =
                CompletableFuture.completedFuture(ReadSamplesResponse.getDefaultInstance());
        for (long replicaId : replicaIds) {
            result = result.thenCompose(response -> response.getChunksCount() == 0
                    ? new ChunkSampler(Objects.requireNonNull(admission), replicaId, seed)
                            .readSamples()
                            .thenApply(
                                    next -> response.toBuilder().mergeFrom(next).build())
                    : CompletableFuture.completedFuture(response));
        }
        return result;
    }

    private CompletableFuture<List<StoredSample>> sampleNodes(ClusterStatus status) {
        ReadSamplesRequest request = ReadSamplesRequest.newBuilder()
                .setModelIdentity(context.model().description())
                .build();
        return Futures.collectResults(status.getNodesList().stream()
                        .filter(node -> node.getNode().getRolesList().contains(Role.VECTOR)
                                && !node.getState().equals("down"))
                        .map(node -> environment
                                .getTransport()
                                .call(node.getNode().getAddress(), READ_SAMPLES, request, PEER_TIMEOUT)
                                .exceptionally(_ -> ReadSamplesResponse.getDefaultInstance()))
                        .toList())
                .thenApply(responses -> selectSamples(status, responses));
    }

    /** Returns no sample only if a replica of each of the model's shards in {@code status} has answered that it has none. */
    private List<StoredSample> selectSamples(ClusterStatus status, List<ReadSamplesResponse> responses) {
        Set<Long> emptyShardIds = new HashSet<>();
        for (ReadSamplesResponse response : responses) {
            if (response.getChunksCount() > 0) {
                return decodeSamples(response);
            }
            emptyShardIds.addAll(response.getEmptyShardIdsList());
        }
        for (ClusterStatus.Shard shard : status.getShardsList()) {
            if (shard.getStore() == Role.VECTOR
                    && shard.getEmbedder().equals(context.model().embedder())
                    && !emptyShardIds.contains(shard.getShardId())) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "no model is recorded yet, and no replica of vector shardId=" + shard.getShardId()
                                + " has answered whether it holds vectors");
            }
        }
        return List.of();
    }

    private List<StoredSample> decodeSamples(ReadSamplesResponse response) {
        return response.getChunksList().stream()
                .map(chunk -> new StoredSample(
                        chunk.getText(),
                        vector -> context.codec()
                                .prepareQuery(vector)
                                .scoreCode(
                                        chunk.getCode().toByteArray(),
                                        0,
                                        chunk.getCode().size())))
                .toList();
    }
}
