package com.worthwise.log.state;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Decides when text that no reachable member can read counts as lost. A member that is gone for good is replaced only
 * after a state copy, so waiting for it without end would stop that copy and the feed. Thread-safe.
 */
public final class LossPolicy {
    private static final long MEMBER_TIMEOUT_MILLIS = Duration.ofMinutes(5).toMillis();

    private final Clock clock;
    private OptionalLong waitStartMillis = OptionalLong.empty();
    private long lastQueryMillis;

    public LossPolicy(Clock clock) {
        this.clock = clock;
    }

    /** Returns true if text that {@code copies} lack is lost. Each scrub asks the members for it again. */
    synchronized boolean isTextLost(MemberCopies copies) {
        if (copies.isExhaustive()) {
            waitStartMillis = OptionalLong.empty();
            return true;
        }
        long nowMillis = clock.getMonotonicMillis();
        if (waitStartMillis.isEmpty() || nowMillis - lastQueryMillis > MEMBER_TIMEOUT_MILLIS) {
            waitStartMillis = OptionalLong.of(nowMillis);
        }
        lastQueryMillis = nowMillis;
        return nowMillis - waitStartMillis.getAsLong() >= MEMBER_TIMEOUT_MILLIS;
    }

    static RpcException createWaitingException(ByteString key, long version) {
        return new RpcException(
                RpcStatus.UNAVAILABLE,
                "key=" + KeyRanges.formatKey(key) + " is damaged, and no member has supplied version=" + version
                        + " yet");
    }
}
