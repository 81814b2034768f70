package com.worthwise.routing.node;

import com.worthwise.protocol.message.TimelineStatus;
import java.util.Collections;
import java.util.Comparator;

/**
 * Compares two nodes on the initial timeline. An upgrade puts both sides of an earlier release's forced recovery there, and only
 * their controllers differ.
 */
final class LegacyRecoveries {
    /** Half of the terms that a forced recovery skips. Elections that exceed it only cause a needless adoption. */
    private static final long MAX_ORDINARY_TERM_GAP = 5000;

    /** The earlier releases continued the side of the later recovery. The other keys only make both sides agree. */
    private static final Comparator<TimelineStatus.LegacyController> RECOVERY_ORDER = Comparator.comparingLong(
                    TimelineStatus.LegacyController::getRecoveryMillis)
            .thenComparingLong(TimelineStatus.LegacyController::getTerm)
            .thenComparing(controller -> Collections.min(controller.getAddressesList()));

    private LegacyRecoveries() {}

    /** Returns true if an operator has given up the side of {@code own} for that of {@code other}. */
    static boolean isAbandoned(TimelineStatus own, TimelineStatus other) {
        if (own.getControllerTerm() > 0
                && other.getControllerTerm() - own.getControllerTerm() > MAX_ORDINARY_TERM_GAP) {
            return true;
        }
        TimelineStatus.LegacyController first = own.getLegacyController();
        TimelineStatus.LegacyController second = other.getLegacyController();
        return own.hasLegacyController()
                && other.hasLegacyController()
                && Math.abs(first.getTerm() - second.getTerm()) <= MAX_ORDINARY_TERM_GAP
                && Collections.disjoint(first.getAddressesList(), second.getAddressesList())
                && RECOVERY_ORDER.compare(first, second) < 0;
    }
}
