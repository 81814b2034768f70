package com.worthwise.gateway.admission;

import java.util.concurrent.TimeUnit;

/** The kinds of request that a {@link FloodGate} limits separately, so that a workspace's flood of one does not delay its others. */
public enum RequestKind {
    READ(100, 200, 64),
    PUT(250, 500, 64),
    /** An import waits for its responses, so it can be slowed down without refusals. */
    BATCH(300, 3000, 64),
    /** Deletes and patches can revoke access, so they are refused last. */
    UPDATE(250, 5000, 8);

    /** A request that takes longer has probably waited in a queue. */
    final long queueingNanos;

    /** A throttled request is refused if it would wait longer. */
    final long maxWaitNanos;

    /** From this size, two requests in flight can begin a flood. */
    final int largeBodyBytes;

    RequestKind(long queueingMillis, long maxWaitMillis, int largeBodyKibibytes) {
        largeBodyBytes = largeBodyKibibytes << 10;
        queueingNanos = TimeUnit.MILLISECONDS.toNanos(queueingMillis);
        maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
    }
}
