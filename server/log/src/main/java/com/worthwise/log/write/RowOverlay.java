package com.worthwise.log.write;

import com.google.protobuf.ByteString;
import com.worthwise.log.evaluation.AppliedRows;
import com.worthwise.log.evaluation.RowSource;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.message.RowChange;
import com.worthwise.log.message.WorkspaceUpdate;
import com.worthwise.log.message.WriteOutcomes;
import com.worthwise.log.rows.AppliedState;
import com.worthwise.log.rows.StoredText;
import com.worthwise.log.state.PartitionState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows as they will be once the leader's appended entries have applied. A row comes from the latest entry that wrote it, or else
 * from the worker that prepared the current request. An applied entry stays while a waiting request was read before it, so that the
 * event loop need not read the row again. Confined to the group's event loop.
 */
public final class RowOverlay implements RowSource {
    /** Applied entries are evicted above this size, even if a waiting request was read before them. */
    private static final long MAX_RETAINED_BYTES = 4 << 20;

    private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

    private final PartitionState state;
    private final AppliedRows appliedRows;
    private final Deque<WriteOutcomes> entries = new ArrayDeque<>();
    private final Map<ByteString, WrittenRow> writtenRows = new HashMap<>();
    private @Nullable PreparedWrite currentWrite;
    private long sizeBytes;

    /** The overlay has every change above this version. */
    private long evictedVersion;

    private record WrittenRow(long version, ByteString value) {}

    public RowOverlay(PartitionState state) {
        this.state = state;
        appliedRows = new AppliedRows(state);
        evictedVersion = state.getApplied().getAppliedVersion();
    }

    /** Starts the entry that follows those in the overlay. */
    public WriteTransaction startTransaction(RuleSet rules, long logTimeMillis) {
        AppliedState applied = state.getApplied();
        return new WriteTransaction(
                this,
                rules,
                applied.partition().getRange(),
                entries.isEmpty() ? evictedVersion : entries.getLast().getLastVersion(),
                Math.max(logTimeMillis, applied.position().getLogTimeMillis()));
    }

    /** Makes {@link #readRow} use the rows that a worker has read for {@code write}, or none for null. */
    public void setCurrentWrite(@Nullable PreparedWrite write) {
        currentWrite = write;
    }

    @Override
    public ByteString readRow(ByteString key) {
        WrittenRow written = writtenRows.get(key);
        if (written != null) {
            return written.value();
        }
        if (currentWrite != null) {
            ByteString prepared = currentWrite.rows().get(key);
            long readVersion = currentWrite.readVersion();
            if (prepared != null && (readVersion >= evictedVersion || state.isUnchangedSince(key, readVersion))) {
                return prepared;
            }
        }
        // Only a memory limit leads here. The row was read or written a moment ago, so it is probably cached.
        return appliedRows.readRow(key);
    }

    @Override
    public StoredText readText(ByteString documentKey) {
        StoredText text = appliedRows.readText(documentKey);
        for (WriteOutcomes entry : entries) {
            text = text.applyChanges(documentKey, entry.getChangesList());
        }
        return text;
    }

    /** Adds an entry that the group has appended. {@code outcomes} must not share memory with the requests. */
    void addEntry(WriteOutcomes outcomes) {
        if (outcomes.getLastVersion() == outcomes.getPreviousVersion()) {
            return;
        }
        entries.addLast(outcomes);
        sizeBytes += outcomes.getSerializedSize();
        for (RowChange change : outcomes.getChangesList()) {
            putRow(change.getKey(), new WrittenRow(outcomes.getLastVersion(), change.getRow()));
        }
        // These replace the empty rows of the workspace deletions above.
        for (WorkspaceUpdate workspace : outcomes.getWorkspacesList()) {
            putRow(
                    workspace.getKey(),
                    new WrittenRow(outcomes.getLastVersion(), workspace.getRow().toByteString()));
        }
    }

    /** Removes the applied entries that the waiting requests, all read at {@code minReadVersion} or later, do not need. */
    void evictEntries(long minReadVersion) {
        long appliedVersion = state.getApplied().getAppliedVersion();
        while (!entries.isEmpty()
                && entries.getFirst().getLastVersion() <= appliedVersion
                && (entries.getFirst().getLastVersion() <= minReadVersion || sizeBytes > MAX_RETAINED_BYTES)) {
            WriteOutcomes evicted = entries.removeFirst();
            sizeBytes -= evicted.getSerializedSize();
            evictedVersion = evicted.getLastVersion();
            evicted.getChangesList().forEach(change -> evictRow(change.getKey()));
            evicted.getWorkspacesList().forEach(workspace -> evictRow(workspace.getKey()));
        }
    }

    /** Returns true if an entry must apply and be evicted before another is added. */
    boolean isFull() {
        return sizeBytes >= MAX_UNAPPLIED_BYTES;
    }

    private void putRow(ByteString key, WrittenRow row) {
        // The map would keep its earlier key, which retains the whole entry that it is a slice of.
        writtenRows.remove(key);
        writtenRows.put(key, row);
    }

    private void evictRow(ByteString key) {
        writtenRows.computeIfPresent(key, (_, row) -> row.version() <= evictedVersion ? null : row);
    }
}
