package com.worthwise.store.text;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.protocol.message.DocumentHeader;
import com.worthwise.protocol.message.Freshness;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.Chunker;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DatabaseReader.Cursor;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.format.RowMigration;
import com.worthwise.runtime.settings.Settings;
import com.worthwise.simulator.SimulatedValueCache;
import com.worthwise.simulator.Simulation;
import com.worthwise.store.ChangeBatch;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each letter of a text stands for one paragraph, which is one chunk. */
class TextStoreTest {
    private static final ByteString KEY = Keys.createDocumentKey(Keys.createWorkspaceKey("workspace"), "page");

    private static final String LONG_TEXT =
            IntStream.range(0x100, 0x500).mapToObj(Character::toString).collect(Collectors.joining());

    private final Disk disk =
            new Simulation(0).startNode("a:1", Settings.DEFAULTS).getDisk();
    private final Database database = disk.openDatabase("text", List.of(TextStore.DOCUMENTS, TextStore.TEXTS));
    private final TextStore store = new TextStore(new InterleavingReader(), new SimulatedValueCache());
    private long readBytes;
    private Runnable afterBaseRead = () -> {};
    private Change latest = Change.getDefaultInstance();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsAChunkWhileItMovesFromTheDeltaToANewBase(boolean newBaseHasDelta) {
        applyChange(createChange("abcdefgh", false));
        applyChange(createChange("abcxefgh", true));
        afterBaseRead = () -> {
            applyChange(createChange("xhgfecba", false));
            if (newBaseHasDelta) {
                applyChange(createChange("yxhgfecba", true));
            }
        };

        assertReadable("xa");
    }

    @Test
    void candidateOfADocumentWithoutTextHasAnEmptyText() {
        applyChange(createChange("a", false));

        assertThat(store.readChunks(
                        List.of(ChunkReference.newBuilder().setDocumentKey(KEY).build())))
                .containsExactly(ByteString.EMPTY);
    }

    @Test
    void readsEveryChunkOfABaseThatCameWithItsDelta() {
        Change base = createChange("abcdefgh", false);
        applyChange(createChange("abcxefgh", true).toBuilder()
                .setPageText(base.getPageText())
                .build());

        assertReadable("hxab");
    }

    @Test
    void readsOnlyTheBlocksOfAChunkInALongText() {
        applyChange(createChange(LONG_TEXT, false));
        int chunkListBytes = latest.getHeader().getChunkList().size();
        int compressedBytes = latest.getPageText().size();

        assertReadable(LONG_TEXT.substring(500, 501));

        assertThat(readBytes - chunkListBytes).isLessThan(compressedBytes / 20);
        applyChange(createChange("x" + LONG_TEXT, true));
        assertReadable("x" + LONG_TEXT);
    }

    @Test
    void readsAChunkWhileItsBlocksAreReplacedAndLeavesNoUnusedBlock() {
        applyChange(createChange(LONG_TEXT, false));
        afterBaseRead = () -> applyChange(createChange(LONG_TEXT.substring(900), false));

        assertReadable(LONG_TEXT.substring(1000));

        assertThat(TextStore.hasBaseText(database, database.getValue(TextStore.TEXTS, KEY.toByteArray()), latest))
                .isTrue();
        applyChange(createChange("abc", false));
        assertThat(countTextRows()).isOne();
    }

    @Test
    void migrationDividesALongBaseTextAsANewWriteDoes() {
        applyChange(createChange(LONG_TEXT, false));
        byte[] key = KEY.toByteArray();
        // The metadata that follows the layout comes from the backfill.
        byte[] documentRow = Arrays.copyOf(database.getValue(TextStore.DOCUMENTS, key), TextLayout.METADATA_OFFSET);
        int rowCount = countTextRows();
        WriteBatch oldRows = new WriteBatch();
        oldRows.deleteRange(TextStore.TEXTS, key, new byte[0]);
        oldRows.put(TextStore.TEXTS, key, TextRow.createBaseRow(latest).encodeRow());
        oldRows.put(TextStore.DOCUMENTS, key, Arrays.copyOf(documentRow, documentRow.length - Integer.BYTES));
        database.write(oldRows);

        WriteBatch batch = new WriteBatch();
        assertThat(new BlockMigration()
                        .migrateBatch(new RowMigration.Target(disk, "text", database), new byte[0], batch))
                .isNull();
        database.write(batch);

        // The base row, and one row for each of the 44 blocks.
        assertThat(countTextRows()).isEqualTo(rowCount).isEqualTo(45);
        assertThat(database.getValue(TextStore.DOCUMENTS, key)).isEqualTo(documentRow);
        assertReadable(LONG_TEXT);
    }

