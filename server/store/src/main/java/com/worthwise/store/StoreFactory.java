package com.worthwise.store;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.message.Role;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowFormat;
import com.worthwise.runtime.rpc.Transport;
import java.util.List;

/** One kind of store on a node. Thread-safe. */
public interface StoreFactory {
    Role getRole();

    /** Returns the format of the rows, with its migrations. */
    RowFormat getRowFormat();

    /**
     * Returns the table with exactly one row for each live document, whose key is the document key and whose value
     * starts with the prefix of {@link DocumentRows}. The runtime reads it for the version guard and for chunk counts.
     */
    Table getDocumentTable();

    /**
     * Returns the other tables in which every key starts with the key of a live document. The runtime copies them by
     * range and deletes a workspace's rows from them, as it does for the document table.
     */
    default List<Table> getDetailTables() {
        return List.of();
    }

    /** Returns the tables for derived state with keys of any form. The runtime never copies or changes their rows. */
    default List<Table> getLocalTables() {
        return List.of();
    }

    /** Returns false if the node's settings lack {@code embedder}, which a shard names. Its replicas then stay closed. */
    default boolean supportsEmbedder(String embedder) {
        return true;
    }

    /** Opens or creates the database of a replica whose shard names {@code embedder}. */
    default Database openDatabase(Disk disk, String path, List<Table> tables, String embedder) {
        return openDatabase(disk, path, tables);
    }

    /** Opens or creates the database of a replica, with {@code tables} in the current format. */
    default Database openDatabase(Disk disk, String path, List<Table> tables) {
        return getRowFormat().openDatabase(disk, path, tables);
    }

    /** Adds what the store derives from rows to {@code copiedRows}, which hold whole documents that a copy is about to write. */
    default void addDerivedData(Database database, WriteBatch copiedRows) {}

    /** Returns the heap that {@link #addDerivedData} can take for the document with {@code key} and {@code documentRow}. */
    default long estimateDerivedBytes(ByteString key, ByteString documentRow) {
        return 0;
    }

    /** Registers the store's RPC handlers. It is called once, before any replica is opened. */
    void registerHandlers(Transport transport, ReadAdmission admission);

    /**
     * Opens the store of a replica, on its loop: after a restart, after a copy has finished, or on an empty database.
     * A replica that is rebuilt is closed and opened again, with the same ID and a new handle.
     */
    Store openStore(ReplicaHandle replica);
}
