package com.worthwise.simulator;

import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The rows of a database as the bytes of a file, with their damage, so that a node can copy them to another disk. */
final class RowsFile {
    private RowsFile() {}

    static FileContents encodeRows(DatabaseContents rows) {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        output.write(rows.corrupt ? 1 : 0);
        rows.flushedRows
                .tables()
                .forEach((tableName, table) -> table.forEach((key, value) -> {
                    for (byte[] field : List.of(tableName.getBytes(StandardCharsets.UTF_8), key, value)) {
                        output.writeBytes(ByteBuffer.allocate(Integer.BYTES)
                                .putInt(field.length)
                                .array());
                        output.writeBytes(field);
                    }
                    output.write(rows.damagedValues.contains(value) ? 1 : 0);
                }));
        FileContents file = new FileContents();
        file.write(0, ByteBuffer.wrap(output.toByteArray()));
        return file;
    }

    static DatabaseContents decodeRows(FileContents file) {
        ByteBuffer input = ByteBuffer.allocate(Math.toIntExact(file.getSizeBytes()));
        file.read(0, input);
        DatabaseContents rows = new DatabaseContents();
        rows.corrupt = input.flip().get() != 0;
        while (input.hasRemaining()) {
            Table table = new Table(new String(readField(input), StandardCharsets.UTF_8), Table.Layout.SMALL_VALUES);
            byte[] key = readField(input);
            rows.flushedRows = rows.flushedRows.applyMutation(new WriteBatch.Put(table, key, readField(input)));
            if (input.get() != 0) {
                rows.damagedValues.add(rows.flushedRows.getTable(table).get(key));
            }
        }
        return rows;
    }

    private static byte[] readField(ByteBuffer input) {
        byte[] field = new byte[input.getInt()];
        input.get(field);
        return field;
    }
}
