package com.worthwise.control.node;

import com.worthwise.control.message.ControllerCommand;
import com.worthwise.control.message.NodeRecord;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.NodeView;
import com.worthwise.control.state.ControlSettings;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.NodeDescriptor;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.routing.ControllerLink;
import com.worthwise.routing.node.NodeHealth;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The nodes of the cluster and their liveness. Membership is durable, and liveness is known to the leader only. */
public final class NodeRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistry.class);

    /** A node that restarts under load first has to catch up and to compile its code, so it would be a slow leader. */
    private static final int RESTART_DELAY_FACTOR = 4;

    /** A replica that cannot catch up keeps leadership away from its node for at most this long. */
    private static final long MAX_CATCH_UP_MILLIS = 60_000;

    /** Below the failure timeout, because a restart before the silent node is fenced needs an operator. */
    private static final long SILENCE_MILLIS = 4 * ControllerLink.HEARTBEAT_INTERVAL.toMillis();

    private static final int SLOW_WINDOW_COUNT = 6;

    private static final int MAX_DRAINED_RECORDS = 1000;

    private final LeaderContext context;
    private long repairDelayMillis;
    private long balanceDelayMillis;
    private final long loadWindowMillis;
    private final SlowNodeDetector slowNodeDetector;
    private DomainOutageDetector outageDetector;
    private final NavigableMap<String, TrackedNode> nodesByAddress = new TreeMap<>();
    private final Map<String, TrackedNode> nodesByName = new HashMap<>();
    private final Set<String> downAddresses = new HashSet<>();
    private long lastResizeMillis;

    public NodeRegistry(LeaderContext context) {
        this.context = context;
        loadWindowMillis = context.settings.get(ControlSettings.LOAD_WINDOW).toMillis();
        slowNodeDetector = new SlowNodeDetector(SLOW_WINDOW_COUNT * loadWindowMillis);
        readDelays();
        for (NodeRecord record : context.state.getNodes()) {
            if (!record.getDrained()) {
                addNode(new TrackedNode(record.getNode()));
            }
        }
    }

    /** Reads the reloadable delays from the settings. */
    public void readDelays() {
        repairDelayMillis = context.settings.get(ControlSettings.REPAIR_DELAY).toMillis();
        balanceDelayMillis = context.settings.get(ControlSettings.BALANCE_DELAY).toMillis();
        outageDetector = new DomainOutageDetector(
                context.limits.failureTimeoutMillis(),
                repairDelayMillis,
                context.settings.get(ControlSettings.REPAIR_DOMAIN_DELAY).toMillis());
    }

    /**
     * Registers the sender of {@code heartbeat} and records its replicas, unless a drain has removed it. Throws REJECTED
     * if another node that is not lost has its name.
     */
    public void recordHeartbeat(HeartbeatRequest heartbeat) {
        NodeDescriptor descriptor = heartbeat.getNode();
        if (isRemovedNode(heartbeat)) {
            removeNode(descriptor.getAddress());
            return;
        }
        claimName(descriptor);
        long nowMillis = context.getNowMillis();
        TrackedNode node = nodesByAddress.get(descriptor.getAddress());
        if (node == null) {
            LOGGER.info(
                    "node {} joined at {} with roles {}",
                    descriptor.getName(),
                    descriptor.getAddress(),
                    descriptor.getRolesList());
            node = new TrackedNode(descriptor);
            addNode(node);
            lastResizeMillis = nowMillis;
        }
        boolean isNewProcess = node.descriptor.getIncarnation() != descriptor.getIncarnation();
        if (isNewProcess || !getHealth(node).isUp()) {
            node.returnedFromLoss = node.reported && getHealth(node) == Health.LOST;
            node.returnMillis = nowMillis;
            node.stableAtMillis = nowMillis + (isNewProcess ? RESTART_DELAY_FACTOR : 1) * balanceDelayMillis;
        }
        if (!isNewProcess && node.reported) {
            node.delays.addSample(nowMillis
                    - node.contactMillis
                    - ControllerLink.HEARTBEAT_INTERVAL.toMillis()
                    + heartbeat.getDelayMillis());
        }
        replaceDescriptor(node, descriptor);
        node.reported = true;
        node.contactMillis = nowMillis;
        if (isNewProcess) {
            node.failedProbeCountInContact = 0;
        }
        if (node.fault.isEmpty()) {
            node.heartbeatMillis = nowMillis;
            node.repairDeferredUntilMillis = 0;
        }
        node.diskBlockedMillis = heartbeat.getDiskBlockedMillis();
        if (node.diskBlockedMillis >= NodeHealth.BLOCKED_DISK_MILLIS || !node.fault.isEmpty()) {
            node.slowUntilMillis = Math.max(node.slowUntilMillis, nowMillis + balanceDelayMillis);
        }
        node.versions = heartbeat.getVersions();
        node.traffic = heartbeat.getTraffic();
        node.problems = heartbeat.getProblemsList();
        node.freeDiskBytes = heartbeat.getFreeDiskBytes();
        node.vectorCapacity = heartbeat.getVectorCapacity();
        node.models = heartbeat.getModelsList();
        node.totalDiskBytes = heartbeat.getTotalDiskBytes();
        node.quarantinedReplicaNames = heartbeat.getQuarantinedReplicasList();
        node.recordReplicas(heartbeat, nowMillis, loadWindowMillis);
        if (nowMillis < Math.min(node.stableAtMillis, node.returnMillis + MAX_CATCH_UP_MILLIS) && node.isCatchingUp()) {
            node.stableAtMillis = Math.max(node.stableAtMillis, nowMillis + balanceDelayMillis);
        }
        saveNode(node);
    }

    /** Returns true if a drain has removed the sender, and it has not started with an empty data directory. */
    public boolean isRemovedNode(HeartbeatRequest heartbeat) {
        NodeRecord record = context.state.findNode(heartbeat.getNode().getAddress());
        return record != null
                && record.getDrained()
                && (record.getNode().getIncarnation() == heartbeat.getNode().getIncarnation()
                        || (heartbeat.getWasMember() && !record.getLost()));
    }

    /** Returns true if an operator declared the sender lost, and it has not started with an empty data directory. */
    public boolean isLostNodeWithReplicas(HeartbeatRequest heartbeat) {
        return isDeclaredLost(heartbeat.getNode().getAddress())
                && heartbeat.getPartitionReplicasCount() + heartbeat.getStoreReplicasCount() > 0;
    }

    /** Returns true from an operator's declaration until {@code address} has joined again. */
    public boolean isDeclaredLost(String address) {
        NodeRecord record = context.state.findNode(address);
        return record != null && record.getLost() && !nodesByAddress.containsKey(address);
    }

    /** Returns why the node at {@code address} counts as silent although its heartbeats arrive, or an empty string. */
    public String getFault(String address) {
        TrackedNode node = nodesByAddress.get(address);
        return node == null ? "" : node.fault;
    }

    /** Returns true if the node at {@code address} is registered and has missed several heartbeats. */
    public boolean isSilent(String address) {
        TrackedNode node = nodesByAddress.get(address);
        return node != null && node.heartbeatMillis < context.getNowMillis() - SILENCE_MILLIS;
    }

    /** Returns the node epochs, by address, of the log nodes that have missed several heartbeats. */
    public Map<String, Long> getSilentNodeEpochs() {
        Map<String, Long> epochsByAddress = new TreeMap<>();
        nodesByAddress.forEach((address, node) -> {
            if (isSilent(address) && node.descriptor.getRolesList().contains(Role.LOG)) {
                epochsByAddress.put(address, context.state.getEpochs().getEpoch(address));
            }
        });
        return epochsByAddress;
    }

    public Collection<TrackedNode> getNodes() {
        return nodesByAddress.values();
    }

    public @Nullable TrackedNode findNode(String address) {
        return nodesByAddress.get(address);
    }

    /** Returns the name of the node at {@code address}, or the address if no such node is registered. */
    public String getName(String address) {
        TrackedNode node = nodesByAddress.get(address);
        return node == null ? address : node.descriptor.getName();
    }

    /** Returns when a node last joined or was removed, or 0, the start of this term. */
    public long getLastResizeMillis() {
        return lastResizeMillis;
    }

    public Health getHealth(String address) {
        TrackedNode node = nodesByAddress.get(address);
        return node == null ? Health.LOST : getHealth(node);
    }

    /** Returns true once every node has sent a heartbeat to this leader or has had the failure timeout to do so. */
    public boolean isLivenessKnown() {
        return context.getNowMillis() > context.limits.failureTimeoutMillis()
                || nodesByAddress.values().stream().allMatch(node -> node.reported);
    }

    /** Returns the latest report of {@code replica}, or null if there is none or its node is not up. */
    public TrackedNode.@Nullable StoreReplica findStoreReplica(Replica replica) {
        TrackedNode node = nodesByAddress.get(replica.getAddress());
        return node == null || !getHealth(node).isUp() ? null : node.findStoreReplica(replica.getReplicaId());
    }

    /** Returns the latest report of {@code replica} of a group, or null if there is none or its node is not up. */
    public TrackedNode.@Nullable GroupReplica findGroupReplica(long groupId, Replica replica) {
        TrackedNode node = nodesByAddress.get(replica.getAddress());
        TrackedNode.GroupReplica report =
                node == null || !getHealth(node).isUp() ? null : node.findGroupReplica(groupId);
        return report != null && report.status().getReplicaId() == replica.getReplicaId() ? report : null;
    }

    public boolean isServing(Replica storeReplica) {
        TrackedNode.StoreReplica report = findStoreReplica(storeReplica);
        return report != null && report.status().getState() == StoreReplicaStatus.State.SERVING;
    }

    /** Only these views tell {@link Health#DEFERRED} from {@link Health#LOST}. A drain ends the deferral. */
    public List<NodeView> createViews(Set<String> drainingAddresses) {
        outageDetector.deferRepairs(getNodes(), context.getNowMillis());
        return nodesByAddress.values().stream()
                .map(node -> new NodeView(
                        node.descriptor.getAddress(),
                        node.descriptor.getRolesList(),
                        node.descriptor.getFailureDomain(),
                        isRepairDeferred(node, drainingAddresses) ? Health.DEFERRED : getHealth(node),
                        drainingAddresses.contains(node.descriptor.getAddress()),
                        node.freeDiskBytes,
                        node.totalDiskBytes,
                        node.vectorCapacity,
                        node.countFreeReplicaSlots() <= 0))
                .toList();
    }

    /** Returns the nodes that were down at the last {@link #reportLiveness}. */
    public List<String> listDownAddresses() {
        return downAddresses.stream().sorted().toList();
    }

    public void detectSlowNodes() {
        slowNodeDetector.markSlowNodes(
                nodesByAddress.values().stream()
                        .filter(node -> getHealth(node) == Health.STABLE || getHealth(node) == Health.SLOW)
                        .toList(),
                context.getNowMillis());
    }

    /** Logs the nodes that went down or came back since the last call, and updates the gauges. */
    public void reportLiveness() {
        nodesByAddress.forEach((address, node) -> {
            boolean up = getHealth(node).isUp();
            if (up ? downAddresses.remove(address) : downAddresses.add(address)) {
                LOGGER.info("node {} is {}", node.descriptor.getName(), up ? "up" : "down");
            }
        });
        context.metrics.downNodeCount.set(downAddresses.size());
        context.metrics.upNodeCount.set((long) nodesByAddress.size() - downAddresses.size());
    }

    /** Adds to {@code command} the record that keeps {@code address} out of the registry, and says if its files are {@code erased}. */
    public void addDrainedRecord(ControllerCommand.Builder command, String address, boolean erased) {
        TrackedNode node = nodesByAddress.get(address);
        if (node != null) {
            command.addNodesBuilder()
                    .setNode(
                            erased
                                    ? node.descriptor
                                    : node.descriptor.toBuilder()
                                            .clearIncarnation()
                                            .build())
                    .setDrained(true);
        }
        context.state.getNodes().stream()
                .filter(NodeRecord::getDrained)
                .skip(MAX_DRAINED_RECORDS)
                .forEach(
                        record -> command.addForgottenAddresses(record.getNode().getAddress()));
    }

    public void removeNode(String address) {
        TrackedNode node = nodesByAddress.remove(address);
        if (node != null) {
            nodesByName.remove(node.descriptor.getName(), node);
            downAddresses.remove(address);
            lastResizeMillis = context.getNowMillis();
        }
    }

    private Health getHealth(TrackedNode node) {
        long nowMillis = context.getNowMillis();
        long downMillis = nowMillis
                - Math.max(node.heartbeatMillis, node.overloadedMillis)
                - context.limits.failureTimeoutMillis();
        if (downMillis > 0 || !node.reported) {
            return downMillis > repairDelayMillis ? Health.LOST : Health.DOWN;
        }
        if (nowMillis >= node.stableAtMillis) {
            return nowMillis < node.slowUntilMillis ? Health.SLOW : Health.STABLE;
        }
        return node.returnedFromLoss ? Health.RETURNED : Health.UP;
    }

    private boolean isRepairDeferred(TrackedNode node, Set<String> drainingAddresses) {
        return getHealth(node) == Health.LOST
                && context.getNowMillis() <= node.repairDeferredUntilMillis
                && !drainingAddresses.contains(node.descriptor.getAddress());
    }

    private void addNode(TrackedNode node) {
        nodesByAddress.put(node.descriptor.getAddress(), node);
        nodesByName.put(node.descriptor.getName(), node);
    }

    private void replaceDescriptor(TrackedNode node, NodeDescriptor descriptor) {
        nodesByName.remove(node.descriptor.getName(), node);
        node.descriptor = descriptor;
        nodesByName.put(descriptor.getName(), node);
    }

    /** A replacement machine can take the name of a lost node, which is listed as {@code name@address} from then on. */
    private void claimName(NodeDescriptor claimant) {
        TrackedNode holder = nodesByName.get(claimant.getName());
        if (holder == null || holder.descriptor.getAddress().equals(claimant.getAddress())) {
            return;
        }
        String holderAddress = holder.descriptor.getAddress();
        if (getHealth(holder) != Health.LOST) {
            throw new RpcException(
                    RpcStatus.REJECTED,
                    "node name \"" + claimant.getName() + "\" is in use by the node at " + holderAddress
                            + ": give the node at " + claimant.getAddress() + " another name");
        }
        replaceDescriptor(
                holder,
                holder.descriptor.toBuilder()
                        .setName(claimant.getName() + "@" + holderAddress)
                        .build());
        saveNode(holder);
    }

    /** A failed attempt is repeated at the next heartbeat. */
    private void saveNode(TrackedNode node) {
        NodeRecord record = NodeRecord.newBuilder()
                .setNode(node.descriptor.toBuilder().clearIncarnation())
                .build();
        if (!node.saving && !Objects.equals(record, context.state.findNode(node.descriptor.getAddress()))) {
            node.saving = true;
            context.handleOutcome(
                    context.proposeCommand(ControllerCommand.newBuilder().addNodes(record)),
                    _ -> node.saving = false,
                    _ -> node.saving = false);
        }
    }
}
