package com.worthwise.consensus.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.consensus.StateMachine;
import com.worthwise.consensus.StateMachineFactory;
import com.worthwise.consensus.message.Entry;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.consensus.message.WalRecord;
import com.worthwise.consensus.replica.LogContent;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * A state machine with its database, and whether a copy has left it inconsistent. The marker of a copy is a row of the
 * same database, so no crash and no backup separates it from the copied rows. Confined to the replica's event loop.
 */
public final class ReplicaState {
    private static final Table HOST_TABLE = new Table("raft_host", Table.Layout.SMALL_VALUES);
    private static final byte[] COPYING_KEY = "copying".getBytes(StandardCharsets.UTF_8);

    public final Database database;
    public final StateMachine machine;
    private boolean copying;
    private long copiedBatchCount;
    private boolean awaitingCopy;

    public ReplicaState(Database database, StateMachine machine) {
        this.database = database;
        this.machine = machine;
        this.copying = database.getValue(HOST_TABLE, COPYING_KEY) != null;
    }

    /** Returns the tables of {@code factory} and the host's own. */
    public static List<Table> listTables(StateMachineFactory<?> factory) {
        List<Table> tables = new ArrayList<>(factory.getTables());
        tables.add(HOST_TABLE);
        return tables;
    }

    /**
     * Makes a copy of a member's {@code database} this replica's own, by deleting the checkpoint of the member's log. Throws
     * CORRUPT if the member was itself copying.
     */
    public static void adoptDatabase(Database database, long groupId) {
        if (database.getValue(HOST_TABLE, COPYING_KEY) != null) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT, "the copied state of group " + groupId + " is incomplete", null);
        }
        WriteBatch batch = new WriteBatch();
        batch.delete(HOST_TABLE, createCheckpointKey(groupId));
        database.write(batch);
        database.flush();
    }

    public boolean isEmpty() {
        return !copying && machine.getAppliedIndex() == 0;
    }

    /** Returns true if the state is consistent and its applied index is at least {@code stateIndex}. */
    public boolean hasApplied(long stateIndex) {
        return !copying && machine.getAppliedIndex() >= stateIndex;
    }

    public boolean coversSnapshot(SnapshotManifest snapshot) {
        return hasApplied(snapshot.getStateIndex());
    }

    /**
     * Returns the commands of {@code content}, by index, that follow its snapshot and that a consistent state has not applied, except
     * those of an interrupted recovery.
     */
    public NavigableMap<Long, ByteString> listUnappliedCommands(LogContent content) {
        NavigableMap<Long, ByteString> commands = new TreeMap<>();
        for (Entry entry : listUnappliedEntries(content)) {
            if (entry.hasCommand() && !isFromInterruptedRecovery(entry, content)) {
                commands.put(entry.getIndex(), entry.getCommand());
            }
        }
        return commands;
    }

    /** Returns the index of the first unapplied entry of a forced recovery whose snapshot {@code content} lacks. */
    public Optional<Long> findInterruptedRecoveryIndex(LogContent content) {
        return listUnappliedEntries(content).stream()
                .filter(entry -> isFromInterruptedRecovery(entry, content))
                .map(Entry::getIndex)
                .findFirst();
    }

    private static boolean isFromInterruptedRecovery(Entry entry, LogContent content) {
        return entry.getRequiredSnapshotIndex() > content.getSnapshotIndex();
    }

    private List<Entry> listUnappliedEntries(LogContent content) {
        return content.listEntriesAfter(Math.max(content.getSnapshotIndex(), copying ? 0 : machine.getAppliedIndex()));
    }

    /** Returns true while the replica can apply no entry, because it has to copy state first. */
    public boolean isAwaitingCopy() {
        return awaitingCopy;
    }

    public void setAwaitingCopy(boolean newAwaitingCopy) {
        awaitingCopy = newAwaitingCopy;
    }

    /** Returns a number that changes whenever the state may have been inconsistent. */
    public long getCopiedBatchCount() {
        return copiedBatchCount;
    }

    public void applyCopyBatch(ByteString batch) {
        copiedBatchCount++;
        if (!copying) {
            storeCopying(true);
        }
        if (machine.applyCopyBatch(batch)) {
            storeCopying(false);
        }
    }

    /** Stores the snapshot and the term of a checkpoint with the rows. The child of a split has another {@code groupId}. */
    void storeCheckpoint(long groupId, WalRecord checkpoint) {
        storeCheckpoint(database, groupId, checkpoint);
    }

    public static void storeCheckpoint(Database database, long groupId, WalRecord checkpoint) {
        WriteBatch batch = new WriteBatch();
        batch.put(HOST_TABLE, createCheckpointKey(groupId), checkpoint.toByteArray());
        database.write(batch);
    }

    /** Returns an empty record if none is stored. */
    WalRecord readCheckpoint(long groupId) {
        try {
            return WalRecord.parseFrom(Objects.requireNonNullElse(
                    database.getValue(HOST_TABLE, createCheckpointKey(groupId)), new byte[0]));
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(
                    DiskException.Kind.UNSUPPORTED_FORMAT, "cannot parse the checkpoint of group " + groupId, e);
        }
    }

    private static byte[] createCheckpointKey(long groupId) {
        return ("checkpoint " + groupId).getBytes(StandardCharsets.UTF_8);
    }

    private void storeCopying(boolean newCopying) {
        copying = newCopying;
        WriteBatch batch = new WriteBatch();
        if (copying) {
            batch.put(HOST_TABLE, COPYING_KEY, new byte[] {1});
        } else {
            batch.delete(HOST_TABLE, COPYING_KEY);
        }
        database.write(batch);
    }
}
