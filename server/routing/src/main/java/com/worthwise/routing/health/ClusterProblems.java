package com.worthwise.routing.health;

import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.ClusterStatus;
import com.worthwise.protocol.message.NodeTraffic;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Derives the current problems from the controller's status. */
public final class ClusterProblems {
    /** The replicas of a cut-over report the last two until their next heartbeat, and requests wait or are redirected. */
    private static final Set<String> AVAILABLE_STATES = Set.of("serving", "ready_for_cut_over", "retired");

    private static final int LOG_VOTER_COUNT = 3;
    private static final double MAX_FAILURE_SHARE = 0.01;
    /** Edits are promised to be searchable within this time. */
    private static final long MAX_LAG_MILLIS = 5000;

    /** A disk counts only if it is below both, because a large one can be nearly full for good. */
    private static final double MIN_FREE_DISK_SHARE = 0.05;

    private static final long MIN_FREE_DISK_BYTES = 4L << 30;
    private static final int MAX_DETAIL_COUNT = 3;

    private final Map<ProblemKind, List<String>> detailsByKind = new EnumMap<>(ProblemKind.class);
    private long maxLagMillis;

    private ClusterProblems() {}

    /** Returns at most one problem of each kind, in their order. An empty list means that the cluster is healthy. */
    public static List<Problem> listProblems(ClusterStatus status) {
        ClusterProblems problems = new ClusterProblems();
        if (status.getShardsCount() == 0) {
            problems.addDetail(ProblemKind.PARTITION_UNAVAILABLE, "no log partition has been placed yet");
        }
        status.getShardsList().forEach(problems::checkShard);
        status.getNodesList().forEach(problems::checkNode);
        problems.checkTraffic(status.getNodesList().stream()
                .map(ClusterStatus.Node::getTraffic)
                .toList());
        return problems.detailsByKind.entrySet().stream()
                .map(entry -> problems.createProblem(entry.getKey(), entry.getValue()))
                .toList();
    }

    /** Returns the worst problem that keeps {@code shard}, or one of its replicas, from serving. */
    public static Optional<ProblemKind> classifyShard(ClusterStatus.Shard shard) {
        if (shard.getAwaitsRestore()) {
            return Optional.of(ProblemKind.RESTORE_INCOMPLETE);
        }
        boolean isLog = shard.getStore() == Role.LOG;
        List<ClusterStatus.ShardReplica> absent = listAbsentReplicas(shard);
        int availableCount = shard.getReplicasCount() - absent.size();
        boolean unavailable =
                availableCount == 0 || (isLog && shard.getLeaderName().isEmpty() && !shard.getAwaitsFirstReports());
        if (absent.stream().anyMatch(replica -> replica.getState().equals("unknown"))) {
            return Optional.of(ProblemKind.STATE_UNKNOWN);
        }
        if (unavailable) {
            return Optional.of(isLog ? ProblemKind.PARTITION_UNAVAILABLE : ProblemKind.SHARD_UNAVAILABLE);
        }
        // A move adds a learner beside all voters.
        boolean redundant = absent.stream()
                .allMatch(replica -> replica.getState().equals("learner") && availableCount >= LOG_VOTER_COUNT);
        return redundant ? Optional.empty() : Optional.of(ProblemKind.REDUNDANCY_REDUCED);
    }

    private static List<ClusterStatus.ShardReplica> listAbsentReplicas(ClusterStatus.Shard shard) {
        return shard.getReplicasList().stream()
                .filter(replica -> !AVAILABLE_STATES.contains(replica.getState())
                        && !(shard.getAwaitsFirstReports() && replica.getState().equals("starting")))
                .toList();
    }

    private void checkShard(ClusterStatus.Shard shard) {
        classifyShard(shard).ifPresent(kind -> addDetail(kind, formatName(shard) + describeShard(shard, kind)));
        shard.getFencedWorkspaceKeysList()
                .forEach(key -> addDetail(
                        ProblemKind.RESTORE_INCOMPLETE,
                        "workspace \"" + Keys.getWorkspaceId(key)
                                + "\" refuses requests until its `worthwise restore` has completed or is cancelled"));
        long lagMillis = shard.getReplicasList().stream()
                .filter(replica -> replica.getState().equals("serving"))
                .mapToLong(ClusterStatus.ShardReplica::getLagMillis)
                .max()
                .orElse(0);
        if (lagMillis > MAX_LAG_MILLIS) {
            maxLagMillis = Math.max(maxLagMillis, lagMillis);
            addDetail(ProblemKind.STORE_LAGGING, formatName(shard) + " is " + lagMillis / 1000 + " s behind");
        }
    }

