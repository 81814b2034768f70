package com.worthwise.extent;

import java.util.Collection;
import java.util.List;

/** Chooses the segments to merge. Lists have the newest segment first. */
final class MergePolicy {
    /** With fewer, items are rewritten more often. With more, a search of an edited workspace reads more extents. */
    private static final int MIN_MERGED_COUNT = 8;

    /** A merge must multiply the size of its largest input by this, which bounds how often an item is rewritten. */
    private static final int MIN_GROWTH_FACTOR = 5;

    private static final long MIN_EFFECTIVE_BYTES = 64 << 10;
    private static final double MAX_GARBAGE_SHARE = 0.3;
    private static final double MAX_NODE_GARBAGE_SHARE = 0.12;
    private static final double NEAR_MAX_RATIO = 0.9;
    private static final int MIN_GARBAGE_COUNT = 256;

    private MergePolicy() {}

    /** Returns consecutive segments of similar size, none of them among {@code busySegments}, or an empty list. */
    static List<Segment> selectSimilarSegments(List<Segment> segments, Collection<Segment> busySegments) {
        for (int start = 0; start + MIN_MERGED_COUNT <= segments.size(); start++) {
            long totalBytes = 0;
            long maxBytes = 0;
            int selectedEnd = start;
            for (int index = start; index < segments.size() && !busySegments.contains(segments.get(index)); index++) {
                long sizeBytes =
                        Math.max(MIN_EFFECTIVE_BYTES, segments.get(index).getSizeBytes());
                totalBytes += sizeBytes;
                maxBytes = Math.max(maxBytes, sizeBytes);
                selectedEnd = totalBytes >= MIN_GROWTH_FACTOR * maxBytes ? index + 1 : selectedEnd;
            }
            if (selectedEnd - start >= MIN_MERGED_COUNT) {
                return segments.subList(start, selectedEnd);
            }
        }
        return List.of();
    }

    /** Returns true if merging all {@code segments} is due, given {@code bufferedRemovalCount} more ended items. */
    static boolean isCollectionDue(List<Segment> segments, long bufferedRemovalCount) {
        return computeGarbageShare(segments, bufferedRemovalCount) >= MAX_GARBAGE_SHARE;
    }

    /**
     * Returns true if the replicas of a node have too much garbage together, and {@code segments} have nearly the largest
     * share. Replicas that are edited alike then take turns, instead of all reaching their own limit at once.
     */
    static boolean isNextToCollect(List<Segment> segments, List<List<Segment>> segmentsByReplica) {
        double maxShare = segmentsByReplica.stream()
                .mapToDouble(replica -> computeGarbageShare(replica, 0))
                .max()
                .orElse(0);
        return computeGarbageShare(
                                segmentsByReplica.stream().flatMap(List::stream).toList(), 0)
                        >= MAX_NODE_GARBAGE_SHARE
                && computeGarbageShare(segments, 0) > NEAR_MAX_RATIO * maxShare;
    }

    private static double computeGarbageShare(List<Segment> segments, long bufferedRemovalCount) {
        long itemCount = 1;
        long garbageCount = bufferedRemovalCount;
        for (Segment segment : segments) {
            itemCount += segment.getItemCount();
            garbageCount += segment.descriptor.getRemovedCount();
        }
        return garbageCount < MIN_GARBAGE_COUNT ? 0 : (double) garbageCount / (double) itemCount;
    }
}
