package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import java.util.List;
import java.util.function.Predicate;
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
        // The restart rule covers the voters that it has skipped, as it does for an empty disk.
        if (!reports.listAddressesWithoutWal().isEmpty()
                && !hasVoterInEveryQuorum(address -> !reports.hasReport(address) || isIntact(address, last))) {
            return describeMissingWals(groupId, reports);
        }
        List<String> damagedAddresses = addresses.stream()
                .filter(address -> hasLostEntriesAfter(address, last))
                .toList();
        if (damagedAddresses.isEmpty() || hasVoterInEveryQuorum(address -> isIntact(address, last))) {
            return "";
        }
        return "entry " + (last.getIndex() + 1) + " of " + getLostPosition().getIndex()
                + " may have been acknowledged, but it is damaged or missing in the WAL of "
                + String.join(", ", damagedAddresses)
                + " and no reachable replica has it: start every member, restart those that had read errors, or continue without it with "
                + formatRecoverCommand(groupId);
    }

    static String describeMissingWals(long groupId, MemberReports reports) {
        return "acknowledged entries can be lost, because the WAL or its manifest is missing on "
                + String.join(", ", reports.listAddressesWithoutWal())
                + " and too few other members are intact: continue without them with " + formatRecoverCommand(groupId);
    }

    private static String formatRecoverCommand(long groupId) {
        return "`recover " + (groupId == ReplicaContext.CONTROLLER_GROUP_ID ? "--controller" : "--partition " + groupId)
                + " --accept-data-loss`";
    }

    private boolean hasVoterInEveryQuorum(Predicate<String> addressFilter) {
        return Memberships.listCurrent(
                        addresses.stream().map(reports::getReport).toList())
                .stream()
                .allMatch(membership -> 2
                                * Memberships.listAddresses(membership.getVotersList()).stream()
                                        .filter(addressFilter)
                                        .count()
                        >= membership.getVotersCount());
    }

    private boolean isIntact(String address, LogPosition last) {
        ReplicaReport report = reports.getReport(address);
        return report.getLast().getIndex() > 0
                && !report.getLostPosition().equals(Positions.UNKNOWN_END)
                && !hasLostEntriesAfter(address, last);
    }

    private boolean hasLostEntriesAfter(String address, LogPosition last) {
        return Positions.isAfter(reports.getReport(address).getLostPosition(), last);
    }
}
