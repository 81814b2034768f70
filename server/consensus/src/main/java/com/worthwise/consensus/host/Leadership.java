package com.worthwise.consensus.host;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.RaftEnvelope;
import com.worthwise.consensus.microraft.RaftEngine;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.PeerContacts;
import com.worthwise.consensus.replica.PeerLinks;
import com.worthwise.consensus.replica.ReadBarrier;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.protocol.message.ChangeMembershipRequest.Action;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a replica does as leader: commands, reads, membership changes and handing over. A replica counts as leader from
 * the moment that it applies the first entry of its term. Confined to the replica's event loop, except where stated.
 */
final class Leadership {
    private static final class Transfer {
        final Member target;
        final long startMillis;
        final long startIndex;
        final CompletableFuture<Object> outcome;

        /** Whether commands are refused, so that the target can get the whole log. */
        boolean draining;

        boolean triggered;

        Transfer(Member target, long startMillis, long startIndex, CompletableFuture<Object> outcome) {
            this.target = target;
            this.startMillis = startMillis;
            this.startIndex = startIndex;
            this.outcome = outcome;
        }
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Leadership.class);
    private static final long TRANSFER_TIMEOUT_MILLIS = 1500;
    private static final int MAX_LEARNER_COUNT = 2;
    /** A member is fenced after this many leader timeouts of silence. It then needs the controller to rejoin. */
    private static final int FENCE_DELAY_TIMEOUT_COUNT = 4;

    /** Thread-safe. */
    final ReadBarrier readBarrier;

    private final ReplicaContext context;
    private final PeerLinks links;
    private final PeerContacts contacts;
    private final Proposals proposals;
    private @Nullable StateMachine notifiedMachine;
    private @Nullable Transfer transfer;
    private List<Member> skippedMembers = List.of();
    private volatile int activeTerm;

    Leadership(ReplicaContext context, PeerLinks links, PeerContacts contacts) {
        this.context = context;
        this.links = links;
        this.contacts = contacts;
        this.proposals = new Proposals(context, this::createNotLeaderException);
        this.readBarrier = new ReadBarrier(context, this::createNotLeaderException);
    }

    /** Thread-safe. */
    boolean isActive() {
        return activeTerm != 0;
    }

    /** Thread-safe. */
    String getLeaderAddress() {
        PeerContacts.Role role = contacts.getRole();
        return role == null ? "" : role.leaderAddress();
    }

    /** Thread-safe. */
    RpcException createNotLeaderException() {
        return createNotLeaderException(getLeaderAddress());
    }

    /** Called after the state machine has applied {@code entry}. */
    void handleApplied(RaftEngine engine, StateMachine machine, Entry entry, Object result) {
        proposals.settleProposals(entry, result);
        if (isActive() || !engine.isLeader() || entry.getTerm() != engine.getTerm()) {
            return;
        }
        if (!entry.hasCommand() && machine.getAppliedIndex() >= entry.getIndex()) {
            throw new IllegalStateException("the state is ahead of the leader's log, so a majority has lost entries;"
                    + " force recovery on the replica with the newest state: " + context.describeReplica()
                    + " appliedIndex=" + machine.getAppliedIndex() + " lastIndex=" + entry.getIndex());
        }
        if (!entry.hasCommand() && appendRecoveryCommand(engine, machine.createRecoveryCommand())) {
            return;
        }
        skippedMembers = List.of();
        LOGGER.info("became leader: {} term={}", context.describeReplica(), entry.getTerm());
        context.host().metrics.electionsWon.increment();
        activeTerm = entry.getTerm();
        openReadBarrier();
        notifiedMachine = machine;
        machine.onLeadershipAcquired(activeTerm);
    }

    /** While one of {@code members} is in the group, this replica commits the recovery command before it leads. */
    void requireRecoveryCommand(List<Member> members) {
        skippedMembers = members;
    }

    /** Ends the leadership if {@code engine} no longer has it. */
    void checkRole(RaftEngine engine) {
        if (isActive() && !(engine.isLeader() && engine.getTerm() == activeTerm)) {
            endLeadership();
        }
    }

