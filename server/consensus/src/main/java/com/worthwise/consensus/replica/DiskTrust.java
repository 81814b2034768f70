package com.worthwise.consensus.replica;

import com.worthwise.runtime.Clock;

/** Whether this node takes intact disks for current ones, by {@code recovery.trust_disks} or an operator's command. Thread-safe. */
public final class DiskTrust {
    /** Machines that lost power together start at different times, and each further report can reveal an old disk. */
    private static final long SETTING_DELAY_MILLIS = 5000;
    /** The command renews its grant in each round. The grant is never stored, so it does not cover a later restore. */
    private static final long GRANT_MILLIS = 2000;

    private final Clock clock;
    private final boolean enabled;
    private volatile long grantEndMillis = Long.MIN_VALUE;

    DiskTrust(Clock clock, boolean enabled) {
        this.clock = clock;
        this.enabled = enabled;
    }

    public void grantTrust() {
        grantEndMillis = clock.getMonotonicMillis() + GRANT_MILLIS;
    }

    /** Returns true if a replica that has waited since {@code waitStartMillis} may rely on intact disks. */
    public boolean isGranted(long waitStartMillis) {
        long nowMillis = clock.getMonotonicMillis();
        return nowMillis < grantEndMillis || (enabled && nowMillis - waitStartMillis >= SETTING_DELAY_MILLIS);
    }
}
