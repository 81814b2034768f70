package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.DiskStatus;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.ReadConfirmation;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.EventLoop;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A Raft group as one local replica sees it. Thread-safe unless stated otherwise. Futures complete on the group's event
 * loop (on any thread once the replica is closed), within a bounded time, and fail with {@link RpcException}.
 */
public interface RaftGroup extends RepairSource {
    /** The largest command that fits into one message to a follower. */
    int MAX_COMMAND_BYTES = 56 << 20;

    long getGroupId();

    /** Returns the loop that runs the state machine. It closes with the replica. */
    EventLoop getEventLoop();

    /** Returns false until the restart rule is satisfied, while state is being copied, and after closing. */
    boolean isServing();

    /** Returns true between the state machine's leadership callbacks. This is a hint and replaces no read barrier. */
    boolean isLeader();

    /** Returns the address of the known leader, or an empty string. */
    String getLeaderAddress();

    /** Returns the NOT_LEADER refusal, with the address of the known leader. */
    RpcException createNotLeaderException();

    /** Returns the committed membership. */
    Membership getMembership();

    ReplicaStatus getStatus();

    /** At the leader: returns the disk space of each voter that it hears from, itself included. */
    List<DiskStatus> listVoterDiskStatuses();

    /**
     * Appends {@code command} and returns the result of {@link StateMachine#applyCommand}, directly after that call.
     * Commands that one thread proposes are appended in order. NOT_LEADER, OVERLOADED (too many uncommitted entries or
     * bytes, a full disk), UNAVAILABLE (closed) and REJECTED (too large) mean that it never applies.
     * After OUTCOME_UNKNOWN it may still apply.
     */
    <R> CompletableFuture<R> proposeCommand(ByteString command, Class<R> resultType);

    /**
     * Completes once the state machine has applied every command that was committed before this call, as a majority
     * confirmed after this call (ReadIndex). Concurrent calls share one round trip. Fails with NOT_LEADER or OVERLOADED.
     */
    default CompletableFuture<@Nullable Void> awaitReadBarrier() {
        return awaitReadBarrier(ReadConfirmation.getDefaultInstance());
    }

    /**
     * Like {@link #awaitReadBarrier()}, but for the commands that were committed before {@code confirmation} was created.
     * No message is sent if that is from one of two followers, or from this leader with an append acknowledged since. A
     * confirmation of another group or term is ignored.
     */
    CompletableFuture<@Nullable Void> awaitReadBarrier(ReadConfirmation confirmation);

    /** Call it on any replica, as early as possible after a read has begun. It does not block or send anything. */
    ReadConfirmation createReadConfirmation();

    /**
     * Changes the membership or transfers leadership, at the leader. Fails with REJECTED unless {@code
     * expectedMembershipIndex} is the committed {@link Membership#index} and the change is valid: only a caught-up
     * learner is promoted, and the leader does not remove itself, so transfer leadership first.
     */
    CompletableFuture<@Nullable Void> changeMembership(
            ChangeMembershipRequest.Action action, Replica replica, long expectedMembershipIndex);

    /**
     * Returns the membership at the command being applied, which is the same on every replica. Call it only from {@link
     * StateMachine#applyCommand}.
     */
    Membership getAppliedMembership();

    /** Returns the location of the command being applied, or null if it was replayed. Call it only from {@link StateMachine#applyCommand}. */
    @Nullable
    RecordLocation findAppliedLocation();

    /** Blocks, and returns the commands at {@code locations} that precede the first one which the WAL no longer has intact. */
    List<ByteString> readCommands(List<RecordLocation> locations);

    /**
     * Returns true if this node cannot have lost a replica of a child that the command being applied, or a later one, splits
     * off. Call it only from {@link StateMachine#applyCommand}.
     */
    boolean isApplyingNewEntry();

    /**
     * Creates the local replica of a split's child, durably. Call it only from {@link StateMachine#applyCommand}, before
     * the parent writes the split to its own database. It does nothing if {@code members} has none at this node. An
     * existing replica of the child adopts the state only if it has no complete one, so a replay is harmless.
     *
     * @param members the child's voters, with new replica IDs
     * @param initializer is given a copy of this replica's database, and must turn it into the child's first state,
     *     with applied index 1
     */
    void createChildReplica(long childGroupId, List<Replica> members, Consumer<Database> initializer);

    /**
     * Reopens the replica with an empty database, if it has only the rows of an unfinished state copy and no log. Call it on the event
     * loop.
     */
    void restartFirstCopy(String reason);

    /**
     * Reports a failure of the database outside a state machine callback. CORRUPT has the database replaced,
     * CLOSED and NO_SPACE are ignored, and any other kind halts the node.
     */
    void reportDiskFailure(DiskException failure);
}
