package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.Assignment;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.FetchChangesRequest;
import com.worthwise.protocol.message.FetchChangesResponse;
import com.worthwise.protocol.message.GetPartitionResponse;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.PartitionLocation;
import com.worthwise.protocol.message.PollChangesRequest;
import com.worthwise.protocol.message.PollChangesResponse;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ReportBacklogsResponse;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.PageText;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.rpc.Transport;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Three log nodes and a controller that answer a store's requests from {@link FakePartition}s, without consensus. */
public final class FakeLog {
    static final List<String> ADDRESSES = List.of("log0:1", "log1:1", "log2:1");
    static final String CONTROLLER_ADDRESS = "controller:1";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    private final Simulation simulation;
    private final List<FakePartition> partitions = new ArrayList<>();
    private final Map<String, Long> frozenVersions = new HashMap<>();
    private final Map<Long, ReportBacklogRequest> backlogReports = new HashMap<>();
    private final List<Long> extraAssignedIds = new ArrayList<>();
    private int fetchCount;
    private boolean scansFailing;

    FakeLog(Simulation simulation, List<ShardDescriptor> shards) {
        this.simulation = simulation;
        partitions.add(new FakePartition(PartitionDescriptor.newBuilder()
                .setPartitionId(1)
                .setEpoch(1)
                .addAllShards(shards)
                .build()));
        simulation
                .startNode(CONTROLLER_ADDRESS, Settings.DEFAULTS)
                .getTransport()
                .registerHandler(ControlMethods.HEARTBEAT, this::assignReplicas);
        ADDRESSES.forEach(this::startLogNode);
    }

    FakePartition getPartition(ByteString key) {
        return partitions.stream()
                .filter(partition ->
                        KeyRanges.containsKey(partition.getDescriptor().getRange(), key))
                .findFirst()
                .orElseThrow();
    }

    List<ShardDescriptor> listShards() {
        return partitions.stream()
                .flatMap(partition -> partition.getDescriptor().getShardsList().stream())
                .toList();
    }

    /** Puts a document with one chunk for each element of {@code chunks}. */
    public long putDocument(ByteString key, String... chunks) {
        byte[] text = String.join("", chunks).getBytes(StandardCharsets.UTF_8);
        ChunkList.Builder chunkList = new ChunkList.Builder(text);
        int startByte = 0;
        for (String chunk : chunks) {
            int lengthBytes = chunk.getBytes(StandardCharsets.UTF_8).length;
            chunkList.addChunk(startByte, lengthBytes);
            startByte += lengthBytes;
        }
        return appendChange(Change.newBuilder()
                .setKey(key)
                .setHeader(DocumentHeader.newBuilder()
                        .setTitle("title")
                        .setChunkList(chunkList.build().toBytes()))
                .addReaders("*")
                .setPageText(PageText.compressText(text))
                .setTextVersion(getPartition(key).getVersion() + 1));
    }

    long patchTitle(ByteString key, String title) {
        Change.Builder document = Objects.requireNonNull(getPartition(key).findDocument(key)).toBuilder();
        return appendChange(document.setHeader(document.getHeader().toBuilder().setTitle(title)));
    }

    long deleteDocument(ByteString key) {
        return appendChange(
                Change.newBuilder().setKind(Change.Kind.DOCUMENT_TOMBSTONE).setKey(key));
    }

    public long deleteWorkspace(ByteString workspaceKey) {
        return appendChange(
                Change.newBuilder().setKind(Change.Kind.WORKSPACE_DELETION).setKey(workspaceKey));
    }

