package com.worthwise.vector.pending;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.RejectedDocument;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.Clock;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.timing.RetryPolicy;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.vector.message.RetryCause;
import com.worthwise.vector.message.RetryState;
import com.worthwise.vector.metrics.VectorMetrics;
import com.worthwise.vector.rows.DocumentRow;
import com.worthwise.vector.rows.VectorRows;
import com.worthwise.vector.rows.VectorTables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The durable queue of the chunks of one replica that have no exact vector because the embedder failed. A rejected chunk has no
 * vector, and a provisional one has the sum of the vectors of its parts. Neither limits the freshness. When its backoff ends, a
 * chunk becomes pending again. It keeps its row until an exact vector is stored or the chunk leaves its document.
 *
 * <p>It belongs to the replica's loop, except for {@link #getRejectedCount}.
 */
public final class RetryQueue {
    /** The delay doubles after every {@link #ATTEMPTS_PER_DOUBLING} attempts. */
    public static final RetryPolicy BACKOFF = new RetryPolicy(Duration.ofSeconds(20), Duration.ofMinutes(10));

    private static final int ATTEMPTS_PER_DOUBLING = 8;

    /** An attempt that an outage followed counts this often, because the chunk may have caused the outage. */
    private static final int OUTAGE_ATTEMPT_WEIGHT = ATTEMPTS_PER_DOUBLING;

    private static final Duration SWEEP_INTERVAL = BACKOFF.firstDelay();
    private static final int MAX_RESIDENT_COUNT = 256;
    private static final int FAIR_SWEEP_WORKSPACE_ROW_COUNT = 8;

    /** The row of one chunk. */
    public record Entry(boolean provisional, RetryState state) {
        /** Returns true if only a peer has tried the chunk, and the cause of its failure may be that peer's connection. */
        public boolean needsOwnAttempt() {
            return state.getAttemptCount() == 0 && state.getCause() == RetryCause.RETRY_CAUSE_FAILED;
        }
    }

    private final ReplicaHandle replica;
    private final Database database;
    private final PendingSet pendingSet;
    private final Clock clock;
    private final BooleanSupplier isEmbedding;
    private final VectorMetrics metrics;
    private final Map<ByteString, Long> rejectedCountsByWorkspace = new ConcurrentHashMap<>();
    private final List<PendingChunk> residentChunks = new ArrayList<>();

    /** The sweeps with a limit keep a workspace with many rows from delaying those with few. */
    private final List<RetrySweep> sweeps = List.of(
            new RetrySweep(VectorTables.REJECTED, FAIR_SWEEP_WORKSPACE_ROW_COUNT),
            new RetrySweep(VectorTables.REJECTED, Integer.MAX_VALUE),
            new RetrySweep(VectorTables.PROVISIONAL, FAIR_SWEEP_WORKSPACE_ROW_COUNT),
            new RetrySweep(VectorTables.PROVISIONAL, Integer.MAX_VALUE));

    private long provisionalCount;
    private boolean sweepScheduled;

    /** While {@code isEmbedding} is false, the backoff is ignored, because a retry then only asks the owner for its vector. */
    public RetryQueue(
            ReplicaHandle replica,
            PendingSet pendingSet,
            Clock clock,
            BooleanSupplier isEmbedding,
            VectorMetrics metrics) {
        this.replica = replica;
        this.database = replica.getDatabase();
        this.pendingSet = pendingSet;
        this.clock = clock;
        this.isEmbedding = isEmbedding;
        this.metrics = metrics;
    }

    /** Returns the row of the chunk with {@code hash}, or null if it is neither rejected nor provisional. */
    public static @Nullable Entry readEntry(DatabaseReader reader, ByteString documentKey, ChunkHash hash) {
        byte[] key = VectorRows.createKey(documentKey, hash);
        byte[] rejectedRow = reader.getValue(VectorTables.REJECTED, key);
        byte[] row = rejectedRow != null ? rejectedRow : reader.getValue(VectorTables.PROVISIONAL, key);
        return row == null ? null : new Entry(rejectedRow == null, parseState(row));
    }

    /** Returns the hashes of the rows that the document with {@code documentKey} has in {@code table}. */
    public static Set<ChunkHash> readHashes(DatabaseReader reader, Table table, ByteString documentKey) {
        Set<ChunkHash> hashes = new LinkedHashSet<>();
        try (DatabaseReader.Cursor cursor = VectorTables.openPrefixCursor(reader, table, documentKey)) {
            while (cursor.advance()) {
                hashes.add(VectorRows.getKeyHash(cursor.getKey()));
            }
        }
        return hashes;
    }

