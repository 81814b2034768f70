package com.worthwise.gateway.admission;

import java.util.concurrent.TimeUnit;

/** The kinds of request that a {@link FloodGate} limits separately, so that a workspace's flood of one does not delay its others. */
public enum RequestKind {
    READ(100, 200, 64),
    PUT(250, 500, 64),
    /** An import waits for its responses, so it can be slowed down without refusals. */
    BATCH(300, 3000, 64),
    /** The patches without readers, and the puts of workspaces. */
    UPDATE(250, 5000, 8),
    /** Patches of readers, and small batches of only those, restrictions and deletes. */
    RESTRICTION(250, 5000, 8),
    /** Deletes, and small batches of only deletes. A flood of restrictions does not delay them. */
    DELETE(250, 5000, 8);

    /** A request that takes longer has probably waited in a queue. */
    final long queueingNanos;

    /** A throttled request is refused if it would wait longer, unless it {@link #revokesAccess}. */
    final long maxWaitNanos;

    /** From this size, two requests in flight can begin a flood. */
    final int largeBodyBytes;

    RequestKind(long queueingMillis, long maxWaitMillis, int largeBodyKibibytes) {
        largeBodyBytes = largeBodyKibibytes << 10;
        queueingNanos = TimeUnit.MILLISECONDS.toNanos(queueingMillis);
        maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
    }

    /** Returns true if a refusal would leave content searchable for readers who must lose it. */
    boolean revokesAccess() {
        return this == RESTRICTION || this == DELETE;
    }
}
