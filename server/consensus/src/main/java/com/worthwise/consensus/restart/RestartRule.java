package com.worthwise.consensus.restart;

import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.ReplicaReport;
import com.worthwise.consensus.message.WitnessedFence;
import com.worthwise.consensus.replica.HostContext;
import com.worthwise.consensus.replica.Memberships;
import com.worthwise.consensus.replica.ReplicaContext;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.runtime.timing.RetryPolicy;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The first steps of an untrusted start: it asks until every other voter has reported, and then adopts the highest term
 * as already voted. The replica then copies the best log. Confined to the replica's event loop.
 *
 * <p>Silent voters are skipped if no quorum that this replica may have forgotten can consist of it and them alone: the group is large
 * enough, a seal or a recent split proves that this replica has forgotten nothing, or fences exclude those voters. Otherwise only
 * {@link com.worthwise.consensus.replica.DiskTrust} or a declaration that they are lost ends the wait.
 */
public final class RestartRule {
    private static final Logger LOGGER = LoggerFactory.getLogger(RestartRule.class);
    private static final RetryPolicy RETRY_POLICY = RetryPolicy.ofMillis(50, 400);

    /** Safety does not depend on it. It makes a skip the exception, and so covers a second stale disk in most starts. */
    private static final long SKIP_DELAY_MILLIS = 2000;

    /** The time for members that joined after this disk was written, or after the seeds, to send their next message. */
    private static final long DISCOVERY_DELAY_MILLIS = 1000;

    /** With this many voters, every quorum has one that is neither the starting nor the skipped replica. */
    static final int MIN_VOTER_COUNT_TO_SKIP = 5;

    private static final String TRUST_REMEDY =
            ", since this disk may be an old copy: start those nodes, or if no data directory was"
                    + " restored from a copy, run `worthwise recover --trust-disks`";

    private final ReplicaContext context;
    private final List<Member> initialMembers;
    private final Set<String> lostAddresses;
    private final MemberReports reports;
    private final FenceWitness fenceWitness;
    private final MemberStatusQuery statusQuery;
    private final MembershipEvidence evidence;
    private final Consumer<MemberReports> resultListener;
    private final long startMillis;
    private String soleVoterWaitReason = "";
    private boolean finished;

    /**
     * @param lostAddresses a live view of the nodes that an operator lets this incarnation skip
     * @param resultListener runs once, when the reports show that the replica is not a member, or when all are in and the
     *     term is adopted
     */
    public RestartRule(
            ReplicaContext context,
            MemberReports reports,
            FenceWitness fenceWitness,
            List<Member> initialMembers,
            Set<String> lostAddresses,
            Consumer<MemberReports> resultListener) {
        this.context = context;
        this.reports = reports;
        this.fenceWitness = fenceWitness;
        this.startMillis = context.getNowMillis();
        this.initialMembers = initialMembers;
        this.lostAddresses = lostAddresses;
        this.resultListener = resultListener;
        this.evidence = new MembershipEvidence(context, reports);
        this.statusQuery = new MemberStatusQuery(context, reports, true, this::evaluateReports);
    }

    public void start() {
        runRound(1);
    }

    public void cancelRule() {
        finished = true;
        statusQuery.cancelQuery();
    }

    public void addHints(List<String> addresses) {
        reports.addHints(addresses);
        statusQuery.askNewAddresses();
    }

    /** Returns true if voters have been silent for so long that the replica would have skipped them if it could. */
    public boolean awaitsSilentVoters() {
        return context.getNowMillis() - startMillis >= 2 * SKIP_DELAY_MILLIS
                && !reports.listMissingAddresses().isEmpty();
    }

    public String describeWait() {
        List<String> missingAddresses = reports.listMissingAddresses();
        if (!missingAddresses.isEmpty()) {
            return "waiting for the log position of " + String.join(", ", missingAddresses)
                    + (reports.hasMajority(RestartRule::isIntact)
                                    && context.getNowMillis() - startMillis >= SKIP_DELAY_MILLIS
                            ? TRUST_REMEDY
                            : "");
        }
        if (awaitsRegistration()) {
            return "waiting for the controller to register this node";
        }
        String reason = evidence.findWaitReason();
        if (!reason.isEmpty()) {
            return reason;
        }
        if (!reports.listAddressesWithoutWal().isEmpty()) {
            return LostEntryCheck.describeMissingWals(context.groupId(), reports);
        }
        return soleVoterWaitReason.isEmpty() ? "no member knows this replica yet" : soleVoterWaitReason;
    }

