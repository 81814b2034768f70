package com.worthwise.consensus.model;

/** A condition that {@link RestartModel} omits, and the group in which the omission must lose a write. */
enum Weakening {
    NONE(false, 0),
    SKIP_TWO_OF_FIVE(true, 5),
    TRUST_DISKS(true, 3),
    TWO_STALE_DISKS(true, 3),
    SEAL_WITHOUT_EPOCH(false, 3),
    SEAL_OF_RECOVERING_REPLICA(false, 3),
    FENCE_WITHOUT_EPOCH(false, 3),
    FENCE_NOT_ENFORCED(false, 3),
    FENCE_OF_ONE_SKIPS_ALL(false, 3),
    WITNESSED_FENCE_NOT_ENFORCED(true, 3),
    WITNESSED_FENCE_NOT_INHERITED(true, 3, 4318),
    REVOCATION_WITHOUT_WITNESS(true, 3, 14_437),
    ONE_WITNESS_SUFFICES(true, 5),
    WITNESS_WITHOUT_LOG(true, 3),
    WITNESS_WITHOUT_TOKEN(true, 3),
    /** The owner revokes its fence without a witness if the returning voter has satisfied the restart rule. */
    REVOCATION_FOR_RUNNING_PEER(true, 3, 14_437),
    SEAL_WITHOUT_CONFIRMATION(true, 3),
    CONTROLLER_SEAL_NOT_DELETED(true, 3, 12_114),

    FENCE_UNCOMMITTED(false, 3),
    SKIP_ONE_OF_FOUR(true, 4);

    final boolean controller;
    final int voterCount;

    /** Where the search starts. It is above 1 for a counterexample that is too rare for a short search. */
    final long firstSeed;

    Weakening(boolean controller, int voterCount) {
        this(controller, voterCount, 1);
    }

    Weakening(boolean controller, int voterCount, long firstSeed) {
        this.firstSeed = firstSeed;
        this.controller = controller;
        this.voterCount = voterCount;
    }

    boolean needsMembershipChanges() {
        return this == SKIP_ONE_OF_FOUR;
    }
}
