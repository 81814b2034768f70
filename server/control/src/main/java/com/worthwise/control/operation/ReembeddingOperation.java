package com.worthwise.control.operation;

import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.protocol.EmbedderNames;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.HeartbeatRequest;
import com.worthwise.protocol.message.HeartbeatResponse;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.StartOperationRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each partition backfill shards of the new embedder, a few partitions at a time, and switches it once they have caught up. It
 * then waits until the running nodes have deleted the old vectors. Every round derives its steps from the shard tables, so a new
 * leader continues it. It never fails by itself: it waits and names the cause.
 */
final class ReembeddingOperation extends Operation {
    /** The second one keeps a node's embedder calls going while the first waits for its switch. */
    private static final int MAX_PARTITIONS_PER_NODE = 2;

    /** A rejection can be due to an overloaded embedder, so such chunks get several retries before their partition switches. */
    private static final long REJECTION_TIMEOUT_MILLIS = 120_000;

    /** No partition switches while the new embedder rejects more of its chunks than both of these. */
    private static final double MAX_REJECTED_SHARE = 0.01;

    private static final long MAX_REJECTED_COUNT = 10;

    private static final long OVERLOAD_YIELD_MILLIS = 5000;
    private static final long RECOVERY_YIELD_MILLIS = 30_000;
    private static final long RATE_WINDOW_MILLIS = 30_000;
    private static final long MIN_RATE_WINDOW_MILLIS = 2000;

    private final BackfillChanges changes;
    private final Map<Long, Long> rejectionDeadlinesByPartitionId = new HashMap<>();
    private final EmbedderReadiness readiness;

    /** The version of each partition when its backfill first seemed complete. A lag is only an estimate, and a version is exact. */
    private final Map<Long, Long> requiredVersionsByPartitionId = new HashMap<>();

    private final Deque<Sample> samples = new ArrayDeque<>();

    /** The nodes that share the rate limit. Until the first round, every node counts. */
    private int embeddingNodeCount;

    private long yieldUntilMillis;

    private record Sample(long millis, long remainingCount) {}

    ReembeddingOperation(ClusterObserver cluster, OperationRecord record, BackfillChanges changes) {
        super(cluster, record);
        this.changes = changes;
        readiness = new EmbedderReadiness(cluster, getRequest().getEmbedder());
        embeddingNodeCount = cluster.registry().getNodes().size();
    }

    StartOperationRequest.Reembedding getRequest() {
        return record.getReembedding().getRequest();
    }

    /** Tells the sender of {@code heartbeat} its share of the rate limit, and whether to yield. */
    void paceBackfill(HeartbeatRequest heartbeat, HeartbeatResponse.Builder response) {
        if (heartbeat.getOverloaded()) {
            yieldUntilMillis = Math.max(yieldUntilMillis, context.getNowMillis() + OVERLOAD_YIELD_MILLIS);
        }
        response.setBackfillChunksPerSecond(
                        (double) getRequest().getMaxChunksPerSecond() / Math.max(1, embeddingNodeCount))
                .setBackfillYields(context.getNowMillis() < yieldUntilMillis);
    }

    /** The other nodes carry the traffic of one that is down. After its return it catches up from them, and compiles its code. */
    private void yieldToRecoveringNodes() {
        for (TrackedNode node : cluster.registry().getNodes()) {
            boolean down = cluster.registry().getHealth(node.descriptor.getAddress()) == Health.DOWN;
            yieldUntilMillis = Math.max(
                    yieldUntilMillis, (down ? context.getNowMillis() : node.returnMillis) + RECOVERY_YIELD_MILLIS);
        }
    }

