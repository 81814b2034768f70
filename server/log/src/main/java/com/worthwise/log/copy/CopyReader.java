package com.worthwise.log.copy;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.log.message.CopyBatch;
import com.worthwise.log.message.CopyCursor;
import com.worthwise.log.message.DocumentRow;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.message.WorkspaceRow;
import com.worthwise.log.rows.Changes;
import com.worthwise.log.rows.ErasureTimes;
import com.worthwise.log.rows.LogTables;
import com.worthwise.log.rows.PartitionReader;
import com.worthwise.log.rows.StoredText;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.PartitionDescriptor;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads one batch of a {@link StateCopy}. It omits the text that it cannot read and, from a damaged database, also rows.
 * {@code CopyRepair} then takes those from other members.
 */
public final class CopyReader {
    /** With its last row, a larger batch can be a humongous object for G1, and causes marking pauses at the source, which leads partitions. */
    private static final int BATCH_BYTES = 256 << 10;

    private static final int MAX_ENTRY_COUNT = 2048;
    private static final int MAX_INCOMPLETE_COUNT = 64;
    private static final int MAX_RANGE_COUNT = 64;

    private final DatabaseReader snapshot;
    private final PartitionReader reader;
    private final CopyCursor cursor;
    private final boolean damaged;
    private final PositionRow position;
    private final CopyBatch.Builder batch = CopyBatch.newBuilder();
    private final Map<ByteString, CopyBatch.Workspace.Builder> workspaces = new HashMap<>();
    private int batchBytes;
    private int entryCount;
    private int incompleteCount;

    private record IndexEntry(long version, long logTimeMillis, ByteString key) {}

    private CopyReader(DatabaseReader snapshot, CopyCursor cursor, boolean damaged) {
        this.snapshot = snapshot;
        this.cursor = cursor;
        this.damaged = damaged;
        reader = new PartitionReader(snapshot);
        position = reader.readPosition();
    }

    /** Returns the batch for {@code request}. Unless the database is known to be {@code damaged}, a corrupt row throws. */
    public static ByteString readBatch(Database database, ByteString request, boolean damaged) {
        try (Database.Snapshot snapshot = database.createSnapshot()) {
            return new CopyReader(snapshot, LogTables.parseMessage(CopyCursor.parser(), request), damaged)
                    .createBatch().toBuilder()
                            .setErasedBeforeWallClockMillis(damaged ? 0 : ErasureTimes.readTime(snapshot))
                            .build()
                            .toByteString();
        }
    }

    static CopyBatch readSnapshotBatch(Database.Snapshot snapshot, CopyCursor cursor) {
        return new CopyReader(snapshot, cursor, false).createBatch();
    }

    /** Returns the descriptor with which a copy of {@code database} would end. */
    public static PartitionDescriptor readPartition(Database database) {
        return new PartitionReader(database).readPartition();
    }

    private CopyBatch createBatch() {
        boolean hasChanges = position.getAppliedVersion() > cursor.getAfterVersion();
        // A damaged database never catches up, and can have the only intact copy of a part of the index.
        boolean useful = StateCopy.canFinishCopy(position, cursor) || (damaged && hasChanges);
        if (StateCopy.isUnfinished(snapshot) || !useful) {
            throw new RpcException(
                    RpcStatus.UNAVAILABLE,
                    "copy source has no complete state at minSourceIndex=" + cursor.getMinSourceIndex()
                            + ": appliedIndex=" + position.getAppliedIndex());
        }
        PartitionDescriptor partition = reader.readPartition();
        batch.setSourcePosition(position);
        if (!hasChanges || addChanges(partition.getRange())) {
            batch.setThroughVersion(position.getAppliedVersion()).setPartition(partition);
        } else if (cursor.getThroughVersion() == 0 && !damaged) {
            addNextRangeEnds();
        }
        return batch.build();
    }

    /** A range has fewer entries than this response, because one that does not fit costs a further round trip. */
    private void addNextRangeEnds() {
        int rangeEntryCount = Math.max(1, entryCount * 3 / 4);
        try (DatabaseReader.Cursor index = openIndex(batch.getThroughVersion())) {
            for (int count = 1; batch.getNextRangeEndsCount() < MAX_RANGE_COUNT && index.advance(); count++) {
                if (count % rangeEntryCount == 0) {
                    batch.addNextRangeEnds(LogTables.decodeLong(index.getKey()));
                }
            }
        }
    }

    /**
     * Opens the applied entries after {@code afterVersion}. While a partition loads a backup, the index has later ones: each block
     * has the last row of its workspaces, with their later openings and deletions.
     */
    private DatabaseReader.Cursor openIndex(long afterVersion) {
        return snapshot.openCursor(
                LogTables.CHANGES,
                LogTables.encodeLong(afterVersion + 1),
                LogTables.encodeLong(position.getAppliedVersion() + 1));
    }

