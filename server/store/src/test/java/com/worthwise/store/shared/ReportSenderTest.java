package com.worthwise.store.shared;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ReportBacklogsResponse;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedNode;
import com.worthwise.simulator.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sends the reports of partitions whose leadership has moved from the first member to the last. */
class ReportSenderTest {
    private static final List<String> MEMBERS = List.of("former:1", "follower:1", "leader:1");
    private static final int PARTITION_COUNT = 20;

    private final Simulation simulation = new Simulation(1);
    private final SimulatedNode store = simulation.startNode("store:1", Settings.DEFAULTS);
    private final List<SimulatedNode> members =
            MEMBERS.stream().map(this::startMember).toList();
    private final ReportSender sender = new ReportSender(store, _ -> {});
    private final List<ReplicaGroupClient> partitions = IntStream.range(0, PARTITION_COUNT)
            .mapToObj(_ -> new ReplicaGroupClient(store, MEMBERS, () -> {}, _ -> false, _ -> false))
            .toList();
    private final List<ReportBacklogRequest> acceptedReports = new ArrayList<>();
    private int callCount;
    private int finishedCount;

    @Test
    void leaderTransfersCostOneCallForEachMember() {
        sendReportsToFormerLeader();

        assertThat(callCount).isEqualTo(MEMBERS.size());
    }

    @Test
    void reportsReachTheLeaderPastSilentMember() {
        members.get(1).pause();

        sendReportsToFormerLeader();
    }

    private void sendReportsToFormerLeader() {
        for (ReplicaGroupClient partition : partitions) {
            partition.updateLeader(MEMBERS.getFirst());
            sender.sendReport(partition, ReportBacklogRequest.getDefaultInstance(), () -> finishedCount++);
        }
        simulation.runFor(Duration.ofMillis(200));

        assertThat(acceptedReports).hasSize(PARTITION_COUNT);
        assertThat(finishedCount).isEqualTo(PARTITION_COUNT);
        assertThat(partitions).extracting(ReplicaGroupClient::getLeaderAddress).containsOnly(MEMBERS.getLast());
    }

    private SimulatedNode startMember(String address) {
        SimulatedNode node = simulation.startNode(address, Settings.DEFAULTS);
        boolean leader = address.equals(MEMBERS.getLast());
        node.getTransport().registerHandler(LogMethods.REPORT_BACKLOGS, request -> {
            callCount++;
            ReportBacklogsResponse.Builder response = ReportBacklogsResponse.newBuilder();
            if (leader) {
                acceptedReports.addAll(request.getReportsList());
            } else {
                IntStream.range(0, request.getReportsCount()).forEach(response::addRefusedIndexes);
            }
            return CompletableFuture.completedFuture(response.build());
        });
        node.getTransport().registerHandler(LogMethods.REPORT_BACKLOG, request -> {
            callCount++;
            if (!leader) {
                throw new RpcException(
                        RpcStatus.NOT_LEADER, "not the leader", ByteString.copyFromUtf8(MEMBERS.getLast()));
            }
            acceptedReports.add(request);
            return CompletableFuture.completedFuture(Empty.getDefaultInstance());
        });
        return node;
    }
}
