package com.worthwise.index;

import org.jspecify.annotations.Nullable;

/** A copy of one entry in a {@link MaintenancePlan}. The plan changes its clusters, each of which may be NO_CLUSTER. */
final class Move {
    final int entryId;
    final long[] signCode;
    int primaryId;
    int secondaryId;

    /** The primary cluster before the lookup, which the entry keeps if the new one is overfull. */
    int fallbackId;

    /** True if the plan looks up both clusters anew. Otherwise it only follows their splits. */
    boolean lookupDue;

    /** The sign codes of the centroids into which the secondary cluster was split. */
    @Nullable
    CodeList secondaryChoices;

    Move(int entryId, long[] signCode, int primaryId, int secondaryId) {
        this.entryId = entryId;
        this.signCode = signCode;
        this.primaryId = primaryId;
        this.secondaryId = secondaryId;
    }
}
