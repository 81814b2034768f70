package com.worthwise.store.feed;

import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.Clock;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.shared.NodeBatcher;
import com.worthwise.store.shared.ReportSender;

/** Reports the applied version and pending counts of a serving replica to the partition's leader, on its loop. */
public final class BacklogReporter {
    private static final long UNCHANGED_INTERVAL_MILLIS = 1000;
    /** A new leader waits for the reports of a backlog before it admits puts, for a limited time. */
    private static final long UNCHANGED_BACKLOG_INTERVAL_MILLIS = 500;

    /** The estimate of log time gives way by one part in this many, in case this clock runs fast. */
    private static final int CLOCK_DRIFT_DIVISOR = 1000;

    private final Clock clock;
    private final ReportSender sender;
    private final ReplicaHandle replica;
    private ReportBacklogRequest lastReport = ReportBacklogRequest.getDefaultInstance();
    private long nextReportMillis = Long.MIN_VALUE;
    private long logTimeOffsetMillis = Long.MIN_VALUE;
    private volatile boolean reporting;

    public BacklogReporter(Clock clock, ReportSender sender, ReplicaHandle replica) {
        this.sender = sender;
        this.clock = clock;
        this.replica = replica;
    }

    /** Sends a report unless one is in flight, or an equal one was sent recently. */
    public void reportBacklog(Store store) {
        long nowMillis = clock.getMonotonicMillis();
        long slowNowMillis = nowMillis - nowMillis / CLOCK_DRIFT_DIVISOR;
        logTimeOffsetMillis =
                Math.max(logTimeOffsetMillis, replica.getFreshness().getLogTimeMillis() - slowNowMillis);
        long pendingCount = store.getPendingCount();
        boolean changed = lastReport.getAppliedVersion() != replica.getAppliedVersion()
                || lastReport.getPendingCount() != pendingCount;
        if (reporting || (!changed && nowMillis < nextReportMillis)) {
            return;
        }
        PartitionRoute route = replica.getRoute();
        ReportBacklogRequest.Builder report = ReportBacklogRequest.newBuilder()
                .setPartitionId(route.getPartitionId())
                .setShardId(replica.getShard().getShardId())
                .setReplicaId(replica.getReplicaId())
                .setAppliedVersion(replica.getAppliedVersion())
                .setWallClockMillis(clock.getWallClockMillis())
                .setMinLogTimeMillis(slowNowMillis + logTimeOffsetMillis)
                .setPendingCount(pendingCount);
        store.addWorkspaceBacklogs(report);
        lastReport = report.build();
        nextReportMillis = NodeBatcher.alignToInterval(
                nowMillis, pendingCount > 0 ? UNCHANGED_BACKLOG_INTERVAL_MILLIS : UNCHANGED_INTERVAL_MILLIS);
        reporting = true;
        sender.sendReport(route.getClient(), lastReport, () -> reporting = false);
    }
}