    /** Called when the engine stops. */
    void abandonAll(String reason) {
        if (isActive()) {
            endLeadership();
        }
        proposals.abandonAllProposals(reason);
        failTransfer(reason);
    }

    void runMaintenance(RaftEngine engine) {
        proposals.expireProposals(
                getLeaderAddress().isEmpty() ? contacts.getLastMessageMillis() : context.getNowMillis());
        if (transfer != null && context.getNowMillis() >= transfer.startMillis + TRANSFER_TIMEOUT_MILLIS) {
            failTransfer("it did not finish within " + TRANSFER_TIMEOUT_MILLIS + " ms");
        } else if (transfer != null
                && engine.isLeader()
                && !contacts.isFollowerResponsive(transfer.target.getAddress())) {
            failTransfer("the target does not answer");
        } else if (transfer != null) {
            transfer.triggered = false;
        }
        advanceTransfer(engine);
        if (isActive() && transfer == null && context.usesNodeEpochs()) {
            fenceSilentMembers(engine);
        }
    }

    /** Runs inside a task of {@code engine}. */
    void proposeCommand(RaftEngine engine, ByteString command, CompletableFuture<Object> outcome) {
        boolean awaitsTarget = isActive() && transfer != null && !transfer.draining;
        if (!awaitsTarget && refuseUnlessLeading(outcome)) {
            return;
        }
        String overloadReason = context.host().wal.getOverloadReason(command.size());
        if (overloadReason.isEmpty() && engine.appendCommand(command)) {
            proposals.awaitLastEntry(outcome);
            return;
        }
        outcome.completeExceptionally(createOverloadedException(
                overloadReason.isEmpty()
                        ? RaftEngine.MAX_UNCOMMITTED_ENTRY_COUNT + " entries are uncommitted"
                        : overloadReason));
    }

    /** Thread-safe. Counts the refusal. */
    RpcException createOverloadedException(String reason) {
        context.host().metrics.refusedProposals.increment();
        return new RpcException(RpcStatus.OVERLOADED, reason + ": " + context.describeReplica());
    }

    /** Runs inside a task of {@code engine}. */
    void changeMembership(
            RaftEngine engine, Action action, Member member, long expectedIndex, CompletableFuture<Object> outcome) {
        if (refuseUnlessLeading(outcome)) {
            return;
        }
        MembershipRecord current = context.getContent().getCommittedMembership();
        String problem = findProblem(engine, action, member, expectedIndex);
        if (!problem.isEmpty()) {
            outcome.completeExceptionally(new RpcException(
                    RpcStatus.REJECTED,
                    action + " of replica " + member.getReplicaId() + " at " + member.getAddress() + " rejected, since "
                            + problem + ": " + context.describeReplica()));
        } else if (action == Action.TRANSFER_LEADERSHIP) {
            startTransfer(engine, member, outcome);
        } else if (engine.appendMembership(applyAction(current, action, member))) {
            openReadBarrier();
            proposals.awaitLastEntry(outcome);
        } else {
            outcome.completeExceptionally(createOverloadedException("too many entries are uncommitted"));
        }
    }

    /** Prefers a voter with disk space even if it lags, because one with a nearly full disk would hand over again. */
    void handOverForDisk(RaftEngine engine) {
        handOver(engine, Comparator.comparing(this::hasDiskSpace).thenComparingLong(engine.replication::getMatchIndex));
    }

    /** A stop has one attempt, so it takes the most advanced voter, and ends a transfer that still waits for its target. */
    CompletableFuture<Object> handOverForStop(RaftEngine engine) {
        if (transfer != null && !transfer.draining) {
            failTransfer("the node is stopping");
        }
        return handOver(
                engine,
                Comparator.comparingLong(engine.replication::getMatchIndex).thenComparing(this::hasDiskSpace));
    }

    private boolean hasDiskSpace(Member voter) {
        return !contacts.isDiskNearlyFull(voter.getAddress());
    }

