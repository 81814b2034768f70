package com.worthwise.protocol;

import com.worthwise.protocol.message.Timeline;
import com.worthwise.runtime.rpc.TimelineFilter;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Creates and compares timelines. Only the IDs that a timeline records order it against another, and no clock does. */
public final class Timelines {
    /** The timeline of the controller members that missed a forced recovery by a release without timelines. */
    public static final Timeline ABANDONED_BEFORE_UPGRADE = createRoot(-2);

    /** The timeline of every cluster that a release without timelines founded. */
    public static final Timeline INITIAL = createRoot(1).toBuilder()
            .addAbandonedIds(ABANDONED_BEFORE_UPGRADE.getTimelineId())
            .build();

    /** The timeline of a node that cannot read its own. No cluster has it, so the node stays out until it is adopted. */
    public static final Timeline UNREADABLE = createRoot(-1);

    private Timelines() {}

    public static Timeline createRoot(long timelineId) {
        return Timeline.newBuilder().setTimelineId(timelineId).build();
    }

    /** Returns a child of {@code parent} that also supersedes {@code abandonedTimelines} and all that those supersede. */
    public static Timeline createChild(
            Timeline parent, Collection<Timeline> abandonedTimelines, RandomGenerator random) {
        List<Long> ancestorIds = streamLineage(parent).toList();
        return Timeline.newBuilder()
                .setTimelineId(random.nextLong(INITIAL.getTimelineId() + 1, Long.MAX_VALUE))
                .addAllAncestorIds(ancestorIds)
                .addAllAbandonedIds(Stream.concat(Stream.of(parent), abandonedTimelines.stream())
                        .flatMap(Timelines::streamKnownIds)
                        .filter(id -> !ancestorIds.contains(id))
                        .distinct()
                        .toList())
                .build();
    }

    /** Returns {@code timeline} with the same ID, but superseding {@code others} and all that those supersede. */
    public static Timeline addAbandoned(Timeline timeline, Collection<Timeline> others) {
        List<Long> knownIds = streamKnownIds(timeline).toList();
        return timeline.toBuilder()
                .addAllAbandonedIds(others.stream()
                        .flatMap(Timelines::streamKnownIds)
                        .filter(id -> !knownIds.contains(id))
                        .distinct()
                        .toList())
                .build();
    }

    /** Returns true if a release without timelines founded the cluster of {@code timeline}. */
    public static boolean isUpgraded(Timeline timeline) {
        return streamLineage(timeline)
                .anyMatch(id -> id == INITIAL.getTimelineId() || id == ABANDONED_BEFORE_UPGRADE.getTimelineId());
    }

    /**
     * Exchanges the two IDs that all upgraded clusters share with {@code upgradeId} and its negation. It converts a node's timeline
     * to that of a bucket, and back.
     */
    public static Timeline exchangeSharedIds(Timeline timeline, long upgradeId) {
        Map<Long, Long> replacementsById = new HashMap<>();
        replacementsById.put(INITIAL.getTimelineId(), upgradeId);
        replacementsById.put(upgradeId, INITIAL.getTimelineId());
        replacementsById.put(ABANDONED_BEFORE_UPGRADE.getTimelineId(), -upgradeId);
        replacementsById.put(-upgradeId, ABANDONED_BEFORE_UPGRADE.getTimelineId());
        UnaryOperator<Long> exchange = id -> replacementsById.getOrDefault(id, id);
        return Timeline.newBuilder()
                .setTimelineId(exchange.apply(timeline.getTimelineId()))
                .addAllAncestorIds(
                        timeline.getAncestorIdsList().stream().map(exchange).toList())
                .addAllAbandonedIds(
                        timeline.getAbandonedIdsList().stream().map(exchange).toList())
                .build();
    }

    /** Returns false for the timeline of a node that has not joined a cluster yet. */
    public static boolean isDefined(Timeline timeline) {
        return timeline.getTimelineId() != TimelineFilter.NO_TIMELINE_ID;
    }

    /** Returns true if nodes on {@code first} and on {@code second} refuse each other's requests. */
    public static boolean areDifferent(Timeline first, Timeline second) {
        return isDefined(first) && isDefined(second) && first.getTimelineId() != second.getTimelineId();
    }

    /** Returns true if an operator has given up {@code earlier} for {@code later}. */
    public static boolean supersedes(Timeline later, Timeline earlier) {
        return later.getAncestorIdsList().contains(earlier.getTimelineId())
                || later.getAbandonedIdsList().contains(earlier.getTimelineId());
    }

    /** Returns true if {@code other} is another history of the same cluster, and {@code timeline} does not supersede it. */
    public static boolean conflictsWith(Timeline timeline, Timeline other) {
        return areDifferent(timeline, other) && !supersedes(timeline, other) && areRelated(timeline, other);
    }

    /** Returns true if {@code other} has replaced an ancestor of {@code timeline}, but is none of them. */
    public static boolean isOtherBranch(Timeline timeline, Timeline other) {
        List<Long> lineageIds = streamLineage(timeline).toList();
        return !lineageIds.contains(other.getTimelineId())
                && streamKnownIds(other).anyMatch(lineageIds::contains);
    }

    /** Returns false for the timelines of clusters that were founded separately. */
    public static boolean areRelated(Timeline first, Timeline second) {
        return streamKnownIds(first).anyMatch(streamKnownIds(second).toList()::contains);
    }

    /**
     * Returns true if a node on {@code former} can join {@code timeline} with its data. A recovery before the upgrade kept the partition
     * IDs, so the stores that followed it cannot recognize their rows as foreign on the side that missed it.
     */
    public static boolean canJoin(Timeline timeline, Timeline former) {
        return areRelated(timeline, former) && (!hasMissedLegacyRecovery(timeline) || hasMissedLegacyRecovery(former));
    }

    private static boolean hasMissedLegacyRecovery(Timeline timeline) {
        return streamLineage(timeline).anyMatch(id -> id == ABANDONED_BEFORE_UPGRADE.getTimelineId());
    }

    public static String formatId(Timeline timeline) {
        return TimelineFilter.formatId(timeline.getTimelineId());
    }

    private static Stream<Long> streamLineage(Timeline timeline) {
        return Stream.concat(timeline.getAncestorIdsList().stream(), Stream.of(timeline.getTimelineId()))
                .filter(id -> id != TimelineFilter.NO_TIMELINE_ID);
    }

    private static Stream<Long> streamKnownIds(Timeline timeline) {
        return Stream.concat(streamLineage(timeline), timeline.getAbandonedIdsList().stream());
    }
}
