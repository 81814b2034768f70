package com.worthwise.control.operation;

import com.google.protobuf.ByteString;
import com.worthwise.control.message.OperationRecord;
import com.worthwise.control.message.SweepProgress;
import com.worthwise.control.partition.ClusterObserver;
import com.worthwise.control.partition.TrackedPartition;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.ShardTables;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.OperationStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.protocol.message.Role;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.VerificationCounts;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Visits a key range in each of the three stores, with several concurrent cursors. A cursor is a key, not a shard, so it
 * stays valid across splits and moves. It advances, together with the results for the keys that it passes, only after
 * all replicas have been visited for them.
 */
abstract class SweepOperation extends Operation {
    /** Bounds the saved record and the visits that the controller handles. Up to this many nodes, a sweep takes a constant time. */
    private static final int MAX_CURSORS_PER_STORE = 256;

    /** The three replicas of one log partition serve all cursors of a workspace. */
    private static final int MAX_CURSORS_PER_WORKSPACE = 32;

    private static final int MAX_FINDINGS = 5;
    private static final int MAX_CURSORS_PER_NODE = 4;

    /** A cursor is halved if it needs more than this number of further visits to pass its workspace. */
    private static final int MIN_DIVIDED_VISIT_COUNT = 16;

    /** The store and end key of each cursor with a visit in flight. */
    private final Set<CursorId> busyCursors = new HashSet<>();

    private final Map<CursorId, Long> progressMillisByCursor = new HashMap<>();

    private record CursorId(Role store, ByteString endKey) {}

    /**
     * The outcome of one visit.
     *
     * @param endKey the first key that was not visited, or empty if that is the end of all keys
     */
    record Visit(ByteString endKey, VerificationCounts counts, List<String> findings) {}

    SweepOperation(ClusterObserver cluster, OperationRecord record) {
        super(cluster, record);
    }

    /** Returns cursors over one workspace, or all for an empty {@code workspaceKey}: up to one for each store node, and as many inside divided workspaces. */
    static SweepProgress createProgress(ClusterObserver cluster, ByteString workspaceKey) {
        SweepProgress.Builder progress = SweepProgress.newBuilder().setWorkspaceKey(workspaceKey);
        KeyRange range = Keys.getPrefixRange(workspaceKey);
        List<TrackedPartition> partitions = cluster.partitions().listPartitions(range);
        for (Role store : ShardTables.STORE_ROLES) {
            long nodeCount = countNodes(cluster, store);
            int cursorCount = Math.clamp(Math.min(nodeCount, partitions.size()), 1, MAX_CURSORS_PER_STORE);
            SortedSet<ByteString> boundaries = new TreeSet<>(Keys::compareKeys);
            boundaries.addAll(selectEvenly(
                    partitions.stream()
                            .map(partition -> partition.location.getRange().getStartKey())
                            .toList(),
                    cursorCount));
            boundaries.addAll(selectEvenly(
                    listDividingKeys(partitions, store, range), Math.clamp(nodeCount, 1, MAX_CURSORS_PER_WORKSPACE)));
            boundaries.removeIf(key -> Keys.compareKeys(key, range.getStartKey()) <= 0);
            ByteString startKey = range.getStartKey();
            for (ByteString endKey : Stream.concat(boundaries.stream(), Stream.of(range.getEndKey()))
                    .toList()) {
                progress.addCursorsBuilder().setStore(store).setRemainingRange(KeyRanges.createRange(startKey, endKey));
                startKey = endKey;
            }
        }
        return progress.build();
    }

    static long countNodes(ClusterObserver cluster, Role store) {
        return cluster.registry().getNodes().stream()
                .filter(node -> node.descriptor.getRolesList().contains(store))
                .count();
    }

    /** Returns the shard boundaries inside the workspaces of {@code range}. */
    private static List<ByteString> listDividingKeys(List<TrackedPartition> partitions, Role store, KeyRange range) {
        return partitions.stream()
                .filter(partition -> partition.descriptor != null)
                .flatMap(partition -> ShardTables.findShards(partition.getDescriptor(), store, range).stream())
                .map(shard -> shard.getRange().getStartKey())
                .filter(key -> !Keys.isWorkspaceBoundary(key))
                .toList();
    }

    private static List<ByteString> selectEvenly(List<ByteString> keys, int maxCount) {
        int count = Math.min(maxCount, keys.size());
        return IntStream.range(0, count)
                .mapToObj(index -> keys.get(index * keys.size() / count))
                .toList();
    }

    abstract SweepProgress.Builder getProgress();

    /** Visits {@code range}, which lies within {@code shard}, or a part of it that begins at its start. */
    abstract CompletableFuture<Visit> visitRange(ShardDescriptor shard, KeyRange range);

    abstract void recordCounts(VerificationCounts counts);

    /** Every cursor has reached its end. */
    abstract void finishSweep();

    @Override
    final void advance() {
        if (getProgress().getCursorsCount() == 0) {
            finishSweep();
        }
        List.copyOf(getProgress().getCursorsList()).forEach(this::startVisit);
    }

