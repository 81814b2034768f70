package com.worthwise.store;

import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ShardDescriptor;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.routing.PartitionRoute;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a {@link Store} sees of its replica. Thread-safe. Values change only in tasks of the replica's loop. */
public interface ReplicaHandle {
    long getReplicaId();

    KeyRange getRange();

    /**
     * Returns the loop that makes all writes. A {@link DiskException} that escapes one of its tasks goes to
     * {@link #reportFailure}. Tasks are discarded once the store is closed.
     */
    EventLoop getLoop();

    /** Returns the database, which the runtime flushes periodically. Write to it on the loop only. */
    Database getDatabase();

    /** Returns the budget under which the runtime calls {@link Store#applyChanges}. Other large writes need it too. */
    ApplyBudget getApplyBudget();

    /** Returns the directory of the database. A store's own files in it are deleted together with the rows. */
    default String getDatabasePath() {
        return ReplicaFiles.getDatabasePath(getReplicaId());
    }

    /** Returns the route of the partition that holds the range now. It changes when the partition splits. */
    PartitionRoute getRoute();

    /** Returns CATCHING_UP, READY_FOR_CUT_OVER, SERVING or RETIRED. A retired replica stays open for a grace period. */
    StoreReplicaStatus.State getState();

    /** Returns true once the replica has applied everything that was committed when it was opened. */
    boolean hasCaughtUp();

    long getAppliedVersion();

    /** Returns the newest epoch of its partition that the replica has learned. */
    long getPartitionEpoch();

    Freshness getFreshness();

    /** Returns the shard that lists this replica: a current one, a target of a transition, or the last known one. */
    ShardDescriptor getShard();

    /** Returns true while the replica is only a target of a transition, and so not yet in the shard table. */
    boolean isTransitionTarget();

    /**
     * Returns the shard that this replica's shard replaces: during the transition, and after the cut-over for as long
     * as its retired replicas stay open.
     */
    @Nullable
    ShardDescriptor getSourceShard();

    /** Returns true if the shard table, as confirmed since the replica was opened, names it as its shard's owner, and it has caught up, or is being rebuilt from a log replica that was current then. */
    boolean isOwner();

    /** Returns true if reads of any replica on this node have just been delayed, so that background work should yield. */
    default boolean areNodeReadsSlow() {
        return false;
    }

    /** Evaluates {@link ReadOperation#reflectsVersion} of the waiting reads again. Call it on the loop. */
    void recheckWaitingReads();

    /** Flushes in the background, unless the disk lacks the space. Call it on the loop. */
    void startFlush();

    /** Runs {@code task} on the background pool. A {@link DiskException} from it goes to {@link #reportFailure}. */
    void runInBackground(Runnable task);

    /** The same on {@code executor}. */
    void runOnExecutor(Executor executor, Runnable task);

    /** Closes the replica and reopens it from its last flush, or rebuilds it if it is corrupt. Ignores CLOSED and NO_SPACE. */
    void reportFailure(DiskException failure);
}
