package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.WalRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Collects the valid records that follow the first invalid frame of the WAL. Not thread-safe. */
final class SalvageScan {
    private final Map<Long, SalvagedLog> logsById = new TreeMap<>();
    private final Map<Long, Entry> previousEntriesByLogId = new HashMap<>();
    private boolean recordFound;
    private boolean laterSyncFound;

    /** Makes {@link #isKnownLog} true for {@code logId}. */
    SalvagedLog addLog(long logId) {
        return logsById.computeIfAbsent(logId, _ -> new SalvagedLog());
    }

    boolean isKnownLog(long logId) {
        return logsById.containsKey(logId);
    }

    Map<Long, SalvagedLog> getLogsById() {
        return logsById;
    }

    boolean hasRecords() {
        return recordFound;
    }

    /** Returns true if a record proves that the first invalid frame had been durable. */
    boolean hasLaterSync() {
        return laterSyncFound;
    }

    /** Records can be missing before the next one. */
    void recordGap() {
        previousEntriesByLogId.clear();
    }

    void addRecord(WalRecord record) {
        recordFound = true;
        laterSyncFound |= record.getFollowsSync();
        if (record.getDiscardEntries()) {
            previousEntriesByLogId.remove(record.getLogId());
        }
        Entry previous = record.hasEntry() ? previousEntriesByLogId.put(record.getLogId(), record.getEntry()) : null;
        // Format versions 1 and 2 do not store previous_term.
        boolean derivesTerm = record.getPreviousTerm() == 0
                && previous != null
                && previous.getIndex() + 1 == record.getEntry().getIndex();
        addLog(record.getLogId())
                .addRecord(
                        derivesTerm
                                ? record.toBuilder()
                                        .setPreviousTerm(
                                                Objects.requireNonNull(previous).getTerm())
                                        .build()
                                : record);
    }
}