    @Override
    void advance() {
        ReembeddingChecks checks = new ReembeddingChecks(cluster, getRequest());
        List<PartitionDescriptor> partitions = checks.listPartitions();
        List<PartitionBackfill> running = new ArrayList<>();
        List<PartitionBackfill> waiting = new ArrayList<>();
        long chunkCount = 0;
        long remainingCount = 0;
        for (PartitionDescriptor partition : partitions) {
            PartitionBackfill backfill = new PartitionBackfill(checks, partition);
            chunkCount += backfill.countChunks();
            if (ShardTables.getEmbedder(partition).equals(getRequest().getEmbedder())) {
                continue;
            }
            boolean started = partition.getBackfillShardsCount() > 0
                    && partition
                            .getBackfillShards(0)
                            .getEmbedder()
                            .equals(getRequest().getEmbedder());
            (started ? running : waiting).add(backfill);
            remainingCount += Math.max(0, backfill.countChunks() - (started ? backfill.countEmbeddedChunks() : 0));
        }
        if (running.isEmpty() && waiting.isEmpty()) {
            finishAfterDeletion(partitions);
            return;
        }
        embeddingNodeCount = (int) running.stream()
                .flatMap(backfill -> backfill.listEmbeddingAddresses().stream())
                .distinct()
                .count();
        yieldToRecoveringNodes();
        String problem = checks.findSettingProblem();
        if (problem == null) {
            problem = startBackfills(checks, running, waiting);
            for (PartitionBackfill backfill : running) {
                String switchProblem = switchIfReady(backfill, chunkCount == 0 || remainingCount < chunkCount);
                problem = switchProblem != null ? switchProblem : problem;
            }
        }
        record.getStatusBuilder()
                .setProgress(chunkCount == 0 ? 0 : (float) (chunkCount - remainingCount) / (float) chunkCount);
        estimateRemainingTime(remainingCount);
        setDetail((getRequest().getCancel() ? "returning to" : "changing to") + " embedder " + formatEmbedder() + ": "
                + (chunkCount - remainingCount) + " of " + chunkCount + " chunks embedded, "
                + (partitions.size() - running.size() - waiting.size()) + " of " + partitions.size()
                + " partitions switched"
                + (problem == null ? "" : "; waiting: " + problem));
    }

    /** Returns why no backfill can start although none is running, or null. */
    private @Nullable String startBackfills(
            ReembeddingChecks checks, List<PartitionBackfill> running, List<PartitionBackfill> waiting) {
        Map<String, Integer> partitionCounts = new HashMap<>();
        Map<String, Long> unwrittenBytes = new HashMap<>();
        Consumer<PartitionBackfill> reserveNodes = backfill -> {
            double remainingShare = Math.max(
                    0, 1 - (double) backfill.countEmbeddedChunks() / (double) Math.max(1, backfill.countChunks()));
            checks.estimateNewBytes(backfill.partition()).forEach((address, byteCount) -> {
                partitionCounts.merge(address, byteCount == 0 ? 0 : 1, Integer::sum);
                unwrittenBytes.merge(address, (long) (remainingShare * (double) byteCount), Long::sum);
            });
        };
        running.forEach(reserveNodes);
        waiting.stream()
                .filter(backfill -> changes.isChanging(backfill.partition()))
                .forEach(reserveNodes);
        String problem = null;
        for (PartitionBackfill backfill : waiting) {
            PartitionDescriptor partition = backfill.partition();
            Map<String, Long> requiredBytes = checks.estimateNewBytes(partition);
            if (changes.isChanging(partition)
                    || partition.getBackfillShardsCount() > 0
                    || requiredBytes.keySet().stream()
                            .anyMatch(address -> partitionCounts.getOrDefault(address, 0) >= MAX_PARTITIONS_PER_NODE)) {
                continue;
            }
            requiredBytes.replaceAll((address, byteCount) -> byteCount + unwrittenBytes.getOrDefault(address, 0L));
            String diskProblem = checks.findDiskProblem(requiredBytes);
            if (diskProblem == null) {
                reserveNodes.accept(backfill);
                changes.startChange(
                        partition,
                        shards -> shards.startBackfill(partition, getRequest().getEmbedder()));
            } else if (running.isEmpty()) {
                problem = diskProblem;
            }
        }
        return problem;
    }

