package com.worthwise.consensus.state;

import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.replica.ReplicaLog;
import com.worthwise.runtime.disk.DiskException;

/**
 * Flushes a replica's database in the background and then stores a snapshot in the WAL, which bounds both the WAL and the
 * time to restart. Confined to the replica's event loop.
 */
public final class Checkpointer {
    private static final long MAX_REPLAY_ENTRY_COUNT = 100_000;

    private final ReplicaContext context;
    private final ReplicaState state;
    private boolean flushing;

    public Checkpointer(ReplicaContext context, ReplicaState state) {
        this.context = context;
        this.state = state;
    }

    public boolean isDue() {
        long replayCount =
                context.getContent().getSnapshotIndex() - context.log().getStoredSnapshotIndex();
        return !flushing && (context.log().needsCheckpoint() || replayCount > MAX_REPLAY_ENTRY_COUNT);
    }

    /** Continues from the database's own copy of the last checkpoint, if a damaged WAL ends before that. */
    public void restoreCheckpoint() {
        WalRecord checkpoint = state.readCheckpoint(context.groupId());
        SnapshotManifest snapshot = checkpoint.getSnapshot();
        if (!context.getContent().coversPosition(snapshot.getPosition()) && state.coversSnapshot(snapshot)) {
            context.log().storeTerm(checkpoint.getHardState().getTerm(), 0);
            context.log().installSnapshot(snapshot);
        }
    }

    /** Runs {@code continuation} on the event loop once {@code snapshot} is durable. */
    public void takeCheckpoint(SnapshotManifest snapshot, Runnable continuation) {
        flushing = true;
        state.storeCheckpoint(
                context.groupId(),
                WalRecord.newBuilder()
                        .setSnapshot(snapshot)
                        .setHardState(WalRecord.HardState.newBuilder()
                                .setTerm(context.getContent().getTerm()))
                        .build());
        ReplicaLog.Checkpoint checkpoint = context.log().beginCheckpoint(snapshot);
        context.host().environment.getFlushExecutor().execute(() -> {
            try {
                state.database.flush();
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