    /** Splits the partition of {@code splitKey}, which is a boundary of all shards. */
    void splitPartition(ByteString splitKey) {
        FakePartition parent = getPartition(splitKey);
        PartitionDescriptor before = parent.getDescriptor();
        KeyRange childRange = KeyRanges.createRange(splitKey, before.getRange().getEndKey());
        Map<Boolean, List<ShardDescriptor>> shardsByIsInChild = before.getShardsList().stream()
                .collect(Collectors.partitioningBy(shard -> KeyRanges.containsRange(childRange, shard.getRange())));
        PartitionDescriptor child = PartitionDescriptor.newBuilder()
                .setPartitionId(partitions.size() + 1)
                .setEpoch(before.getEpoch() + 2)
                .setRange(childRange)
                .addAllShards(shardsByIsInChild.get(true))
                .build();
        partitions.add(parent.createChild(child));
        parent.changeDescriptor(descriptor -> descriptor
                .setRange(KeyRanges.createRange(before.getRange().getStartKey(), splitKey))
                .clearShards()
                .addAllShards(shardsByIsInChild.get(false))
                .addChildren(createLocation(child)));
    }

    /** Makes a node answer as a follower that is cut off from its leader: from the state that it has now. */
    void freezeMember(String address) {
        frozenVersions.put(address, partitions.getFirst().getVersion());
    }

    /** Makes scans fail, as they do while the log waits for the repair of a text. */
    void failScans(boolean failing) {
        scansFailing = failing;
    }

    void unfreezeMembers() {
        frozenVersions.clear();
    }

    /** Makes the controller assign a replica ID that the partition does not have. */
    void assignUnknownReplica(long replicaId) {
        extraAssignedIds.add(replicaId);
    }

    @Nullable
    ReportBacklogRequest findBacklogReport(long replicaId) {
        return backlogReports.get(replicaId);
    }

    int getFetchCount() {
        return fetchCount;
    }

    private long appendChange(Change.Builder change) {
        return getPartition(change.getKey()).appendChange(change, simulation.getNowNanos() / 1_000_000);
    }

