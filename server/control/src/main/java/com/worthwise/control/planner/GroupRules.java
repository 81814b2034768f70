package com.worthwise.control.planner;

import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.Health;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.protocol.message.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Repairs Raft groups and finishes their moves. Every move is the same sequence: add a learner, promote it, then remove
 * the least suitable of the four voters. So the membership alone says which step is next.
 */
final class GroupRules {
    private static final long CONTROLLER_GROUP_ID = 0;
    /** A learner that restarted waits for every voter, so while one is down it is replaced after this short stall. */
    private static final int BLOCKED_LEARNER_FAILURE_TIMEOUTS = 5;

    private GroupRules() {}

    static void planGroups(PlanningRound round) {
        planGroup(round, round.view.controller());
        round.view.partitions().forEach(partition -> planGroup(round, partition.group()));
    }

    /** Adds a learner, and counts the move that follows from it. */
    static void addLearner(PlanningRound round, GroupView group, String address, String reason) {
        round.addStep(new Step.AddLearner(StepTarget.ofGroup(group.groupId()), group, address, reason));
        if (group.groupId() != CONTROLLER_GROUP_ID) {
            NodePool pool = round.getGroupPool(group);
            pool.countReplica(address, 1, round.getGroupLoad(group));
            pool.countCopies(group.listAddresses(), List.of(address), group.sizeBytes());
        }
    }

    static void changeMembership(PlanningRound round, GroupView group, Action action, MemberView member) {
        round.addStep(new Step.ChangeMembership(StepTarget.ofGroup(group.groupId()), group, action, member.replica()));
        if (action == Action.TRANSFER_LEADERSHIP && group.groupId() != CONTROLLER_GROUP_ID) {
            round.getPool(Role.LOG).countLeader(group.leaderAddress(), -1, ReplicaLoad.EMPTY);
            round.getPool(Role.LOG).countLeader(member.getAddress(), 1, ReplicaLoad.EMPTY);
        }
    }

    private static void planGroup(PlanningRound round, GroupView group) {
        NodePool pool = round.getGroupPool(group);
        List<MemberView> voters =
                group.members().stream().filter(member -> !member.learner()).toList();
        MemberView leaving = chooseLeavingVoter(round, group, voters);
        if (leaving != null && group.groupId() != CONTROLLER_GROUP_ID) {
            round.groups.recordLeavingMember(group.groupId(), leaving.getAddress());
            pool.countReplica(leaving.getAddress(), -1, round.getGroupLoad(group));
        }
        if (group.leaderAddress().isEmpty() || round.hasStep(StepTarget.ofGroup(group.groupId()))) {
            return;
        }
        MemberView successor = pool.getHealth(group.leaderAddress()) != Health.SLOW
                ? null
                : voters.stream()
                        .filter(voter -> voter.caughtUp()
                                && !voter.equals(leaving)
                                && pool.getHealth(voter.getAddress()) == Health.STABLE)
                        .min(Comparator.comparingInt(voter -> pool.getLeaderCount(voter.getAddress())))
                        .orElse(null);
        if (successor != null) {
            changeMembership(round, group, Action.TRANSFER_LEADERSHIP, successor);
        } else if (leaving != null && voters.size() > pool.replicationFactor) {
            removeVoter(round, group, voters, leaving);
        } else if (voters.size() < group.members().size()) {
            group.members().stream()
                    .filter(MemberView::learner)
                    .findFirst()
                    .ifPresent(learner -> planLearner(round, group, voters, learner));
        } else {
            planRepair(round, group);
        }
    }

    /** Returns the voter that is removed when the running move ends, or null if the group has no member too many. */
    private static @Nullable MemberView chooseLeavingVoter(
            PlanningRound round, GroupView group, List<MemberView> voters) {
        NodePool pool = round.getGroupPool(group);
        List<String> addresses = new ArrayList<>(group.listAddresses());
        if (round.findStep(StepTarget.ofGroup(group.groupId())) instanceof Step.AddLearner step
                && !addresses.contains(step.address())) {
            addresses.add(step.address());
        }
        if (addresses.size() <= pool.replicationFactor) {
            return null;
        }
        return voters.stream()
                .max(Comparator.<MemberView, Boolean>comparing(voter -> !pool.hasForbiddenMajority(addresses.stream()
                                .filter(address -> !address.equals(voter.getAddress()))
                                .toList()))
                        .thenComparing(voter -> pool.getHealth(voter.getAddress()) == Health.LOST)
                        .thenComparing(
                                voter -> !pool.getHealth(voter.getAddress()).isUp())
                        .thenComparing(voter -> !pool.isRetained(voter.getAddress()))
                        .thenComparing(voter -> pool.isDomainOverused(voter.getAddress(), addresses))
                        .thenComparing(voter -> pool.isDiskLow(voter.getAddress()))
                        // Voters are in the order of their promotion, and removing the last one would undo the move.
                        .thenComparing(voter -> voters.indexOf(voter) < pool.replicationFactor)
                        .thenComparingInt(voter -> pool.getReplicaCount(voter.getAddress()))
                        .thenComparing(voter -> !voter.getAddress().equals(group.leaderAddress())))
                .orElse(null);
    }

