package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The local table that connects the rows of a text replica with its postings. It is written on the replica's loop, and the
 * queue in the same batch as the rows. Reads are thread-safe.
 *
 * <pre>
 * 0                       -> last workspace number (4 bytes) | commit number (8 bytes) | discovery finished (1 byte)
 * workspace key           -> number (4 bytes) | indexed version (8 bytes) | build key, or nothing once it is built
 * workspace key | version -> cost (4 bytes) | version and log time of the freshness before (8 bytes each) | document key
 * </pre>
 *
 * The progress in a row is that of the commit with the stored number, so a later commit only makes the indexer repeat work.
 */
final class KeywordTable {
    static final Table TABLE = new Table("keyword", Table.Layout.QUEUE);

    private static final byte[] HEADER_KEY = {0};
    private static final int ENTRY_HEADER_BYTES = Integer.BYTES + 2 * Long.BYTES;

    private final Database database;
    private final Map<ByteString, IndexedWorkspace> workspacesByKey = new ConcurrentHashMap<>();
    private volatile int lastNumber;
    private volatile long commitNumber;
    private boolean discoveryFinished;
    private int lastDiscoveredNumber;

    /** A change of a document in the queue of its workspace. */
    record Entry(long version, int cost, Freshness previousFreshness, ByteString documentKey) {}

    KeywordTable(Database database) {
        this.database = database;
        try (DatabaseReader.Cursor cursor = database.openCursor(TABLE, new byte[0], new byte[0])) {
            while (cursor.advance()) {
                loadRow(UnsafeByteOperations.unsafeWrap(cursor.getKey()), ByteBuffer.wrap(cursor.getValue()));
            }
        }
    }

    /** Visits the entries above {@code version} in order, until {@code visitor} returns false. */
    static void visitQueue(DatabaseReader snapshot, ByteString workspaceKey, long version, Predicate<Entry> visitor) {
        try (DatabaseReader.Cursor cursor = snapshot.openCursor(
                TABLE, createEntryKey(workspaceKey, version + 1), createEntryKey(workspaceKey, Long.MAX_VALUE))) {
            boolean continuing = true;
            while (continuing && cursor.advance()) {
                ByteBuffer value = ByteBuffer.wrap(cursor.getValue());
                continuing = visitor.test(new Entry(
                        ByteBuffer.wrap(cursor.getKey()).getLong(workspaceKey.size()),
                        value.getInt(),
                        Freshness.newBuilder()
                                .setVersion(value.getLong())
                                .setLogTimeMillis(value.getLong())
                                .build(),
                        ByteString.copyFrom(value)));
            }
        }
    }

    static void putEntry(WriteBatch mutations, ByteString workspaceKey, Entry entry) {
        ByteBuffer value = ByteBuffer.allocate(ENTRY_HEADER_BYTES + entry.documentKey.size())
                .putInt(entry.cost)
                .putLong(entry.previousFreshness.getVersion())
                .putLong(entry.previousFreshness.getLogTimeMillis());
        entry.documentKey.copyTo(value);
        mutations.insert(TABLE, createEntryKey(workspaceKey, entry.version), value.array());
    }

    @Nullable
    IndexedWorkspace findWorkspace(ByteString workspaceKey) {
        return workspacesByKey.get(workspaceKey);
    }

    /** Returns false once {@code workspace} has been deleted. */
    boolean containsWorkspace(IndexedWorkspace workspace) {
        return workspace.equals(findWorkspace(workspace.key));
    }

    Collection<IndexedWorkspace> getWorkspaces() {
        return workspacesByKey.values();
    }

    /** Returns false if no workspace has ever had postings. */
    boolean mayHavePostings() {
        return lastNumber > 0;
    }

    long getCommitNumber() {
        return commitNumber;
    }

    boolean isDiscoveryFinished() {
        return discoveryFinished;
    }

    /** Workspaces with a higher number became large after the discovery and after the table was opened. */
    int getLastDiscoveredNumber() {
        return lastDiscoveredNumber;
    }

