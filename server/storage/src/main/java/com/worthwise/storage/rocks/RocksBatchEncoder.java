package com.worthwise.storage.rocks;

import com.google.protobuf.CodedOutputStream;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Serializes a batch as RocksDB does in its write-ahead log, a format that it keeps stable. One native call then passes
 * all rows, where the calls for single rows would each allocate and copy twice.
 *
 * <pre>
 * batch  = sequence number (8 bytes) | record count (4 bytes, little-endian) | records
 * record = type (1 byte) | column family ID (varint) | one or two strings, each preceded by its length (varint)
 * </pre>
 */
final class RocksBatchEncoder {
    private static final byte DELETION_TYPE = 0x4;
    private static final byte VALUE_TYPE = 0x5;
    private static final byte RANGE_DELETION_TYPE = 0xE;

    @SuppressWarnings("ArrayRecordComponent") // Records are never compared.
    private record BatchRecord(byte type, Table table, byte[] key, byte @Nullable [] value) {
        static BatchRecord fromMutation(WriteBatch.Mutation mutation) {
            return switch (mutation) {
                case WriteBatch.Put put -> new BatchRecord(VALUE_TYPE, put.table(), put.key(), put.value());
                case WriteBatch.Delete delete -> new BatchRecord(DELETION_TYPE, delete.table(), delete.key(), null);
                case WriteBatch.DeleteRange range ->
                    new BatchRecord(
                            RANGE_DELETION_TYPE,
                            range.table(),
                            range.startKey(),
                            RocksDatabase.getUpperBound(range.endKey()));
            };
        }
    }

    private RocksBatchEncoder() {}

    /** {@code familyIds} must return values below 128. */
    static byte[] encodeBatch(WriteBatch batch, ToIntFunction<Table> familyIds) {
        List<BatchRecord> records =
                batch.getMutations().stream().map(BatchRecord::fromMutation).toList();
        int sizeBytes = Long.BYTES + Integer.BYTES;
        for (BatchRecord record : records) {
            byte[] value = record.value();
            sizeBytes += 2
                    + CodedOutputStream.computeByteArraySizeNoTag(record.key())
                    + (value == null ? 0 : CodedOutputStream.computeByteArraySizeNoTag(value));
        }
        byte[] bytes = new byte[sizeBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        try {
            output.writeFixed64NoTag(0);
            output.writeFixed32NoTag(records.size());
            for (BatchRecord record : records) {
                output.writeRawByte(record.type());
                output.writeUInt32NoTag(familyIds.applyAsInt(record.table()));
                output.writeByteArrayNoTag(record.key());
                byte[] value = record.value();
                if (value != null) {
                    output.writeByteArrayNoTag(value);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes;
    }
}