    private static void removeVoter(PlanningRound round, GroupView group, List<MemberView> voters, MemberView leaving) {
        NodePool pool = round.getGroupPool(group);
        List<MemberView> healthyOthers = voters.stream()
                .filter(voter -> !voter.equals(leaving)
                        && voter.caughtUp()
                        && pool.getHealth(voter.getAddress()).isUp())
                .toList();
        // A healthy voter stays until all others are healthy, so that a move never reduces the group's redundancy.
        // It does not wait for a lost voter that stays for its failure domain, whose repair follows this removal.
        long expectedHealthyCount = voters.stream()
                .filter(voter -> !voter.equals(leaving) && pool.getHealth(voter.getAddress()) != Health.LOST)
                .count();
        if (leaving.caughtUp()
                && pool.getHealth(leaving.getAddress()).isUp()
                && healthyOthers.size() < Math.max(expectedHealthyCount, (voters.size() - 1) / 2 + 1)) {
            return;
        }
        if (!leaving.getAddress().equals(group.leaderAddress())) {
            changeMembership(round, group, Action.REMOVE_MEMBER, leaving);
            return;
        }
        healthyOthers.stream()
                .min(Comparator.<MemberView, Boolean>comparing(voter -> !pool.isRetained(voter.getAddress()))
                        .thenComparingInt(voter -> pool.getLeaderCount(voter.getAddress())))
                .ifPresent(successor -> changeMembership(round, group, Action.TRANSFER_LEADERSHIP, successor));
    }

    private static void planLearner(PlanningRound round, GroupView group, List<MemberView> voters, MemberView learner) {
        NodePool pool = round.getGroupPool(group);
        boolean anyVoterDown = voters.stream()
                .anyMatch(voter -> !pool.getHealth(voter.getAddress()).isUp());
        long stallTimeoutMillis = anyVoterDown
                ? BLOCKED_LEARNER_FAILURE_TIMEOUTS * round.limits.failureTimeoutMillis()
                : round.limits.stallTimeoutMillis();
        boolean repairObsolete = voters.size() >= pool.replicationFactor
                && voters.stream().anyMatch(voter -> pool.hasReturned(voter.getAddress()))
                && voters.stream().allMatch(voter -> voter.hasData() && pool.isRetained(voter.getAddress()));
        boolean repair = anyVoterDown
                || voters.size() < pool.replicationFactor
                || !voters.stream().allMatch(MemberView::caughtUp);
        if (repairObsolete
                || pool.getHealth(learner.getAddress()).isPastRepairDelay()
                || !pool.isRetained(learner.getAddress())
                || learner.stalledMillis() > stallTimeoutMillis) {
            changeMembership(round, group, Action.REMOVE_MEMBER, learner);
        } else if (learner.caughtUp()
                && pool.getHealth(learner.getAddress()).isUp()
                && (repair || !learner.mayAwaitErasure())) {
            changeMembership(round, group, Action.PROMOTE_LEARNER, learner);
        }
    }

    private static void planRepair(PlanningRound round, GroupView group) {
        NodePool pool = round.getGroupPool(group);
        List<String> addresses = group.listAddresses();
        List<String> retained = addresses.stream().filter(pool::isRetained).toList();
        if (retained.size() >= pool.replicationFactor) {
            if (group.groupId() == CONTROLLER_GROUP_ID) {
                planControllerDomains(round, group);
            }
            return;
        }
        boolean anyLost = addresses.stream().anyMatch(address -> pool.getHealth(address) == Health.LOST);
        if (group.groupId() != CONTROLLER_GROUP_ID && !pool.hasSourceCapacity(addresses, NodePool.Priority.REQUIRED)) {
            return;
        }
        NodeLoad destination =
                pool.chooseDestination(retained, addresses, group.sizeBytes(), NodePool.Priority.REQUIRED);
        if (destination != null) {
            String reason = anyLost
                    ? "a member is lost"
                    : retained.size() < addresses.size() ? "a member is draining" : "too few members";
            addLearner(round, group, destination.getAddress(), reason);
        }
    }

    /** The controller group is not balanced, but it follows the failure domains as partitions do. */
    private static void planControllerDomains(PlanningRound round, GroupView group) {
        NodePool pool = round.getGroupPool(group);
        List<String> addresses = group.listAddresses();
        if (addresses.stream().anyMatch(address -> pool.isDomainOverused(address, addresses))
                && group.members().stream().allMatch(MemberView::caughtUp)) {
            NodeLoad destination = pool.chooseDestination(addresses, addresses, 0, NodePool.Priority.OPTIONAL);
            if (destination != null) {
                addLearner(round, group, destination.getAddress(), "members share a failure domain");
            }
        }
    }
}
