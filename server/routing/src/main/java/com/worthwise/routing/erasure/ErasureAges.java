package com.worthwise.routing.erasure;

import com.worthwise.protocol.ClusterSettings;
import com.worthwise.runtime.settings.Settings;
import java.time.Duration;

/** The ages of a last erasure at which the next one, or a remedy, is due. Each is a share of {@code erasure.max_delay}. */
public record ErasureAges(long maxDelayMillis) {
    private static final long MIN_RESERVE_MILLIS = Duration.ofHours(1).toMillis();

    public static ErasureAges fromSettings(Settings settings) {
        return new ErasureAges(settings.get(ClusterSettings.ERASURE_MAX_DELAY).toMillis());
    }

    /** From this age, the target of a transition is erased before its cut-over, so that a further move cannot overtake the erasure. */
    public long getCutOverLimitMillis() {
        return maxDelayMillis - maxDelayMillis / 8;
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
