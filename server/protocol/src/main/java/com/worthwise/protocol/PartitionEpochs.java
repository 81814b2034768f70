package com.worthwise.protocol;

/** The upper 32 bits of a partition's epoch count the forced recoveries of the partition and its ancestors. */
public final class PartitionEpochs {
    /** Exceeds the sum of all other increments, including those of the recoveries that lose nothing. */
    public static final long FORCED_RECOVERY_INCREMENT = 1L << 32;

    private PartitionEpochs() {}

    /** Returns true if {@code epoch} counts more forced recoveries than {@code otherEpoch}. */
    public static boolean hasLaterRecovery(long epoch, long otherEpoch) {
        return epoch / FORCED_RECOVERY_INCREMENT > otherEpoch / FORCED_RECOVERY_INCREMENT;
    }
}