    @Test
    void deltaWithoutItsBaseIsCorruption() {
        applyChange(createChange("hgfedcba", false));
        createChange("abcdefgh", false);
        Change delta = createChange("abcxefgh", true);

        assertThatThrownBy(() -> applyChange(delta)).isInstanceOf(DiskException.class);
    }

    @Test
    void comparisonDetectsEveryChangedByteOfABaseRow() {
        Change base = createChange("abcdefgh", false);
        Change document = createChange("abcxefgh", true).toBuilder()
                .setPageText(base.getPageText())
                .build();
        byte[] row = TextRow.createBaseRow(base).encodeRow();

        assertThat(TextStore.hasBaseText(database, row, document)).isTrue();
        for (int index = 0; index < row.length; index++) {
            row[index] ^= (byte) 0x81;
            assertThat(TextStore.hasBaseText(database, row, document))
                    .as("byte %d", index)
                    .isFalse();
            row[index] ^= (byte) 0x81;
        }
    }

    private int countTextRows() {
        int rowCount = 0;
        try (DatabaseReader.Cursor rows = database.openCursor(TextStore.TEXTS, new byte[0], new byte[0])) {
            while (rows.advance()) {
                rowCount++;
            }
        }
        return rowCount;
    }

    private void assertReadable(String letters) {
        List<ByteString> expected = letters.chars()
                .mapToObj(letter -> ByteString.copyFromUtf8(createParagraph(letter)))
                .toList();
        List<ChunkReference> chunks = expected.stream()
                .map(text -> ChunkReference.newBuilder()
                        .setDocumentKey(KEY)
                        .setChunkHash(ChunkHash.hashText(text.toByteArray(), 0, text.size())
                                .toBytes())
                        .build())
                .toList();
        assertThat(store.readChunks(chunks)).isEqualTo(expected);
    }

    private Change createChange(String letters, boolean asDelta) {
        byte[] text = letters.chars()
                .mapToObj(TextStoreTest::createParagraph)
                .collect(Collectors.joining("\n\n"))
                .getBytes(StandardCharsets.UTF_8);
        ChunkList chunks = Chunker.splitText(text);
        Change.Builder change = Change.newBuilder()
                .setKey(KEY)
                .setVersion(latest.getVersion() + 1)
                .setTextVersion(latest.getVersion() + 1)
                .setHeader(DocumentHeader.newBuilder().setChunkList(chunks.toBytes()));
        latest = asDelta
                ? change.setDelta(TextDeltas.encodeText(new PageText(PageText.compressText(text)), chunks, latest))
                        .build()
                : change.setPageText(PageText.compressText(text)).build();
        return latest;
    }

    private void applyChange(Change change) {
        byte[] key = KEY.toByteArray();
        ChangeBatch.DocumentChange document = new ChangeBatch.DocumentChange(
                change, key, database.getValue(TextStore.DOCUMENTS, key), change.getVersion(), 0);
        WriteBatch mutations = new WriteBatch();
        store.applyChanges(
                new ChangeBatch(List.of(), List.of(document), Freshness.getDefaultInstance(), false), mutations);
        database.write(mutations);
    }

    private static String createParagraph(int letter) {
        return (Character.toString(letter).repeat(letter < 0x80 ? 6 : 3) + " ")
                .repeat(100)
                .strip();
    }

    private final class InterleavingReader implements DatabaseReader {
        @Override
        public byte[] getValue(Table table, byte[] key) {
            return database.getValue(table, key);
        }

        @Override
        public List<byte[]> getValues(Table table, List<byte[]> keys) {
            List<byte[]> values = database.getValues(table, keys);
            values.stream().filter(Objects::nonNull).forEach(value -> readBytes += value.length);
            Runnable action = afterBaseRead;
            afterBaseRead = () -> {};
            action.run();
            return values;
        }

        @Override
        public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
            return database.openCursor(table, startKey, endKey);
        }
    }
}
