package com.worthwise.store.replica;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.ReplicaLoop;
import java.time.Duration;
import java.util.regex.Pattern;

/** Counts the failures of one replica that do not prove its data damaged, across its reopenings. Not thread-safe. */
final class RepeatedFailures {
    private static final int MAX_FAILURE_COUNT = 3;
    private static final long MAX_DEFECT_INTERVAL_MILLIS = Duration.ofMinutes(2).toMillis();

    /** All replicas can fail on one change, and deleting that document costs less than embedding the shard again. */
    private static final long MIN_SHARD_DEFECT_MILLIS = Duration.ofMinutes(10).toMillis();

    /** The messages of EIO, EUCLEAN and EBADMSG. A rebuild would not cure a lack of space or of file descriptors. */
    private static final Pattern FILE_ERROR =
            Pattern.compile("Input/output error|Structure needs cleaning|Bad message");

    enum Recovery {
        REOPEN,
        REBUILD_FROM_PEER,
        REBUILD_FROM_PEER_OR_LOG
    }

    private int fileErrorCount;
    private int defectCount;
    private long firstDefectMillis;
    private long lastDefectMillis;
    private boolean rebuiltForDefect;

    static boolean isFileError(DiskException failure) {
        return FILE_ERROR.matcher(String.valueOf(failure.getMessage())).find();
    }

    Recovery recordFailure(DiskException failure, long nowMillis) {
        if (isFileError(failure)) {
            return ++fileErrorCount >= MAX_FAILURE_COUNT ? Recovery.REBUILD_FROM_PEER_OR_LOG : Recovery.REOPEN;
        }
        // A defect that has outlasted one rebuild would outlast the next.
        if (!ReplicaLoop.isDefect(failure) || rebuiltForDefect) {
            return Recovery.REOPEN;
        }
        if (defectCount == 0 || nowMillis - lastDefectMillis > MAX_DEFECT_INTERVAL_MILLIS) {
            defectCount = 0;
            firstDefectMillis = nowMillis;
        }
        lastDefectMillis = nowMillis;
        if (++defectCount < MAX_FAILURE_COUNT) {
            return Recovery.REOPEN;
        }
        return nowMillis - firstDefectMillis < MIN_SHARD_DEFECT_MILLIS
                ? Recovery.REBUILD_FROM_PEER
                : Recovery.REBUILD_FROM_PEER_OR_LOG;
    }

    void recordRebuild() {
        rebuiltForDefect |= defectCount >= MAX_FAILURE_COUNT;
        fileErrorCount = 0;
        defectCount = 0;
    }
}