    private static String formatName(ClusterStatus.Shard shard) {
        return ShardTables.formatRole(shard.getStore())
                + (shard.getStore() == Role.LOG ? " partition " : " shard ")
                + shard.getShardId();
    }

    private static String describeShard(ClusterStatus.Shard shard, ProblemKind kind) {
        String replicas = listAbsentReplicas(shard).stream()
                .map(replica -> replica.getNodeName() + ": " + replica.getState())
                .collect(Collectors.joining(", "));
        return switch (kind) {
                    case RESTORE_INCOMPLETE -> " refuses requests until `worthwise restore` has completed";
                    case PARTITION_UNAVAILABLE -> " has no leader";
                    case SHARD_UNAVAILABLE -> " has no serving replica";
                    case STATE_UNKNOWN -> " has a replica that has not reported";
                    default -> " has a replica that does not serve";
                }
                + (replicas.isEmpty() ? "" : " (" + replicas + ")");
    }

    private void checkNode(ClusterStatus.Node node) {
        String name = "node " + node.getNode().getName();
        switch (node.getState()) {
            case "up", "draining" -> checkRunningNode(node, name);
            case "down" -> addDetail(ProblemKind.NODE_DOWN, name + " is down");
            case "other_timeline" ->
                addDetail(
                        ProblemKind.TIMELINE_CONFLICT,
                        name + " is on another timeline, and waits for `worthwise recover --adopt-node`");
            default -> addDetail(ProblemKind.STATE_UNKNOWN, name + " has not reached the controller's new leader");
        }
        node.getQuarantinedReplicasList()
                .forEach(replica -> addDetail(
                        ProblemKind.REPLICA_QUARANTINED,
                        name + " cannot erase replica " + replica + ", which waits for `worthwise quarantine`"));
    }

    private void checkRunningNode(ClusterStatus.Node node, String name) {
        node.getProblemsList()
                .forEach(problem ->
                        addDetail(ProblemKind.parseName(problem.getKind()), name + ": " + problem.getDetail()));
        NodeTraffic traffic = node.getTraffic();
        if (!traffic.getModelMismatch().isEmpty()) {
            addDetail(
                    ProblemKind.MODEL_MISMATCH,
                    "Embedding has stopped on " + node.getNode().getName() + ": " + traffic.getModelMismatch());
        }
        if (traffic.getEmbedderFailing()) {
            addDetail(ProblemKind.EMBEDDER_FAILING, "the embedder calls of " + name + " fail, and its log says why");
        }
        long freeBytes = node.getFreeDiskBytes();
        if (freeBytes < MIN_FREE_DISK_BYTES && freeBytes < MIN_FREE_DISK_SHARE * node.getTotalDiskBytes()) {
            addDetail(ProblemKind.DISK_FULL, name + " has " + (freeBytes >> 20) + " MiB free");
        }
    }

    private void checkTraffic(List<NodeTraffic> traffic) {
        double failureRate =
                traffic.stream().mapToDouble(NodeTraffic::getFailuresPerSecond).sum();
        double requestRate = traffic.stream()
                .mapToDouble(node -> node.getWritesPerSecond() + node.getSearchesPerSecond())
                .sum();
        if (failureRate > MAX_FAILURE_SHARE * requestRate) {
            addDetail(
                    ProblemKind.REQUESTS_FAILING,
                    String.format(Locale.ROOT, "%.1f requests a second got 429 or 5xx in the last 10 s", failureRate));
        }
    }

    private void addDetail(ProblemKind kind, String detail) {
        detailsByKind.computeIfAbsent(kind, _ -> new ArrayList<>()).add(detail);
    }

    private Problem createProblem(ProblemKind kind, List<String> details) {
        int omittedCount = details.size() - MAX_DETAIL_COUNT;
        return new Problem(
                kind,
                details.size(),
                kind.getSummary() + (kind == ProblemKind.STORE_LAGGING ? " " + maxLagMillis / 1000 + " s" : ""),
                details.stream().limit(MAX_DETAIL_COUNT).collect(Collectors.joining("; "))
                        + (omittedCount > 0 ? "; and " + omittedCount + " more" : ""));
    }
}
