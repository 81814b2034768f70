package com.worthwise.protocol;

/** The upper 32 bits of a partition's epoch count the forced recoveries of the partitions that have held its keys. */
public final class PartitionEpochs {
    /** Exceeds the sum of all other increments, including those of the recoveries that lose nothing. */
    public static final long FORCED_RECOVERY_INCREMENT = 1L << 32;

    /** A replaced partition can have had recoveries without a loss, each of which skips 2^36 versions. This covers 127 of them. */
    private static final long VERSION_COUNT_PER_FORCED_RECOVERY = 1L << 43;

    /** Keeps versions below 2^53. */
    private static final long MAX_ALIGNED_RECOVERY_COUNT = 1000;

    private PartitionEpochs() {}

    public static long getRecoveryCount(long epoch) {
        return epoch / FORCED_RECOVERY_INCREMENT;
    }

    /** Returns true if {@code epoch} counts more forced recoveries than {@code otherEpoch}. */
    public static boolean hasLaterRecovery(long epoch, long otherEpoch) {
        return getRecoveryCount(epoch) > getRecoveryCount(otherEpoch);
    }

    /** Returns the lowest epoch from {@code epoch} on whose next forced recovery continues above {@code version}. */
    public static long coverVersion(long epoch, long version) {
        long missingCount = version / VERSION_COUNT_PER_FORCED_RECOVERY - getRecoveryCount(epoch);
        return epoch + Math.max(0, missingCount) * FORCED_RECOVERY_INCREMENT;
    }

    /** Returns the version after which a partition with {@code recoveryCount} continues, unless it has passed that. */
    public static long getBaseVersion(long recoveryCount) {
        return Math.min(recoveryCount, MAX_ALIGNED_RECOVERY_COUNT) * VERSION_COUNT_PER_FORCED_RECOVERY;
    }
}