    final String describeReplica(ShardDescriptor shard, Replica replica) {
        return ShardTables.formatRole(shard.getStore()) + " shard " + shard.getShardId() + " on node "
                + cluster.registry().getName(replica.getAddress());
    }

    private void startVisit(SweepProgress.Cursor cursor) {
        KeyRange remaining = cursor.getRemainingRange();
        CursorId cursorId = new CursorId(cursor.getStore(), remaining.getEndKey());
        if (!isRunning() || !busyCursors.add(cursorId)) {
            return;
        }
        progressMillisByCursor.putIfAbsent(cursorId, context.getNowMillis());
        context.handleOutcome(
                CompletableFuture.completedFuture(remaining.getStartKey())
                        .thenApply(key -> cluster.getShard(cursor.getStore(), key))
                        .thenCompose(
                                shard -> visitRange(shard, KeyRanges.intersectRanges(shard.getRange(), remaining))),
                visit -> {
                    busyCursors.remove(cursorId);
                    progressMillisByCursor.remove(cursorId);
                    if (isRunning()) {
                        advanceCursor(cursor, visit);
                    }
                },
                failure -> {
                    busyCursors.remove(cursorId);
                    long stalledMillis = context.getNowMillis() - progressMillisByCursor.getOrDefault(cursorId, 0L);
                    if (stalledMillis > context.limits.stallTimeoutMillis()) {
                        finishOperation(
                                OperationStatus.State.FAILED,
                                "no progress for " + stalledMillis + " ms: " + failure.getMessage());
                    }
                    setDetail("waiting: " + failure.getMessage());
                });
    }

    /**
     * Returns the key at which to divide {@code rest}, the range that the latest visit of {@code cursor} has left, or null.
     * A visit reads its rows one after another, so one cursor cannot pass a large workspace in a useful time.
     */
    private @Nullable ByteString findDividingKey(SweepProgress.Cursor cursor, KeyRange rest) {
        ByteString workspaceKey = Keys.findWorkspaceKey(rest.getStartKey());
        ByteString visitedKey = cursor.getRemainingRange().getStartKey();
        if (workspaceKey == null || !visitedKey.startsWith(workspaceKey)) {
            return null;
        }
        double visitedShare =
                KeyRanges.computeShare(KeyRanges.createRange(visitedKey, rest.getStartKey()), workspaceKey);
        return visitedShare > 0
                        && KeyRanges.computeShare(rest, workspaceKey) > MIN_DIVIDED_VISIT_COUNT * visitedShare
                        && canAddCursor(cursor.getStore(), workspaceKey)
                ? KeyRanges.computeMiddleKey(rest, workspaceKey)
                : null;
    }

    private boolean canAddCursor(Role store, ByteString workspaceKey) {
        List<ByteString> startKeys = getProgress().getCursorsList().stream()
                .filter(cursor -> cursor.getStore() == store)
                .map(cursor -> cursor.getRemainingRange().getStartKey())
                .toList();
        return startKeys.size() < MAX_CURSORS_PER_NODE * countNodes(cluster, store)
                && startKeys.stream()
                                .filter(key -> key.startsWith(workspaceKey))
                                .count()
                        < MAX_CURSORS_PER_WORKSPACE;
    }

    private void advanceCursor(SweepProgress.Cursor cursor, Visit visit) {
        SweepProgress.Builder progress = getProgress();
        recordCounts(visit.counts());
        // A log replica that differs makes intact stores differ too, and its findings sort before theirs.
        List<String> findings = Stream.concat(progress.getFindingsList().stream(), visit.findings().stream())
                .sorted()
                .limit(MAX_FINDINGS)
                .toList();
        progress.clearFindings().addAllFindings(findings);
        int index = progress.getCursorsList().indexOf(cursor);
        KeyRange remaining = cursor.getRemainingRange();
        if (visit.endKey().equals(remaining.getEndKey())) {
            progress.removeCursors(index);
        } else {
            KeyRange.Builder rest = remaining.toBuilder().setStartKey(visit.endKey());
            ByteString dividingKey = findDividingKey(cursor, rest.build());
            if (dividingKey != null) {
                // The next call of advance starts this cursor.
                progress.addCursors(cursor.toBuilder()
                        .setRemainingRange(remaining.toBuilder().setStartKey(dividingKey)));
                rest.setEndKey(dividingKey);
            }
            progress.setCursors(index, cursor.toBuilder().setRemainingRange(rest));
            startVisit(progress.getCursors(index));
        }
        double remainingShare = progress.getCursorsList().stream()
                .map(SweepProgress.Cursor::getRemainingRange)
                .mapToDouble(range -> KeyRanges.computeShare(range, progress.getWorkspaceKey()))
                .sum();
        record.getStatusBuilder().setProgress((float) (1 - remainingShare / ShardTables.STORE_ROLES.size()));
        setDetail("visiting " + progress.getCursorsCount() + " remaining key ranges");
        if (progress.getCursorsCount() == 0) {
            finishSweep();
        }
    }
}