    /**
     * Returns why the partition waits, or null if it makes progress. {@code modelComparable} is false until the first chunk has
     * recorded the new model, before which a gateway cannot tell it from another.
     */
    private @Nullable String switchIfReady(PartitionBackfill backfill, boolean modelComparable) {
        PartitionDescriptor partition = backfill.partition();
        if (!backfill.canSwitch(0)) {
            return backfill.findNodeProblem();
        }
        long requiredVersion = requiredVersionsByPartitionId.computeIfAbsent(
                partition.getPartitionId(), _ -> backfill.findAppliedVersion());
        if (!backfill.canSwitch(requiredVersion)) {
            return backfill.findNodeProblem();
        }
        long rejectedCount = backfill.countRejectedChunks();
        if (rejectedCount > 0
                && context.getNowMillis()
                        < rejectionDeadlinesByPartitionId.computeIfAbsent(
                                partition.getPartitionId(), _ -> context.getNowMillis() + REJECTION_TIMEOUT_MILLIS)) {
            return "retrying " + rejectedCount + " chunks of partition " + partition.getPartitionId()
                    + " that the embedder has rejected";
        }
        if (rejectedCount > Math.max(MAX_REJECTED_COUNT, MAX_REJECTED_SHARE * (double) backfill.countChunks())) {
            return "the embedder rejects " + rejectedCount + " of the " + backfill.countChunks()
                    + " chunks of partition " + partition.getPartitionId()
                    + ": correct its server or those pages, or cancel the reembedding";
        }
        // A restore selects the embedder of empty partitions, and deletes no vectors.
        if (getRequest().getRangesCount() == 0 && !(modelComparable && readiness.pollReadiness())) {
            return readiness.findProblem();
        }
        changes.startChange(
                partition,
                shards -> shards.switchEmbedder(
                        partition, (shard, status) -> backfill.isReady(shard, status, requiredVersion)));
        return null;
    }

    /** The estimate follows the net progress, so it allows for the edits that arrive meanwhile. */
    private void estimateRemainingTime(long remainingCount) {
        long nowMillis = context.getNowMillis();
        if (!samples.isEmpty() && remainingCount > samples.getFirst().remainingCount()) {
            // An import or a crash would otherwise hide the progress for a whole window.
            samples.clear();
        }
        samples.addLast(new Sample(nowMillis, remainingCount));
        while (nowMillis - samples.getFirst().millis() > RATE_WINDOW_MILLIS) {
            samples.removeFirst();
        }
        long elapsedMillis = nowMillis - samples.getFirst().millis();
        long embeddedCount = samples.getFirst().remainingCount() - remainingCount;
        if (elapsedMillis >= MIN_RATE_WINDOW_MILLIS && embeddedCount > 0) {
            record.getStatusBuilder()
                    .setRemainingSeconds(Math.ceilDiv(remainingCount * elapsedMillis, embeddedCount * 1000));
        } else {
            record.getStatusBuilder().clearRemainingSeconds();
        }
    }

    private void finishAfterDeletion(List<PartitionDescriptor> partitions) {
        record.getStatusBuilder().clearRemainingSeconds().setProgress(1);
        String result = (getRequest().getCancel() ? "cancelled the reembedding: " : "")
                + "every partition has embedder " + formatEmbedder();
        if (getRequest().getRangesCount() > 0) {
            finishOperation(
                    OperationStatus.State.SUCCEEDED, "the partitions of the restore have embedder " + formatEmbedder());
            return;
        }
        // A backfill that is about to start or to be dropped can still create replicas.
        boolean deleting = partitions.stream()
                .anyMatch(partition -> partition.getBackfillShardsCount() > 0 || changes.isChanging(partition));
        List<String> downNames = new ArrayList<>();
        for (TrackedNode node : cluster.registry().getNodes()) {
            if (cluster.registry().getHealth(node.descriptor.getAddress()).isUp()) {
                deleting |= !node.reported || node.hasOtherVectors(getRequest().getEmbedder());
            } else if (node.descriptor.getRolesList().contains(Role.VECTOR)) {
                downNames.add(node.descriptor.getName());
            }
        }
        if (deleting) {
            setDetail(result + "; deleting the other vectors");
        } else {
            finishOperation(
                    OperationStatus.State.SUCCEEDED,
                    result + ", and the other vectors are deleted"
                            + (downNames.isEmpty()
                                    ? ""
                                    : ". These nodes are down, and delete theirs when they return: "
                                            + String.join(", ", downNames)));
        }
    }

    private String formatEmbedder() {
        return EmbedderNames.formatName(getRequest().getEmbedder());
    }
}
