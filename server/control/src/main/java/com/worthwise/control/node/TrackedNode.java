package com.worthwise.control.node;

import com.worthwise.protocol.message.ErasureStatus;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.ModelRecord;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.NodeProblem;
import com.worthwise.protocol.message.NodeTraffic;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.protocol.message.VectorCapacity;
import com.worthwise.protocol.message.VersionStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A registered node and its latest heartbeat. Times are those of {@code LeaderContext.getNowMillis}. */
public final class TrackedNode {
    public NodeDescriptor descriptor;
    /** False until this leader has received a heartbeat. */
    public boolean reported;

    boolean saving;
    boolean returnedFromLoss;
    /** Of the last heartbeat. */
    long contactMillis;
    /** Of the last heartbeat without a {@link #fault}. */
    long heartbeatMillis;

    /** Until when the node is known to have run, while an overload delayed its heartbeats. Set by {@link OverloadedNodeDetector}. */
    long overloadedMillis;

    /** Why the node counts as silent, or an empty string. It is set by {@link FaultyNodeDetector}. */
    String fault = "";

    int failedProbeCount;
    /** Those of them during which a heartbeat arrived. */
    int failedProbeCountInContact;

    long diskBlockedMillis;
    public long returnMillis;
    long stableAtMillis;
    long slowUntilMillis;
    /** Set by {@link DomainOutageDetector}, and reset to 0 by a heartbeat. */
    long repairDeferredUntilMillis;

    /** The time between heartbeats beyond their interval, plus the delay that each one reports. */
    final SlowNodeDetector.Delays delays = new SlowNodeDetector.Delays();

    public VectorCapacity vectorCapacity = VectorCapacity.getDefaultInstance();

    /** The embedders in the settings of a vector or gateway node. */
    public List<ModelRecord> models = List.of();

    public int maxReplicaCount = Integer.MAX_VALUE;
    public long freeDiskBytes;
    public long totalDiskBytes;
    public List<String> quarantinedReplicaNames = List.of();
    public List<NodeProblem> problems = List.of();
    public VersionStatus versions = VersionStatus.getDefaultInstance();
    public NodeTraffic traffic = NodeTraffic.getDefaultInstance();
    public ErasureStatus erasure = ErasureStatus.getDefaultInstance();

    private Map<Long, StoreReplica> storeReplicas = Map.of();
    private Map<Long, GroupReplica> groupReplicas = Map.of();

    /** The latest status of a store replica, when it entered that state, and when it last made progress. */
    public record StoreReplica(
            StoreReplicaStatus status,
            long stateSinceMillis,
            long progressMillis,
            ReplicaAverages averages,
            ReplicaAverages recentAverages) {}

    public record GroupReplica(PartitionReplicaStatus status, long progressMillis) {}

    public TrackedNode(NodeDescriptor descriptor) {
        this.descriptor = descriptor;
    }

    public @Nullable StoreReplica findStoreReplica(long replicaId) {
        return storeReplicas.get(replicaId);
    }

    public @Nullable GroupReplica findGroupReplica(long groupId) {
        return groupReplicas.get(groupId);
    }

    /** Returns true if the node has reported a vector replica, even a retired one, of another embedder than {@code embedder}. */
    public boolean hasOtherVectors(String embedder) {
        return storeReplicas.values().stream()
                .anyMatch(replica -> replica.status.hasEmbedder()
                        && !replica.status.getEmbedder().equals(embedder));
    }

    /** Returns the number of further replicas that fit the node's memory. It is negative if the node has too many. */
    public int countFreeReplicaSlots() {
        return maxReplicaCount - storeReplicas.size() - groupReplicas.size();
    }

    public boolean hasReplicas() {
        return !storeReplicas.isEmpty() || !groupReplicas.isEmpty();
    }

    /** Returns true if every replica of the latest heartbeat has been erased for {@code operationId}. */
    public boolean hasErased(String operationId) {
        return erasure.getConfirmed() && erasure.getOperationId().equals(operationId);
    }

    boolean isCatchingUp() {
        return groupReplicas.values().stream().anyMatch(replica -> !replica.status.getServing())
                || storeReplicas.values().stream()
                        .anyMatch(replica -> replica.status.getState() == StoreReplicaStatus.State.CATCHING_UP);
    }

    void recordReplicas(HeartbeatRequest heartbeat, long nowMillis, long loadWindowMillis) {
        Map<Long, StoreReplica> stores = HashMap.newHashMap(heartbeat.getStoreReplicasCount());
        for (StoreReplicaStatus status : heartbeat.getStoreReplicasList()) {
            StoreReplica previous = storeReplicas.get(status.getReplicaId());
            StoreReplica current = previous == null || previous.status.getState() != status.getState()
                    ? new StoreReplica(
                            status,
                            nowMillis,
                            nowMillis,
                            new ReplicaAverages(status, loadWindowMillis, nowMillis),
                            new ReplicaAverages(status, loadWindowMillis / 4, nowMillis))
                    : new StoreReplica(
                            status,
                            previous.stateSinceMillis,
                            hasProgressed(previous.status, status) ? nowMillis : previous.progressMillis,
                            previous.averages,
                            previous.recentAverages);
            current.averages.addSample(status, nowMillis);
            current.recentAverages.addSample(status, nowMillis);
            stores.put(status.getReplicaId(), current);
        }
        erasure = heartbeat.getErasure();
        maxReplicaCount = heartbeat.getMaxReplicaCount() == 0 ? Integer.MAX_VALUE : heartbeat.getMaxReplicaCount();
        storeReplicas = stores;
        Map<Long, GroupReplica> groups = new HashMap<>();
        heartbeat.getPartitionReplicasList().forEach(status -> recordGroupReplica(groups, status, nowMillis));
        if (heartbeat.hasControllerReplica()) {
            recordGroupReplica(groups, heartbeat.getControllerReplica(), nowMillis);
        }
        groupReplicas = groups;
    }

    private void recordGroupReplica(Map<Long, GroupReplica> groups, PartitionReplicaStatus status, long nowMillis) {
        GroupReplica previous = groupReplicas.get(status.getPartitionId());
        long progressMillis = previous != null
                        && previous.status.getAppliedVersion() == status.getAppliedVersion()
                        && previous.status.getSizeBytes() == status.getSizeBytes()
                        && !status.getCopyingFiles()
                ? previous.progressMillis
                : nowMillis;
        groups.put(status.getPartitionId(), new GroupReplica(status, progressMillis));
    }

    private static boolean hasProgressed(StoreReplicaStatus previous, StoreReplicaStatus current) {
        return previous.getAppliedVersion() != current.getAppliedVersion()
                || previous.getChunkCount() != current.getChunkCount()
                || previous.getPendingCount() != current.getPendingCount()
                || previous.getPostingsProgress() != current.getPostingsProgress()
                || current.getCopyingFiles()
                || previous.getCopyProgress() != current.getCopyProgress();
    }
}
