package com.worthwise.storage.intern;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Interning;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores each distinct part of the values of tables with an {@link Interning} once. The package comment has the format. */
public final class InterningDatabase implements Database {
    static final Table PARTS = new Table("interned_parts", Table.Layout.SMALL_VALUES);

    private static final Logger LOGGER = LoggerFactory.getLogger(InterningDatabase.class);

    private final Database rows;
    private final Limits limits;
    private final Executor executor;
    private final PartWriter writer;
    private final PartSweeper sweeper;
    private final AtomicBoolean sweepScheduled = new AtomicBoolean();
    private volatile long lastSweepReadBytes;

    /**
     * @param minPartBytes a shorter part stays in its row, where it costs no second read
     * @param minSweepBytes a sweep starts after parts of this size were put, or of half of what the last sweep read if that is more
     */
    public record Limits(int minPartBytes, long minSweepBytes) {}

    private InterningDatabase(Database rows, List<Table> referringTables, Limits limits, Executor executor) {
        this.rows = rows;
        this.limits = limits;
        this.executor = executor;
        writer = new PartWriter(rows, limits.minPartBytes());
        sweeper = new PartSweeper(rows, referringTables, writer);
    }

    /** Opens {@code tables} with {@code rowOpener}, and adds the table of parts and this layer if one of them needs it. */
    public static Database openDatabase(
            List<Table> tables, Limits limits, Executor executor, Function<List<Table>, Database> rowOpener) {
        List<Table> referringTables =
                tables.stream().filter(table -> table.interning() != null).toList();
        if (referringTables.isEmpty()) {
            return rowOpener.apply(tables);
        }
        Database rows =
                rowOpener.apply(Stream.concat(tables.stream(), Stream.of(PARTS)).toList());
        return new InterningDatabase(rows, referringTables, limits, executor);
    }

    @Override
    public byte @Nullable [] getValue(Table table, byte[] key) {
        return getValues(table, List.of(key)).getFirst();
    }

    @Override
    public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
        List<byte @Nullable []> values = rows.getValues(table, keys);
        Interning interning = table.interning();
        if (interning != null) {
            values = InterningSnapshot.resolveRows(interning, keys, values, partKey -> rows.getValue(PARTS, partKey));
        }
        if (values != null) {
            return values;
        }
        // Between the two reads, a row was replaced and a sweep deleted its part.
        try (Snapshot snapshot = createSnapshot()) {
            return snapshot.getValues(table, keys);
        }
    }

    @Override
    public byte @Nullable [] getDurableValue(Table table, byte[] key) {
        Interning interning = table.interning();
        for (byte[] row = rows.getDurableValue(table, key); ; ) {
            if (interning == null || row == null) {
                return row;
            }
            List<byte @Nullable []> values = InterningSnapshot.resolveRows(
                    interning,
                    List.of(key),
                    Collections.<byte @Nullable []>singletonList(row),
                    partKey -> rows.getDurableValue(PARTS, partKey));
            if (values != null) {
                return values.getFirst();
            }
            byte[] laterRow = rows.getDurableValue(table, key);
            if (Arrays.equals(row, laterRow)) {
                throw InterningSnapshot.createMissingPartError(table);
            }
            row = laterRow;
        }
    }

    @Override
    public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
        if (table.interning() == null) {
            return rows.openCursor(table, startKey, endKey);
        }
        try (Snapshot snapshot = createSnapshot()) {
            return snapshot.openCursor(table, startKey, endKey);
        }
    }

    @Override
    public Snapshot createSnapshot() {
        return new InterningSnapshot(rows.createSnapshot());
    }

    @Override
    public Snapshot createPrefixSnapshot(byte[] keyPrefix) {
        return new InterningSnapshot(rows.createPrefixSnapshot(keyPrefix));
    }

    @Override
    public void write(WriteBatch batch) {
        if (writer.writeBatch(batch) > Math.max(limits.minSweepBytes(), lastSweepReadBytes / 2)
                && !sweepScheduled.getAndSet(true)) {
            executor.execute(this::sweepInBackground);
        }
    }

    @Override
    public void flush() {
        rows.flush();
    }

    @Override
    public boolean hasUnfinishedFlush() {
        return rows.hasUnfinishedFlush();
    }

    @Override
    public void createCheckpoint(String path) {
        rows.createCheckpoint(path);
    }

    @Override
    public void compactRange(Table table, byte[] startKey, byte[] endKey) {
        rows.compactRange(table, startKey, endKey);
        if (table.interning() != null && rows.estimateRangeBytes(PARTS, startKey, endKey) > limits.minSweepBytes()) {
            sweepParts();
            rows.compactRange(PARTS, startKey, endKey);
        }
    }

    @Override
    public CompletableFuture<Void> eraseObsoleteData() {
        return CompletableFuture.runAsync(this::sweepParts, executor).thenCompose(_ -> rows.eraseObsoleteData());
    }

    @Override
    public long estimateRangeBytes(Table table, byte[] startKey, byte[] endKey) {
        return rows.estimateRangeBytes(table, startKey, endKey);
    }

    @Override
    public long getSizeBytes() {
        return rows.getSizeBytes();
    }

    @Override
    public void verifyChecksums() {
        rows.verifyChecksums();
    }

    @Override
    public void close() {
        rows.close();
    }

    private void sweepParts() {
        lastSweepReadBytes = sweeper.sweepParts();
    }

    private void sweepInBackground() {
        try {
            sweepParts();
        } catch (DiskException e) {
            // The parts stay until the next sweep. Reads, writes and the scrub report a lasting failure.
            if (e.getKind() != DiskException.Kind.CLOSED) {
                LOGGER.warn("a sweep of interned parts failed: error={}", e.getMessage());
            }
        } finally {
            sweepScheduled.set(false);
        }
    }
}
