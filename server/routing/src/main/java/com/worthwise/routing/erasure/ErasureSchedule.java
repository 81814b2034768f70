package com.worthwise.routing.erasure;

import com.worthwise.runtime.BackgroundBudget;
import com.worthwise.runtime.Clock;
import java.util.List;

/**
 * Spreads the replicas of a periodic pass over an eighth of {@code erasure.max_delay}. While the node's background budget is
 * exhausted, each may start half as late again, which is still within the quarter that is reserved for the pass.
 */
final class ErasureSchedule {
    private static final int DURATION_DIVISOR = 8;
    private static final double MAX_SLOWDOWN = 1.5;

    /** A small node gains nothing from a slower pass. */
    private static final double MIN_BYTES_PER_MILLISECOND = (16 << 20) / 1000.0;

    private final Clock clock;
    private final BackgroundBudget budget;
    private final long startMillis;
    private final long durationMillis;
    private final double bytesPerMillisecond;
    private long startedBytes;

    /** {@code remainingMillis} is the time until the pass must have ended, which a restart can have shortened. */
    ErasureSchedule(
            Clock clock,
            BackgroundBudget budget,
            List<ErasureTarget> targets,
            long maxDelayMillis,
            long remainingMillis) {
        this.clock = clock;
        this.budget = budget;
        startMillis = clock.getMonotonicMillis();
        durationMillis =
                Math.clamp(remainingMillis - maxDelayMillis / DURATION_DIVISOR, 0, maxDelayMillis / DURATION_DIVISOR);
        double totalBytes =
                (double) targets.stream().mapToLong(ErasureTarget::getSizeBytes).sum();
        bytesPerMillisecond = Math.max(MIN_BYTES_PER_MILLISECOND, totalBytes / (double) Math.max(1, durationMillis));
    }

    /** Returns true if a pass has outlasted its schedule, and needs more than {@code remainingMillis} at its rate so far. */
    static boolean isLate(long maxDelayMillis, long elapsedMillis, double progress, long remainingMillis) {
        return (double) elapsedMillis > MAX_SLOWDOWN * (double) maxDelayMillis / DURATION_DIVISOR
                && (double) elapsedMillis * (1 - progress) > progress * (double) remainingMillis;
    }

    /** Returns true, and charges {@code target}, if its erasure is due. */
    boolean tryStartErasure(ErasureTarget target) {
        double dueMillis = Math.min((double) durationMillis, (double) startedBytes / bytesPerMillisecond);
        if ((double) (clock.getMonotonicMillis() - startMillis)
                < dueMillis * (budget.isExhausted() ? MAX_SLOWDOWN : 1)) {
            return false;
        }
        long sizeBytes = target.getSizeBytes();
        startedBytes += sizeBytes;
        budget.chargeBytes(sizeBytes);
        return true;
    }
}
