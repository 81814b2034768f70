package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import java.util.List;
import java.util.stream.Stream;

/** Decides whether entries that damage has taken from WALs can have been committed, so that the group must wait. */
public final class LostEntryCheck {
    private final MemberReports reports;
    private final List<String> addresses;

    public LostEntryCheck(MemberReports reports, String ownAddress) {
        this.reports = reports;
        addresses = Stream.concat(Stream.of(ownAddress), reports.listKnownAddresses().stream())
                .sorted()
                .toList();
    }

    /** Returns the most up-to-date position that any replica has lost, or the default instance. */
    public LogPosition getLostPosition() {
        return addresses.stream()
                .map(address -> reports.getReport(address).getLostPosition())
                .reduce(
                        LogPosition.getDefaultInstance(),
                        (best, other) -> Positions.isAfter(other, best) ? other : best);
    }

    /**
     * Returns why the group must not continue from {@code last}, which is at least as up to date as every reported log, or an
     * empty string if it may. A lost entry was not committed if every quorum has a voter that provably never had it.
     */
    public String findWaitReason(long groupId, LogPosition last) {
        List<String> damagedAddresses = addresses.stream()
                .filter(address -> hasLostEntriesAfter(address, last))
                .toList();
        if (damagedAddresses.isEmpty()
                || Memberships.listCurrent(
                                addresses.stream().map(reports::getReport).toList())
                        .stream()
                        .allMatch(
                                membership -> 2 * countIntactVoters(membership, last) >= membership.getVotersCount())) {
            return "";
        }
        return "entry " + (last.getIndex() + 1) + " of " + getLostPosition().getIndex()
                + " may have been acknowledged, but it is damaged or missing in the WAL of "
                + String.join(", ", damagedAddresses)
                + " and no reachable replica has it: start every member, restart those that had read errors, or continue without it with `recover "
                + (groupId == ReplicaContext.CONTROLLER_GROUP_ID ? "--controller" : "--partition " + groupId)
                + " --accept-data-loss`";
    }

    private long countIntactVoters(MembershipRecord membership, LogPosition last) {
        return Memberships.listAddresses(membership.getVotersList()).stream()
                .filter(address ->
                        reports.getReport(address).getLast().getIndex() > 0 && !hasLostEntriesAfter(address, last))
                .count();
    }

    private boolean hasLostEntriesAfter(String address, LogPosition last) {
        return Positions.isAfter(reports.getReport(address).getLostPosition(), last);
    }
}
