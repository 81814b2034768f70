package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import java.util.List;
import java.util.Set;

/**
 * Decides whether the newest membership in a starting replica's reports can be taken for the current one. An old disk
 * names former members, and those may have been emptied since, or have missed their removal.
 */
final class MembershipEvidence {
    private static final String CONTROLLER_REMEDY =
            "; if their data is lost, run `worthwise recover --controller`; if you"
                    + " have emptied or restored every data directory, delete each log node's file SECRET.grown-ID and restart it";

    private final ReplicaContext context;
    private final MemberReports reports;

    MembershipEvidence(ReplicaContext context, MemberReports reports) {
        this.context = context;
        this.reports = reports;
    }

    /** Returns the other members of the newest membership that the controller is known to have recorded. */
    List<String> listRecordedAddresses() {
        return Memberships.listAddresses(getRecordedMembership().getVotersList()).stream()
                .filter(address -> !address.equals(context.self().getAddress()))
                .toList();
    }

    /** Returns why the reported membership may be a former one, or an empty string. */
    String findWaitReason() {
        MembershipRecord recorded = getRecordedMembership();
        if (Memberships.isAfterAllReported(recorded, reports.listReports())) {
            return "waiting for " + String.join(", ", listRecordedAddresses())
                    + ", since no reachable replica has the membership that the controller has recorded: membershipIndex="
                    + recorded.getPosition().getIndex() + (context.usesNodeEpochs() ? "" : CONTROLLER_REMEDY);
        }
        return isConfirmedByDirectory(recorded) || !dependsOnOneUntrustedDisk()
                ? ""
                : "waiting for a second disk to confirm the members "
                        + Memberships.listAddresses(
                                reports.getNewestCommittedMembership().getVotersList())
                        + ", since the only one may be old: start all log nodes, or if the other disks are lost, run"
                        + " `worthwise recover "
                        + (context.usesNodeEpochs() ? "--partition " + context.groupId() : "--controller") + "`";
    }

    /** Other nodes' records count for the controller group only, which has no registration to supply a current one. */
    private MembershipRecord getRecordedMembership() {
        return context.usesNodeEpochs()
                ? context.getRecordedMembership()
                : reports.listReports().stream()
                        .map(ReplicaReport::getRecordedMembership)
                        .reduce(context.getRecordedMembership(), Memberships::selectNewer);
    }

    /**
     * The controller records a partition's membership before it changes it. Records of format version 2 have no position,
     * so their members are compared.
     */
    private boolean isConfirmedByDirectory(MembershipRecord recorded) {
        return context.usesNodeEpochs()
                && (recorded.getPosition().getIndex() > 0
                        || Set.copyOf(Memberships.listMembers(reports.getNewestCommittedMembership()))
                                .containsAll(recorded.getVotersList()));
    }

    /** One lost disk explains one voter that does not know the group. Further ones may be former members. */
    private boolean dependsOnOneUntrustedDisk() {
        List<Member> voters = reports.getNewestCommittedMembership().getVotersList();
        long informedCount = voters.stream()
                .map(voter -> reports.getReport(voter.getAddress()).getCommittedMembership())
                .filter(membership -> membership.getVotersCount() > 0)
                .count();
        return voters.size() > 2
                && informedCount < 2
                && Positions.isAfter(
                        reports.getReport(reports.findBestAddress()).getLast(), Positions.FIRST)
                && reports.listReports().stream().noneMatch(ReplicaReport::getTrusted);
    }
}
