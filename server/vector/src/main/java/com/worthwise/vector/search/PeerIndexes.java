package com.worthwise.vector.search;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.rpc.RpcMethod;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.GetAssignmentsRequest;
import com.worthwise.vector.message.GetAssignmentsResponse;
import com.worthwise.vector.message.GetCodebookRequest;
import com.worthwise.vector.message.GetCodebookResponse;
import com.worthwise.vector.message.GetIndexStateResponse;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Asks the source of a split or move, or another replica, about its index of one workspace. */
public record PeerIndexes(ReplicaHandle replica, SearchContext context, ByteString workspaceKey) {
    public static final RpcMethod<GetCodebookRequest, GetCodebookResponse> GET_CODEBOOK =
            new RpcMethod<>(520, "get_codebook", GetCodebookRequest.parser(), GetCodebookResponse.parser());
    public static final RpcMethod<GetAssignmentsRequest, GetAssignmentsResponse> GET_ASSIGNMENTS =
            new RpcMethod<>(521, "get_assignments", GetAssignmentsRequest.parser(), GetAssignmentsResponse.parser());

    public static final RpcMethod<GetCodebookRequest, GetIndexStateResponse> GET_INDEX_STATE =
            new RpcMethod<>(522, "get_index_state", GetCodebookRequest.parser(), GetIndexStateResponse.parser());

    static final long NO_PEER = 0;

    private static final int INDEX_STATE_CLUSTER_VERSION = 5;
    private static final Duration STATE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

    /** After this many consecutive failures, a load assigns its remaining vectors itself. */
    private static final int MAX_FAILURE_COUNT = 3;

    /** Call it on the replica's loop, where {@code onResult} gets the first codebook that a peer has, or an empty one. */
    void fetchCodebook(BiConsumer<GetCodebookResponse, AssignmentSource> onResult) {
        List<Replica> peers = new ArrayList<>();
        Stream.of(replica.getSourceShard(), replica.getShard())
                .filter(Objects::nonNull)
                .forEach(shard -> peers.addAll(shard.getReplicasList()));
        peers.removeIf(peer -> peer.getReplicaId() == replica.getReplicaId());
        askPeers(peers, onResult);
    }

    private void askPeers(List<Replica> peers, BiConsumer<GetCodebookResponse, AssignmentSource> onResult) {
        if (peers.isEmpty()) {
            onResult.accept(GetCodebookResponse.getDefaultInstance(), AssignmentSource.NONE);
            return;
        }
        Replica peer = peers.removeFirst();
        GetCodebookRequest request = createRequest(peer);
        Futures.handleOnLoop(
                context.transport().call(peer.getAddress(), GET_CODEBOOK, request, FETCH_TIMEOUT),
                replica.getLoop(),
                response -> {
                    if (response.getCodebook().isEmpty()) {
                        askPeers(peers, onResult);
                    } else {
                        onResult.accept(response, createSource(peer, response.getFingerprint()));
                    }
                },
                _ -> askPeers(peers, onResult));
    }

    /**
     * What the other replicas of the shard have.
     *
     * @param searchableId the lowest ID of one that can search its index, or {@link #NO_PEER}
     * @param loading true if one with a lower ID than that will be able to
     */
    record PeerState(long searchableId, boolean loading) {}

    /** Call it on the replica's loop, where {@code onResult} runs too. */
    void readPeerState(Consumer<PeerState> onResult) {
        List<Replica> peers = new ArrayList<>(replica.getShard().getReplicasList());
        peers.removeIf(peer -> peer.getReplicaId() == replica.getReplicaId()
                || !context.disk().getClusterVersion().isActive(INDEX_STATE_CLUSTER_VERSION));
        peers.sort(Comparator.comparing(Replica::getReplicaId, Long::compareUnsigned));
        askIndexStates(peers, false, onResult);
    }

    private void askIndexStates(List<Replica> peers, boolean loading, Consumer<PeerState> onResult) {
        if (peers.isEmpty()) {
            onResult.accept(new PeerState(NO_PEER, loading));
            return;
        }
        Replica peer = peers.removeFirst();
        Futures.handleOnLoop(
                context.transport().call(peer.getAddress(), GET_INDEX_STATE, createRequest(peer), STATE_TIMEOUT),
                replica.getLoop(),
                response -> {
                    if (response.getSearchable()) {
                        onResult.accept(new PeerState(peer.getReplicaId(), loading));
                    } else {
                        askIndexStates(peers, loading || response.getResident(), onResult);
                    }
                },
                _ -> askIndexStates(peers, loading, onResult));
    }

    private GetCodebookRequest createRequest(Replica peer) {
        return GetCodebookRequest.newBuilder()
                .setReplicaId(peer.getReplicaId())
                .setWorkspaceKey(workspaceKey)
                .build();
    }

    private AssignmentSource createSource(Replica peer, long fingerprint) {
        AtomicInteger failureCount = new AtomicInteger();
        return handles -> {
            if (failureCount.get() >= MAX_FAILURE_COUNT) {
                return AssignmentSource.NONE.findAssignments(handles);
            }
            GetAssignmentsRequest request = GetAssignmentsRequest.newBuilder()
                    .setReplicaId(peer.getReplicaId())
                    .setWorkspaceKey(workspaceKey)
                    .setFingerprint(fingerprint)
                    .addAllDocumentHashes(handles.documentHashes())
                    .addAllChunkTags(handles.chunkTags())
                    .build();
            return context.transport()
                    .call(peer.getAddress(), GET_ASSIGNMENTS, request, FETCH_TIMEOUT)
                    .handle((response, failure) -> {
                        if (failure != null) {
                            failureCount.incrementAndGet();
                            return new int[0];
                        }
                        failureCount.set(0);
                        return new IntArrayList(response.getAssignmentsList()).toIntArray();
                    });
        };
    }
}
