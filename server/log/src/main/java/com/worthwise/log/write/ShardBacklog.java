package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.BacklogSummary;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.routing.queue.CongestionWindow;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the leader knows of one store shard: its best replica's report, plus the chunks accepted above that report's
 * version. Owned by the group's event loop.
 */
final class ShardBacklog {
    /** After this time without a newer report from the best replica, any replica that is as far replaces it. */
    private static final long REPORT_LIFETIME_MILLIS = 2500;

    private static final int MAX_ADDITION_COUNT = 65_536;
    private static final int MERGED_WORKSPACE_COUNT = 1024;
    private static final int MAX_SUMMARIZED_WORKSPACE_COUNT = 1024;
    private static final int MAX_UNLISTED_WORKSPACE_COUNT = 65_536;

    private final Deque<Addition> additions = new ArrayDeque<>();
    private final Map<ByteString, Long> addedCountsByWorkspace = new HashMap<>();
    private final Map<ByteString, Long> reportedCountsByWorkspace = new HashMap<>();
    private final CongestionWindow window = new CongestionWindow(0);
    private final long minLargeChunkCount;
    /** The additions up to this version are unknown, because an earlier leader accepted them. */
    private final long assumedVersion;

    /** A report below this version can lack chunks that the inherited summary counts. */
    private long summaryVersion;

    private boolean hasSummary;
    private ShardDescriptor shard;
    private long addedCount;
    private long reportedCount;
    private long appliedVersion;
    private @Nullable Long reportingReplicaId;
    private long reportMillis;

    /** The versions that waited when the last bulk put was admitted, or the fewest that have waited since. */
    private long importBacklogCount;

    /** New chunks that a report includes from {@code version} on. */
    private record Addition(long version, ByteString workspaceKey, long chunkCount) {}

    /**
     * Until its first report, the shard counts as having applied {@code assumedVersion} with no pending chunk.
     *
     * @param minLargeChunkCount a workspace with fewer pending chunks is far from its bound
     */
    ShardBacklog(ShardDescriptor shard, long assumedVersion, long minLargeChunkCount) {
        this.minLargeChunkCount = minLargeChunkCount;
        this.shard = shard;
        this.assumedVersion = assumedVersion;
        appliedVersion = assumedVersion;
    }

    ShardDescriptor getShard() {
        return shard;
    }

    void setShard(ShardDescriptor newShard) {
        shard = newShard;
    }

    /** Returns the window whose completed count is the highest version that any replica has reported. */
    CongestionWindow getWindow() {
        return window;
    }

    /** Call it while the shard is not congested, with the version of the partition's last bulk put. */
    void recordBulkVersion(long version) {
        importBacklogCount = Math.max(0, version - window.getCompletedCount());
    }

    /**
     * Returns false if the work up to {@code version} exceeds {@code windowMillis}. The window engages only after an import
     * has built a backlog of seconds, so that backlog counts against {@code bulk} puts alone.
     */
    boolean admitPut(long version, boolean bulk, long windowMillis, long nowMillis) {
        long waitingCount = version - window.getCompletedCount();
        importBacklogCount = Math.min(importBacklogCount, waitingCount);
        boolean admitted = window.admitWork(waitingCount - (bulk ? 0 : importBacklogCount), windowMillis, nowMillis);
        if (admitted && bulk) {
            importBacklogCount = waitingCount;
        }
        return admitted;
    }

    boolean hasReport() {
        return reportingReplicaId != null;
    }

    boolean isSilent(long nowMillis) {
        return !hasReport() || nowMillis - reportMillis > REPORT_LIFETIME_MILLIS;
    }

    /** Continues from what an earlier leader knew. Call it before any report or addition. */
    void adoptSummary(BacklogSummary.Shard summary) {
        appliedVersion -= summary.getLagVersionCount();
        summaryVersion = appliedVersion;
        hasSummary = true;
        reportedCount = summary.getChunkCount();
        putReportedCounts(summary.getWorkspacesList());
    }

    boolean hasSummary() {
        return hasSummary;
    }

    /** Counts chunks that an earlier leader accepted, until the first report replaces them. */
    void adoptChunks(ByteString workspaceKey, long chunkCount) {
        reportedCount += chunkCount;
        reportedCountsByWorkspace.merge(copyKey(workspaceKey), chunkCount, Long::sum);
    }

    BacklogSummary.Shard createSummary(long partitionVersion) {
        BacklogSummary.Shard.Builder summary = BacklogSummary.Shard.newBuilder()
                .setShardId(shard.getShardId())
                .setLagVersionCount(Math.max(0, partitionVersion - appliedVersion))
                .setChunkCount(Math.max(0, getChunkCount()));
        listHeaviestWorkspaces(MAX_SUMMARIZED_WORKSPACE_COUNT)
                .forEach(workspace -> summary.addWorkspacesBuilder()
                        .setWorkspaceKey(workspace.getKey())
                        .setPendingCount(workspace.getValue()));
        return summary.build();
    }

    long getAppliedVersion() {
        return appliedVersion;
    }

    long getChunkCount() {
        return reportedCount + addedCount;
    }

    long getChunkCount(ByteString workspaceKey) {
        return reportedCountsByWorkspace.getOrDefault(workspaceKey, 0L)
                + addedCountsByWorkspace.getOrDefault(workspaceKey, 0L);
    }

