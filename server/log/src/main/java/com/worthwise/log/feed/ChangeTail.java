package com.worthwise.log.feed;

import com.worthwise.protocol.HeapSizes;
import com.worthwise.protocol.message.Change;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Every change of the latest commands, superseded ones included. The group's event loop writes, any thread reads. */
public final class ChangeTail {
    private static final long MAX_AGE_MILLIS = 10_000;
    private final ConcurrentNavigableMap<Long, Segment> segmentsByThroughVersion = new ConcurrentSkipListMap<>();
    private long sizeBytes;

    /** The changes of one command: those with a version in ({@code afterVersion}, {@code throughVersion}]. */
    record Segment(long afterVersion, long throughVersion, long logTimeMillis, List<Change> changes, long sizeBytes) {}

    /** Adds the changes of one command of {@code commandBytes}, which they keep in memory. */
    public void appendChanges(
            long afterVersion, long throughVersion, long logTimeMillis, List<Change> changes, int commandBytes) {
        long segmentBytes = commandBytes;
        for (Change change : changes) {
            // A patch's header and kept readers come from the stored row, not from the command.
            segmentBytes += HeapSizes.estimateBytes(change)
                    - change.getPageText().size()
                    - change.getDelta().getLiterals().size();
        }
        segmentsByThroughVersion.put(
                throughVersion, new Segment(afterVersion, throughVersion, logTimeMillis, changes, segmentBytes));
        sizeBytes += segmentBytes;
    }

    /** Drops the oldest commands until the rest is recent at {@code logTimeMillis} and fits {@code maxBytes}. */
    public void evictChanges(long logTimeMillis, long maxBytes) {
        Map.Entry<Long, Segment> oldest;
        while ((oldest = segmentsByThroughVersion.firstEntry()) != null
                && (sizeBytes > maxBytes || logTimeMillis - oldest.getValue().logTimeMillis() > MAX_AGE_MILLIS)) {
            segmentsByThroughVersion.remove(oldest.getKey());
            sizeBytes -= oldest.getValue().sizeBytes();
        }
    }

    /** Returns true if the change that follows {@code version} is in memory. */
    public boolean hasChangeAfter(long version) {
        Map.Entry<Long, Segment> next = segmentsByThroughVersion.higherEntry(version);
        return next != null && next.getValue().afterVersion() <= version;
    }

    /** Returns the changes of each command in memory that was stamped at {@code minLogTimeMillis} or later. */
    public List<List<Change>> listChangesSince(long minLogTimeMillis) {
        return segmentsByThroughVersion.values().stream()
                .filter(segment -> segment.logTimeMillis() >= minLogTimeMillis)
                .map(Segment::changes)
                .toList();
    }

    public void clear() {
        segmentsByThroughVersion.clear();
        sizeBytes = 0;
    }

    /** Returns a live view of the segments that end in ({@code afterVersion}, {@code throughVersion}]. It can have gaps. */
    Collection<Segment> listSegments(long afterVersion, long throughVersion) {
        return segmentsByThroughVersion
                .subMap(afterVersion, false, throughVersion, true)
                .values();
    }
}
