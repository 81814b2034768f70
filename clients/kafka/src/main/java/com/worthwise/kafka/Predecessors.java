package com.worthwise.kafka;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The unacknowledged earlier writes of a page. A copy of each can still reach the log, even after a refusal, because the client
 * resends a request that timed out.
 *
 * @param version the highest of their source versions
 * @param offset a task that takes over must read from this offset to find one of them
 * @param morePublic one of them may allow a reader whom the page's latest change does not
 */
record Predecessors(long version, long offset, boolean morePublic) {
    /** Returns {@code known} extended by {@code earlier}, which precedes {@code change}, and by its own predecessors. */
    static @Nullable Predecessors addChange(@Nullable Predecessors known, PendingChange earlier, PageChange change) {
        Predecessors inherited = earlier.predecessors;
        if (earlier.error == null && earlier.version != null && !earlier.version.equals(change.version())) {
            boolean morePublic = earlier.change == null || !allowsAll(change.readers(), earlier.change.readers());
            inherited = mergeAll(inherited, new Predecessors(earlier.version, earlier.offset, morePublic));
        }
        return inherited == null
                ? known
                : mergeAll(
                        known,
                        new Predecessors(
                                inherited.version,
                                earlier.partition.equals(change.getPartition()) ? inherited.offset : change.getOffset(),
                                inherited.morePublic && !change.readers().contains("*")));
    }

    private static Predecessors mergeAll(@Nullable Predecessors first, Predecessors second) {
        return first == null
                ? second
                : new Predecessors(
                        Math.max(first.version, second.version),
                        Math.min(first.offset, second.offset),
                        first.morePublic || second.morePublic);
    }

    private static boolean allowsAll(List<String> allowed, List<String> readers) {
        return allowed.contains("*") || Set.copyOf(allowed).containsAll(readers);
    }
}
