package com.worthwise.store.shared;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ReportBacklogsRequest;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.function.LongConsumer;

/** Sends the backlog reports of a node's replicas in one call for each node that leads their partitions. Thread-safe. */
public final class ReportSender {
    /** All replicas report at the same tick, so this need only cover the time that their loops take to run it. */
    private static final long COLLECTION_INTERVAL_MILLIS = 25;

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);

    /** A report carries clock readings, for whose age the leader allows 1.5 s. That includes the batched attempt. */
    private static final Duration TIMEOUT = Duration.ofMillis(900);

    private final LongConsumer latencyListener;
    private final Clock clock;
    private final Transport transport;
    private final NodeBatcher<Report> batcher;

    private record Report(ReplicaGroupClient partition, ReportBacklogRequest request, Runnable onFinished) {
        /** Also finds the partition's leader for later reports. */
        void sendIndividually() {
            partition
                    .callLeader(LogMethods.REPORT_BACKLOG, request, ATTEMPT_TIMEOUT, TIMEOUT)
                    .whenComplete((_, _) -> onFinished.run());
        }
    }

    /** {@code latencyListener} receives the milliseconds of each successful call. */
    ReportSender(NodeEnvironment environment, LongConsumer latencyListener) {
        this.latencyListener = latencyListener;
        clock = environment.getClock();
        transport = environment.getTransport();
        batcher = new NodeBatcher<>(environment, this::sendReports);
    }

    /** Runs {@code onFinished}, on any thread, when the report has been delivered or has failed. */
    public void sendReport(ReplicaGroupClient partition, ReportBacklogRequest request, Runnable onFinished) {
        Report report = new Report(partition, request, onFinished);
        String leaderAddress = partition.getLeaderAddress();
        if (leaderAddress.isEmpty()) {
            report.sendIndividually();
        } else {
            batcher.addMessage(leaderAddress, report, COLLECTION_INTERVAL_MILLIS);
        }
    }

    private void sendReports(String address, List<Report> reports) {
        ReportBacklogsRequest.Builder request = ReportBacklogsRequest.newBuilder();
        reports.forEach(report -> request.addReports(report.request()));
        long sentMillis = clock.getMonotonicMillis();
        transport
                .call(address, LogMethods.REPORT_BACKLOGS, request.build(), ATTEMPT_TIMEOUT)
                .whenComplete((response, failure) -> {
                    if (failure == null) {
                        latencyListener.accept(clock.getMonotonicMillis() - sentMillis);
                    }
                    for (int index = 0; index < reports.size(); index++) {
                        if (failure != null || response.getRefusedIndexesList().contains(index)) {
                            reports.get(index).sendIndividually();
                        } else {
                            reports.get(index).onFinished().run();
                        }
                    }
                });
    }
}
