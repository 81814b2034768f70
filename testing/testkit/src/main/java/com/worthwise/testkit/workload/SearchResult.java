package com.worthwise.testkit.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A search response. {@code freshness} is null for a system that reports none. */
public record SearchResult(
        List<Hit> hits, boolean partial, @Nullable Freshness freshness) {
    /** {@code text} is in UTF-8. */
    public record Hit(String documentId, long version, String title, int startByte, byte[] text, double score) {}

    public record Freshness(long committedVersion, long searchableVersion, long lagMillis) {}

    /** Returns whether the response claims to cover every write that was acked before the search began. */
    public boolean claimsToBeCurrent() {
        return !partial && freshness != null && freshness.searchableVersion() == freshness.committedVersion();
    }
}
