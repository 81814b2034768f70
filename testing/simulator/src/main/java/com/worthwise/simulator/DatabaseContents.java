package com.worthwise.simulator;

import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/** The flushed rows of a database. */
final class DatabaseContents implements SimulatedDisk.Contents {
    Rows flushedRows = new Rows(TreePMap.empty(), 0);
    boolean corrupt;
    boolean randomFlushEnabled = true;
    boolean erasureWaitsForSnapshots;
    /** Each put stores a new array, so the identity of a value stands for one version of one row. */
    final Set<byte[]> damagedValues = Collections.newSetFromMap(new IdentityHashMap<>());

    /** An immutable state of all tables, so that a snapshot or a flush is one reference. */
    record Rows(TreePMap<String, TreePMap<byte[], byte[]>> tables, long sizeBytes) {
        private static final TreePMap<byte[], byte[]> EMPTY_TABLE = TreePMap.empty(Arrays::compareUnsigned);

        TreePMap<byte[], byte[]> getTable(Table table) {
            return tables.getOrDefault(table.name(), EMPTY_TABLE);
        }

        Stream<Map.Entry<byte[], byte[]>> streamRows() {
            return tables.values().stream().flatMap(table -> table.entrySet().stream());
        }

        TreePMap<byte[], byte[]> getRange(Table table, byte[] startKey, byte[] endKey) {
            TreePMap<byte[], byte[]> tail = getTable(table).tailMap(startKey, true);
            return endKey.length == 0 ? tail : tail.headMap(endKey, false);
        }

        Rows applyMutation(WriteBatch.Mutation mutation) {
            return switch (mutation) {
                case WriteBatch.Put(Table table, byte[] key, byte[] value) -> {
                    Rows rows = deleteRow(table, key);
                    yield rows.replaceTable(
                            table, rows.getTable(table).plus(key.clone(), value.clone()), key.length + value.length);
                }
                case WriteBatch.Delete(Table table, byte[] key) -> deleteRow(table, key);
                case WriteBatch.DeleteRange(Table table, byte[] startKey, byte[] endKey) -> {
                    Rows rows = this;
                    for (byte[] key : getRange(table, startKey, endKey).keySet()) {
                        rows = rows.deleteRow(table, key);
                    }
                    yield rows;
                }
            };
        }

        private Rows deleteRow(Table table, byte[] key) {
            byte[] value = getTable(table).get(key);
            return value == null ? this : replaceTable(table, getTable(table).minus(key), -key.length - value.length);
        }

        private Rows replaceTable(Table table, TreePMap<byte[], byte[]> rows, int addedBytes) {
            return new Rows(tables.plus(table.name(), rows), sizeBytes + addedBytes);
        }
    }

    @Override
    public DatabaseContents createCopy() {
        DatabaseContents copy = new DatabaseContents();
        copy.flushedRows = flushedRows;
        copy.corrupt = corrupt;
        copy.damagedValues.addAll(damagedValues);
        return copy;
    }

    @Override
    public long getSizeBytes() {
        return flushedRows.sizeBytes;
    }

    @Override
    public void corruptContents(RandomGenerator random) {
        corrupt = true;
    }

    @Override
    public byte[] readBytes() {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        flushedRows.streamRows().forEach(row -> {
            output.writeBytes(row.getKey());
            output.writeBytes(row.getValue());
        });
        return output.toByteArray();
    }

    void corruptRows(BiPredicate<byte[], byte[]> selector) {
        flushedRows
                .streamRows()
                .filter(row -> selector.test(row.getKey(), row.getValue()))
                .forEach(row -> damagedValues.add(row.getValue()));
    }

    void corruptRow(RandomGenerator random) {
        List<byte[]> values = flushedRows.streamRows().map(Map.Entry::getValue).toList();
        if (!values.isEmpty()) {
            damagedValues.add(values.get(random.nextInt(values.size())));
        }
    }
}
