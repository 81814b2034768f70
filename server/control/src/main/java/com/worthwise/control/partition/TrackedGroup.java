package com.worthwise.control.partition;

import com.worthwise.control.node.NodeRegistry;
import com.worthwise.control.node.TrackedNode;
import com.worthwise.control.planner.ClusterView.GroupView;
import com.worthwise.control.planner.ClusterView.MemberView;
import com.worthwise.control.state.LeaderContext;
import com.worthwise.protocol.message.GroupMembership;
import com.worthwise.protocol.message.PartitionReplicaStatus;
import com.worthwise.protocol.message.Replica;
import com.worthwise.routing.ControllerLink;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The membership and leader of a Raft group, from the reports of its replicas, which can be late or reordered. */
public final class TrackedGroup {
    private static final Comparator<PartitionReplicaStatus> MEMBERSHIP_ORDER = Comparator.comparingInt(
                    PartitionReplicaStatus::getMembershipTerm)
            .thenComparingLong(PartitionReplicaStatus::getMembershipIndex);
    private static final long STALL_TIMEOUT_MILLIS = 10_000;
    private static final long SUCCESSOR_TIMEOUT_MILLIS = 4 * ControllerLink.HEARTBEAT_INTERVAL.toMillis();

    private final long groupId;
    private final LeaderContext context;
    private final Map<String, Stall> stallsByAddress = new HashMap<>();
    private PartitionReplicaStatus membership;
    private boolean reported;
    private long membershipMillis;
    private String leaderAddress = "";
    private long leaderReportMillis;

    /** The last leader, if it has reported that it follows in a higher term, and the time of that report. */
    private String predecessorAddress = "";

    private long stepDownMillis;

    /** Consecutive reports of one {@code logIndex} by a serving member that its leader does not list as caught up. */
    private record Stall(long logIndex, long firstReportMillis, long lastReportMillis) {}

    /** A report replaces {@code recorded} only with the same membership or a later one. */
    TrackedGroup(GroupMembership recorded, LeaderContext context) {
        this.groupId = recorded.getGroupId();
        this.context = context;
        PartitionReplicaStatus.Builder guess = PartitionReplicaStatus.newBuilder()
                .setMembershipTerm(recorded.getTerm())
                .setMembershipIndex(recorded.getIndex());
        recorded.getMembersList().forEach(member -> guess.addMembersBuilder().setReplica(member));
        membership = guess.build();
    }

    /** Records the report of the replica at {@code address}, and returns true if it is that of the current leader. */
    public boolean recordStatus(String address, PartitionReplicaStatus status) {
        boolean leaderless = getLeaderAddress().isEmpty();
        boolean outdated = isMembershipOutdated(status);
        // Without a current leader a lower term is accepted too, since a forced recovery can lower it.
        boolean fromLeader =
                status.getLeader() && !outdated && (leaderless || status.getTerm() >= membership.getTerm());
        if (fromLeader) {
            leaderAddress = address;
            leaderReportMillis = context.getNowMillis();
        } else if (!status.getLeader() && address.equals(leaderAddress)) {
            leaderAddress = "";
            predecessorAddress = status.getTerm() > membership.getTerm() ? address : "";
            stepDownMillis = context.getNowMillis();
        }
        boolean changed = !reported || MEMBERSHIP_ORDER.compare(status, membership) != 0;
        if (fromLeader || (leaderless && status.getMembersCount() > 0 && !outdated && changed)) {
            if (changed) {
                membershipMillis = context.getNowMillis();
            }
            membership = status;
            reported = true;
        }
        recordStall(address, status);
        return fromLeader;
    }

    private void recordStall(String address, PartitionReplicaStatus status) {
        Stall previous = stallsByAddress.remove(address);
        boolean behind = !getLeaderAddress().isEmpty()
                && membership.getMembersList().stream()
                        .anyMatch(member ->
                                member.getReplica().getReplicaId() == status.getReplicaId() && !member.getCaughtUp());
        if (behind && status.getServing()) {
            long nowMillis = context.getNowMillis();
            long firstReportMillis = previous != null && previous.logIndex() == status.getLogIndex()
                    ? previous.firstReportMillis()
                    : nowMillis;
            stallsByAddress.put(address, new Stall(status.getLogIndex(), firstReportMillis, nowMillis));
        }
    }

    /** Returns true if the member at {@code address} reports that it serves, but is behind and receives no entries. */
    public boolean isMemberStalled(String address) {
        Stall stall = stallsByAddress.get(address);
        return stall != null && stall.lastReportMillis() - stall.firstReportMillis() >= STALL_TIMEOUT_MILLIS;
    }

    /** Recorded members without a position yield only to a replica that has satisfied the restart rule. */
    private boolean isMembershipOutdated(PartitionReplicaStatus status) {
        if (membership.getMembershipIndex() == 0 && membership.getMembersCount() > 0) {
            return !status.getServing();
        }
        return MEMBERSHIP_ORDER.compare(status, membership) < 0;
    }

    /** Returns the address of the leader, or an empty string if none has reported within the failure timeout. */
    public String getLeaderAddress() {
        return context.getNowMillis() - leaderReportMillis > context.limits.failureTimeoutMillis() ? "" : leaderAddress;
    }

    /** Returns the leader for the status. After a handover that is its predecessor, until the successor's heartbeat is overdue. */
    public String getReportedLeaderAddress() {
        return leaderAddress.isEmpty() && context.getNowMillis() - stepDownMillis <= SUCCESSOR_TIMEOUT_MILLIS
                ? predecessorAddress
                : getLeaderAddress();
    }

    public long getMembershipIndex() {
        return membership.getMembershipIndex();
    }

    List<Replica> listMembers() {
        return membership.getMembersList().stream()
                .map(PartitionReplicaStatus.Member::getReplica)
                .toList();
    }

    /** Returns the latest report of the leader or, if none has reported, of another replica. */
    public PartitionReplicaStatus getStatus() {
        return membership;
    }

    public GroupView createView(NodeRegistry registry) {
        List<MemberView> members = new ArrayList<>();
        for (PartitionReplicaStatus.Member member : membership.getMembersList()) {
            TrackedNode.GroupReplica report = registry.findGroupReplica(groupId, member.getReplica());
            long progressMillis = Math.max(membershipMillis, report == null ? 0 : report.progressMillis());
            members.add(new MemberView(
                    member.getReplica(),
                    member.getLearner(),
                    member.getCaughtUp(),
                    member.getCaughtUp() ? 0 : context.getNowMillis() - progressMillis,
                    member.getCaughtUp() || (report != null && report.status().getAppliedVersion() > 0),
                    report == null
                            || !report.status().getServing()
                            || report.status().getAwaitsErasure()));
        }
        return new GroupView(
                groupId, membership.getMembershipIndex(), getLeaderAddress(), members, membership.getSizeBytes());
    }
}