    /** Returns the first {@code maxCount} documents of a workspace that have rejected chunks. */
    public static List<RejectedDocument> listRejectedDocuments(
            DatabaseReader reader, ByteString workspaceKey, int maxCount) {
        Map<ByteString, Integer> countsByDocument = new LinkedHashMap<>();
        try (DatabaseReader.Cursor cursor =
                VectorTables.openPrefixCursor(reader, VectorTables.REJECTED, workspaceKey)) {
            while (countsByDocument.size() <= maxCount && cursor.advance()) {
                countsByDocument.merge(VectorRows.getDocumentKey(cursor.getKey()), 1, Integer::sum);
            }
        }
        return countsByDocument.entrySet().stream()
                .limit(maxCount)
                .map(entry -> RejectedDocument.newBuilder()
                        .setDocumentKey(entry.getKey())
                        .setChunkCount(entry.getValue())
                        .build())
                .toList();
    }

    /** Counts the stored rows and begins to retry them. */
    public void recoverState() {
        try (DatabaseReader.Cursor cursor = VectorTables.openTableCursor(database, VectorTables.REJECTED)) {
            while (cursor.advance()) {
                countRows(false, Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(cursor.getKey())), 1);
            }
        }
        countProvisionalRows(VectorTables.openTableCursor(database, VectorTables.PROVISIONAL), 1);
        replica.getLoop().scheduleRepeatedly(SWEEP_INTERVAL, this::retryDueChunks);
    }

    /** Thread-safe. A chunk is counted before it stops limiting the freshness. */
    public long getRejectedCount(ByteString workspaceKey) {
        return rejectedCountsByWorkspace.getOrDefault(workspaceKey, 0L);
    }

    public long sumRejectedCounts() {
        return rejectedCountsByWorkspace.values().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    public boolean isEmpty() {
        return rejectedCountsByWorkspace.isEmpty() && provisionalCount == 0;
    }

    public boolean isProvisional(PendingChunk chunk) {
        Entry entry = findEntry(chunk);
        return entry != null && entry.provisional;
    }

    /** Returns the row of {@code chunk}, or null if it is not a retry. */
    public @Nullable Entry findEntry(PendingChunk chunk) {
        return chunk.isRetry() ? readEntry(database, chunk.getDocument().getKey(), chunk.getHash()) : null;
    }

    /**
     * Records that {@code chunk} is rejected or {@code provisional}. {@code attempted} is false if that is the verdict of a peer.
     * {@code RETRY_CAUSE_OUTAGE} does not replace an earlier {@code RETRY_CAUSE_CRASHED}.
     */
    public void putChunk(
            PendingChunk chunk, boolean provisional, RetryCause cause, boolean attempted, WriteBatch mutations) {
        Entry previous = findEntry(chunk);
        RetryState.Builder state = previous == null ? RetryState.newBuilder() : previous.state.toBuilder();
        boolean outage = cause == RetryCause.RETRY_CAUSE_OUTAGE;
        if (!outage || state.getCause() != RetryCause.RETRY_CAUSE_CRASHED) {
            state.setCause(cause);
        }
        if (attempted) {
            state.setAttemptCount(state.getAttemptCount() + (outage ? OUTAGE_ATTEMPT_WEIGHT : 1));
        }
        Duration delay = state.getCause() == RetryCause.RETRY_CAUSE_CRASHED
                ? BACKOFF.maxDelay()
                : BACKOFF.getDelay(1L + state.getAttemptCount() / ATTEMPTS_PER_DOUBLING);
        state.setDueMillis(clock.getWallClockMillis() + delay.toMillis());
        byte[] key = VectorRows.createKey(chunk.getDocument().getKey(), chunk.getHash());
        mutations.put(selectTable(provisional), key, state.build().toByteArray());
        if (previous == null || previous.provisional != provisional) {
            countRows(provisional, chunk.getWorkspaceKey(), 1);
            if (previous != null) {
                deleteRow(previous.provisional, key, mutations);
            }
        }
    }

    /** Removes the row of {@code chunk}, whose exact vector is in {@code mutations}. A successful retry starts further ones. */
    public void resolveChunk(PendingChunk chunk, WriteBatch mutations) {
        if (chunk.isRetry()) {
            removeChunk(chunk.getDocument().getKey(), chunk.getHash(), mutations);
            if (!sweepScheduled) {
                sweepScheduled = true;
                replica.getLoop().execute(this::retryDueChunks);
            }
        }
    }

    /** Removes the row of the chunk with {@code hash}, if it has one. */
    public void removeChunk(ByteString documentKey, ChunkHash hash, WriteBatch mutations) {
        if (provisionalCount > 0
                || (!rejectedCountsByWorkspace.isEmpty() && getRejectedCount(Keys.getWorkspaceKey(documentKey)) > 0)) {
            Entry entry = readEntry(database, documentKey, hash);
            if (entry != null) {
                deleteRow(entry.provisional, VectorRows.createKey(documentKey, hash), mutations);
            }
        }
    }

    /** Subtracts the rows of a workspace, which the replica runtime is about to delete. */
    public void deleteWorkspace(ByteString workspaceKey) {
        countRows(false, workspaceKey, -getRejectedCount(workspaceKey));
        if (provisionalCount > 0) {
            countProvisionalRows(VectorTables.openPrefixCursor(database, VectorTables.PROVISIONAL, workspaceKey), -1);
        }
    }

    /** Removes this replica's chunks from the node's gauges. */
    public void close() {
        rejectedCountsByWorkspace.values().forEach(count -> metrics.rejectedChunks.addAndGet(-count));
        metrics.provisionalChunks.addAndGet(-provisionalCount);
    }

    private void retryDueChunks() {
        sweepScheduled = false;
        residentChunks.removeIf(chunk -> !chunk.isPending());
        if (isEmpty() || residentChunks.size() >= MAX_RESIDENT_COUNT) {
            return;
        }
        Map<ByteString, Set<ChunkHash>> hashesByDocument = new LinkedHashMap<>();
        for (RetrySweep sweep : sweeps) {
            for (byte[] key : sweep.selectNextKeys(database, this::isDue)) {
                hashesByDocument
                        .computeIfAbsent(
                                Keys.getDocumentKey(UnsafeByteOperations.unsafeWrap(key)), _ -> new LinkedHashSet<>())
                        .add(VectorRows.getKeyHash(key));
            }
        }
        WriteBatch mutations = new WriteBatch();
        hashesByDocument.forEach((documentKey, hashes) -> {
            byte[] row = Objects.requireNonNull(database.getValue(VectorTables.DOCUMENTS, documentKey.toByteArray()));
            residentChunks.addAll(pendingSet.retryChunks(documentKey, new DocumentRow(row), hashes, mutations));
        });
        database.write(mutations);
        pendingSet.finishCommit();
    }

    /** A row is due at the nearest sweep. A remaining delay above the maximum shows that the wall clock was set back. */
    private boolean isDue(byte[] row) {
        long remainingMillis = parseState(row).getDueMillis() - clock.getWallClockMillis();
        return !isEmbedding.getAsBoolean()
                || remainingMillis <= SWEEP_INTERVAL.toMillis() / 2
                || remainingMillis > BACKOFF.maxDelay().plus(SWEEP_INTERVAL).toMillis();
    }

    private void deleteRow(boolean provisional, byte[] key, WriteBatch mutations) {
        mutations.delete(selectTable(provisional), key);
        countRows(provisional, Keys.getWorkspaceKey(UnsafeByteOperations.unsafeWrap(key)), -1);
    }

    /** Adds {@code difference} for each row of {@code cursor}, and closes it. */
    private void countProvisionalRows(DatabaseReader.Cursor cursor, int difference) {
        try (cursor) {
            while (cursor.advance()) {
                countRows(true, ByteString.EMPTY, difference);
            }
        }
    }

    private void countRows(boolean provisional, ByteString workspaceKey, long difference) {
        if (provisional) {
            provisionalCount += difference;
            metrics.provisionalChunks.addAndGet(difference);
            return;
        }
        metrics.rejectedChunks.addAndGet(difference);
        long count = getRejectedCount(workspaceKey) + difference;
        if (count == 0) {
            rejectedCountsByWorkspace.remove(workspaceKey);
        } else {
            rejectedCountsByWorkspace.put(workspaceKey, count);
        }
    }

    private static Table selectTable(boolean provisional) {
        return provisional ? VectorTables.PROVISIONAL : VectorTables.REJECTED;
    }

    private static RetryState parseState(byte[] row) {
        try {
            return RetryState.parseFrom(row);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("a row of the retry queue is not a RetryState: sizeBytes=" + row.length, e);
        }
    }
}
