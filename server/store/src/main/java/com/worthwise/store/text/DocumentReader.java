package com.worthwise.store.text;

import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.store.DocumentRows;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads whole documents from one snapshot, in batches of bounded size. For use by one thread. */
final class DocumentReader {
    private static final int MAX_BATCH_KEY_COUNT = 128;
    private static final int MAX_BATCH_BYTES = 512 << 10;
    private static final int METADATA_BYTES_PER_COST = 1024;
    private static final int STORED_BYTES_PER_CHUNK = 500;

    private final DatabaseReader snapshot;
    private final Consumer<KeywordDocument> visitor;
    private final List<Row> rows = new ArrayList<>();
    private final List<byte[]> textKeys = new ArrayList<>();
    private int batchBytes;

    private record Row(byte[] key, byte[] value) {}

    DocumentReader(DatabaseReader snapshot, Consumer<KeywordDocument> visitor) {
        this.snapshot = snapshot;
        this.visitor = visitor;
    }

    /** Returns the work of reading and analyzing a document, in units of one chunk. */
    static int estimateCost(byte[] documentRow) {
        return 1 + DocumentRows.getChunkCount(documentRow) + documentRow.length / METADATA_BYTES_PER_COST;
    }

    /** Visits the document, at the latest in {@link #readBatch}. {@code documentRow} must have metadata. */
    void addDocument(byte[] key, byte[] documentRow) {
        rows.add(new Row(key, documentRow));
        textKeys.add(key);
        if (TextLayout.parseRow(documentRow).hasDelta()) {
            textKeys.add(TextDeltas.createRowKey(key));
        }
        batchBytes += documentRow.length + STORED_BYTES_PER_CHUNK * DocumentRows.getChunkCount(documentRow);
        if (textKeys.size() >= MAX_BATCH_KEY_COUNT || batchBytes >= MAX_BATCH_BYTES) {
            readBatch();
        }
    }

    /** Visits the added documents that have not been visited. */
    void readBatch() {
        if (rows.isEmpty()) {
            return;
        }
        Iterator<byte @Nullable []> textRows =
                snapshot.getValues(TextStore.TEXTS, textKeys).iterator();
        for (Row row : rows) {
            TextRow base = requireRow(BaseRows.joinBase(snapshot, row.key, parseRow(textRows.next())));
            TextRow delta = TextLayout.parseRow(row.value).hasDelta() ? parseRow(textRows.next()) : null;
            PageText basePage = new PageText(base.content());
            visitor.accept(new KeywordDocument(
                    UnsafeByteOperations.unsafeWrap(row.key),
                    DocumentRows.getVersion(row.value),
                    TextLayout.parseMetadata(row.value),
                    delta == null
                            ? new DocumentText(base.chunks(), basePage, null)
                            : new DocumentText(delta.chunks(), basePage, delta.parseDelta())));
        }
        rows.clear();
        textKeys.clear();
        batchBytes = 0;
    }

    static TextRow parseRow(byte @Nullable [] row) {
        return TextRow.parseRow(requireRow(row));
    }

    static <T> T requireRow(@Nullable T row) {
        if (row == null) {
            throw new DiskException(DiskException.Kind.CORRUPT, "a text row of a live document is absent", null);
        }
        return row;
    }
}
