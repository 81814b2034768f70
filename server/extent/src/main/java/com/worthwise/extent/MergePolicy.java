package com.worthwise.extent;

import java.util.Collection;
import java.util.List;

/** Chooses the segments to merge. Lists have the newest segment first. */
final class MergePolicy {
    /** With fewer, items are rewritten more often. With more, a search of an edited workspace reads more extents. */
    private static final int MIN_MERGED_COUNT = 8;

    /** A merge must multiply the size of its largest input by this, which bounds how often an item is rewritten. */
    private static final int MIN_GROWTH_FACTOR = 5;

    /** A level is merged with all newer segments once it is less than this much larger than them: see journal/merge-levels.md. */
    private static final double LEVEL_RATIO = 1.2;

    /** Few workspaces have an extent in a segment below this share of the replica, so merging it early would spare few reads. */
    private static final double MIN_LEVEL_SHARE = 1.0 / 512;

    /** Segments that end fewer items for each of their own come from imports, and mostly hold different workspaces. */
    private static final double MIN_EDITED_SHARE = 0.25;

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

    /**
     * Returns the newest segments, if they form a level, or else an empty list. Levels about double in size from one to the next
     * older, so a workspace has few extents. The oldest segment is left to a collection.
     */
    static List<Segment> selectLevel(List<Segment> segments, Collection<Segment> busySegments, boolean exemptsImports) {
        long replicaBytes = segments.stream().mapToLong(Segment::getSizeBytes).sum();
        long newerBytes = 0;
        long itemCount = 0;
        long removedCount = 0;
        int selectedEnd = 0;
        for (int index = 0; index < segments.size() - 1 && !busySegments.contains(segments.get(index)); index++) {
            Segment segment = segments.get(index);
            itemCount += segment.getItemCount();
            removedCount += segment.descriptor.getRemovedCount();
            if (LEVEL_RATIO * (double) newerBytes > (double) segment.getSizeBytes()
                    && (double) (newerBytes + segment.getSizeBytes()) >= MIN_LEVEL_SHARE * (double) replicaBytes
                    && (!exemptsImports || (double) removedCount >= MIN_EDITED_SHARE * (double) itemCount)) {
                selectedEnd = index + 1;
            }
            newerBytes += segment.getSizeBytes();
        }
        return segments.subList(0, selectedEnd);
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
