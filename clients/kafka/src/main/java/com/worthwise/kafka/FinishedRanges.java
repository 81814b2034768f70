package com.worthwise.kafka;

import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedSet;
import java.util.TreeMap;

/**
 * The finished records of a partition above its committed offset. They are the metadata of that offset, so that a task that takes
 * over reads only the changes that wait for a limit, and not all that other workspaces have written since. Each other record below
 * {@link #getEndOffset} has one change, whose page is restricted.
 */
final class FinishedRanges {
    static final FinishedRanges NONE = new FinishedRanges(new TreeMap<>());

    private static final String PREFIX = "finished:";

    /** Half of the broker's default for {@code offset.metadata.max.bytes}. */
    private static final int MAX_METADATA_LENGTH = 2048;

    /** The exclusive end of each range by its start. Only the last range can be empty. */
    private final NavigableMap<Long, Long> endsByStart;

    private FinishedRanges(NavigableMap<Long, Long> endsByStart) {
        this.endsByStart = endsByStart;
    }

    /** Returns the ranges from {@code startOffset} to {@code endOffset}, without {@code waitingOffsets}. */
    static FinishedRanges fromWaitingOffsets(long startOffset, long endOffset, SortedSet<Long> waitingOffsets) {
        if (endOffset <= startOffset) {
            return NONE;
        }
        NavigableMap<Long, Long> endsByStart = new TreeMap<>();
        long rangeStart = startOffset;
        for (long offset : waitingOffsets.subSet(startOffset, endOffset)) {
            if (offset > rangeStart) {
                endsByStart.put(rangeStart, offset);
            }
            rangeStart = offset + 1;
        }
        endsByStart.put(rangeStart, endOffset);
        return new FinishedRanges(endsByStart);
    }

    /** Returns {@link #NONE} for metadata that {@link #formatMetadata} has not written. */
    static FinishedRanges parseMetadata(String metadata) {
        if (!metadata.matches(PREFIX + "(?:[0-9a-z]{1,12}\\+[0-9a-z]{1,12},)++")) {
            return NONE;
        }
        NavigableMap<Long, Long> endsByStart = new TreeMap<>();
        long offset = 0;
        for (String range : metadata.substring(PREFIX.length()).split(",", -1)) {
            int separatorIndex = range.indexOf('+');
            if (separatorIndex >= 0) {
                long start = offset + Long.parseLong(range, 0, separatorIndex, Character.MAX_RADIX);
                offset = start + Long.parseLong(range, separatorIndex + 1, range.length(), Character.MAX_RADIX);
                endsByStart.put(start, offset);
            }
        }
        return new FinishedRanges(endsByStart);
    }

    /** Each range is its distance from the one before it, and its length. The last ones are omitted if they do not fit. */
    String formatMetadata() {
        StringBuilder metadata = new StringBuilder();
        long offset = 0;
        for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
            if (metadata.length() > MAX_METADATA_LENGTH) {
                break;
            }
            metadata.append(Long.toString(range.getKey() - offset, Character.MAX_RADIX))
                    .append('+')
                    .append(Long.toString(range.getValue() - range.getKey(), Character.MAX_RADIX))
                    .append(',');
            offset = range.getValue();
        }
        return metadata.isEmpty() ? "" : PREFIX + metadata;
    }

    /** Returns these ranges, which end at {@code offset}, with the part of {@code later} from there. */
    FinishedRanges appendRanges(FinishedRanges later, long offset) {
        if (later.getEndOffset() <= offset) {
            return this;
        }
        NavigableMap<Long, Long> merged = new TreeMap<>(endsByStart);
        merged.remove(offset);
        later.endsByStart.forEach((start, end) -> {
            if (end > offset) {
                merged.put(Math.max(start, offset), end);
            }
        });
        return new FinishedRanges(merged);
    }

    /** Returns the first offset from {@code offset} that is in no range. */
    long skipRanges(long offset) {
        Map.Entry<Long, Long> range = endsByStart.floorEntry(offset);
        return range == null || range.getValue() <= offset ? offset : skipRanges(range.getValue());
    }

    /** Returns 0 for {@link #NONE}. */
    long getEndOffset() {
        return endsByStart.isEmpty() ? 0 : endsByStart.lastEntry().getValue();
    }
}
