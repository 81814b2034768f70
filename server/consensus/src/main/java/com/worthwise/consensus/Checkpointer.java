package com.worthwise.consensus;

import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;

/**
 * Flushes a replica's database in the background and then stores a snapshot in the WAL, which bounds both the WAL and the
 * time to restart. Confined to the replica's event loop.
 */
final class Checkpointer {
    private static final long MAX_REPLAY_ENTRY_COUNT = 100_000;

    private final ReplicaContext context;
    private final Database database;
    private boolean flushing;

    Checkpointer(ReplicaContext context, Database database) {
        this.context = context;
        this.database = database;
    }

    boolean isDue() {
        long replayCount =
                context.getContent().getSnapshotIndex() - context.log().getStoredSnapshotIndex();
        return !flushing && (context.log().needsCheckpoint() || replayCount > MAX_REPLAY_ENTRY_COUNT);
    }

    /** Runs {@code continuation} on the event loop once {@code snapshot} is durable. */
    void takeCheckpoint(SnapshotManifest snapshot, Runnable continuation) {
        flushing = true;
        ReplicaLog.Checkpoint checkpoint = context.log().beginCheckpoint(snapshot);
        context.host().environment.getBackgroundExecutor().execute(() -> {
            try {
                database.flush();
            } catch (DiskException e) {
                context.loop().execute(() -> {
                    throw e;
                });
                return;
            }
            context.loop().execute(() -> {
                context.log().finishCheckpoint(checkpoint);
                context.log()
                        .runWhenDurable(() -> context.loop().execute(() -> {
                            flushing = false;
                            continuation.run();
                        }));
            });
        });
    }
}