    private void startLogNode(String address) {
        SimulatedNode node = simulation.startNode(address, Settings.DEFAULTS);
        Transport transport = node.getTransport();
        transport.registerHandler(LogMethods.FETCH_CHANGES, request -> {
            fetchCount++;
            CompletableFuture<FetchChangesResponse> result = new CompletableFuture<>();
            pollChanges(node, request, node.getMonotonicMillis() + request.getMaxWaitMillis(), result);
            return result;
        });
        transport.registerHandler(LogMethods.POLL_CHANGES, request -> {
            fetchCount++;
            CompletableFuture<PollChangesResponse> result = new CompletableFuture<>();
            answerPoll(node, request, node.getMonotonicMillis(), result);
            return result;
        });
        transport.registerHandler(LogMethods.REPORT_BACKLOGS, request -> {
            request.getReportsList().forEach(report -> backlogReports.put(report.getReplicaId(), report));
            return CompletableFuture.completedFuture(ReportBacklogsResponse.getDefaultInstance());
        });
        transport.registerHandler(LogMethods.GET_PARTITION, request -> {
            if (frozenVersions.containsKey(address)) {
                throw new RpcException(RpcStatus.NOT_LEADER, "the member is cut off");
            }
            FakePartition partition = findPartition(request.getPartitionId());
            return CompletableFuture.completedFuture(GetPartitionResponse.newBuilder()
                    .setPartition(partition.getDescriptor())
                    .setAppliedVersion(partition.getVersion())
                    .addAllMemberAddresses(ADDRESSES)
                    .build());
        });
        transport.registerHandler(
                LogMethods.SCAN_DOCUMENTS,
                request -> scansFailing
                        ? CompletableFuture.failedFuture(new RpcException(RpcStatus.UNAVAILABLE, "a text is damaged"))
                        : CompletableFuture.completedFuture(
                                findPartition(request.getPartitionId()).scanDocuments(request)));
        transport.registerHandler(LogMethods.REPORT_BACKLOG, request -> {
            backlogReports.put(request.getReplicaId(), request);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
    }

    private void answerPoll(
            SimulatedNode node,
            PollChangesRequest request,
            long startMillis,
            CompletableFuture<PollChangesResponse> result) {
        PollChangesResponse.Builder response = PollChangesResponse.newBuilder();
        for (int index = 0; index < request.getFetchesCount(); index++) {
            CompletableFuture<FetchChangesResponse> batch = new CompletableFuture<>();
            tryAnswerFetch(node, request.getFetches(index), startMillis + request.getWaitMillis(index), batch);
            if (batch.isCompletedExceptionally()) {
                response.addDeferredIndexes(index);
            } else if (batch.isDone()) {
                response.addBatches(batch.join()).addBatchIndexes(index);
            }
        }
        if (response.getBatchesCount() + response.getDeferredIndexesCount() > 0) {
            result.complete(response.build());
        } else {
            node.getTimer().schedule(POLL_INTERVAL, () -> answerPoll(node, request, startMillis, result));
        }
    }

    private void pollChanges(
            SimulatedNode node,
            FetchChangesRequest request,
            long deadlineMillis,
            CompletableFuture<FetchChangesResponse> result) {
        tryAnswerFetch(node, request, deadlineMillis, result);
        if (!result.isDone()) {
            node.getTimer().schedule(POLL_INTERVAL, () -> pollChanges(node, request, deadlineMillis, result));
        }
    }

    private void tryAnswerFetch(
            SimulatedNode node,
            FetchChangesRequest request,
            long deadlineMillis,
            CompletableFuture<FetchChangesResponse> result) {
        FakePartition partition = findPartition(request.getPartitionId());
        PartitionDescriptor descriptor = partition.getDescriptor();
        long appliedVersion = frozenVersions.getOrDefault(node.getAddress(), partition.getVersion());
        boolean timedOut = node.getMonotonicMillis() >= deadlineMillis;
        if (!KeyRanges.containsRange(descriptor.getRange(), request.getRange())) {
            result.completeExceptionally(
                    new RpcException(RpcStatus.MOVED, "the range moved", descriptor.toByteString()));
        } else if (appliedVersion > request.getAfterVersion()
                || (appliedVersion == request.getAfterVersion()
                        && (timedOut || descriptor.getEpoch() > request.getKnownEpoch()))) {
            result.complete(partition.readChanges(request, appliedVersion));
        } else if (timedOut) {
            result.completeExceptionally(new RpcException(RpcStatus.UNAVAILABLE, "the member is behind"));
        }
    }

    private FakePartition findPartition(long partitionId) {
        return partitions.get((int) partitionId - 1);
    }

    private CompletableFuture<HeartbeatResponse> assignReplicas(HeartbeatRequest heartbeat) {
        HeartbeatResponse.Builder response = HeartbeatResponse.newBuilder();
        for (FakePartition partition : partitions) {
            PartitionDescriptor descriptor = partition.getDescriptor();
            List<Long> replicaIds = Stream.concat(
                            descriptor.getShardsList().stream(),
                            descriptor.getTransitionsList().stream()
                                    .flatMap(transition -> transition.getTargetsList().stream()))
                    .flatMap(shard -> shard.getReplicasList().stream())
                    .filter(replica ->
                            replica.getAddress().equals(heartbeat.getNode().getAddress()))
                    .map(Replica::getReplicaId)
                    .toList();
            response.addAssignments(Assignment.newBuilder()
                    .setLocation(createLocation(descriptor))
                    .addAllStoreReplicaIds(replicaIds)
                    .addAllStoreReplicaIds(extraAssignedIds));
        }
        return CompletableFuture.completedFuture(response.build());
    }

    private static PartitionLocation createLocation(PartitionDescriptor descriptor) {
        return PartitionLocation.newBuilder()
                .setPartitionId(descriptor.getPartitionId())
                .setEpoch(descriptor.getEpoch())
                .setRange(descriptor.getRange())
                .addAllMemberAddresses(ADDRESSES)
                .build();
    }
}