    /** Transfers the leadership to the last responsive voter in {@code order}. The future completes at once if there is nothing to do. */
    private CompletableFuture<Object> handOver(RaftEngine engine, Comparator<Member> order) {
        if (transfer != null) {
            return transfer.outcome;
        }
        CompletableFuture<Object> outcome = new CompletableFuture<>();
        if (engine.isLeader()) {
            context.getContent().getLatestMembership().getVotersList().stream()
                    .filter(voter -> !voter.equals(context.self()) && contacts.isFollowerResponsive(voter.getAddress()))
                    .max(Comparator.<Member, Boolean>comparing(voter -> !contacts.isImpaired(voter.getAddress()))
                            .thenComparing(order))
                    .ifPresent(target -> startTransfer(engine, target, outcome));
        }
        advanceTransfer(engine);
        if (transfer == null) {
            outcome.complete(true);
        }
        return outcome;
    }

    /** Tells the target to campaign once it has the whole log, and ends the transfer once there is a new leader. */
    void advanceTransfer(RaftEngine engine) {
        if (transfer == null) {
            return;
        }
        LogContent content = context.getContent();
        // A target that has just failed, or that lags, must not stall the writes.
        transfer.draining |= contacts.isFollowerHeardSince(transfer.target.getAddress(), transfer.startMillis)
                && engine.replication.getMatchIndex(transfer.target) >= transfer.startIndex;
        if (getLeaderAddress().equals(transfer.target.getAddress())) {
            CompletableFuture<Object> outcome = transfer.outcome;
            transfer = null;
            outcome.complete(true);
        } else if (!engine.isLeader() && !getLeaderAddress().isEmpty()) {
            failTransfer(getLeaderAddress() + " was elected");
        } else if (transfer.draining
                && !transfer.triggered
                && content.getCommitIndex() == content.getLastIndex()
                && engine.replication.getMatchIndex(transfer.target) == content.getLastIndex()) {
            transfer.triggered = true;
            links.sendEnvelope(
                    transfer.target,
                    RaftEnvelope.newBuilder().setTerm(engine.getTerm()).setTriggerElection(content.getLastPosition()));
        }
    }

    /** Once a fence is committed, another replica can restart without a report of the fenced one. */
    private void fenceSilentMembers(RaftEngine engine) {
        LogContent content = context.getContent();
        long delayMillis = FENCE_DELAY_TIMEOUT_COUNT * context.host().leaderTimeoutMillis;
        for (Member member : Memberships.listPossibleVoters(content.getLatestMembership())) {
            long epoch = context.host().epochs.getEpochIfSilent(member.getAddress());
            if (epoch > Math.max(0, content.getFencedEpoch(member.getReplicaId()))
                    && !member.equals(context.self())
                    && !contacts.isFollowerHeardWithin(member.getAddress(), delayMillis)
                    && !links.isRejectedWithin(member, delayMillis)) {
                Fence fence = Fence.newBuilder()
                        .setReplicaId(member.getReplicaId())
                        .setNodeEpoch(epoch)
                        .build();
                LOGGER.info("fencing {}: {} nodeEpoch={}", member.getAddress(), context.describeReplica(), epoch);
                engine.runTask(() -> engine.appendFence(fence));
            }
        }
    }

    /** Returns false if {@code command} is not needed. It appends in a later task, since MicroRaft is applying. */
    private boolean appendRecoveryCommand(RaftEngine engine, ByteString command) {
        MembershipRecord membership = context.getContent().getLatestMembership();
        if (command.isEmpty()
                || skippedMembers.stream().noneMatch(member -> Memberships.isMember(membership, member))) {
            return false;
        }
        int term = engine.getTerm();
        context.loop()
                .execute(() -> engine.runTask(() -> {
                    if (engine.getTerm() == term) {
                        engine.appendCommand(command);
                    }
                }));
        return true;
    }

