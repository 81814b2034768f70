package com.worthwise.routing.node;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.Timelines;
import com.worthwise.protocol.message.TimelineRecord;
import com.worthwise.routing.ControllerLink;
import com.worthwise.runtime.NodeEnvironment;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores the {@link TimelineRecord} of a data directory, in two copies. */
final class TimelineFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(TimelineFile.class);

    /** In the order of both writing and reading, so the first readable copy is the newest. */
    private static final List<String> PATHS = List.of("timeline", "timeline.spare");

    private TimelineFile() {}

    /** Returns the stored record. It creates the record at a node's first start, and repairs a missing or damaged copy. */
    static TimelineRecord loadRecord(NodeEnvironment environment) {
        Disk disk = environment.getDisk();
        List<TimelineRecord> copies = new ArrayList<>();
        int damagedCount = 0;
        for (String path : PATHS) {
            try {
                Optional<byte[]> content = disk.readRecord(path);
                if (content.isPresent()) {
                    copies.add(TimelineRecord.parseFrom(content.get()));
                }
            } catch (DiskException | InvalidProtocolBufferException e) {
                LOGGER.error("cannot read the file {}: {}", path, e.getMessage());
                damagedCount++;
            }
        }
        TimelineRecord.Builder record = copies.isEmpty() ? TimelineRecord.newBuilder() : copies.getFirst().toBuilder();
        if (copies.isEmpty() && damagedCount > 0) {
            return record.setTimeline(Timelines.UNREADABLE).build();
        }
        if (copies.isEmpty() && ControllerLink.hasSavedAddresses(disk)) {
            record.setTimeline(Timelines.INITIAL);
        }
        if (!copies.equals(Collections.nCopies(PATHS.size(), record.build()))) {
            tryWriteRecord(disk, record.build());
        }
        return record.build();
    }

    static void writeRecord(Disk disk, TimelineRecord record) {
        PATHS.forEach(path -> disk.writeRecord(path, record.toByteArray()));
    }

    /** Logs a failure instead of throwing it, because a node with a full disk must keep running. */
    static void tryWriteRecord(Disk disk, TimelineRecord record) {
        try {
            writeRecord(disk, record);
        } catch (DiskException e) {
            LOGGER.warn("cannot save the timeline: {}", e.getMessage());
        }
    }
}
