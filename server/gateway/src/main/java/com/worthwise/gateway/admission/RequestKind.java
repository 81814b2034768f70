package com.worthwise.gateway.admission;

import java.util.concurrent.TimeUnit;

/** The kinds of request that are admitted separately, so that a workspace's flood of one does not delay its others. */
public enum RequestKind {
    /** Searches. */
    READ(6, 90, 1000, 3000),
    /** The other reads, which need no vector shard. */
    LOOKUP(6, 90, 1000, 3000),
    PUT(16, 120, 3000, 8000),
    /** An import waits for its responses, so it can be slowed down without refusals. */
    BATCH(16, 120, 10_000, 20_000),
    /** The patches without readers, and the puts of workspaces. */
    UPDATE(16, 120, 3000, 8000),
    /** Patches of readers, and small batches of only those, restrictions and deletes. */
    RESTRICTION(16, 200, 3000, 8000),
    /** Deletes, and small batches of only deletes. A flood of restrictions does not delay them. */
    DELETE(16, 200, 3000, 8000);

    /** A flow with more unanswered requests gets a queue of its own, whose limit starts here. Writes share rounds, so they get more. */
    final int initialLimit;

    /** The median latency above the base latency at which a workspace's or a partition's limit falls. */
    final long targetDelayNanos;

    /** A longer wait in a queue that keeps growing shows an overload. */
    final long overloadWaitNanos;

    /** No request waits longer, unless it {@link #revokesAccess}. */
    final long maxWaitNanos;

    RequestKind(int initialLimit, long targetDelayMillis, long overloadWaitMillis, long maxWaitMillis) {
        this.initialLimit = initialLimit;
        targetDelayNanos = TimeUnit.MILLISECONDS.toNanos(targetDelayMillis);
        overloadWaitNanos = TimeUnit.MILLISECONDS.toNanos(overloadWaitMillis);
        maxWaitNanos = TimeUnit.MILLISECONDS.toNanos(maxWaitMillis);
    }

    boolean isRead() {
        return this == READ || this == LOOKUP;
    }

    /** A queue that refuses nothing would grow without bound at a lower limit. */
    int getMinLimit() {
        return revokesAccess() ? initialLimit : 1;
    }

    /** Returns true if a refusal would leave content searchable for readers who must lose it. */
    boolean revokesAccess() {
        return this == RESTRICTION || this == DELETE;
    }
}
