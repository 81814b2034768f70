package com.worthwise.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class WriteBufferTest {
    private static final List<Table> TABLES =
            List.of(new Table("a", Table.Layout.SMALL_VALUES), new Table("b", Table.Layout.QUEUE));

    /** The keys are prefixes of each other and end in zero bytes, and some values exceed a block. */
    @Test
    void sortsLatestRowsByTableAndUnsignedKey() {
        SplittableRandom random = new SplittableRandom(1);
        WriteBuffer buffer = new WriteBuffer(createBlockPool());
        Map<String, byte[]> model = new TreeMap<>();
        for (int step = 0; step < 20_000; step++) {
            byte[] key = new byte[random.nextInt(14)];
            for (int index = 0; index < key.length; index++) {
                key[index] = (byte) -random.nextInt(2);
            }
            byte[] value = new byte[random.nextInt(step % 1000 == 0 ? 600_000 : 50)];
            random.nextBytes(value);
            int tableIndex = random.nextInt(TABLES.size());
            buffer.putRow(tableIndex, new RowKey(key), value, false);
            model.put(formatKey(TABLES.get(tableIndex), key), value);
        }

        List<WriteBatch.Put> puts = buffer.createSortedBatch(TABLES).getMutations().stream()
                .map(WriteBatch.Put.class::cast)
                .toList();

        assertThat(puts.stream().map(put -> formatKey(put.table(), put.key())).toList())
                .isEqualTo(List.copyOf(model.keySet()));
        assertThat(puts)
                .allSatisfy(put -> assertThat(put.value()).isEqualTo(model.get(formatKey(put.table(), put.key()))));
    }

    @Test
    void omitsDeletionOnlyOfRowThatWasAbsentBeforeTheBuffer() {
        RowKey newKey = new RowKey(new byte[] {1});
        RowKey storedKey = new RowKey(new byte[] {2});
        WriteBuffer buffer = new WriteBuffer(createBlockPool());
        buffer.putRow(0, storedKey, RowCache.ABSENT, false);
        for (RowKey key : List.of(newKey, storedKey)) {
            buffer.putRow(0, key, new byte[1], true);
            buffer.putRow(0, key, new byte[2], false);
            buffer.putRow(0, key, RowCache.ABSENT, false);
        }

        assertThat(buffer.createSortedBatch(TABLES).getMutations())
                .singleElement()
                .isInstanceOfSatisfying(
                        WriteBatch.Delete.class,
                        delete -> assertThat(delete.key()).isEqualTo(storedKey.bytes));
    }

    /** It runs out, so that a buffer has both kinds of block. */
    private static BufferPool createBlockPool() {
        return new BufferPool(8, () -> ByteBuffer.allocateDirect(WriteBuffer.BLOCK_BYTES));
    }

    private static String formatKey(Table table, byte[] key) {
        return table.name() + HexFormat.of().formatHex(key);
    }
}
