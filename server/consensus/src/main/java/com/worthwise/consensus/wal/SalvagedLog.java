package com.worthwise.consensus.wal;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one log beyond damage in the WAL: how far it reached, and its intact records. Its entries can have gaps, so
 * each counts only once the log has its predecessor. Immutable once {@link WalSalvage} has published it.
 */
public final class SalvagedLog {
    public static final SalvagedLog EMPTY = new SalvagedLog();

    private final NavigableMap<Long, WalRecord> recordsByIndex = new TreeMap<>();
    private LogPosition lastPosition = LogPosition.getDefaultInstance();
    private SnapshotManifest snapshot = SnapshotManifest.getDefaultInstance();
    private int term;
    private boolean endUnknown;

    SalvagedLog() {}

    /** Returns the most up-to-date position that the log is known to have had. */
    public LogPosition getLastPosition() {
        return lastPosition;
    }

    /** Returns true if the log can have reached any position, because the WAL has lost its manifest. */
    public boolean isEndUnknown() {
        return endUnknown;
    }

    /** Returns the default instance if no snapshot follows the damage. */
    public SnapshotManifest getSnapshot() {
        return snapshot;
    }

    public int getTerm() {
        return Math.max(term, lastPosition.getTerm());
    }

    /** Returns the entry that provably follows {@code position}, or null. */
    public @Nullable Entry findSuccessor(LogPosition position) {
        WalRecord next = recordsByIndex.get(position.getIndex() + 1);
        // Entries of one term come from one leader.
        return next != null
                        && (next.getEntry().getTerm() == position.getTerm()
                                || next.getPreviousTerm() == position.getTerm())
                ? next.getEntry()
                : null;
    }

    /** Returns the index through which the records after {@code last} prove a log that ends there to be committed. */
    public long findCommitIndex(LogPosition last) {
        // Entries of one term come from one leader.
        return recordsByIndex.tailMap(last.getIndex(), false).values().stream()
                .filter(record -> record.getEntry().getTerm() == last.getTerm())
                .mapToLong(record -> Math.min(record.getHardState().getCommitIndex(), last.getIndex()))
                .max()
                .orElse(0);
    }

    /** Returns the entries after {@code position}, across gaps, without those that a later term must have replaced. */
    public List<Entry> listEntriesAfter(LogPosition position) {
        List<Entry> entries = new ArrayList<>();
        int minTerm = position.getTerm();
        for (WalRecord record :
                recordsByIndex.tailMap(position.getIndex(), false).values()) {
            if (record.getEntry().getTerm() >= minTerm) {
                entries.add(record.getEntry());
                minTerm = record.getEntry().getTerm();
            }
        }
        return entries;
    }

    /** The result is the same for any order of the records. */
    void addRecord(WalRecord record) {
        if (record.getLostPosition().equals(Positions.UNKNOWN_END)) {
            endUnknown = true;
            return;
        }
        Entry entry = record.getEntry();
        term = Math.max(term, record.getHardState().getTerm());
        raiseLastPosition(record.getLostPosition());
        raiseLastPosition(record.getSnapshot().getPosition());
        raiseLastPosition(Positions.createPosition(entry.getTerm(), entry.getIndex()));
        if (record.getSnapshot().getPosition().getIndex()
                > snapshot.getPosition().getIndex()) {
            snapshot = record.getSnapshot();
            recordsByIndex.headMap(snapshot.getPosition().getIndex(), true).clear();
        }
        if (entry.getIndex() > snapshot.getPosition().getIndex()) {
            recordsByIndex.merge(
                    entry.getIndex(),
                    record,
                    BinaryOperator.maxBy(Comparator.comparingInt((WalRecord candidate) ->
                                    candidate.getEntry().getTerm())
                            .thenComparingInt(WalRecord::getPreviousTerm)));
        }
    }

    /** Returns records from which {@link #addRecord} builds an equal log. */
    public List<WalRecord> listRecords(long logId) {
        WalRecord summary = WalRecord.newBuilder()
                .setLogId(logId)
                .setLostPosition(lastPosition)
                .setSnapshot(snapshot)
                .setHardState(WalRecord.HardState.newBuilder().setTerm(term))
                .build();
        Stream<WalRecord> summaries =
                endUnknown ? Stream.of(createUnknownEndRecord(logId), summary) : Stream.of(summary);
        return Stream.concat(summaries, recordsByIndex.values().stream()).toList();
    }

    static WalRecord createUnknownEndRecord(long logId) {
        return WalRecord.newBuilder()
                .setLogId(logId)
                .setLostPosition(Positions.UNKNOWN_END)
                .build();
    }

    private void raiseLastPosition(LogPosition position) {
        if (Positions.isAfter(position, lastPosition)) {
            lastPosition = position;
        }
    }
}
