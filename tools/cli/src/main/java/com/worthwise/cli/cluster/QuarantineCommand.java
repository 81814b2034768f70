package com.worthwise.cli.cluster;

import com.worthwise.cli.terminal.CommandException;
import com.worthwise.cli.terminal.PrintingCommand;
import com.worthwise.cli.terminal.TerminalText;
import com.worthwise.consensus.message.QuarantineRequest;
import com.worthwise.consensus.message.QuarantinedReplica;
import com.worthwise.consensus.replica.ConsensusMethods;
import com.worthwise.runtime.rpc.RpcException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "quarantine",
        description = "List, restore or delete the log replicas that a node has quarantined.",
        footer = """

                --restore merges no writes into a partition that has replaced the replica. It is refused if the
                replica could displace the running controller or a current partition.""")
public final class QuarantineCommand extends PrintingCommand {
    @Mixin
    private NodeCallOptions nodeOptions = new NodeCallOptions();

    @Option(
            names = "--restore",
            paramLabel = "NAME",
            description = "Make it the node's replica of its group again, so that recover can continue from it.")
    private @Nullable String restoredName;

    @Option(
            names = "--delete",
            paramLabel = "NAME",
            description = "Delete it permanently, with any acknowledged writes that only it holds.")
    private @Nullable String deletedName;

    @Override
    public Integer call() throws IOException, InterruptedException {
        QuarantineRequest.Builder request = QuarantineRequest.newBuilder();
        if (restoredName != null && deletedName != null) {
            throw createUsageError("give at most one of --restore and --delete");
        } else if (restoredName != null) {
            request.setRestoredName(restoredName);
        } else if (deletedName != null) {
            request.setDeletedName(deletedName);
        }
        List<QuarantinedReplica> replicas;
        try {
            replicas = nodeOptions
                    .callNode(ConsensusMethods.MANAGE_QUARANTINE, request.build())
                    .getReplicasList();
        } catch (RpcException e) {
            throw new CommandException("the request to " + nodeOptions.node + " failed: " + e.getMessage());
        }
        printResult(
                Map.of(
                        "quarantined_replicas",
                        replicas.stream()
                                .map(QuarantineCommand::describeReplica)
                                .toList()),
                () -> formatReplicas(replicas));
        return 0;
    }

    private static Map<String, Object> describeReplica(QuarantinedReplica replica) {
        return Map.of(
                "name",
                replica.getName(),
                "partition_id",
                replica.getGroupId(),
                "log_term",
                replica.getLast().getTerm(),
                "log_index",
                replica.getLast().getIndex(),
                "reason",
                replica.getReason());
    }

    private String formatReplicas(List<QuarantinedReplica> replicas) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of("NAME", "PARTITION", "TERM", "INDEX", "REASON")));
        for (QuarantinedReplica replica : replicas) {
            rows.add(List.of(
                    replica.getName(),
                    replica.getGroupId() == 0 ? "controller" : Long.toString(replica.getGroupId()),
                    Integer.toString(replica.getLast().getTerm()),
                    Long.toString(replica.getLast().getIndex()),
                    replica.getReason()));
        }
        return replicas.isEmpty() ? nodeOptions.node + " has no quarantined replica." : TerminalText.formatTable(rows);
    }
}
