package com.worthwise.store.feed;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ReplicaDatabase;
import com.worthwise.store.ReplicaLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows of workspaces in bounded time on the replica's loop, and releases their space in the background.
 *
 * <p>A small workspace is deleted by key, because range tombstones slow reads. A large one is deleted by range; its
 * chunks are then counted in an earlier snapshot, and the range is compacted. The checkpoint records both steps, so
 * that they resume after a crash.
 */
final class WorkspaceDeleter {
    static final int MAX_POINT_DELETE_COUNT = 1000;

    private static final int MAX_UNCOMPACTED_RANGE_COUNT = 64;
    private static final Duration COMPACTION_DELAY = Duration.ofSeconds(1);
    private static final Duration COMPACTION_RETRY_DELAY = Duration.ofSeconds(30);

    private final ReplicaDatabase database;
    private final KeyRange range;
    private final ReplicaLoop loop;
    private int runningCountTasks;
    private boolean compacting;

    WorkspaceDeleter(ReplicaDatabase database, KeyRange range, ReplicaLoop loop) {
        this.database = database;
        this.range = range;
        this.loop = loop;
    }

    /** Resumes the counting and compaction that a restart interrupted. */
    void resumeCleanup() {
        ReplicaCheckpoint checkpoint = database.getCheckpoint();
        if (checkpoint.getChunkCountStale()) {
            Database.Snapshot snapshot = database.getDatabase().createSnapshot();
            correctChunkCount(snapshot, () -> database.countChunks(snapshot, range) - checkpoint.getChunkCount());
        } else {
            scheduleCompaction();
        }
    }

    /** Adds the deletions to {@code mutations} and {@code checkpoint}, and returns the task to run after the commit. */
    Runnable deleteWorkspaces(
            List<ByteString> workspaceKeys, WriteBatch mutations, ReplicaCheckpoint.Builder checkpoint) {
        List<KeyRange> largeRanges = new ArrayList<>();
        for (ByteString workspaceKey : workspaceKeys) {
            KeyRange deletedRange = KeyRanges.intersectRanges(range, Keys.getPrefixRange(workspaceKey));
            List<WriteBatch.Delete> deletes = listPointDeletes(deletedRange);
            if (deletes == null) {
                largeRanges.add(deletedRange);
            } else if (!deletes.isEmpty()) {
                deletes.forEach(delete -> mutations.delete(delete.table(), delete.key()));
                checkpoint.setChunkCount(
                        checkpoint.getChunkCount() - database.countChunks(database.getDatabase(), deletedRange));
            }
        }
        if (largeRanges.isEmpty()) {
            return () -> {};
        }
        for (KeyRange largeRange : largeRanges) {
            for (Table table : database.getRangeTables()) {
                mutations.deleteRange(
                        table,
                        largeRange.getStartKey().toByteArray(),
                        largeRange.getEndKey().toByteArray());
            }
            if (checkpoint.getUncompactedRangesCount() < MAX_UNCOMPACTED_RANGE_COUNT) {
                checkpoint.addUncompactedRanges(largeRange);
            } else {
                // The first range stays, because its compaction may be running and will remove it.
                KeyRange first = checkpoint.getUncompactedRanges(0);
                checkpoint.clearUncompactedRanges().addUncompactedRanges(first).addUncompactedRanges(range);
            }
        }
        checkpoint.setChunkCountStale(true);
        Database.Snapshot snapshot = database.getDatabase().createSnapshot();
        return () -> correctChunkCount(
                snapshot,
                () -> -largeRanges.stream()
                        .mapToLong(largeRange -> database.countChunks(snapshot, largeRange))
                        .sum());
    }

    /** Returns a deletion for each row of {@code deletedRange}, or null if there are too many. */
    private @Nullable List<WriteBatch.Delete> listPointDeletes(KeyRange deletedRange) {
        List<WriteBatch.Delete> deletes = new ArrayList<>();
        for (Table table : database.getRangeTables()) {
            try (Cursor cursor = ReplicaDatabase.openCursor(database.getDatabase(), table, deletedRange)) {
                while (cursor.advance()) {
                    if (deletes.size() == MAX_POINT_DELETE_COUNT) {
                        return null;
                    }
                    deletes.add(new WriteBatch.Delete(table, cursor.getKey()));
                }
            }
        }
        return deletes;
    }

    /** Adds the result of {@code countDifference} to the chunk count, and closes {@code snapshot}, which it reads. */
    private void correctChunkCount(Database.Snapshot snapshot, LongSupplier countDifference) {
        runningCountTasks++;
        loop.runInBackground(() -> {
            try (snapshot) {
                long difference = countDifference.getAsLong();
                loop.execute(() -> finishCounting(difference));
            }
        });
    }

    private void finishCounting(long difference) {
        runningCountTasks--;
        ReplicaCheckpoint checkpoint = database.getCheckpoint();
        database.updateCheckpoint(checkpoint.toBuilder()
                .setChunkCount(checkpoint.getChunkCount() + difference)
                .setChunkCountStale(runningCountTasks > 0)
                .build());
        scheduleCompaction();
    }

    private void scheduleCompaction() {
        if (!compacting && database.getCheckpoint().getUncompactedRangesCount() > 0) {
            compacting = true;
            // The delay lets reads release older snapshots, whose rows a compaction would have to keep.
            loop.schedule(COMPACTION_DELAY, this::compactFirstRange);
        }
    }

    private void compactFirstRange() {
        if (runningCountTasks > 0) {
            compacting = false;
            return;
        }
        KeyRange first = database.getCheckpoint().getUncompactedRanges(0);
        loop.runInBackground(() -> {
            if (database.compactRange(first)) {
                loop.execute(this::finishCompaction);
            } else {
                loop.schedule(COMPACTION_RETRY_DELAY, this::compactFirstRange);
            }
        });
    }

    private void finishCompaction() {
        database.updateCheckpoint(
                database.getCheckpoint().toBuilder().removeUncompactedRanges(0).build());
        compacting = false;
        scheduleCompaction();
    }
}
