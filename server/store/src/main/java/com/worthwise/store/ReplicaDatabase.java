package com.worthwise.store;

import com.google.protobuf.InvalidProtocolBufferException;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ReplicaCheckpoint;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.List;
import java.util.stream.Stream;

/** The database of a replica with the checkpoint that describes its rows. Changed on the replica's loop only. */
public final class ReplicaDatabase {
    private static final Table CHECKPOINT_TABLE = new Table("checkpoint", Table.Layout.SMALL_VALUES);
    private static final byte[] CHECKPOINT_KEY = {0};

    private final Database database;
    private final List<Table> rangeTables;
    private final List<Table> allTables;
    private volatile ReplicaCheckpoint checkpoint;
    private boolean checkpointUnwritten;
    private long writtenBytes;

    /** The rows of a replica at one instant, and the checkpoint that describes them. */
    public record View(Database.Snapshot rows, ReplicaCheckpoint checkpoint) {}

    /** Opens or creates the database at {@code path}. */
    public ReplicaDatabase(Disk disk, String path, StoreFactory factory, String embedder) {
        rangeTables = Stream.concat(Stream.of(factory.getDocumentTable()), factory.getDetailTables().stream())
                .toList();
        allTables = Stream.of(rangeTables, factory.getLocalTables(), List.of(CHECKPOINT_TABLE))
                .flatMap(List::stream)
                .toList();
        database = factory.openDatabase(disk, path, allTables, embedder);
        try {
            checkpoint = readCheckpoint(database);
        } catch (DiskException e) {
            database.close();
            throw e;
        }
    }

    public static Cursor openCursor(DatabaseReader reader, Table table, KeyRange range) {
        return reader.openCursor(
                table, range.getStartKey().toByteArray(), range.getEndKey().toByteArray());
    }

    public Database getDatabase() {
        return database;
    }

    public Table getDocumentTable() {
        return rangeTables.getFirst();
    }

    /** Returns the tables whose keys start with a document key, the document table first. */
    public List<Table> getRangeTables() {
        return rangeTables;
    }

    public List<Table> getAllTables() {
        return allTables;
    }

    public ReplicaCheckpoint getCheckpoint() {
        return checkpoint;
    }

    /** Returns the bytes of the keys and values that were committed since the database was opened, without checkpoints. */
    public long getWrittenBytes() {
        return writtenBytes;
    }

    /** Returns a view whose snapshot the caller must close. */
    public View createView() {
        return new View(database.createSnapshot(), checkpoint);
    }

    /** Writes {@code mutations} and {@code next} atomically, and runs {@code onCommit} before it publishes {@code next}. */
    public void commitBatch(WriteBatch mutations, ReplicaCheckpoint next, Runnable onCommit) {
        writtenBytes += mutations.getSizeBytes();
        mutations.put(CHECKPOINT_TABLE, CHECKPOINT_KEY, next.toByteArray());
        database.write(mutations);
        checkpointUnwritten = false;
        onCommit.run();
        checkpoint = next;
    }

    /** Publishes a checkpoint for unchanged rows, without a write: the stored one remains valid for them. */
    public void updateCheckpoint(ReplicaCheckpoint next) {
        // An idle feed advances the log time only, which is not worth a flush.
        checkpointUnwritten |= !next.toBuilder()
                .clearFreshness()
                .build()
                .equals(checkpoint.toBuilder().clearFreshness().build());
        checkpoint = next;
    }

    /** Writes the published checkpoint, so that the next flush makes it durable. */
    public void writeCheckpoint() {
        if (checkpointUnwritten) {
            commitBatch(new WriteBatch(), checkpoint, () -> {});
        }
    }

    /** Blocks while it counts the chunks of the documents of {@code range} in {@code reader}. */
    public long countChunks(DatabaseReader reader, KeyRange range) {
        long chunkCount = 0;
        byte[] prefix = new byte[DocumentRows.PREFIX_BYTES];
        try (Cursor cursor = openCursor(reader, getDocumentTable(), range)) {
            while (cursor.advance()) {
                cursor.readValue(prefix);
                chunkCount += DocumentRows.getChunkCount(prefix);
            }
        }
        return chunkCount;
    }

    /** Blocks while it compacts {@code range} in the range tables. Returns false if the disk lacked the space for one. */
    public boolean compactRange(KeyRange range) {
        boolean complete = true;
        for (Table table : rangeTables) {
            complete &= database.tryCompactRange(
                    table, range.getStartKey().toByteArray(), range.getEndKey().toByteArray());
        }
        return complete;
    }

    private static ReplicaCheckpoint readCheckpoint(Database database) {
        byte[] value = database.getValue(CHECKPOINT_TABLE, CHECKPOINT_KEY);
        try {
            return value == null ? ReplicaCheckpoint.getDefaultInstance() : ReplicaCheckpoint.parseFrom(value);
        } catch (InvalidProtocolBufferException e) {
            throw new DiskException(DiskException.Kind.CORRUPT, "the checkpoint row cannot be parsed", e);
        }
    }
}
