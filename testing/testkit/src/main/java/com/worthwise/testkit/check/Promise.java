package com.worthwise.testkit.check;

import java.util.Locale;

/** The named checks. */
public enum Promise {
    /** A read reflects every write that was acknowledged before it began. */
    ACKED_WRITE_SURVIVES,
    /** Nothing of a refused write is ever visible. */
    REFUSED_WRITE_HAS_NO_EFFECT,
    /** A write is visible at one version only. */
    WRITE_APPLIES_ONCE,
    /** A conditional write directly follows the version that it names. */
    CONDITION_IS_ENFORCED,
    /** No hit belongs to a document or workspace whose deletion was acknowledged before the search began. */
    NO_DELETED_HIT,
    /** No hit is older than a version that was acknowledged before the search began. */
    NO_STALE_HIT,
    /** No request sees or gets a version below one that any client saw before it began. */
    VERSIONS_NEVER_GO_BACKWARDS,
    /** A response has each chunk of a document once, and each document at one version. */
    NO_DUPLICATE_HIT,
    /** The text, title, attributes and chunk index of a hit or document belong to its version. */
    CONTENT_MATCHES_VERSION,
    /** The readers and attributes of a hit's version admit the search. */
    HIT_IS_PERMITTED,
    /** Hits are in descending order of score. */
    HITS_ARE_ORDERED,
    /** A response has at most top_k hits. */
    HITS_ARE_LIMITED,
    /** A score is within 0.01 of the cosine similarity. */
    SCORES_ARE_CORRECT,
    /** Unless it is partial, a response omits no matching chunk at or below its searchable version. */
    SEARCH_IS_COMPLETE,
    /** The committed version is current, and the lag is not understated. */
    FRESHNESS_IS_TRUTHFUL,
    /** After the faults end, every acknowledged write becomes searchable and verification finds no difference. */
    STORES_CONVERGE,
    /** Every status and body is one that the API allows for the request. */
    RESPONSE_FOLLOWS_API,
    /** A requirement of one scenario, such as that deleted work is never embedded. */
    SCENARIO_REQUIREMENT;

    /** Returns the name under which the benchmark reports a violation. */
    public String getShortName() {
        return switch (this) {
            case ACKED_WRITE_SURVIVES -> "lost_write";
            case REFUSED_WRITE_HAS_NO_EFFECT, VERSIONS_NEVER_GO_BACKWARDS -> "version";
            case NO_DELETED_HIT -> "deleted";
            case NO_STALE_HIT -> "stale";
            case NO_DUPLICATE_HIT -> "duplicate";
            case CONTENT_MATCHES_VERSION -> "content";
            case HIT_IS_PERMITTED -> "permission";
            case HITS_ARE_ORDERED -> "order";
            case SCORES_ARE_CORRECT -> "score";
            case HITS_ARE_LIMITED, SEARCH_IS_COMPLETE -> "hit_count";
            case FRESHNESS_IS_TRUTHFUL -> "freshness";
            default -> name().toLowerCase(Locale.ROOT);
        };
    }
}
