package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.wal.WriteAheadLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Changes one replica's {@link LogContent} and appends each change to the WAL. A change is visible at once and durable
 * later, so whatever reveals it to a peer goes through {@link #runWhenDurable}. Confined to the replica's event loop.
 */
public final class ReplicaLog {
    /** A checkpoint that waits for the flush of the state database. */
    public record Checkpoint(SnapshotManifest snapshot, long segmentNumber) {}

    private record UnsyncedEntry(long index, long sequence) {}

    private final WriteAheadLog wal;
    private final long logId;
    private final LogContent content;
    private final Deque<UnsyncedEntry> unsyncedEntries = new ArrayDeque<>();
    private SnapshotManifest storedSnapshot;
    private long lastSequence;
    private long votedReplicaId;

    /** Pins the WAL from {@code firstSegment}, which must hold all records that {@code content} was built from. */
    public ReplicaLog(WriteAheadLog wal, long logId, LogContent content, long firstSegment) {
        this.wal = wal;
        this.logId = logId;
        this.content = content;
        this.storedSnapshot = content.getSnapshot();
        wal.addPin(logId, firstSegment);
    }

    public long getLogId() {
        return logId;
    }

    /** Replaces this log by its durable form, which also has the entries that were only freed from the heap. */
    public ReplicaLog reloadLog(LogContent emptyContent) {
        content.discardAllEntries();
        wal.replayLog(logId, emptyContent::applyRecord);
        emptyContent.finishReplay();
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
        appendRecord(WalRecord.newBuilder().setEntry(entry));
        forgetSyncedEntries();
        while (!unsyncedEntries.isEmpty() && unsyncedEntries.getLast().index() >= index) {
            unsyncedEntries.removeLast();
        }
        unsyncedEntries.add(new UnsyncedEntry(index, lastSequence));
    }

    /** Appends the entries that followed damage in the WAL and that now continue the log. Returns their count. */
    public int appendSalvagedEntries() {
        List<Entry> entries = wal.getSalvage().takeEntries(logId, content.getLastPosition());
        for (Entry entry : entries) {
            storeTerm(entry.getTerm(), votedReplicaId);
            appendEntry(entry);
        }
        return entries.size();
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
            wal.appendRecord(
                    WalRecord.newBuilder().setLogId(logId).setEntry(entry).build());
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

    /** Frees the heap and the WAL segments of a deleted replica. */
    public void releaseResources() {
        content.discardAllEntries();
        wal.removePin(logId);
    }

    private WalRecord.HardState createHardState(int term) {
        return WalRecord.HardState.newBuilder()
                .setTerm(term)
                .setCommitIndex(content.getCommitIndex())
                .build();
    }

    private void appendRecord(WalRecord.Builder builder) {
        WalRecord record = builder.setLogId(logId).build();
        content.applyRecord(record);
        lastSequence = wal.appendRecord(record);
    }

    private void forgetSyncedEntries() {
        long durableSequence = wal.getDurableSequence();
        while (!unsyncedEntries.isEmpty() && unsyncedEntries.getFirst().sequence() <= durableSequence) {
            unsyncedEntries.removeFirst();
        }
    }
}
