package com.worthwise.protocol;

/** The upper 32 bits of a partition's epoch count the forced recoveries of the partitions that have held its keys. */
public final class PartitionEpochs {
    /** Exceeds the sum of all other increments, including those of the recoveries that lose nothing. */
    public static final long FORCED_RECOVERY_INCREMENT = 1L << 32;

    private PartitionEpochs() {}

    public static long getRecoveryCount(long epoch) {
        return epoch / FORCED_RECOVERY_INCREMENT;
    }

    /** Returns true if {@code epoch} counts more forced recoveries than {@code otherEpoch}. */
    public static boolean hasLaterRecovery(long epoch, long otherEpoch) {
        return getRecoveryCount(epoch) > getRecoveryCount(otherEpoch);
    }

    /** Returns the error message for a node whose {@code knownEpoch} has a later recovery than the leader's {@code leaderEpoch}. */
    public static String describeAbandonedRecovery(long partitionId, long knownEpoch, long leaderEpoch) {
        return "partitionId=" + partitionId + " has epoch=" + leaderEpoch + ", but a store or gateway has epoch="
                + knownEpoch + " from a forced recovery that this log lacks. Follow \"Recovery\" in docs/cli.md: the"
                + " store and gateway nodes with that epoch need empty data directories, but they can also hold this log."
                + " Empty one at a time, and only while every log partition has three serving replicas";
    }
}
