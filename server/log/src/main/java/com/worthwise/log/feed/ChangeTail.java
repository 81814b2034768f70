package com.worthwise.log.feed;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.wal.RecordLocation;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Indexes the latest commands by version. The newest are on the heap, unparsed, and the others only in the write-ahead log.
 * The group's event loop writes, any thread reads.
 */
public final class ChangeTail {
    /** Covers a few polls. The collector copies whatever stays longer. */
    private static final long MAX_RESIDENT_AGE_MILLIS = 500;

    static final long MIN_AGE_MILLIS = 10_000;
    private static final long MAX_AGE_MILLIS = 300_000;

    /** The heap of a segment, its location and its node in the index. */
    private static final int SEGMENT_BYTES = 160;

    /** A larger command is not read back, because no budget counts the buffer. */
    private static final int MAX_STORED_COMMAND_BYTES = 8 << 20;

    private final Function<List<RecordLocation>, List<ByteString>> commandReader;
    private final ConcurrentNavigableMap<Long, Segment> segmentsByThroughVersion = new ConcurrentSkipListMap<>();

    /** The segments that have both a command and a location, oldest first. */
    private final Deque<Segment> residentSegments = new ArrayDeque<>();

    private long residentBytes;
    private long indexBytes;
    private long historyVersion = Long.MAX_VALUE;

    /** One command, whose changes have the versions in ({@code afterVersion}, {@code throughVersion}]. */
    static final class Segment {
        final long afterVersion;
        final long throughVersion;
        final long logTimeMillis;
        final int commandBytes;
        final @Nullable RecordLocation location;

        /** Null once the command must be read from {@link #location}. */
        volatile @Nullable ByteString command;

        private Segment(
                long afterVersion,
                long throughVersion,
                long logTimeMillis,
                ByteString command,
                @Nullable RecordLocation location) {
            this.afterVersion = afterVersion;
            this.throughVersion = throughVersion;
            this.logTimeMillis = logTimeMillis;
            this.command = command;
            commandBytes = command.size();
            this.location = commandBytes > MAX_STORED_COMMAND_BYTES ? null : location;
        }

        private long getIndexBytes() {
            return SEGMENT_BYTES + (location == null ? commandBytes : 0L);
        }
    }

    /** {@code commandReader} is {@code RaftGroup.readCommands}. */
    public ChangeTail(Function<List<RecordLocation>, List<ByteString>> commandReader) {
        this.commandReader = commandReader;
    }

    /** Adds a serialized {@code LogCommand} whose outcomes have applied. Without a {@code location} it stays on the heap. */
    public void appendCommand(
            long afterVersion,
            long throughVersion,
            long logTimeMillis,
            ByteString command,
            @Nullable RecordLocation location) {
        Segment segment = new Segment(afterVersion, throughVersion, logTimeMillis, command, location);
        segmentsByThroughVersion.put(throughVersion, segment);
        indexBytes += segment.getIndexBytes();
        if (segment.location != null) {
            residentSegments.addLast(segment);
            residentBytes += segment.commandBytes;
        }
    }

    /** Returns the version above which a store replica still needs the changes, or {@code Long.MAX_VALUE} if no leader has told. */
    public long getHistoryVersion() {
        return historyVersion;
    }

    public void setHistoryVersion(long version) {
        historyVersion = version;
    }

    /** Releases and drops the oldest commands until the rest is recent at {@code logTimeMillis}, or needed, and fits {@code maxBytes}. */
    public void evictChanges(long logTimeMillis, long maxBytes) {
        Segment resident;
        // The queue of the WAL holds a command until it is written.
        while ((resident = residentSegments.peekFirst()) != null
                && Objects.requireNonNull(resident.location).isWritten()
                && (indexBytes + residentBytes > maxBytes
                        || logTimeMillis - resident.logTimeMillis > MAX_RESIDENT_AGE_MILLIS)) {
            residentSegments.removeFirst().command = null;
            residentBytes -= resident.commandBytes;
        }
        Map.Entry<Long, Segment> oldest;
        while ((oldest = segmentsByThroughVersion.firstEntry()) != null
                && (indexBytes > maxBytes || isExpired(oldest.getValue(), logTimeMillis))) {
            segmentsByThroughVersion.pollFirstEntry();
            indexBytes -= oldest.getValue().getIndexBytes();
        }
    }

    private boolean isExpired(Segment segment, long logTimeMillis) {
        return logTimeMillis - segment.logTimeMillis
                > (segment.throughVersion > historyVersion ? MAX_AGE_MILLIS : MIN_AGE_MILLIS);
    }

    /** Returns true if the change that follows {@code version} is on the heap. */
    public boolean hasResidentChangeAfter(long version) {
        Map.Entry<Long, Segment> next = segmentsByThroughVersion.higherEntry(version);
        return next != null && next.getValue().afterVersion <= version && next.getValue().command != null;
    }

    public @Nullable RecordLocation findOldestLocation() {
        for (Segment segment : segmentsByThroughVersion.values()) {
            if (segment.location != null) {
                return segment.location;
            }
        }
        return null;
    }

    public void clear() {
        segmentsByThroughVersion.clear();
        residentSegments.clear();
        residentBytes = 0;
        indexBytes = 0;
    }

    /** Returns a live view of the segments that end in ({@code afterVersion}, {@code throughVersion}]. It can have gaps. */
    Collection<Segment> listSegments(long afterVersion, long throughVersion) {
        return segmentsByThroughVersion
                .subMap(afterVersion, false, throughVersion, true)
                .values();
    }

    List<ByteString> readCommands(List<RecordLocation> locations) {
        return commandReader.apply(locations);
    }
}
