package com.worthwise.cli.admin;

import com.fasterxml.jackson.databind.JsonNode;
import com.worthwise.cli.terminal.ClientCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.client.Json;
import com.worthwise.client.WorthwiseClient;
import com.worthwise.client.model.ClusterStatus;
import com.worthwise.client.model.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Show nodes, shards, lag, running operations and problems.")
public final class StatusCommand extends ClientCommand {
    /** The newest cluster version of the first release whose nodes report their problems. */
    private static final int PROBLEMS_VERSION = 5;

    @Option(
            names = {"-w", "--workspace"},
            paramLabel = "ID",
            description = "Show only the shards of this workspace.")
    private @Nullable String workspaceId;

    @Override
    protected int runWithClient(WorthwiseClient client) {
        JsonNode status = client.getAdmin().getClusterStatusJson(workspaceId);
        printResult(status, () -> formatStatus(Json.MAPPER.convertValue(status, ClusterStatus.class)));
        return 0;
    }

    private String formatStatus(ClusterStatus status) {
        List<List<String>> nodes = new ArrayList<>(List.of(List.of("NODE", "ROLES", "STATE", "ADDRESS", "VERSION")));
        for (ClusterStatus.Node node : status.nodes()) {
            nodes.add(List.of(
                    node.name(),
                    String.join(",", node.roles()),
                    node.state(),
                    Objects.toString(node.address(), ""),
                    Objects.toString(node.version(), "-")));
        }
        List<List<String>> shards = new ArrayList<>(List.of(
                List.of("STORE", "SHARD", "EPOCH", "LEADER", "VERSION", "CHUNKS", "PENDING", "LAG_MS", "REPLICAS")));
        status.shards().forEach(shard -> shards.add(formatShard(shard)));
        List<List<String>> operations = new ArrayList<>(List.of(List.of("OPERATION", "KIND", "PROGRESS", "DETAIL")));
        for (Operation operation : status.operations()) {
            operations.add(List.of(
                    Objects.toString(operation.operationId(), ""),
                    Objects.toString(operation.kind(), ""),
                    Math.round(100 * operation.progress()) + "%",
                    OperationCommand.formatProgress(operation)));
        }
        List<List<String>> quarantined = new ArrayList<>(List.of(List.of("QUARANTINED_REPLICA", "NODE")));
        status.nodes()
                .forEach(node ->
                        node.quarantinedReplicas().forEach(name -> quarantined.add(List.of(name, node.name()))));
        List<List<String>> domains = new ArrayList<>(List.of(List.of("FAILURE_DOMAIN", "CLUSTER_SURVIVES_LOSS")));
        status.failureDomains()
                .forEach(domain ->
                        domains.add(List.of(domain.name(), domain.survivesLoss() ? "yes" : "no: " + domain.detail())));
        return Stream.of(nodes, domains, shards, operations, quarantined)
                        .filter(table -> table.size() > 1)
                        .map(table -> TerminalText.formatTable(table) + "\n\n")
                        .collect(Collectors.joining())
                + formatClusterVersion(status)
                + formatEmbedders(status)
                + formatProblems(status);
    }

    /** Only a cluster without any problem gets the word "Healthy". */
    private String formatProblems(ClusterStatus status) {
        List<ClusterStatus.ClusterProblem> problems = status.problems();
        String note = status.nodes().stream()
                        .anyMatch(
                                node -> node.maxClusterVersion() != null && node.maxClusterVersion() < PROBLEMS_VERSION)
                ? "Nodes of release 0.2.0 report no problem of the backup, a restore or the erasure.\n"
                : "";
        if (problems == null ? status.isEveryReplicaServing() : problems.isEmpty()) {
            return note
                    + (workspaceId == null
                            ? "Healthy: no problem is reported."
                            : "No node and no shard of this workspace has a problem. Omit --workspace to check the other shards.");
        }
        return note
                + (problems == null
                        ? "Degraded: a node is not up or a replica does not serve."
                        : problems.stream()
                                .map(problem -> "  " + problem.severity() + " " + problem.kind() + ": "
                                        + TerminalText.escapeLine(problem.detail()))
                                .collect(Collectors.joining("\n", "Degraded:\n", "")));
    }

    private static String formatClusterVersion(ClusterStatus status) {
        Integer version = status.clusterVersion();
        if (version == null) {
            return "";
        }
        List<String> remainingNames = status.nodes().stream()
                .filter(node -> Objects.requireNonNullElse(node.maxClusterVersion(), 0) <= version)
                .map(ClusterStatus.Node::name)
                .toList();
        return "Cluster version " + version
                + (remainingNames.isEmpty()
                        ? ", which `worthwise upgrade finalize` can raise"
                        : remainingNames.size() < status.nodes().size()
                                ? ". These nodes have not reported a newer release: "
                                        + TerminalText.escapeLine(String.join(", ", remainingNames))
                                : "")
                + ".\n";
    }

    /** Returns an empty string while every shard has the embedder {@code default}. */
    private static String formatEmbedders(ClusterStatus status) {
        List<String> names = status.shards().stream()
                .flatMap(shard -> Stream.ofNullable(shard.embedder()))
                .distinct()
                .sorted()
                .toList();
        return names.stream().allMatch("default"::equals)
                ? ""
                : "Vectors of embedder " + String.join(" and ", names) + ".\n";
    }

    private static List<String> formatShard(ClusterStatus.Shard shard) {
        String replicas =
                shard.replicas().stream().map(StatusCommand::formatReplica).collect(Collectors.joining(", "));
        return List.of(
                shard.store(),
                shard.shardId(),
                Long.toString(shard.epoch()),
                Objects.toString(shard.leader(), "-"),
                formatMaximum(shard, ClusterStatus.Replica::appliedVersion),
                formatMaximum(shard, ClusterStatus.Replica::chunkCount),
                formatMaximum(shard, ClusterStatus.Replica::pendingCount),
                formatMaximum(shard, ClusterStatus.Replica::lagMs),
                replicas);
    }

    /** A log replica that does not serve can hold entries that it has not applied, so its last entry is shown. */
    private static String formatReplica(ClusterStatus.Replica replica) {
        String lastEntry =
                replica.logIndex() == 0 ? "" : " at term " + replica.logTerm() + " index " + replica.logIndex();
        return replica.node() + (replica.isServing() ? "" : " (" + replica.state() + lastEntry + ")");
    }

    private static String formatMaximum(ClusterStatus.Shard shard, ToLongFunction<ClusterStatus.Replica> field) {
        return Long.toString(shard.replicas().stream().mapToLong(field).max().orElse(0));
    }
}