    private String findProblem(RaftEngine engine, Action action, Member member, long expectedIndex) {
        MembershipRecord current = context.getContent().getCommittedMembership();
        if (current.getPosition().getIndex() != expectedIndex) {
            return "expectedMembershipIndex=" + expectedIndex + " differs from membershipIndex="
                    + current.getPosition().getIndex();
        }
        if (!current.equals(context.getContent().getLatestMembership())) {
            return "another change is uncommitted";
        }
        return switch (action) {
            case ADD_LEARNER -> {
                if (member.getReplicaId() == 0
                        || Memberships.listMembers(current).stream()
                                .anyMatch(other -> other.getReplicaId() == member.getReplicaId()
                                        || other.getAddress().equals(member.getAddress()))) {
                    yield "its ID is 0, or a member has its ID or address";
                }
                yield current.getLearnersCount() < MAX_LEARNER_COUNT
                        ? ""
                        : "the group has " + MAX_LEARNER_COUNT + " learners";
            }
            case PROMOTE_LEARNER ->
                current.getLearnersList().contains(member) && engine.replication.isCaughtUp(member)
                        ? ""
                        : "it is not a caught-up learner";
            case REMOVE_MEMBER -> findRemovalProblem(engine, current, member);
            case TRANSFER_LEADERSHIP ->
                current.getVotersList().contains(member)
                                && engine.replication.isCaughtUp(member)
                                && !contacts.isImpaired(member.getAddress())
                        ? ""
                        : "it is not a caught-up voter, or its node is impaired";
            case UNRECOGNIZED -> "the action is unknown";
        };
    }

    private String findRemovalProblem(RaftEngine engine, MembershipRecord current, Member member) {
        if (!Memberships.isMember(current, member)) {
            return "it is not a member";
        }
        if (member.equals(context.self())) {
            return "it is the leader";
        }
        List<Member> remainingVoters = removeMember(current.getVotersList(), member);
        long caughtUpCount =
                remainingVoters.stream().filter(engine.replication::isCaughtUp).count();
        return caughtUpCount > remainingVoters.size() / 2 ? "" : "no majority of the remaining voters is caught up";
    }

    private static MembershipRecord applyAction(MembershipRecord current, Action action, Member member) {
        MembershipRecord.Builder changed = MembershipRecord.newBuilder()
                .addAllVoters(removeMember(current.getVotersList(), member))
                .addAllLearners(removeMember(current.getLearnersList(), member));
        if (action == Action.ADD_LEARNER) {
            changed.addLearners(member);
        } else if (action == Action.PROMOTE_LEARNER) {
            changed.addVoters(member);
        }
        return changed.build();
    }

    private static List<Member> removeMember(List<Member> members, Member removed) {
        return members.stream().filter(member -> !member.equals(removed)).toList();
    }

    private void startTransfer(RaftEngine engine, Member target, CompletableFuture<Object> outcome) {
        transfer = new Transfer(
                target, context.getNowMillis(), context.getContent().getLastIndex(), outcome);
        engine.replication.resendAppendRequest(target);
    }

    private void failTransfer(String reason) {
        Transfer failed = transfer;
        transfer = null;
        if (failed != null) {
            failed.outcome.completeExceptionally(new RpcException(
                    RpcStatus.OUTCOME_UNKNOWN,
                    "the leadership transfer to " + failed.target.getAddress() + " ended, since " + reason + ": "
                            + context.describeReplica()));
        }
    }

    private boolean refuseUnlessLeading(CompletableFuture<Object> outcome) {
        if (transfer != null) {
            outcome.completeExceptionally(createNotLeaderException(transfer.target.getAddress()));
        } else if (!isActive()) {
            outcome.completeExceptionally(createNotLeaderException());
        }
        return transfer != null || !isActive();
    }

    private RpcException createNotLeaderException(String leaderAddress) {
        return new RpcException(
                RpcStatus.NOT_LEADER,
                "not the leader: " + context.describeReplica(),
                ByteString.copyFromUtf8(leaderAddress));
    }

    private void openReadBarrier() {
        readBarrier.openBarrier(
                activeTerm, context.getContent().getLatestMembership().getVotersList());
    }

    private void endLeadership() {
        LOGGER.info("lost leadership: {} term={}", context.describeReplica(), activeTerm);
        activeTerm = 0;
        readBarrier.closeBarrier();
        StateMachine machine = notifiedMachine;
        notifiedMachine = null;
        if (machine != null) {
            machine.onLeadershipLost();
        }
    }
}
