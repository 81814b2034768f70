package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.consensus.wal.RecordLocation;
import com.worthwise.consensus.wal.SalvagedLog;
import com.worthwise.consensus.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes one replica's {@link LogContent} and appends each change to the WAL. A change is visible at once and durable
 * later, so whatever reveals it to a peer goes through {@link #runWhenDurable}. Confined to the replica's event loop.
 */
public final class ReplicaLog {
    /** A checkpoint that waits for the flush of the state database. */
    public record Checkpoint(SnapshotManifest snapshot, long segmentNumber) {}

    private record UnsyncedEntry(long index, long sequence) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLog.class);

    /** Bounds the time for which one read blocks the event loop. */
    private static final int MAX_READ_BYTES = 1 << 20;

    private final WriteAheadLog wal;
    private final long logId;
    private final LogContent content;
    private final Deque<UnsyncedEntry> unsyncedEntries = new ArrayDeque<>();
    private SnapshotManifest storedSnapshot;
    private SalvagedLog salvaged;
    private long lastSequence;
    private long votedReplicaId;

    /**
     * Pins the WAL from {@code firstSegment}, which must hold all records that {@code content} was built from, and appends the
     * salvaged records that continue it.
     */
    public ReplicaLog(WriteAheadLog wal, long logId, LogContent content, long firstSegment) {
        this.wal = wal;
        this.logId = logId;
        this.content = content;
        this.storedSnapshot = content.getSnapshot();
        this.salvaged = wal.getSalvage().getLog(logId);
        wal.addPin(logId, firstSegment);
        storeTerm(salvaged.getTerm(), 0);
        LogPosition salvagedPosition = salvaged.getSnapshot().getPosition();
        // A segment that has become readable again can have a snapshot from before a forced recovery.
        if (!content.coversPosition(salvagedPosition)
                && Positions.isAfter(salvagedPosition, content.getLastPosition())) {
            installSnapshot(salvaged.getSnapshot());
        }
        appendSalvagedEntries();
    }

    public long getLogId() {
        return logId;
    }

    /** Replaces this log by its durable form, which also has the entries that were only freed from the heap. */
    public ReplicaLog reloadLog(LogContent emptyContent) {
        wal.replayLog(logId, emptyContent::applyRecord);
        emptyContent.finishReplay();
        if (!emptyContent.coversPosition(content.getLastPosition())) {
            // The WAL has been damaged since the start, so the heap has the only local copy of the log's end.
            wal.getSalvage().storeRecords(logId, listContentRecords());
        }
        content.discardAllEntries();
        return new ReplicaLog(wal, logId, emptyContent, wal.getPinnedSegment(logId));
    }

    public LogContent getContent() {
        return content;
    }

    /** Returns the replica that has this one's vote in the current term, or 0. */
    public long getVotedReplicaId() {
        return votedReplicaId;
    }

    /** Sets the term, which must not decrease, and the vote in it. */
    public void storeTerm(int term, long newVotedReplicaId) {
        votedReplicaId = newVotedReplicaId;
        if (term > content.getTerm()) {
            appendRecord(WalRecord.newBuilder().setHardState(createHardState(term)));
        }
    }

    public void storeCommitIndex(long index) {
        content.raiseCommitIndex(index);
        appendRecord(WalRecord.newBuilder().setHardState(createHardState(content.getTerm())));
    }

    /** Appends {@code entry}, replacing a conflicting entry at its index and all later ones. */
    public void appendEntry(Entry entry) {
        long index = entry.getIndex();
        if (index <= content.getCommitIndex() || index > content.getLastIndex() + 1) {
            throw new IllegalStateException("cannot append a log entry: index=" + index + " commitIndex="
                    + content.getCommitIndex() + " lastIndex=" + content.getLastIndex());
        }
        // A forced recovery after a restart keeps the versions only of the entries that are known to be committed.
        appendRecord(createEntryRecord(entry)
                .setHardState(WalRecord.HardState.newBuilder().setCommitIndex(content.getCommitIndex())));
        forgetSyncedEntries();
        while (!unsyncedEntries.isEmpty() && unsyncedEntries.getLast().index() >= index) {
            unsyncedEntries.removeLast();
        }
        unsyncedEntries.add(new UnsyncedEntry(index, lastSequence));
    }

    /** Appends the entries that followed damage in the WAL and that now continue the log. Returns their count. */
    public int appendSalvagedEntries() {
        int entryCount = 0;
        Entry entry;
        while ((entry = salvaged.findSuccessor(content.getLastPosition())) != null) {
            if (entry.hasMembership()) {
                // A leader changes the membership only after the previous change has committed.
                storeCommitIndex(content.getLatestMembership().getPosition().getIndex());
            }
            appendEntry(entry);
            entryCount++;
        }
        return entryCount;
    }

    /** Returns the position at which the log ended before damage shortened it, {@link Positions#UNKNOWN_END}, or the default instance. */
    public LogPosition getLostPosition() {
        if (salvaged.isEndUnknown()) {
            return Positions.UNKNOWN_END;
        }
        return Positions.isAfter(salvaged.getLastPosition(), content.getLastPosition())
                ? salvaged.getLastPosition()
                : LogPosition.getDefaultInstance();
    }

    /** Blocks until it is durable that this replica may have acknowledged the entries through {@code position}. */
    public void storeLostPosition(LogPosition position) {
        if (position.equals(Positions.UNKNOWN_END)
                ? !salvaged.isEndUnknown()
                : Positions.isAfter(position, salvaged.getLastPosition())) {
            storeSalvagedRecords(
                    List.of(WalRecord.newBuilder().setLostPosition(position).build()));
        }
    }

    /**
     * Atomically stores {@code snapshot} and {@code entries} as salvaged records, and blocks until that is durable. They must continue
     * the log in a new term. If the caller crashes while it appends them, the next start appends the rest.
     */
    public void storeContinuation(@Nullable SnapshotManifest snapshot, List<Entry> entries) {
        syncNow();
        List<WalRecord> records = new ArrayList<>();
        int previousTerm = content.getLastPosition().getTerm();
        if (snapshot != null) {
            records.add(WalRecord.newBuilder().setSnapshot(snapshot).build());
            previousTerm = snapshot.getPosition().getTerm();
        }
        for (Entry entry : entries) {
            records.add(createEntryRecord(entry).setPreviousTerm(previousTerm).build());
            previousTerm = entry.getTerm();
        }
        storeSalvagedRecords(records);
    }

    /** Returns the commit index, or a higher one from the records that follow damage in the WAL. */
    public long findCommitIndex() {
        return Math.max(content.getCommitIndex(), salvaged.findCommitIndex(content.getLastPosition()));
    }

    /** Returns the intact entries that a gap separates from the log. */
    public List<Entry> listSalvagedEntries() {
        return salvaged.listEntriesAfter(content.getLastPosition());
    }

    /** Discards the lost position and the salvaged entries. Call it once the log has every committed entry. */
    public void releaseSalvage() {
        SalvagedLog released = salvaged;
        salvaged = SalvagedLog.EMPTY;
        runWhenDurable(() -> wal.getSalvage().releaseLog(logId, released));
    }

    /** Replaces the whole log with {@code snapshot}, whose state must be flushed. */
    public void installSnapshot(SnapshotManifest snapshot) {
        storedSnapshot = snapshot;
        unsyncedEntries.clear();
        int term = Math.max(content.getTerm(), snapshot.getPosition().getTerm());
        appendRecord(WalRecord.newBuilder()
                .setSnapshot(snapshot)
                .setDiscardEntries(true)
                .setHardState(createHardState(term)));
    }

    /** Replaces only the entries through {@code snapshot}, whose state must be flushed. */
    public void storeSnapshot(SnapshotManifest snapshot) {
        storedSnapshot = snapshot;
        appendRecord(WalRecord.newBuilder().setSnapshot(snapshot));
    }

    /**
     * Like {@link LogContent#listEntries}, and blocks while it reads spilled entries from the WAL. If the first is unreadable, it discards
     * the spilled entries and returns none.
     */
    public List<Entry> readEntries(long firstIndex, long lastIndex, long maxBytes) {
        if (firstIndex > content.getSpilledIndex()) {
            return content.listEntries(firstIndex, lastIndex, maxBytes);
        }
        List<Entry> entries = wal.readEntries(
                content.listSpilledLocations(firstIndex, lastIndex, Math.min(maxBytes, MAX_READ_BYTES)));
        if (entries.isEmpty()) {
            LOGGER.info("the WAL no longer has the entry that a follower needs: logId={} index={}", logId, firstIndex);
            content.compactLog(content.getSnapshot(), content.getSpilledIndex());
        }
        return entries;
    }

    /** Keeps the retained entries readable in the WAL, and those from {@code oldestCommand} on. */
    public void pinHistory(@Nullable RecordLocation oldestCommand) {
        wal.setHistoryPin(
                logId,
                Stream.of(content.findOldestLocation(), oldestCommand)
                        .filter(Objects::nonNull)
                        .toList());
    }

    /** Returns the index through which the entries are durable. */
    public long getDurableIndex() {
        forgetSyncedEntries();
        return unsyncedEntries.isEmpty()
                ? content.getLastIndex()
                : unsyncedEntries.getFirst().index() - 1;
    }

    /** Runs {@code callback}, on any thread, once every change so far is durable. */
    public void runWhenDurable(Runnable callback) {
        wal.runWhenDurable(lastSequence, callback);
    }

    public void syncNow() {
        wal.syncNow();
    }

    /** Returns true if this log holds back the reclaiming of WAL segments. */
    public boolean needsCheckpoint() {
        return wal.needsCheckpoint(logId);
    }

    /** Returns the index after which a restart replays entries. */
    public long getStoredSnapshotIndex() {
        return storedSnapshot.getPosition().getIndex();
    }

    /** Appends the entries after {@code snapshot} to the WAL again, so that no earlier segment is needed for them. */
    public Checkpoint beginCheckpoint(SnapshotManifest snapshot) {
        Checkpoint checkpoint = new Checkpoint(snapshot, wal.getCurrentSegment());
        for (Entry entry : content.listEntriesAfter(snapshot.getPosition().getIndex())) {
            wal.appendRecord(createEntryRecord(entry).build());
        }
        return checkpoint;
    }

    /** Stores the snapshot, whose state is now flushed, and releases the earlier segments once that is durable. */
    public void finishCheckpoint(Checkpoint checkpoint) {
        if (checkpoint.snapshot().getPosition().getIndex() > getStoredSnapshotIndex()) {
            storedSnapshot = checkpoint.snapshot();
        }
        lastSequence = wal.appendRecord(WalRecord.newBuilder()
                .setLogId(logId)
                .setSnapshot(storedSnapshot)
                .setHardState(createHardState(content.getTerm()))
                .build());
        runWhenDurable(() -> wal.advancePin(logId, checkpoint.segmentNumber()));
    }

    /** Returns the records of the log, followed by its salvaged records, of which the first has a lost position. */
    public List<WalRecord> exportRecords() {
        List<WalRecord> records = listContentRecords();
        records.addAll(salvaged.listRecords(logId));
        return records;
    }

    /** Fills this empty log with a result of {@link #exportRecords}, and blocks until that is durable. */
    public void importRecords(List<WalRecord> records) {
        List<WalRecord> contentRecords =
                records.stream().takeWhile(record -> !record.hasLostPosition()).toList();
        contentRecords.forEach(record -> appendRecord(record.toBuilder()));
        List<WalRecord> salvagedRecords = records.subList(contentRecords.size(), records.size());
        if (salvagedRecords.getFirst().getLostPosition().getIndex() > 0) {
            storeSalvagedRecords(salvagedRecords);
        }
        syncNow();
    }

    /** Frees the heap and the WAL segments of a deleted replica. */
    public void releaseResources() {
        content.discardAllEntries();
        wal.removePin(logId);
    }

    private List<WalRecord> listContentRecords() {
        List<WalRecord> records = new ArrayList<>();
        records.add(WalRecord.newBuilder()
                .setSnapshot(content.getSnapshot())
                .setHardState(createHardState(content.getTerm()))
                .build());
        content.listEntriesAfter(content.getSnapshotIndex())
                .forEach(entry -> records.add(createEntryRecord(entry).build()));
        return records;
    }

    private void storeSalvagedRecords(List<WalRecord> records) {
        wal.getSalvage().storeRecords(logId, records);
        salvaged = wal.getSalvage().getLog(logId);
    }

    private WalRecord.Builder createEntryRecord(Entry entry) {
        return WalRecord.newBuilder()
                .setLogId(logId)
                .setEntry(entry)
                .setPreviousTerm(content.getTermAt(entry.getIndex() - 1));
    }

    private WalRecord.HardState createHardState(int term) {
        return WalRecord.HardState.newBuilder()
                .setTerm(term)
                .setCommitIndex(content.getCommitIndex())
                .build();
    }

    private void appendRecord(WalRecord.Builder builder) {
        WalRecord record = builder.setLogId(logId).build();
        RecordLocation location = record.hasEntry() ? new RecordLocation() : null;
        content.applyRecord(record, location);
        lastSequence = wal.appendRecord(record, content.getLastPosition(), location);
    }

    private void forgetSyncedEntries() {
        long durableSequence = wal.getDurableSequence();
        while (!unsyncedEntries.isEmpty() && unsyncedEntries.getFirst().sequence() <= durableSequence) {
            unsyncedEntries.removeFirst();
        }
    }
}
