package com.worthwise.routing.health;

/**
 * All current occurrences of one kind.
 *
 * @param count the affected nodes, shards or partitions
 * @param summary a few words
 * @param detail names the first few occurrences
 */
public record Problem(ProblemKind kind, int count, String summary, String detail) {
    Problem(ProblemKind kind, int count, String detail) {
        this(kind, count, kind.getSummary(), detail);
    }
}
