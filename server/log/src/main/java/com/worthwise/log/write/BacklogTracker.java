package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.message.BacklogSummary;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.StoreTrait;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ReportBacklogRequest;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.routing.queue.CounterHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/** The backlog of every store shard of a partition, during one leadership. Owned by the group's event loop. */
final class BacklogTracker {
    /** Up to this many comparisons, searching the old chunk list is cheaper than building sets. */
    private static final int MAX_SEARCHED_PAIR_COUNT = 4096;

    /** A backlog counts as large from this fraction of its bound. */
    private static final int LARGE_BACKLOG_DIVISOR = 16;

    private final NavigableMap<ByteString, ShardBacklog> vectorShardsByStartKey = new TreeMap<>(Keys::compareKeys);
    private final long minLargeChunkCount;
    private final CounterHistory appliedVersions;
    private final BulkWindow bulkWindow;
    private final ReplicaLags replicaLags;
    private Map<Long, ShardBacklog> shardsById = new LinkedHashMap<>();

    BacklogTracker(AppliedState applied, WriteLimits limits, BacklogSummary inherited, long historyVersion) {
        Duration maxStoreLag = limits.maxStoreLag();
        minLargeChunkCount = Math.max(
                1, Math.min(limits.maxWorkspaceChunkCount(), limits.maxPartitionChunkCount()) / LARGE_BACKLOG_DIVISOR);
        appliedVersions = new CounterHistory(maxStoreLag.toMillis(), applied.getAppliedVersion());
        bulkWindow = new BulkWindow(applied.getAppliedVersion(), maxStoreLag);
        replicaLags = new ReplicaLags(applied.partition().getShardsList(), applied.getAppliedVersion(), historyVersion);
        updateShards(applied);
        for (BacklogSummary.Shard summary : inherited.getShardsList()) {
            ShardBacklog shard = shardsById.get(summary.getShardId());
            if (shard != null) {
                shard.adoptSummary(summary);
            }
        }
    }

    /** Returns what the next leader needs to enforce the bounds before it has reports. It is empty in a healthy partition. */
    BacklogSummary createSummary(long appliedVersion, long nowMillis) {
        BacklogSummary.Builder summary = BacklogSummary.newBuilder();
        for (ShardBacklog shard : shardsById.values()) {
            boolean behind = shard.getChunkCount() > 0 || shard.getAppliedVersion() < appliedVersion;
            if (shard.getChunkCount() >= minLargeChunkCount || (behind && shard.isSilent(nowMillis))) {
                summary.addShards(shard.createSummary(appliedVersion));
            }
        }
        return summary.build();
    }

    ReplicaLags getReplicaLags() {
        return replicaLags;
    }

    BulkWindow getBulkWindow() {
        return bulkWindow;
    }

    /** Returns the number of distinct hashes in {@code newList} that {@code oldList} lacks. */
    static int countAddedChunks(ByteString oldList, ByteString newList) {
        ChunkList oldChunks = new ChunkList(oldList);
        ChunkList newChunks = new ChunkList(newList);
        int chunkCount = newChunks.getChunkCount();
        if ((long) chunkCount * (chunkCount + oldChunks.getChunkCount()) > MAX_SEARCHED_PAIR_COUNT) {
            Set<ChunkHash> added = newChunks.collectHashes();
            added.removeAll(oldChunks.collectHashes());
            return added.size();
        }
        int addedCount = 0;
        for (int index = 0; index < chunkCount; index++) {
            ChunkHash hash = newChunks.getHash(index);
            if (oldChunks.findChunk(hash) < 0 && newChunks.findChunk(hash) == index) {
                addedCount++;
            }
        }
        return addedCount;
    }

    private static int countAddedChunks(Change change) {
        return change.getTextVersion() == change.getVersion()
                ? countAddedChunks(
                        change.getPrevious().getChunkList(), change.getHeader().getChunkList())
                : 0;
    }

    /** Follows the shard table of {@code applied}, and keeps what is known of the shards that remain. */
    void updateShards(AppliedState applied) {
        Map<Long, ShardBacklog> previous = shardsById;
        shardsById = new LinkedHashMap<>();
        vectorShardsByStartKey.clear();
        replicaLags.updateReplicas(applied.partition().getShardsList(), applied.getAppliedVersion());
        bulkWindow.retainReplicas(applied.partition().getShardsList());
        for (ShardDescriptor shard : applied.partition().getShardsList()) {
            ShardBacklog backlog = Objects.requireNonNullElseGet(
                    previous.get(shard.getShardId()),
                    () -> new ShardBacklog(shard, applied.getAppliedVersion(), minLargeChunkCount));
            backlog.setShard(shard);
            shardsById.put(shard.getShardId(), backlog);
            if (StoreTrait.PENDING_CHUNKS.appliesTo(shard.getStore())) {
                vectorShardsByStartKey.put(shard.getRange().getStartKey(), backlog);
            }
        }
    }

