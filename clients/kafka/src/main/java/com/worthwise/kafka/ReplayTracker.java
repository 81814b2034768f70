package com.worthwise.kafka;

import com.worthwise.client.model.WriteOperation;
import com.worthwise.kafka.PageChange.PageId;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the changes that were refused because their page has a higher source version. Such a change is harmless if the source
 * committed that version later, if the source has published the change again, or if that version follows in the partition, as in a
 * replay. Otherwise the versions have gone backwards.
 */
final class ReplayTracker {
    /** For each of the two maps. Backward versions are in the newest records, so the oldest entries are dropped. */
    static final int MAX_PAGE_COUNT = 50_000;

    /** Concurrent transactions take their commit times and their positions in different orders. */
    private static final long MAX_REORDERING_MILLIS = 1000;

    /** The latest refused change of a page, without its content. {@code firstOffset} is that of the first. */
    record StaleChange(
            TopicPartition partition,
            long version,
            long storedVersion,
            WriteOperation restriction,
            long firstOffset,
            long refusalMillis) {}

    /** The highest source time in a partition, and the offset of its record. */
    record Watermark(long sourceTimeMillis, long offset) {}

    private record Commit(long version, long sourceTimeMillis) {}

    private final InstantSource wallClock;
    private final long timeoutMillis;
    private final SequencedMap<PageId, StaleChange> staleChanges = new LinkedHashMap<>();
    private final SequencedMap<PageId, Commit> recentCommits = new LinkedHashMap<>();
    private final Map<TopicPartition, Long> sourceTimesByPartition = new HashMap<>();
    private final Map<TopicPartition, Watermark> watermarksByPartition = new HashMap<>();

    ReplayTracker(InstantSource wallClock, Duration timeout) {
        this.wallClock = wallClock;
        timeoutMillis = timeout.toMillis();
    }

    /** Records how far the source had come when it wrote {@code change}, the latest one of its partition. */
    void recordPosition(PageChange change) {
        sourceTimesByPartition.compute(
                change.getPartition(), (_, _) -> change.origin().sourceTimeMillis());
        Long sourceTimeMillis = change.origin().sourceTimeMillis();
        // A time in the future would make every later change a repeat.
        if (sourceTimeMillis != null && sourceTimeMillis <= wallClock.millis() + MAX_REORDERING_MILLIS) {
            raiseWatermark(change.getPartition(), new Watermark(sourceTimeMillis, change.getOffset()));
        }
    }

    void raiseWatermark(TopicPartition partition, Watermark watermark) {
        watermarksByPartition.merge(
                partition,
                watermark,
                (known, added) -> added.sourceTimeMillis() > known.sourceTimeMillis() ? added : known);
    }

    @Nullable
    Watermark findWatermark(TopicPartition partition) {
        return watermarksByPartition.get(partition);
    }

    /** A source task that was paused and replaced publishes some changes again, without their successors. */
    private boolean followsLaterCommit(PageChange change) {
        Watermark watermark = findWatermark(change.getPartition());
        Long sourceTimeMillis = change.origin().sourceTimeMillis();
        return watermark != null
                && sourceTimeMillis != null
                && watermark.offset() < change.getOffset()
                && sourceTimeMillis < watermark.sourceTimeMillis() - MAX_REORDERING_MILLIS;
    }

    /** Records a change that is not known to be stale, whether or not it could be applied. */
    void recordChange(PageChange change) {
        Long version = change.version();
        if (version == null) {
            // Its restriction is unconditional, and its fence has the version of the record before it.
            staleChanges.remove(change.page());
            return;
        }
        StaleChange stale = staleChanges.get(change.page());
        if (stale != null && version >= stale.storedVersion()) {
            staleChanges.remove(change.page());
        }
        Long sourceTimeMillis = change.origin().sourceTimeMillis();
        Commit latest = recentCommits.get(change.page());
        if (sourceTimeMillis != null && (latest == null || version > latest.version())) {
            putBounded(recentCommits, change.page(), new Commit(version, sourceTimeMillis));
        }
    }

    /** Records a pending change that was read again. It is the successor only of a stale change before it. */
    void recordReloadedChange(PageChange change) {
        StaleChange stale = staleChanges.get(change.page());
        if (stale != null && stale.firstOffset() < change.getOffset()) {
            recordChange(change);
        }
    }

    /** Records a change whose page has the higher {@code storedVersion}. */
    void recordStaleChange(PageChange change, long storedVersion) {
        Commit latest = recentCommits.get(change.page());
        Long sourceTimeMillis = change.origin().sourceTimeMillis();
        StaleChange earlier = staleChanges.get(change.page());
        if (latest != null && latest.version() >= storedVersion && sourceTimeMillis != null) {
            if (sourceTimeMillis <= latest.sourceTimeMillis()) {
                return;
            }
        } else if (followsLaterCommit(change)) {
            return;
        } else if (change.hasOperation("delete") && !change.origin().keyedByDocument()) {
            // The row has given up its page, and the next row with that ID can be in any partition.
            staleChanges.remove(change.page());
            return;
        }
        boolean continues = earlier != null && earlier.partition().equals(change.getPartition());
        putBounded(
                staleChanges,
                change.page(),
                new StaleChange(
                        change.getPartition(),
                        Objects.requireNonNull(change.version()),
                        storedVersion,
                        change.createRestriction(storedVersion),
                        earlier != null && continues ? earlier.firstOffset() : change.getOffset(),
                        wallClock.millis()));
    }

    /** Returns the changes whose partition {@code hasEnded}, or has a record from after their refusal and the timeout. */
    List<StaleChange> listOverdueChanges(Predicate<TopicPartition> hasEnded) {
        return staleChanges.values().stream()
                .filter(stale -> hasEnded.test(stale.partition())
                        || sourceTimesByPartition.getOrDefault(stale.partition(), 0L)
                                > stale.refusalMillis() + timeoutMillis)
                .toList();
    }

    /** Returns the offset in each partition from which a task that takes over must read, to meet each matching change again. */
    Map<TopicPartition, Long> findFirstOffsets(Predicate<StaleChange> filter) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        staleChanges.values().stream()
                .filter(filter)
                .forEach(stale -> offsets.merge(stale.partition(), stale.firstOffset(), Math::min));
        return offsets;
    }

    void removePartition(TopicPartition partition) {
        staleChanges.values().removeIf(stale -> stale.partition().equals(partition));
        sourceTimesByPartition.remove(partition);
        watermarksByPartition.remove(partition);
    }

    private static <V> void putBounded(SequencedMap<PageId, V> map, PageId page, V value) {
        map.putLast(page, value);
        if (map.size() > MAX_PAGE_COUNT) {
            map.pollFirstEntry();
        }
    }
}
