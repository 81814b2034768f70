package com.worthwise.consensus;

import com.worthwise.consensus.message.Member;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The first steps of an untrusted start: it asks until every other voter has reported, and then adopts the highest term
 * as already voted. The replica then copies the best log. Confined to the replica's event loop.
 */
final class RestartRule {
    private static final long FIRST_RETRY_MILLIS = 50;
    private static final long MAX_RETRY_MILLIS = 400;

    private final ReplicaContext context;
    private final List<Member> initialMembers;
    private final Set<String> lostAddresses;
    private final MemberReports reports;
    private final MemberSurvey survey;
    private final Consumer<MemberReports> resultListener;
    private boolean finished;

    /**
     * @param lostAddresses a live view of the nodes that an operator lets this incarnation skip
     * @param resultListener runs once, when the reports show that the replica is not a member, or when all are in and the
     *     term is adopted
     */
    RestartRule(
            ReplicaContext context,
            MemberReports reports,
            List<Member> initialMembers,
            Set<String> lostAddresses,
            Consumer<MemberReports> resultListener) {
        this.context = context;
        this.reports = reports;
        this.initialMembers = initialMembers;
        this.lostAddresses = lostAddresses;
        this.resultListener = resultListener;
        this.survey = new MemberSurvey(context, reports, true, this::evaluateReports);
    }

    void start() {
        runRound(FIRST_RETRY_MILLIS);
    }

    void cancelRule() {
        finished = true;
        survey.cancelSurvey();
    }

    String describeWait() {
        List<String> missingAddresses = reports.listMissingAddresses();
        return missingAddresses.isEmpty()
                ? "no member knows this replica yet"
                : "waiting for the log position of " + String.join(", ", missingAddresses);
    }

    /** Nodes that have answered are asked again, since they may since have replaced a voter that is gone. */
    private void runRound(long retryMillis) {
        if (!finished) {
            survey.startRound();
            context.loop()
                    .schedule(
                            Duration.ofMillis(retryMillis),
                            () -> runRound(Math.min(MAX_RETRY_MILLIS, 2 * retryMillis)));
            evaluateReports();
        }
    }

    private void evaluateReports() {
        MemberReports.Standing standing = reports.getStanding();
        if (standing == MemberReports.Standing.REMOVED || standing == MemberReports.Standing.NEVER_ADDED) {
            finishRule();
            return;
        }
        if (!lostAddresses.containsAll(reports.listMissingAddresses())) {
            return;
        }
        boolean founding = !initialMembers.isEmpty()
                && reports.getNewestCommittedMembership().getVotersCount() == 0;
        if (founding) {
            context.log().installSnapshot(Memberships.createFirstSnapshot(initialMembers, 0));
        }
        if (founding || standing == MemberReports.Standing.MEMBER) {
            int term = Math.max(reports.getHighestTerm(), context.getContent().getTerm());
            context.log().storeTerm(term, context.self().getReplicaId());
            finishRule();
        }
    }

    private void finishRule() {
        cancelRule();
        resultListener.accept(reports);
    }
}
