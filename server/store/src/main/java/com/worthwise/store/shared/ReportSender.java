package com.worthwise.store.shared;

import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ReportBacklogsRequest;
import com.worthwise.routing.ReplicaGroupClient;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/**
 * Sends the backlog reports of a node's replicas in one call for each node that leads their partitions. Reports that a former
 * leader refuses go to the other members in batches too, so leader transfers add no call for each partition. Thread-safe.
 */
public final class ReportSender {
    /** All replicas report at the same tick, so this need only cover the time that their loops take to run it. */
    private static final long COLLECTION_INTERVAL_MILLIS = 25;

    private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);

    /** Bounds the delay that a silent member adds to a refused report, before the individual call follows a redirect. */
    private static final long RETRY_TIMEOUT_MILLIS = 100;

    /** A report carries clock readings, for whose age the leader allows 1.5 s. The batched attempts share one ATTEMPT_TIMEOUT of it. */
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
        long timeoutMillis = ATTEMPT_TIMEOUT.toMillis();
        sendBatch(address, reports, 1, timeoutMillis, clock.getMonotonicMillis() + timeoutMillis);
    }

    /** {@code attemptCount} includes this attempt. No batched attempt lasts beyond {@code deadlineMillis}. */
    private void sendBatch(
            String address, List<Report> reports, int attemptCount, long timeoutMillis, long deadlineMillis) {
        ReportBacklogsRequest.Builder request = ReportBacklogsRequest.newBuilder();
        reports.forEach(report -> request.addReports(report.request()));
        long sentMillis = clock.getMonotonicMillis();
        transport
                .call(address, LogMethods.REPORT_BACKLOGS, request.build(), Duration.ofMillis(timeoutMillis))
                .whenComplete((response, failure) -> {
                    if (failure != null) {
                        reports.forEach(Report::sendIndividually);
                        return;
                    }
                    latencyListener.accept(clock.getMonotonicMillis() - sentMillis);
                    List<Report> refusedReports = new ArrayList<>();
                    for (int index = 0; index < reports.size(); index++) {
                        Report report = reports.get(index);
                        if (response.getRefusedIndexesList().contains(index)) {
                            refusedReports.add(report);
                            continue;
                        }
                        if (attemptCount > 1) {
                            report.partition().updateLeader(address);
                        }
                        report.onFinished().run();
                    }
                    retryReports(address, refusedReports, attemptCount, deadlineMillis);
                });
    }

    /** Sends each report to the member after {@code refusingAddress}, or individually once all members have refused it. */
    private void retryReports(String refusingAddress, List<Report> reports, int attemptCount, long deadlineMillis) {
        long timeoutMillis = Math.min(RETRY_TIMEOUT_MILLIS, deadlineMillis - clock.getMonotonicMillis());
        Map<String, List<Report>> reportsByAddress = new LinkedHashMap<>();
        for (Report report : reports) {
            if (timeoutMillis > 0
                    && attemptCount < report.partition().getMemberAddresses().size()) {
                reportsByAddress
                        .computeIfAbsent(report.partition().getNextMember(refusingAddress), _ -> new ArrayList<>())
                        .add(report);
            } else {
                report.sendIndividually();
            }
        }
        reportsByAddress.forEach(
                (address, batch) -> sendBatch(address, batch, attemptCount + 1, timeoutMillis, deadlineMillis));
    }
}