    /** Records a put at {@code version}. Versions must not decrease. */
    void addChunks(long version, ByteString workspaceKey, long chunkCount) {
        if (additions.size() == MAX_ADDITION_COUNT) {
            mergeAdditions();
        }
        appendAddition(new Addition(version, copyKey(workspaceKey), chunkCount));
    }

    /** Cancels the backlog of a workspace that was deleted at {@code version}, until a report reflects that. */
    void removeWorkspace(long version, ByteString workspaceKey) {
        long chunkCount = getChunkCount(workspaceKey);
        if (chunkCount > 0) {
            addChunks(version, workspaceKey, -chunkCount);
        }
    }

    /** Adopts {@code report} if it is from the best replica: the one that is furthest and has the least backlog. */
    void handleReport(ReportBacklogRequest report, long nowMillis) {
        if (reportingReplicaId != null) {
            boolean replaceable = reportingReplicaId == report.getReplicaId()
                    || nowMillis - reportMillis > REPORT_LIFETIME_MILLIS
                    || appliedVersion < Math.min(assumedVersion, report.getAppliedVersion());
            if (report.getAppliedVersion() < appliedVersion
                    || (!replaceable && report.getPendingCount() > estimatePendingCount(report.getAppliedVersion()))) {
                return;
            }
        }
        reportingReplicaId = report.getReplicaId();
        reportMillis = nowMillis;
        appliedVersion = report.getAppliedVersion();
        if (appliedVersion < summaryVersion && report.getPendingCount() < reportedCount) {
            return;
        }
        reportedCount = report.getPendingCount();
        long maxUnlistedCount = computeMaxUnlistedCount(report);
        List<Map.Entry<ByteString, Long>> estimates = maxUnlistedCount >= minLargeChunkCount
                ? listHeaviestWorkspaces(MAX_UNLISTED_WORKSPACE_COUNT)
                : List.of();
        while (!additions.isEmpty() && additions.getFirst().version() <= appliedVersion) {
            Addition addition = additions.removeFirst();
            adjustAddedCounts(addition.workspaceKey(), -addition.chunkCount());
        }
        reportedCountsByWorkspace.clear();
        for (Map.Entry<ByteString, Long> estimate : estimates) {
            long countAtReport = estimate.getValue() - addedCountsByWorkspace.getOrDefault(estimate.getKey(), 0L);
            reportedCountsByWorkspace.put(estimate.getKey(), Math.min(countAtReport, maxUnlistedCount));
        }
        putReportedCounts(report.getWorkspacesList());
    }

    /** A report lists only the heaviest workspaces. Returns the most pending chunks that any other one can have. */
    private static long computeMaxUnlistedCount(ReportBacklogRequest report) {
        LongSummaryStatistics listed = report.getWorkspacesList().stream()
                .mapToLong(ReportBacklogRequest.WorkspaceBacklog::getPendingCount)
                .summaryStatistics();
        return Math.min(listed.getMin(), report.getPendingCount() - listed.getSum());
    }

    private void putReportedCounts(List<ReportBacklogRequest.WorkspaceBacklog> workspaces) {
        workspaces.forEach(
                workspace -> reportedCountsByWorkspace.put(workspace.getWorkspaceKey(), workspace.getPendingCount()));
    }

    private List<Map.Entry<ByteString, Long>> listHeaviestWorkspaces(int maxCount) {
        Map<ByteString, Long> counts = new HashMap<>(reportedCountsByWorkspace);
        addedCountsByWorkspace.forEach((workspaceKey, count) -> counts.merge(workspaceKey, count, Long::sum));
        return counts.entrySet().stream()
                .filter(entry -> entry.getValue() > 0)
                .sorted(Map.Entry.<ByteString, Long>comparingByValue().reversed())
                .limit(maxCount)
                .toList();
    }

    private long estimatePendingCount(long version) {
        long pendingCount = reportedCount;
        for (Addition addition : additions) {
            if (addition.version() > version) {
                break;
            }
            pendingCount += addition.chunkCount();
        }
        return pendingCount;
    }

    /** Bounds the memory while the shard is down: one addition for each heavy workspace, and one for all others. */
    private void mergeAdditions() {
        long version = additions.getLast().version();
        Map<ByteString, Long> counts = new LinkedHashMap<>();
        additions.forEach(addition -> counts.merge(addition.workspaceKey(), addition.chunkCount(), Long::sum));
        List<Addition> heaviest = counts.entrySet().stream()
                .map(entry -> new Addition(version, entry.getKey(), entry.getValue()))
                .sorted(Comparator.comparingLong(addition -> -Math.abs(addition.chunkCount())))
                .limit(MERGED_WORKSPACE_COUNT)
                .toList();
        long totalCount = addedCount;
        additions.clear();
        addedCountsByWorkspace.clear();
        addedCount = 0;
        heaviest.forEach(this::appendAddition);
        appendAddition(new Addition(version, ByteString.EMPTY, totalCount - addedCount));
    }

    private void appendAddition(Addition addition) {
        additions.addLast(addition);
        adjustAddedCounts(addition.workspaceKey(), addition.chunkCount());
    }

    private void adjustAddedCounts(ByteString workspaceKey, long delta) {
        addedCount += delta;
        addedCountsByWorkspace.compute(workspaceKey, (_, count) -> {
            long sum = (count == null ? 0 : count) + delta;
            return sum == 0 ? null : sum;
        });
    }

    /** A slice of a command would keep the whole command in memory. */
    private static ByteString copyKey(ByteString key) {
        return ByteString.copyFrom(key.asReadOnlyByteBuffer());
    }
}
