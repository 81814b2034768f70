package com.worthwise.consensus.host;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.ReplicaStatus;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.message.PendingChild;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;

/**
 * Connects a replica to the local replicas of its children. Confined to the replica's event loop, except where stated.
 *
 * <p>A majority of the parent has the entry of a split, and creates the child when it applies that. A replica that passed the
 * entry by a state copy would delete the child's rows instead. So no state from after a split is copied until the child has
 * committed an entry of its own, which a majority can only do with a complete and durable state.
 */
final class SplitHandover {
    private final ReplicaContext context;
    private final ReplicaSet<?> owner;
    private final long lastIndexAtOpening;
    private long recoveredIndex = Long.MAX_VALUE;

    SplitHandover(ReplicaContext context, ReplicaSet<?> owner) {
        this.context = context;
        this.owner = owner;
        LogContent content = context.getContent();
        this.lastIndexAtOpening = Memberships.isMember(content.getLatestMembership(), context.self())
                ? content.getLastIndex()
                : Long.MAX_VALUE;
    }

    /** Returns true if the group of {@code child} has committed an entry after its first snapshot. */
    static boolean isReplicated(ReplicaStatus child) {
        return child.commitIndex() > Positions.FIRST.getIndex();
    }

    /** Records that no entry above {@code index} was committed before this process started. */
    void limitRecoveredIndex(long index) {
        recoveredIndex = Math.min(recoveredIndex, index);
    }

    /** Returns true if this node cannot have lost a replica of the child that the entry at {@code index} creates. */
    boolean isNewEntry(long index) {
        long logId = context.log().getLogId();
        return index > recoveredIndex
                || (index > lastIndexAtOpening && context.host().seal.provesCurrent(logId))
                || context.host().splitChildRegistry.isFirstReplica(context.groupId(), logId);
    }

    /** Tells the restart rule which of the children of {@code machine} are new, those that a copy has passed included. */
    void reportNewChildren(StateMachine machine) {
        machine.listSplits().forEach(this::reportIfNew);
    }

    /** Throws UNAVAILABLE if a state after {@code splits} must not be copied yet. Call it after reading. Thread-safe. */
    void requireReplicatedChildren(List<StateMachine.Split> splits) {
        for (StateMachine.Split split : splits) {
            ReplicaStatus child = owner.findStatus(split.childGroupId());
            if (child == null && isDispensableLearner()) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "a learner cannot check group " + split.childGroupId() + ", which was split off: "
                                + context.describeReplica());
            }
            if (child != null && !isReplicated(child) && !wasPassedByCheckedCopy(split, child)) {
                throw new RpcException(
                        RpcStatus.UNAVAILABLE,
                        "group " + split.childGroupId() + ", which was split off, is not known to be on a majority: "
                                + context.describeReplica(),
                        PendingChild.newBuilder()
                                .setGroupId(split.childGroupId())
                                .setSplitIndex(split.index())
                                .addAllMembers(
                                        Memberships.toMembers(child.membership().listMembers()))
                                .build()
                                .toByteString());
            }
        }
    }

    /** Runs {@link #requireReplicatedChildren} now, and after each checkpoint of the result. Thread-safe. */
    CheckpointSource guardCheckpoints(CheckpointSource database, StateMachine machine) {
        requireReplicatedChildren(machine.listSplits());
        return new CheckpointSource() {
            @Override
            public void createCheckpoint(String path) {
                database.createCheckpoint(path);
                requireReplicatedChildren(machine.listSplits());
            }

            @Override
            public long getSizeBytes() {
                return database.getSizeBytes();
            }
        };
    }

    /**
     * Returns true if {@code failure} is from {@link #requireReplicatedChildren}, and then creates this node's replica of
     * that child. The controller may not assign it, since neither group needs to have a leader that reports.
     */
    boolean handleCopyFailure(RpcException failure) {
        if (failure.getStatus() != RpcStatus.UNAVAILABLE || failure.getDetails().isEmpty()) {
            return false;
        }
        PendingChild child;
        try {
            child = PendingChild.parseFrom(failure.getDetails());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the details of a refused state copy are not a PendingChild", e);
        }
        reportIfNew(new StateMachine.Split(child.getGroupId(), child.getSplitIndex()));
        owner.recoverReplica(child.getGroupId(), Memberships.toReplicas(child.getMembersList()));
        return true;
    }

    /** A learner can apply a split without being a member of the child. With fewer than three voters, it can be the only source. */
    private boolean isDispensableLearner() {
        ReplicaStatus parent = owner.findStatus(context.groupId());
        return parent == null
                || (parent.membership().voters().size() >= 3
                        && !parent.membership().voters().contains(Memberships.toReplica(context.self())));
    }

    /** An empty child beside a parent that did not apply the split means that the parent's source made this check. */
    private boolean wasPassedByCheckedCopy(StateMachine.Split split, ReplicaStatus child) {
        // The releases that stored no index made no check.
        return split.index() != 0 && child.lastPosition().getIndex() == 0 && !owner.wasSplitLocally(child.groupId());
    }

    private void reportIfNew(StateMachine.Split split) {
        if (isNewEntry(split.index())) {
            context.host().splitChildRegistry.addNewGroup(split.childGroupId());
        }
    }
}
