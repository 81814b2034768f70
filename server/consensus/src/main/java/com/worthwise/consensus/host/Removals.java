package com.worthwise.consensus.host;

import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.consensus.replica.Memberships;

/** Distinguishes a removal that a replica's own group has committed from a membership of a forked history. */
final class Removals {
    /** A forced recovery advances the term by twice this much. Elections that do so only cause a needless quarantine. */
    private static final int MAX_ORDINARY_TERM_GAP = 5000;

    private Removals() {}

    /** Returns true if the committed {@code membership}, which lacks a replica, continues that replica's {@code log}. */
    static boolean isOrdinary(MembershipRecord membership, LogContent log) {
        LogPosition position = membership.getPosition();
        if (position.equals(log.getCommittedMembership().getPosition())) {
            return true;
        }
        // Two forced recoveries of one group have similar terms, and no other replica can remove a sole voter.
        boolean forcedSoleVoter = log.getTerm() > MAX_ORDINARY_TERM_GAP
                && Memberships.listMembers(log.getLatestMembership()).size() == 1;
        return !forcedSoleVoter
                && position.getTerm() - log.getLastPosition().getTerm() <= MAX_ORDINARY_TERM_GAP
                && position.getIndex() > log.getCommitIndex();
    }
}