    /** Returns true if the batch reaches the end of the change index. */
    private boolean addChanges(KeyRange range) {
        try (DatabaseReader.Cursor index = openIndex(cursor.getAfterVersion())) {
            while (index.advance()) {
                byte[] value = index.getValue();
                if (!addEntry(
                        new IndexEntry(
                                LogTables.decodeLong(index.getKey()),
                                LogTables.decodeLong(value),
                                LogTables.decodeChangeKey(value)),
                        range)) {
                    return false;
                }
            }
            return true;
        } catch (DiskException e) {
            if (!damaged || e.getKind() != DiskException.Kind.CORRUPT) {
                throw e;
            }
            return entryCount == 0 && deriveEntries().stream().allMatch(entry -> addEntry(entry, range));
        }
    }

    /** Derives more entries of the change index than a batch takes, if there are that many, by a scan of all rows. */
    private Collection<IndexEntry> deriveEntries() {
        NavigableMap<Long, IndexEntry> entries = new TreeMap<>();
        try (DatabaseReader.Cursor rows =
                snapshot.openCursor(LogTables.ROWS, LogTables.UNBOUNDED, LogTables.UNBOUNDED)) {
            while (rows.advance()) {
                for (IndexEntry entry : listEntries(UnsafeByteOperations.unsafeWrap(rows.getKey()), rows.getValue())) {
                    if (entry.version() > cursor.getAfterVersion() && entry.version() <= position.getAppliedVersion()) {
                        entries.put(entry.version(), entry);
                    }
                    if (entries.size() > MAX_ENTRY_COUNT + 1) {
                        entries.pollLastEntry();
                    }
                }
            }
        }
        return entries.values();
    }

    private static List<IndexEntry> listEntries(ByteString key, byte[] value) {
        if (LogTables.isWorkspaceKey(key)) {
            WorkspaceRow row = LogTables.parseValue(WorkspaceRow.parser(), value);
            return List.of(
                    new IndexEntry(row.getOpenedVersion(), row.getOpenedLogTimeMillis(), key),
                    new IndexEntry(row.getDeletedVersion(), row.getDeletedLogTimeMillis(), key));
        }
        DocumentRow row = LogTables.decodeDocument(value);
        return List.of(new IndexEntry(row.getVersion(), row.getLogTimeMillis(), key));
    }

    /** Returns false, without adding {@code entry}, if the batch is full or the requested range has ended. */
    private boolean addEntry(IndexEntry entry, KeyRange range) {
        if (cursor.getThroughVersion() != 0 && entry.version() > cursor.getThroughVersion()) {
            batch.setThroughVersion(cursor.getThroughVersion());
            return false;
        }
        if (batchBytes >= BATCH_BYTES || entryCount == MAX_ENTRY_COUNT || incompleteCount >= MAX_INCOMPLETE_COUNT) {
            return false;
        }
        entryCount++;
        batch.setThroughVersion(entry.version());
        if (KeyRanges.containsKey(range, entry.key())) {
            batchBytes += entry.key().size();
            boolean document = !LogTables.isWorkspaceKey(entry.key());
            CopyBatch.Workspace.Builder workspace =
                    workspaces.computeIfAbsent(Keys.getWorkspaceKey(entry.key()), this::addWorkspace);
            if (!workspace.hasRow()) {
                workspace
                        .addIndexEntriesBuilder()
                        .setVersion(entry.version())
                        .setLogTimeMillis(entry.logTimeMillis())
                        .setDocument(document);
            }
            if (document && entry.version() > workspace.getRow().getDeletedVersion()) {
                addDocument(entry);
            }
        }
        return true;
    }

    private CopyBatch.Workspace.Builder addWorkspace(ByteString key) {
        CopyBatch.Workspace.Builder workspace = batch.addWorkspacesBuilder().setKey(key);
        WorkspaceRow row = readRow(() -> reader.readWorkspace(key));
        incompleteCount += row == null ? 1 : 0;
        return row == null ? workspace : workspace.setRow(row);
    }

    private void addDocument(IndexEntry entry) {
        // The receiver may still replay restores of an earlier release, which compare every retained field.
        DocumentRow row = readRow(() -> LogTables.decodeWholeDocument(LogTables.wrapValue(
                snapshot.getValue(LogTables.ROWS, entry.key().toByteArray()))));
        CopyBatch.Document document;
        if (row == null) {
            document = createDocument(
                    entry.key(), Changes.createLostRow(entry.version(), entry.logTimeMillis()), StoredText.NONE, true);
        } else if (row.getVersion() == entry.version()) {
            StoredText text = reader.readIntactText(entry.key(), row, cursor.getCompleteVersion());
            document = createDocument(entry.key(), row, text, !text.isCompleteAfter(row, cursor.getCompleteVersion()));
        } else {
            return;
        }
        batch.addDocuments(document);
        batchBytes += document.getSerializedSize();
        incompleteCount += document.getIncomplete() ? 1 : 0;
    }

    private <T> @Nullable T readRow(Supplier<@Nullable T> read) {
        return damaged ? LogTables.readIfIntact(read) : read.get();
    }

    public static CopyBatch.Document createDocument(
            ByteString key, DocumentRow row, StoredText text, boolean incomplete) {
        CopyBatch.Document.Builder document =
                CopyBatch.Document.newBuilder().setKey(key).setRow(row).setIncomplete(incomplete);
        Optional.ofNullable(text.page()).ifPresent(document::setPageText);
        Optional.ofNullable(text.literals()).ifPresent(document::setLiterals);
        return document.build();
    }
}
