package com.worthwise.testkit.workload;

/** A response that breaks a guarantee of the API. */
public record Violation(Kind kind, String detail) {
    public enum Kind {
        /** A hit from a page whose deletion was acked before the search began. */
        DELETED,
        /** A hit below the latest version that was acked or seen before the search began. */
        STALE,
        /** A chunk that occurs twice, or a page at two versions, in one response. */
        DUPLICATE,
        /** A hit that the search's principals cannot read. */
        PERMISSION,
        /** Scores that are not in descending order. */
        ORDER,
        /** A score that is more than 0.01 from the cosine similarity. */
        SCORE,
        /** A hit whose page, version, title or text was never written in that combination. */
        CONTENT,
        /** More hits than requested, or fewer although a matching chunk is missing. */
        HIT_COUNT,
        /** Reported freshness that contradicts itself, an ack or the hits. */
        FRESHNESS,
        /** An ack whose version contradicts an earlier ack or hit, or a refused write that took effect. */
        VERSION,
        /** A page that is absent although its write was acked. */
        LOST_WRITE
    }
}
