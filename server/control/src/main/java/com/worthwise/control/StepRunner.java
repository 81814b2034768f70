package com.worthwise.control;

import com.google.protobuf.Empty;
import com.worthwise.consensus.host.RaftHost;
import com.worthwise.control.operation.OperationManager;
import com.worthwise.control.partition.PartitionTracker;
import com.worthwise.control.partition.ShardChanges;
import com.worthwise.control.partition.TrackedGroup;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.Step;
import com.worthwise.control.planner.StepTarget;
import com.worthwise.control.planner.Transitions;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.ControlMethods;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.LogMethods;
import com.worthwise.protocol.message.ChangeMembershipRequest;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.CreatePartitionReplicaRequest;
import com.worthwise.protocol.message.Replica;
import com.worthwise.runtime.timing.RetryPolicy;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Executes the planner's steps. A step is attempted once, and the next planning round decides again from what it then
 * observes. A step counts as running until its effect is visible in the view or, after a failure, for a retry delay.
 */
final class StepRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(StepRunner.class);
    /** How long a membership change may take to appear in a heartbeat. */
    private static final long OBSERVATION_TIMEOUT_MILLIS = 3000;

    private final LeaderContext context;
    private final PartitionTracker partitions;
    private final TrackedGroup controllerGroup;
    private final OperationManager operations;
    private final ShardChanges shardChanges;
    private final Map<StepTarget, RunningStep> runningSteps = new LinkedHashMap<>();

    private static final class RunningStep {
        final Step step;
        BooleanSupplier finished = () -> false;

        RunningStep(Step step) {
            this.step = step;
        }
    }

    StepRunner(
            LeaderContext context,
            PartitionTracker partitions,
            TrackedGroup controllerGroup,
            OperationManager operations) {
        this.context = context;
        this.partitions = partitions;
        this.controllerGroup = controllerGroup;
        this.operations = operations;
        shardChanges = new ShardChanges(context, partitions);
    }

    List<Step> listRunningSteps() {
        runningSteps.values().removeIf(running -> running.finished.getAsBoolean());
        return runningSteps.values().stream().map(running -> running.step).toList();
    }

    void startStep(Step step) {
        RunningStep running = new RunningStep(step);
        runningSteps.put(step.stepTarget(), running);
        context.handleOutcome(
                executeStep(step),
                _ -> {
                    LOGGER.info("{}: {}", formatStepTarget(step.stepTarget()), describeStep(step));
                    context.metrics.countStep(step, true);
                    running.finished = switch (step) {
                        case Step.AddLearner change -> createObservationCheck(change.group());
                        case Step.ChangeMembership change -> createObservationCheck(change.group());
                        default -> () -> true;
                    };
                },
                failure -> {
                    LOGGER.info(
                            "{}: cannot {}: {}",
                            formatStepTarget(step.stepTarget()),
                            describeStep(step),
                            failure.getMessage());
                    context.metrics.countStep(step, false);
                    long retryMillis = context.getNowMillis()
                            + RetryPolicy.BACKGROUND.maxDelay().toMillis();
                    running.finished = () -> context.getNowMillis() >= retryMillis;
                });
    }

    private CompletableFuture<?> executeStep(Step step) {
        return switch (step) {
            case Step.SetOwner change -> shardChanges.setOwner(change);
            case Step.MoveShard move -> shardChanges.prepareMove(move);
            case Step.SplitShard split -> shardChanges.prepareSplit(split);
            case Step.CommitTransition commit -> shardChanges.commitTransition(commit);
            case Step.AbortTransition abort -> shardChanges.abortTransition(abort);
            case Step.SplitPartition split -> shardChanges.splitPartition(split);
            case Step.AddLearner addition -> addLearner(addition);
            case Step.ChangeMembership change -> changeMembership(change.group(), change.action(), change.replica());
            case Step.StartSplit split -> operations.startAutomaticSplit(split);
        };
    }

    private CompletableFuture<Empty> addLearner(Step.AddLearner step) {
        GroupView group = step.group();
        CreatePartitionReplicaRequest request = CreatePartitionReplicaRequest.newBuilder()
                .setPartitionId(group.groupId())
                .addAllMemberAddresses(group.listAddresses())
                .build();
        return context.callNode(
                        step.address(),
                        isController(group)
                                ? ControlMethods.CREATE_CONTROLLER_LEARNER
                                : LogMethods.CREATE_PARTITION_REPLICA,
                        request,
                        LeaderContext.CALL_TIMEOUT)
                .thenCompose(response -> changeMembership(group, Action.ADD_LEARNER, response.getReplica()));
    }

    private CompletableFuture<Empty> changeMembership(GroupView group, Action action, Replica replica) {
        if (isController(group)) {
            return context.runInTerm(() -> context.group
                    .changeMembership(action, replica, group.membershipIndex())
                    .thenApply(_ -> Empty.getDefaultInstance()));
        }
        // The restart rule relies on a directory that is at most one change behind.
        return partitions
                .savePartition(partitions.getPartition(group.groupId()))
                .thenCompose(_ -> context.callNode(
                        group.leaderAddress(),
                        LogMethods.CHANGE_MEMBERSHIP,
                        ChangeMembershipRequest.newBuilder()
                                .setPartitionId(group.groupId())
                                .setAction(action)
                                .setReplica(replica)
                                .setExpectedMembershipIndex(group.membershipIndex())
                                .build(),
                        LeaderContext.CALL_TIMEOUT));
    }

    private BooleanSupplier createObservationCheck(GroupView before) {
        TrackedGroup group = isController(before) ? controllerGroup : partitions.getPartition(before.groupId()).group;
        long deadlineMillis = context.getNowMillis() + OBSERVATION_TIMEOUT_MILLIS;
        return () -> group.getMembershipIndex() != before.membershipIndex()
                || !(group.getLeaderAddress().isEmpty()
                        || group.getLeaderAddress().equals(before.leaderAddress()))
                || context.getNowMillis() >= deadlineMillis;
    }

    private static boolean isController(GroupView group) {
        return group.groupId() == RaftHost.CONTROLLER_GROUP_ID;
    }

    private static String formatStepTarget(StepTarget stepTarget) {
        if (stepTarget.partitionId() == RaftHost.CONTROLLER_GROUP_ID) {
            return "controller group";
        }
        return "partition " + stepTarget.partitionId()
                + (stepTarget.shardId() == 0 ? "" : " shard " + stepTarget.shardId());
    }

    private static String describeStep(Step step) {
        return switch (step) {
            case Step.SetOwner change -> "make " + change.owner().getAddress() + " the embedding owner";
            case Step.MoveShard move -> "prepare a copy to " + move.newAddresses() + " (" + move.reason() + ")";
            case Step.SplitShard split ->
                "prepare a split onto "
                        + split.parts().stream().map(Step.SplitPart::addresses).toList();
            case Step.CommitTransition commit -> "cut over to " + Transitions.listAddresses(commit.newReplicas());
            case Step.AbortTransition abort -> "abort the transition (" + abort.reason() + ")";
            case Step.SplitPartition split -> "split at " + KeyRanges.formatKey(split.splitKey());
            case Step.AddLearner addition -> "add a learner at " + addition.address() + " (" + addition.reason() + ")";
            case Step.ChangeMembership change ->
                change.action().name().toLowerCase(Locale.ROOT).replace('_', ' ') + " at "
                        + change.replica().getAddress();
            case Step.StartSplit split -> "start a split (" + split.reason() + ")";
        };
    }
}
