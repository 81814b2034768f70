package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.WitnessedFence;
import com.worthwise.consensus.replica.Fences;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.wal.Positions;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** The latest report of each node about one group, this node's own included, and what follows from them. */
public final class MemberReports {
    /** Whether the local replica belongs to the group. */
    public enum MembershipStatus {
        MEMBER,
        /** It was a member, and a later committed membership lacks it. */
        REMOVED,
        /** No known membership has it, and a leader has answered. */
        NEVER_ADDED,
        UNKNOWN
    }

    private final Member self;
    private final List<String> seedAddresses;
    private final Set<String> hintedAddresses = new LinkedHashSet<>();
    private final MembershipRecord initialMembership;
    private final Map<String, ReplicaReport> reportsByAddress = new LinkedHashMap<>();

    /** {@code initialMembers} is empty unless the replica was created as a founder of the group. */
    public MemberReports(
            Member self, ReplicaReport ownReport, List<String> seedAddresses, List<Member> initialMembers) {
        this.self = self;
        this.seedAddresses = seedAddresses;
        this.initialMembership =
                Memberships.createFirstSnapshot(initialMembers, 0).getMembership();
        reportsByAddress.put(self.getAddress(), ownReport);
    }

    void addReport(String address, ReplicaReport report) {
        reportsByAddress.put(address, report);
    }

    /** Adds nodes that are asked, and whose reports are not required. */
    public void addHints(List<String> addresses) {
        hintedAddresses.addAll(addresses);
    }

    public ReplicaReport getReport(String address) {
        return reportsByAddress.getOrDefault(address, ReplicaReport.getDefaultInstance());
    }

    boolean hasReport(String address) {
        return reportsByAddress.containsKey(address);
    }

    Collection<ReplicaReport> listReports() {
        return reportsByAddress.values();
    }

    /** Returns the nodes whose log can have reached any position, because a WAL was lost. */
    public List<String> listAddressesWithoutWal() {
        return reportsByAddress.keySet().stream()
                .filter(address -> getReport(address).getLostPosition().equals(Positions.UNKNOWN_END))
                .sorted()
                .toList();
    }

    /** Returns the default instance if nobody has heard of the group. */
    public MembershipRecord getNewestCommittedMembership() {
        return Memberships.findNewestCommitted(reportsByAddress.values());
    }

    /** Returns every other node that may know something: seeds, hints and the members of the current memberships. */
    public List<String> listKnownAddresses() {
        Set<String> addresses = new LinkedHashSet<>();
        listCurrentMemberships()
                .forEach(
                        membership -> addresses.addAll(Memberships.listAddresses(Memberships.listMembers(membership))));
        addresses.addAll(seedAddresses);
        addresses.addAll(hintedAddresses);
        addresses.remove(self.getAddress());
        return List.copyOf(addresses);
    }

    /**
     * Returns the nodes whose report the restart rule still needs: the possible voters of the newest committed membership and of
     * all later ones. A replica without a log also needs its seeds, which can be newer than those, unless a leader has
     * answered.
     */
    List<String> listMissingAddresses() {
        Set<String> addresses = new LinkedHashSet<>();
        listCurrentMemberships()
                .forEach(membership ->
                        addresses.addAll(Memberships.listAddresses(Memberships.listPossibleVoters(membership))));
        if (getReport(self.getAddress()).getLast().getIndex() == 0 && !hasLeader()) {
            addresses.addAll(seedAddresses);
        }
        addresses.removeAll(reportsByAddress.keySet());
        return List.copyOf(addresses);
    }

    /** Returns the voter count of the smallest current membership in which {@code address} may vote, or 0. */
    int getMinVoterCount(String address) {
        return listCurrentMemberships().stream()
                .filter(membership -> Memberships.listAddresses(Memberships.listPossibleVoters(membership))
                        .contains(address))
                .mapToInt(MembershipRecord::getVotersCount)
                .min()
                .orElse(0);
    }

    /** Returns the node epoch through which committed entries fence every current member at {@code address}. */
    long getCommittedFenceEpoch(String address) {
        List<Fence> fences = reportsByAddress.values().stream()
                .flatMap(report -> report.getCommittedFencesList().stream())
                .toList();
        return listCurrentMemberships().stream()
                .flatMap(membership -> Memberships.listMembers(membership).stream())
                .filter(member -> member.getAddress().equals(address))
                .mapToLong(member -> Fences.getFencedEpoch(fences, member.getReplicaId()))
                .min()
                .orElse(Fences.NOT_FENCED);
    }

    /** Returns the reported fences of this replica's earlier incarnations that no witness is known to have discarded. */
    List<WitnessedFence> listUnrevokedFences() {
        return reportsByAddress.values().stream()
                .map(ReplicaReport::getWitnessedFence)
                .filter(WitnessedFence::hasOwner)
                .distinct()
                .filter(fence -> fence.getWitnessAddressesList().stream()
                        .filter(this::hasReport)
                        .allMatch(address ->
                                getReport(address).getWitnessedFence().equals(fence)))
                .toList();
    }

    /** Returns true if in each current membership, a majority of the voters has sent a report that {@code filter} accepts. */
    boolean hasMajority(Predicate<ReplicaReport> filter) {
        return listCurrentMemberships().stream()
                .allMatch(membership -> Memberships.isMajority(
                        membership, address -> hasReport(address) && filter.test(getReport(address))));
    }

    public MembershipStatus getMembershipStatus() {
        if (listCurrentMemberships().stream().anyMatch(membership -> Memberships.isMember(membership, self))) {
            return MembershipStatus.MEMBER;
        }
        MembershipRecord newest = getNewestCommittedMembership();
        List<MembershipRecord> known = Memberships.listReported(reportsByAddress.values());
        known.add(initialMembership);
        if (known.stream()
                .anyMatch(membership -> Memberships.isMember(membership, self)
                        && Positions.isAfter(newest.getPosition(), membership.getPosition()))) {
            return MembershipStatus.REMOVED;
        }
        return hasLeader() ? MembershipStatus.NEVER_ADDED : MembershipStatus.UNKNOWN;
    }

    /** Returns the node with the most up-to-date log: this one if it ties. */
    public String findBestAddress() {
        String bestAddress = self.getAddress();
        for (Map.Entry<String, ReplicaReport> entry : reportsByAddress.entrySet()) {
            if (Positions.isAfter(
                    entry.getValue().getLast(), getReport(bestAddress).getLast())) {
                bestAddress = entry.getKey();
            }
        }
        return bestAddress;
    }

    public int getHighestTerm() {
        return reportsByAddress.values().stream()
                .mapToInt(ReplicaReport::getTerm)
                .max()
                .orElse(0);
    }

    public long getHighestCommitIndex() {
        return reportsByAddress.values().stream()
                .mapToLong(ReplicaReport::getCommitIndex)
                .max()
                .orElse(0);
    }

    private boolean hasLeader() {
        return reportsByAddress.values().stream().anyMatch(ReplicaReport::getLeader);
    }

    private List<MembershipRecord> listCurrentMemberships() {
        return Memberships.listCurrent(reportsByAddress.values());
    }
}