    void finishDiscovery() {
        lastDiscoveredNumber = lastNumber;
        discoveryFinished = true;
        writeWithHeader(new WriteBatch());
    }

    /** Adds a workspace whose changes above {@code appliedVersion} will be queued. */
    IndexedWorkspace addWorkspace(ByteString workspaceKey, long appliedVersion) {
        int number = lastNumber + 1;
        lastNumber = number;
        IndexedWorkspace workspace =
                new IndexedWorkspace(workspaceKey, number, new IndexedWorkspace.Progress(appliedVersion, workspaceKey));
        WriteBatch batch = new WriteBatch();
        putWorkspace(batch, workspace);
        writeWithHeader(batch);
        workspacesByKey.put(workspaceKey, workspace);
        return workspace;
    }

    static void deleteRows(ByteString workspaceKey, WriteBatch mutations) {
        mutations.deleteRange(TABLE, workspaceKey.toByteArray(), createEntryKey(workspaceKey, Long.MAX_VALUE));
    }

    /** Call it once {@link #deleteRows} is written. Returns false if the workspace had no postings. */
    boolean removeWorkspace(ByteString workspaceKey) {
        return workspacesByKey.remove(workspaceKey) != null;
    }

    /** Stores the current progress of the workspaces, which the commit includes, and deletes the entries that it has indexed. */
    void recordCommit(long newCommitNumber, Map<IndexedWorkspace, LongList> indexedVersionsByWorkspace) {
        WriteBatch batch = new WriteBatch();
        indexedVersionsByWorkspace.forEach((workspace, versions) -> {
            if (containsWorkspace(workspace)) {
                putWorkspace(batch, workspace);
                versions.forEach((long version) -> batch.delete(TABLE, createEntryKey(workspace.key, version)));
            }
        });
        commitNumber = newCommitNumber;
        writeWithHeader(batch);
    }

    private void loadRow(ByteString key, ByteBuffer value) {
        if (key.size() == HEADER_KEY.length) {
            lastNumber = value.getInt();
            lastDiscoveredNumber = lastNumber;
            commitNumber = value.getLong();
            discoveryFinished = value.get() != 0;
        } else if (key.equals(Keys.getWorkspaceKey(key))) {
            workspacesByKey.put(
                    key,
                    new IndexedWorkspace(
                            key,
                            value.getInt(),
                            new IndexedWorkspace.Progress(
                                    value.getLong(), value.hasRemaining() ? ByteString.copyFrom(value) : null)));
        } else {
            Objects.requireNonNull(findWorkspace(Keys.getWorkspaceKey(key)))
                    .queuedCost
                    .addAndGet(value.getInt());
        }
    }

    private void writeWithHeader(WriteBatch batch) {
        batch.put(
                TABLE,
                HEADER_KEY,
                ByteBuffer.allocate(Integer.BYTES + Long.BYTES + 1)
                        .putInt(lastNumber)
                        .putLong(commitNumber)
                        .put((byte) (discoveryFinished ? 1 : 0))
                        .array());
        database.write(batch);
    }

    private static void putWorkspace(WriteBatch batch, IndexedWorkspace workspace) {
        IndexedWorkspace.Progress progress = workspace.progress;
        byte[] buildKey = Objects.requireNonNullElse(progress.buildKey(), ByteString.EMPTY)
                .toByteArray();
        batch.put(
                TABLE,
                workspace.key.toByteArray(),
                ByteBuffer.allocate(Integer.BYTES + Long.BYTES + buildKey.length)
                        .putInt(workspace.number)
                        .putLong(progress.indexedVersion())
                        .put(buildKey)
                        .array());
    }

    private static byte[] createEntryKey(ByteString workspaceKey, long version) {
        return ByteBuffer.allocate(workspaceKey.size() + Long.BYTES)
                .put(workspaceKey.toByteArray())
                .putLong(version)
                .array();
    }
}
