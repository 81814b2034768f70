package com.worthwise.routing.erasure;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;

/** The ages of a last erasure at which the next one, or a remedy, is due. Each is a share of {@code erasure.max_delay}. */
public record ErasureAges(long maxDelayMillis) {
    /** From this cluster version, replicas store the time of their last erasure. */
    public static final int CLUSTER_VERSION = 5;

    private static final long MIN_RESERVE_MILLIS = Duration.ofHours(1).toMillis();

    public static ErasureAges fromSettings(Settings settings) {
        return new ErasureAges(settings.get(ClusterSettings.ERASURE_MAX_DELAY).toMillis());
    }

    /**
     * Returns true if the target of a move must be erased before it replaces its source, so that a further move cannot overtake the
     * erasure. {@code erasedBeforeMillis} is 0 if it is unknown.
     */
    public boolean requiresErasureBeforeCutOver(long erasedBeforeMillis, long nowMillis) {
        return erasedBeforeMillis != 0 && nowMillis - erasedBeforeMillis >= maxDelayMillis - maxDelayMillis / 8;
    }

    /** Content that is removed just after one pass has started must be gone when the next one ends. */
    long computeIntervalMillis(long lastDurationMillis) {
        long reserveMillis = Math.max(maxDelayMillis / 4, Math.min(maxDelayMillis / 2, MIN_RESERVE_MILLIS));
        return Math.max(maxDelayMillis / 4, maxDelayMillis - Math.max(reserveMillis, 2 * lastDurationMillis));
    }

    /** At this age, an unfinished copy is cancelled. Its source has been erased meanwhile. */
    long getCopyLimitMillis() {
        return maxDelayMillis - maxDelayMillis / 48;
    }
}
