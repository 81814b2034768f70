package com.worthwise.consensus.replica;

import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.Fence;
import com.worthwise.consensus.message.LogPosition;
import com.worthwise.consensus.message.Member;
import com.worthwise.consensus.message.MembershipRecord;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.wal.Positions;
import com.worthwise.consensus.wal.RecordLocation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The log of one replica in memory: a snapshot, consecutive entries, the term and the commit index. Entries at or before
 * the snapshot can remain, for lagging replicas. The oldest of those can be spilled: only the WAL has their commands. Confined to the replica's event loop, except for {@link #getTerm}
 * and {@link #getCommitIndex}.
 */
public final class LogContent {
    /** What {@link #getTermAt} returns for an index that the log does not have. */
    public static final int UNKNOWN_TERM = -1;

    /** The heap that an entry takes besides its serialized size, here and in MicroRaft. */
    private static final int ENTRY_OVERHEAD_BYTES = 200;

    private final AtomicLong nodeRetainedBytes;
    private final List<Entry> entries = new ArrayList<>();
    /** One for each entry. It is null for an entry that was replayed. */
    private final List<@Nullable RecordLocation> locations = new ArrayList<>();

    private int spilledCount;
    private final NavigableMap<Long, MembershipRecord> membershipsAfterSnapshot = new TreeMap<>();
    private final NavigableMap<Long, Fence> fencesAfterSnapshot = new TreeMap<>();
    private SnapshotManifest snapshot = SnapshotManifest.getDefaultInstance();
    private LogPosition lastDiscardedPosition = LogPosition.getDefaultInstance();
    private long retainedBytes;
    private volatile long commitIndex;
    private volatile int term;

    public LogContent(AtomicLong nodeRetainedBytes) {
        this.nodeRetainedBytes = nodeRetainedBytes;
    }

    /** Applies a record that is being replayed from the WAL. */
    public void applyRecord(WalRecord record) {
        applyRecord(record, null);
    }

    void applyRecord(WalRecord record, @Nullable RecordLocation location) {
        if (record.hasHardState()) {
            term = Math.max(term, record.getHardState().getTerm());
            raiseCommitIndex(record.getHardState().getCommitIndex());
        }
        if (record.getDiscardEntries()) {
            discardAllEntries();
        }
        if (record.getSnapshot().getPosition().getIndex() > getSnapshotIndex()) {
            compactLog(record.getSnapshot(), record.getSnapshot().getPosition().getIndex());
        }
        if (record.hasEntry()) {
            insertEntry(record.getEntry(), location);
        }
    }

    /** Drops the entries that do not follow the snapshot, which damage to the WAL can leave. */
    public void finishReplay() {
        if (isEmpty() || getFirstIndex() > getSnapshotIndex() + 1) {
            discardAllEntries();
        }
        commitIndex = Math.min(commitIndex, getLastIndex());
        term = Math.max(term, getLastPosition().getTerm());
    }

    /** Adopts a later snapshot and frees the entries through {@code discardedIndex}, which is not after it. */
    public void compactLog(SnapshotManifest laterSnapshot, long discardedIndex) {
        int discardedCount = Math.clamp(discardedIndex - getFirstIndex() + 1, 0, entries.size());
        if (discardedCount > 0) {
            lastDiscardedPosition = getPositionAt(getFirstIndex() + discardedCount - 1);
        }
        removeEntries(0, discardedCount);
        snapshot = laterSnapshot;
        membershipsAfterSnapshot.headMap(getSnapshotIndex(), true).clear();
        fencesAfterSnapshot.headMap(getSnapshotIndex(), true).clear();
        raiseCommitIndex(getSnapshotIndex());
    }

    void discardAllEntries() {
        lastDiscardedPosition = LogPosition.getDefaultInstance();
        removeEntries(0, entries.size());
        membershipsAfterSnapshot.clear();
        fencesAfterSnapshot.clear();
    }

    public void raiseCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Returns true until the log has its first snapshot. */
    public boolean isEmpty() {
        return getSnapshotIndex() == 0;
    }

    public int getTerm() {
        return term;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getRetainedBytes() {
        return retainedBytes;
    }

    public SnapshotManifest getSnapshot() {
        return snapshot;
    }

    public long getSnapshotIndex() {
        return snapshot.getPosition().getIndex();
    }

    /** Returns the index of the first entry, or the index after the snapshot if there is no entry. */
    public long getFirstIndex() {
        return entries.isEmpty() ? getSnapshotIndex() + 1 : entries.getFirst().getIndex();
    }

    public long getLastIndex() {
        return getFirstIndex() + entries.size() - 1;
    }

    /** Returns the position that precedes the first entry, or null if it is unknown. */
    public @Nullable LogPosition findPositionBeforeEntries() {
        return lastDiscardedPosition.getIndex() > 0 && lastDiscardedPosition.getIndex() == getFirstIndex() - 1
                ? lastDiscardedPosition
                : null;
    }

    public LogPosition getLastPosition() {
        return getPositionAt(getLastIndex());
    }

    public LogPosition getPositionAt(long index) {
        return Positions.createPosition(getTermAt(index), index);
    }

    public int getTermAt(long index) {
        if (index == getSnapshotIndex()) {
            return snapshot.getPosition().getTerm();
        }
        return index >= getFirstIndex() && index <= getLastIndex()
                ? entries.get(getOffset(index)).getTerm()
                : UNKNOWN_TERM;
    }

    /** Returns true if the log has the entry at {@code position}, or a snapshot at or after its index. */
    public boolean coversPosition(LogPosition position) {
        return position.getIndex() <= getSnapshotIndex() || getTermAt(position.getIndex()) == position.getTerm();
    }

    /** Returns the entry at {@code index}, which must not be spilled. */
    public Entry getEntry(long index) {
        if (index <= getSpilledIndex()) {
            throw new IllegalStateException(
                    "the entry is not on the heap: index=" + index + " spilledIndex=" + getSpilledIndex());
        }
        return entries.get(getOffset(index));
    }

    public @Nullable RecordLocation findLocation(long index) {
        return locations.get(getOffset(index));
    }

    /** Returns the index that precedes the first entry whose command is on the heap. */
    public long getSpilledIndex() {
        return getFirstIndex() - 1 + spilledCount;
    }

    /**
     * Frees the commands through {@code lastIndex} that the WAL has written. Returns the index through which entries must be
     * discarded, because they cannot be spilled or so that the spilled ones take at most {@code maxSpilledBytes} of heap. The snapshot
     * must then move to {@code lastIndex}.
     */
    public long spillEntries(long lastIndex, long maxSpilledBytes) {
        long discardedIndex = getFirstIndex() - 1;
        for (; getSpilledIndex() < lastIndex; spilledCount++) {
            RecordLocation location = locations.get(spilledCount);
            Entry entry = entries.get(spilledCount);
            if (location == null) {
                discardedIndex = entry.getIndex();
            } else if (!location.isWritten()) {
                break;
            }
            Entry spilled = entry.toBuilder().clearCommand().build();
            entries.set(spilledCount, spilled);
            addRetainedBytes(estimateHeapBytes(spilled) - estimateHeapBytes(entry));
        }
        return Math.max(discardedIndex, getSpilledIndex() - maxSpilledBytes / ENTRY_OVERHEAD_BYTES);
    }

    /** Returns the locations of the spilled entries in [{@code firstIndex}, {@code lastIndex}] that fit {@code maxBytes}, at least one. */
    List<RecordLocation> listSpilledLocations(long firstIndex, long lastIndex, long maxBytes) {
        List<RecordLocation> selected = new ArrayList<>();
        long totalBytes = 0;
        for (long index = firstIndex; index <= Math.min(lastIndex, getSpilledIndex()); index++) {
            RecordLocation location = Objects.requireNonNull(findLocation(index));
            totalBytes += location.getFrameBytes();
            if (totalBytes > maxBytes && !selected.isEmpty()) {
                break;
            }
            selected.add(location);
        }
        return selected;
    }

    @Nullable
    RecordLocation findOldestLocation() {
        return locations.stream().filter(Objects::nonNull).findFirst().orElse(null);
    }

    private int getOffset(long index) {
        return Math.toIntExact(index - getFirstIndex());
    }

    /** Copies the entries in [{@code firstIndex}, {@code lastIndex}] that fit into {@code maxBytes}, at least one. */
    public List<Entry> listEntries(long firstIndex, long lastIndex, long maxBytes) {
        List<Entry> selected = new ArrayList<>();
        long totalBytes = 0;
        for (long index = firstIndex; index <= lastIndex; index++) {
            Entry entry = getEntry(index);
            totalBytes += entry.getSerializedSize();
            if (totalBytes > maxBytes && !selected.isEmpty()) {
                break;
            }
            selected.add(entry);
        }
        return selected;
    }

    public List<Entry> listEntriesAfter(long index) {
        return listEntries(index + 1, getLastIndex(), Long.MAX_VALUE);
    }

    /** Returns the membership in effect at {@code index}, which is not before the snapshot. */
    public MembershipRecord getMembershipAt(long index) {
        Map.Entry<Long, MembershipRecord> change = membershipsAfterSnapshot.floorEntry(index);
        return change == null ? snapshot.getMembership() : change.getValue();
    }

    public MembershipRecord getCommittedMembership() {
        return getMembershipAt(commitIndex);
    }

    public MembershipRecord getLatestMembership() {
        return getMembershipAt(Long.MAX_VALUE);
    }

    public List<MembershipRecord> listUncommittedMemberships() {
        return List.copyOf(membershipsAfterSnapshot.tailMap(commitIndex, false).values());
    }

    /** Returns the node epoch through which the log, committed or not, fences {@code replicaId}. */
    public long getFencedEpoch(long replicaId) {
        return getFencedEpoch(replicaId, fencesAfterSnapshot.values());
    }

    /** Returns the highest fence of each member at {@code index}, which is not before the snapshot. */
    public List<Fence> listFencesAt(long index) {
        List<Fence> fences = new ArrayList<>();
        for (Member member : Memberships.listMembers(getMembershipAt(index))) {
            long epoch = getFencedEpoch(
                    member.getReplicaId(),
                    fencesAfterSnapshot.headMap(index, true).values());
            if (epoch != Fences.NOT_FENCED) {
                fences.add(Fence.newBuilder()
                        .setReplicaId(member.getReplicaId())
                        .setNodeEpoch(epoch)
                        .build());
            }
        }
        return fences;
    }

    /** Returns a manifest at {@code index}, for a state machine that has applied it and is at {@code stateIndex}. */
    public SnapshotManifest createManifest(long index, long stateIndex) {
        return SnapshotManifest.newBuilder()
                .setPosition(getPositionAt(index))
                .setMembership(getMembershipAt(index))
                .setStateIndex(Math.min(stateIndex, index))
                .addAllFences(listFencesAt(index))
                .build();
    }

    private long getFencedEpoch(long replicaId, Collection<Fence> laterFences) {
        return Math.max(
                Fences.getFencedEpoch(snapshot.getFencesList(), replicaId),
                Fences.getFencedEpoch(laterFences, replicaId));
    }

    private void insertEntry(Entry entry, @Nullable RecordLocation location) {
        long index = entry.getIndex();
        if (index <= getSnapshotIndex() || getTermAt(index) == entry.getTerm()) {
            return;
        }
        if (index < getFirstIndex() || index > getLastIndex() + 1) {
            // Replay starts at the oldest segment, in the middle of the entries that a later snapshot replaces.
            discardAllEntries();
        } else if (index <= getLastIndex()) {
            removeEntries((int) (index - getFirstIndex()), entries.size());
            membershipsAfterSnapshot.tailMap(index, true).clear();
            fencesAfterSnapshot.tailMap(index, true).clear();
        }
        entries.add(entry);
        locations.add(location);
        addRetainedBytes(estimateHeapBytes(entry));
        if (entry.hasMembership()) {
            membershipsAfterSnapshot.put(index, entry.getMembership());
        } else if (entry.hasFence()) {
            fencesAfterSnapshot.put(index, entry.getFence());
        }
    }

    private void removeEntries(int startOffset, int endOffset) {
        List<Entry> removed = entries.subList(startOffset, endOffset);
        long removedBytes = 0;
        for (Entry entry : removed) {
            removedBytes += estimateHeapBytes(entry);
        }
        removed.clear();
        locations.subList(startOffset, endOffset).clear();
        spilledCount -= Math.max(0, Math.min(spilledCount, endOffset) - startOffset);
        addRetainedBytes(-removedBytes);
    }

    private void addRetainedBytes(long bytes) {
        retainedBytes += bytes;
        nodeRetainedBytes.addAndGet(bytes);
    }

    private static long estimateHeapBytes(Entry entry) {
        return (long) entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
    }
}