    void handleReport(ReportBacklogRequest report, long nowMillis) {
        ShardBacklog backlog = shardsById.get(report.getShardId());
        if (backlog != null
                && backlog.getShard().getReplicasList().stream()
                        .anyMatch(replica -> replica.getReplicaId() == report.getReplicaId())) {
            backlog.handleReport(report, nowMillis);
            boolean late = report.getAppliedVersion() < appliedVersions.getEarlierValue(nowMillis);
            backlog.getWindow().recordProgress(report.getAppliedVersion(), late, nowMillis);
            replicaLags.recordProgress(report.getReplicaId(), report.getAppliedVersion(), nowMillis);
            bulkWindow.recordProgress(
                    report.getReplicaId(), backlog.getShard().getRange(), report.getAppliedVersion(), nowMillis);
        }
    }

    /** Returns true if every vector shard has reported. */
    boolean hasAllReports() {
        return vectorShardsByStartKey.values().stream().allMatch(ShardBacklog::hasReport);
    }

    /** Adds the new chunks of applied puts, and cancels the backlog of deleted workspaces. */
    void recordWrites(List<Change> changes, long nowMillis) {
        if (!changes.isEmpty()) {
            appliedVersions.recordValue(changes.getLast().getVersion(), nowMillis);
            replicaLags.recordLogVersion(changes.getLast().getVersion(), nowMillis);
            bulkWindow.recordWrites(changes, nowMillis);
        }
        for (Change change : changes) {
            if (change.getKind() == Change.Kind.WORKSPACE_DELETION) {
                vectorShardsByStartKey
                        .values()
                        .forEach(shard -> shard.removeWorkspace(change.getVersion(), change.getKey()));
            } else {
                int addedCount = countAddedChunks(change);
                if (addedCount > 0) {
                    getVectorShard(change.getKey())
                            .addChunks(change.getVersion(), Keys.getWorkspaceKey(change.getKey()), addedCount);
                }
            }
        }
    }

    /** Adds the new chunks of an earlier leader's {@code change}, unless a report or the summary of {@code summaryVersion} counts them. */
    void adoptChange(Change change, long summaryVersion) {
        ShardBacklog shard = getVectorShard(change.getKey());
        if (!shard.hasReport()
                && KeyRanges.containsKey(shard.getShard().getRange(), change.getKey())
                && (!shard.hasSummary() || change.getVersion() > summaryVersion)) {
            shard.adoptChunks(Keys.getWorkspaceKey(change.getKey()), countAddedChunks(change));
        }
    }

    private ShardBacklog getVectorShard(ByteString key) {
        return Objects.requireNonNull(vectorShardsByStartKey.floorEntry(key)).getValue();
    }

    long getChunkCount() {
        long chunkCount = 0;
        for (ShardBacklog shard : vectorShardsByStartKey.values()) {
            chunkCount += Math.max(0, shard.getChunkCount());
        }
        return chunkCount;
    }

    long getChunkCount(ByteString workspaceKey) {
        KeyRange range = Keys.getPrefixRange(workspaceKey);
        ByteString firstKey = Objects.requireNonNullElse(vectorShardsByStartKey.floorKey(workspaceKey), workspaceKey);
        long chunkCount = 0;
        for (ShardBacklog shard : vectorShardsByStartKey.tailMap(firstKey).values()) {
            if (!KeyRanges.isOverlapping(shard.getShard().getRange(), range)) {
                break;
            }
            chunkCount += Math.max(0, shard.getChunkCount(workspaceKey));
        }
        return chunkCount;
    }

    /** Returns the shards, of any store, that apply changes more slowly than they arrive. */
    List<ShardBacklog> updateCongestion(long lastBulkVersion, long nowMillis) {
        List<ShardBacklog> congested = new ArrayList<>();
        for (ShardBacklog shard : shardsById.values()) {
            if (shard.getWindow().isCongested(nowMillis)) {
                congested.add(shard);
            } else {
                shard.recordBulkVersion(lastBulkVersion);
            }
        }
        return congested;
    }

    /** Returns the ranges of the shards, of any store, whose best replica has not applied {@code minVersion}. */
    List<KeyRange> listLaggingRanges(long minVersion) {
        List<KeyRange> ranges = new ArrayList<>();
        for (ShardBacklog shard : shardsById.values()) {
            if (shard.getAppliedVersion() < minVersion) {
                ranges.add(shard.getShard().getRange());
            }
        }
        return ranges;
    }
}
