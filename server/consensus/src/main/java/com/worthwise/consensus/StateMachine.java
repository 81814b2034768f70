package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.SurvivorHistory;
import com.worthwise.runtime.disk.ScrubPass;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one local replica, kept in the database that {@link StateMachineFactory} was given. The host
 * opens, flushes, closes and deletes that database.
 *
 * <p>Methods run on the group's event loop unless stated otherwise. A {@code DiskException} of kind {@code CORRUPT}
 * makes the host set the database aside and fill a new one, with a new state machine, from the other replicas and from the
 * intact rows of the damaged one. Any other exception halts the node.
 */
public interface StateMachine {
    /** A split at {@code index} of the parent's log. The index is 0 if an earlier release applied it. */
    record Split(long childGroupId, long index) {}

    /** The command at {@code index} depends on a row that a repair could not restore exactly, as {@code cause} describes. */
    record ReplayConflict(long index, String cause) {}

    /**
     * Returns the index of the last applied command, or 0. Store it in the same write batch as the command's rows. It
     * may stay behind after a command that changed nothing, but must always equal the stored value, and be the same on
     * every replica. The host reads it only while the state is consistent.
     */
    long getAppliedIndex();

    /**
     * Applies a committed command deterministically, and returns the result for {@link RaftGroup#proposeCommand}.
     * {@code index} is above {@link #getAppliedIndex}. Indexes have gaps, since Raft has entries of its own.
     */
    Object applyCommand(long index, ByteString command);

    /** Returns the location from which {@link RaftGroup#readCommands} should still find applied commands, or null. Polled twice a second. */
    default @Nullable RecordLocation findOldestNeededCommand() {
        return null;
    }

    /**
     * Returns the request for the next batch of a state copy.
     *
     * <p>A replica that is behind the leader's log does not serve or apply. The host repeats {@code createCopyRequest}
     * here, {@link #readCopyBatch} at a peer and {@link #applyCopyBatch} here, one call at a time, until the state is
     * consistent and recent enough. The peer can differ for each batch. After a restart the host resumes an unfinished
     * copy, so keep the cursor in the database, in the batch of the batch's rows. A copy starts from an empty or an
     * older consistent state.
     */
    ByteString createCopyRequest();

    /**
     * Returns the next request, followed by those that are expected after it. The host sends several at once, and uses
     * a response when its request comes first in this list.
     */
    default List<ByteString> createCopyRequests() {
        return List.of(createCopyRequest());
    }

    /**
     * Answers a peer's {@link #createCopyRequest} with a batch of a few MiB at most, unless one row is larger. Runs on a
     * background thread, concurrently with {@link #applyCommand}, so read from one database snapshot. Throws {@code
     * RpcException} to make the peer ask another replica, for example if this one is behind the cursor.
     */
    ByteString readCopyBatch(ByteString request);

    /**
     * Returns {@code batch} with the rows that its source could not read, taken from {@code source}. If the future
     * fails, the host requests the batch again.
     */
    default CompletableFuture<ByteString> completeCopyBatch(ByteString batch, RepairSource source) {
        return CompletableFuture.completedFuture(batch);
    }

    /**
     * Returns the first of {@code unappliedCommands}, by index, whose outcome can differ from its original one. The host calls it
     * before the replica takes part in Raft, and then waits for a state that includes that command, or for a forced recovery.
     */
    default Optional<ReplayConflict> findReplayConflict(Supplier<NavigableMap<Long, ByteString>> unappliedCommands) {
        return Optional.empty();
    }

    /** A member has sent {@code query} to this replica, so it has damage there. */
    default void onRepairQuery(ByteString query) {}

    /** Starts to overwrite a value that a scrub could not read, or throws CORRUPT to have the database replaced. */
    default CompletableFuture<?> repairValue(ScrubPass.DamagedValue value) {
        throw value.failure();
    }

    /**
     * Writes a batch. Returns true if the state now equals the source's state at {@link #getAppliedIndex}; in-memory
     * state must then be reloaded. More rounds can follow.
     */
    boolean applyCopyBatch(ByteString batch);

    /**
     * Returns the share of the last batch, from 0 to 1, that brought the copy closer to its source. The rest made up for
     * new writes, and is not throttled. Otherwise a copy under faster writes would never end.
     */
    default double getCopyBacklogShare() {
        return 1;
    }

    /**
     * Returns the command that a forced recovery appends to the survivor's log, or an empty string for none. It is
     * durable before the recovery is, and applies before any later command. An interrupted recovery can repeat it.
     */
    default ByteString createRecoveryCommand() {
        return ByteString.EMPTY;
    }

    /**
     * Like {@link #createRecoveryCommand}, for a replica that continues alone.
     *
     * @param stateDescriptions each surviving group's {@link #describeState}
     * @param recoveredDescriptions what the running nodes have cached about groups that were forced earlier, and can be lost by now
     */
    default ByteString createForcedRecoveryCommand(
            List<ByteString> stateDescriptions, List<ByteString> recoveredDescriptions) {
        return createRecoveryCommand();
    }

    /** Returns what a forced recovery of another group must know about this consistent state, or an empty string. */
    default ByteString describeState() {
        return ByteString.EMPTY;
    }

    /** Returns the versions of this state and of {@code unappliedCommands}, which a forced recovery compares with the backup. */
    default SurvivorHistory describeHistory(List<ByteString> unappliedCommands) {
        return SurvivorHistory.getDefaultInstance();
    }

    /** Implements {@code BackupMethods.READ_UNAPPLIED_BLOCK}. */
    default DataBlock createBackupBlock(List<ByteString> unappliedCommands, long afterVersion) {
        return DataBlock.getDefaultInstance();
    }

    /**
     * Returns true if another command that a later leader committed in place of {@code command} can have had an effect of the same name,
     * such as a version. A forced recovery then commits {@code command} only after the recovery command.
     */
    default boolean canConflictWithLostCommand(ByteString command) {
        return false;
    }

    /** Returns what a forced recovery appends for {@code command}, which is intact but follows a lost entry or can conflict with one. */
    default ByteString createSalvagedCommand(ByteString command) {
        return command;
    }

    /** Returns the splits whose rows the database may already lack. Runs on any thread. */
    default List<Split> listSplits() {
        return List.of();
    }

    /** This replica now leads, and has applied every entry of earlier terms. */
    default void onLeadershipAcquired(long term) {}

    /** Follows {@link #onLeadershipAcquired}, also before {@link #onClosed}. */
    default void onLeadershipLost() {}

    /** {@link RaftGroup#isServing} changed. It is false at construction. */
    default void onServingChanged(boolean serving) {}

    /** The replica was stopped, deleted or found corrupt. Its event loop and database close after this call. */
    default void onClosed() {}
}
