package com.worthwise.client.model;

/**
 * Every change up to {@code searchableVersion} was searchable, except for {@code rejectedChunkCount} chunks that the
 * embedder refuses. {@code lagMs} is the age of the oldest other change.
 */
public record Freshness(long committedVersion, long searchableVersion, long lagMs, long rejectedChunkCount) {
    public Freshness(long committedVersion, long searchableVersion, long lagMs) {
        this(committedVersion, searchableVersion, lagMs, 0);
    }
}
