package com.worthwise.vector;

import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.ApplyBudget;
import com.worthwise.store.ReplicaHandle;
import java.util.concurrent.Executor;

/** A replica handle whose state the test sets. */
final class FakeReplicaHandle implements ReplicaHandle {
    private final long replicaId;
    private final EventLoop loop;
    private final Executor backgroundExecutor;
    private final Database database;

    PartitionRoute route;
    ShardDescriptor shard = ShardDescriptor.getDefaultInstance();
    ShardDescriptor sourceShard;
    boolean transitionTarget;
    boolean caughtUp = true;
    /** While it is set, {@link #runOnExecutor} discards its tasks, so no index is built. */
    boolean executorsPaused;

    StoreReplicaStatus.State state = StoreReplicaStatus.State.SERVING;
    Freshness freshness = Freshness.getDefaultInstance();

    FakeReplicaHandle(long replicaId, EventLoop loop, Executor backgroundExecutor, Database database) {
        this.replicaId = replicaId;
        this.loop = loop;
        this.backgroundExecutor = backgroundExecutor;
        this.database = database;
    }

    @Override
    public long getReplicaId() {
        return replicaId;
    }

    @Override
    public KeyRange getRange() {
        return shard.getRange();
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public ApplyBudget getApplyBudget() {
        throw new UnsupportedOperationException("the vector store applies no changes outside the feed");
    }

    @Override
    public Database getDatabase() {
        return database;
    }

    @Override
    public PartitionRoute getRoute() {
        return route;
    }

    @Override
    public StoreReplicaStatus.State getState() {
        return state;
    }

    @Override
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    @Override
    public long getPartitionEpoch() {
        return 1;
    }

    @Override
    public long getAppliedVersion() {
        return freshness.getVersion();
    }

    @Override
    public Freshness getFreshness() {
        return freshness;
    }

    @Override
    public ShardDescriptor getShard() {
        return shard;
    }

    @Override
    public boolean isTransitionTarget() {
        return transitionTarget;
    }

    @Override
    public ShardDescriptor getSourceShard() {
        return sourceShard;
    }

    @Override
    public boolean isOwner() {
        return !transitionTarget && shard.getOwnerReplicaId() == replicaId;
    }

    @Override
    public void recheckWaitingReads() {}

    @Override
    public void runOnExecutor(Executor executor, Runnable task) {
        if (!executorsPaused) {
            runInBackground(task);
        }
    }

    @Override
    public void startFlush() {
        runInBackground(database::flush);
    }

    @Override
    public void runInBackground(Runnable task) {
        backgroundExecutor.execute(task);
    }

    @Override
    public void reportFailure(DiskException failure) {
        throw failure;
    }
}
