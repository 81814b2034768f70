package com.worthwise.consensus.microraft;

import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * The clock that MicroRaft sees. MicroRaft refuses votes while it has heard from a leader within its heartbeat timeout.
 * This clock stands still until {@link Elections} gives up on the leader, and then advances by that timeout.
 */
final class StickinessClock extends Clock {
    static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(10);

    private long nowMillis = HEARTBEAT_TIMEOUT.toMillis();

    void expireLeaderHeartbeat() {
        nowMillis += HEARTBEAT_TIMEOUT.toMillis();
    }

    @Override
    public long millis() {
        return nowMillis;
    }

    @Override
    public Instant instant() {
        return Instant.ofEpochMilli(nowMillis);
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
