package com.worthwise.consensus;

import com.google.protobuf.ByteString;
import com.worthwise.consensus.message.SnapshotManifest;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A state machine with its database, and whether a copy has left it inconsistent. The marker of a copy is a row of the
 * same database, so no crash and no backup separates it from the copied rows. Confined to the replica's event loop.
 */
final class ReplicaState {
    private static final Table HOST_TABLE = new Table("raft_host", Table.Layout.SMALL_VALUES);
    private static final byte[] COPYING_KEY = "copying".getBytes(StandardCharsets.UTF_8);

    final Database database;
    final StateMachine machine;
    private boolean copying;
    private long copiedPageCount;
    private boolean awaitingCopy;

    ReplicaState(Database database, StateMachine machine) {
        this.database = database;
        this.machine = machine;
        this.copying = database.getValue(HOST_TABLE, COPYING_KEY) != null;
    }

    /** Returns the tables of {@code factory} and the host's own. */
    static List<Table> listTables(StateMachineFactory<?> factory) {
        List<Table> tables = new ArrayList<>(factory.getTables());
        tables.add(HOST_TABLE);
        return tables;
    }

    /** Returns true if the state is consistent and its applied index is at least {@code stateIndex}. */
    boolean hasApplied(long stateIndex) {
        return !copying && machine.getAppliedIndex() >= stateIndex;
    }

    boolean coversSnapshot(SnapshotManifest snapshot) {
        return hasApplied(snapshot.getStateIndex());
    }

    /** Returns true while the replica can apply no entry, because it has to copy state first. */
    boolean isAwaitingCopy() {
        return awaitingCopy;
    }

    void setAwaitingCopy(boolean newAwaitingCopy) {
        awaitingCopy = newAwaitingCopy;
    }

    /** Returns a number that changes whenever the state may have been inconsistent. */
    long getCopiedPageCount() {
        return copiedPageCount;
    }

    void applyCopyPage(ByteString page) {
        copiedPageCount++;
        if (!copying) {
            storeCopying(true);
        }
        if (machine.applyCopyPage(page)) {
            storeCopying(false);
        }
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
