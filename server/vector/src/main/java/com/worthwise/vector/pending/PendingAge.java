package com.worthwise.vector.pending;

import com.worthwise.protocol.message.Freshness;

/** Lower bounds on the version and on the log time of a set of pending chunks. */
public record PendingAge(long version, long logTimeMillis) {
    /** The age of the empty set. */
    public static final PendingAge NONE = new PendingAge(Long.MAX_VALUE, Long.MAX_VALUE);

    public PendingAge mergeAge(PendingAge other) {
        return new PendingAge(Math.min(version, other.version), Math.min(logTimeMillis, other.logTimeMillis));
    }

    /** Returns {@code freshness}, lowered to just before these chunks. */
    public Freshness limitFreshness(Freshness freshness) {
        return version == Long.MAX_VALUE
                ? freshness
                : freshness.toBuilder()
                        .setVersion(Math.min(freshness.getVersion(), version - 1))
                        .setLogTimeMillis(Math.min(freshness.getLogTimeMillis(), logTimeMillis))
                        .build();
    }
}
