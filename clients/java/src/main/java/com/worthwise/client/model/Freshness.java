package com.worthwise.client.model;

/**
 * Every change up to {@code searchableVersion} was searchable, except for {@code rejectedChunkCount} chunks that the
 * embedder refuses. {@code lagMs} is the age of the oldest other change. With {@code lagIsLowerBound}, it can omit
 * a downtime of the cluster.
 */
public record Freshness(
        long committedVersion, long searchableVersion, long lagMs, long rejectedChunkCount, boolean lagIsLowerBound) {
    public Freshness(long committedVersion, long searchableVersion, long lagMs) {
        this(committedVersion, searchableVersion, lagMs, 0, false);
    }
}