    /** Nodes that have answered are asked again, since they may since have replaced a voter that is gone. */
    private void runRound(long roundNumber) {
        if (!finished) {
            reports.addHints(evidence.listRecordedAddresses());
            if (!context.usesNodeEpochs()) {
                reports.addHints(context.host().soleVoterGuard.listSeedAddresses());
                reports.addHints(context.host().soleVoterGuard.listReplicaAddresses());
            }
            statusQuery.startRound();
            context.loop().schedule(RETRY_POLICY.getDelay(roundNumber), () -> runRound(roundNumber + 1));
            evaluateReports();
        }
    }

    private void evaluateReports() {
        MemberReports.MembershipStatus membershipStatus = reports.getMembershipStatus();
        if (membershipStatus == MemberReports.MembershipStatus.REMOVED
                || membershipStatus == MemberReports.MembershipStatus.NEVER_ADDED) {
            finishRule();
            return;
        }
        List<String> missingAddresses = reports.listMissingAddresses();
        if (awaitsRegistration() || !maySkip(missingAddresses)) {
            return;
        }
        if (!evidence.findWaitReason().isEmpty()) {
            return;
        }
        boolean founding = !initialMembers.isEmpty()
                && reports.listAddressesWithoutWal().isEmpty()
                && reports.getNewestCommittedMembership().getVotersCount() == 0;
        boolean needsNoExistingMember = (founding && context.groupId() == ReplicaContext.CONTROLLER_GROUP_ID)
                || Memberships.isSoleVoter(reports.getNewestCommittedMembership(), context.self());
        if (needsNoExistingMember && context.getNowMillis() - startMillis < DISCOVERY_DELAY_MILLIS) {
            return;
        }
        if (needsNoExistingMember && !context.usesNodeEpochs()) {
            soleVoterWaitReason = founding ? context.host().soleVoterGuard.findWaitReason() : describeSilentSeeds();
            if (!soleVoterWaitReason.isEmpty()) {
                return;
            }
        }
        if (founding) {
            context.log().installSnapshot(Memberships.createFirstSnapshot(initialMembers, 0));
        }
        if (founding || membershipStatus == MemberReports.MembershipStatus.MEMBER) {
            if (!missingAddresses.isEmpty()) {
                LOGGER.info("starting without a report of {}: {}", missingAddresses, context.describeReplica());
            }
            int term = Math.max(reports.getHighestTerm(), context.getContent().getTerm());
            context.log().storeTerm(term, context.self().getReplicaId());
            finishRule();
        }
    }

    /** A group that was founded by one seed has further seeds only if it has grown, or is about to. */
    private String describeSilentSeeds() {
        List<String> addresses = context.host().soleVoterGuard.listSeedAddresses().stream()
                .filter(address -> !reports.hasReport(address))
                .toList();
        return addresses.isEmpty()
                        || Positions.isAfter(
                                reports.getNewestCommittedMembership().getPosition(), Positions.FIRST)
                ? ""
                : "waiting for the seeds " + addresses + ", which can have joined after this disk was written: start"
                        + " them, or if they never joined, remove them from --seeds";
    }

    private boolean awaitsRegistration() {
        return context.usesNodeEpochs() && !context.host().epochs.isRegistered();
    }

    private boolean maySkip(List<String> addresses) {
        if (lostAddresses.containsAll(addresses)) {
            return true;
        }
        if (context.getNowMillis() - startMillis < SKIP_DELAY_MILLIS) {
            return false;
        }
        HostContext host = context.host();
        if (host.diskTrust.isGranted(startMillis) && reports.hasMajority(RestartRule::isIntact)) {
            return true;
        }
        if (addresses.size() > 1 && !reports.hasMajority(_ -> true)) {
            return false;
        }
        long logId = context.log().getLogId();
        return (addresses.size() == 1 && reports.getMinVoterCount(addresses.getFirst()) >= MIN_VOTER_COUNT_TO_SKIP)
                || host.seal.provesCurrent(logId)
                || fenceWitness.isOwnSealConfirmed(reports)
                || host.splitChildRegistry.isFirstReplica(context.groupId(), logId)
                || addresses.stream().allMatch(this::isFenced)
                || reports.listUnrevokedFences().stream().anyMatch(this::isReportedByAllWitnesses);
    }

    private boolean isFenced(String address) {
        return reports.getCommittedFenceEpoch(address) >= context.host().epochs.getPeerEpochBound(address);
    }

    private boolean isReportedByAllWitnesses(WitnessedFence fence) {
        return fence.getWitnessAddressesList().stream().allMatch(reports::hasReport);
    }

    private static boolean isIntact(ReplicaReport report) {
        return report.getLast().getIndex() > 0 && !report.getLogLost();
    }

    private void finishRule() {
        cancelRule();
        resultListener.accept(reports);
    }
}
