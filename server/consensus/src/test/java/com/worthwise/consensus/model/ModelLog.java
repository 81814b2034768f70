package com.worthwise.consensus.model;

/**
 * An immutable log, represented by its last entry.
 *
 * @param voterMask the membership in effect, with one bit for each replica
 * @param membershipPosition the position of the entry that produced {@code voterMask}
 * @param fencedId the replica that this entry fences through {@code fencedEpoch}, or -1
 */
record ModelLog(
        ModelLog previous,
        int index,
        int term,
        int entryId,
        int voterMask,
        int membershipPosition,
        int fencedId,
        int fencedEpoch) {
    static ModelLog createFirst(int voterMask) {
        return new ModelLog(null, 0, 0, 0, voterMask, 0, -1, 0);
    }

    ModelLog appendEntry(int newTerm, int newEntryId, int newVoterMask, int newFencedId, int newFencedEpoch) {
        int position = newVoterMask == voterMask ? membershipPosition : computePosition(newTerm, index + 1);
        return new ModelLog(this, index + 1, newTerm, newEntryId, newVoterMask, position, newFencedId, newFencedEpoch);
    }

    /** Returns a number that orders logs by last term, and then by length. */
    int getPosition() {
        return computePosition(term, index);
    }

    ModelLog getPrefix(int lastIndex) {
        return index <= lastIndex ? this : previous.getPrefix(lastIndex);
    }

    boolean hasPrefix(ModelLog other) {
        return getPrefix(other.index).entryId == other.entryId;
    }

    int getFencedEpoch(int replicaId) {
        return previous == null
                ? -1
                : Math.max(fencedId == replicaId ? fencedEpoch : -1, previous.getFencedEpoch(replicaId));
    }

    boolean isMajority(int replicaMask) {
        return 2 * Integer.bitCount(replicaMask & voterMask) > Integer.bitCount(voterMask);
    }

    private static int computePosition(int term, int index) {
        return term << 16 | index;
    }
}
