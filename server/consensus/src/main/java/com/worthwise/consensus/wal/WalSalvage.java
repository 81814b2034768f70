package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.WalRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a start found after damage in the WAL. They follow a gap, so they count only once a peer has supplied
 * the missing ones. They are the last copies if the other replicas' logs are damaged at later entries. Thread-safe.
 */
public final class WalSalvage {
    private final Map<Long, NavigableMap<Long, SalvagedEntry>> entriesByLogId = new HashMap<>();
    private int gapCount;

    private record SalvagedEntry(Entry entry, int gapCount) {}

    synchronized void recordGap() {
        gapCount++;
    }

    synchronized void addRecord(WalRecord record) {
        // An installed snapshot replaces the predecessor of the next entry.
        gapCount += record.getDiscardEntries() ? 1 : 0;
        if (!record.hasEntry()) {
            return;
        }
        Entry entry = record.getEntry();
        NavigableMap<Long, SalvagedEntry> entries =
                entriesByLogId.computeIfAbsent(record.getLogId(), _ -> new TreeMap<>());
        SalvagedEntry existing = entries.get(entry.getIndex());
        if (existing == null || existing.entry().getTerm() != entry.getTerm()) {
            entries.tailMap(entry.getIndex()).clear();
            entries.put(entry.getIndex(), new SalvagedEntry(entry, gapCount));
        }
    }

    /** Returns the entries that provably continue the log {@code logId} after {@code last}, and discards its others. */
    public synchronized List<Entry> takeEntries(long logId, LogPosition last) {
        Map<Long, SalvagedEntry> entries = Objects.requireNonNullElse(entriesByLogId.remove(logId), Map.of());
        List<Entry> continuation = new ArrayList<>();
        int term = last.getTerm();
        for (long index = last.getIndex(); ; index++) {
            SalvagedEntry next = entries.get(index + 1);
            if (next == null || !followsTerm(next, entries.get(index), term)) {
                return continuation;
            }
            continuation.add(next.entry());
            term = next.entry().getTerm();
        }
    }

    /** Entries of one term come from one leader. Across terms, a gap can hide that the predecessor was replaced. */
    private static boolean followsTerm(SalvagedEntry next, @Nullable SalvagedEntry previous, int term) {
        return next.entry().getTerm() == term
                || (previous != null && previous.entry().getTerm() == term && previous.gapCount() == next.gapCount());
    }
}
