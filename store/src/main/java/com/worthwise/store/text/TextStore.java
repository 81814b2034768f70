package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.ChunkReference;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The text store of one replica. An apply reads only the small document row, and a search only the page row. A change
 * that keeps the text version, such as a patch, leaves the page row as it is.
 *
 * <pre>
 * documents: document key -> row prefix | text version (8 bytes)
 * pages:     document key -> length of the chunk list (4 bytes) | chunk list | page text
 * </pre>
 */
final class TextStore implements Store {
    static final Table DOCUMENTS = new Table("documents", Table.Layout.SMALL_VALUES);
    static final Table PAGES = new Table("pages", Table.Layout.LARGE_VALUES);

    private final DatabaseReader database;

    /** A parsed row of the page table. It shares the bytes of the row. */
    private record Page(ChunkList chunks, PageText text) {
        static Page parseRow(byte[] row) {
            int textStart = Integer.BYTES + ByteBuffer.wrap(row).getInt();
            ByteString bytes = UnsafeByteOperations.unsafeWrap(row);
            return new Page(
                    new ChunkList(bytes.substring(Integer.BYTES, textStart)), new PageText(bytes.substring(textStart)));
        }
    }

    TextStore(DatabaseReader database) {
        this.database = database;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        for (DocumentChange change : batch.changes()) {
            if (change.isTombstone()) {
                mutations.delete(DOCUMENTS, change.key());
                mutations.delete(PAGES, change.key());
                continue;
            }
            Change document = change.change();
            byte[] row = DocumentRows.allocateRow(document, Long.BYTES)
                    .putLong(document.getTextVersion())
                    .array();
            mutations.put(DOCUMENTS, change.key(), row);
            byte[] previousRow = change.previousRow();
            if (previousRow == null || getTextVersion(previousRow) != document.getTextVersion()) {
                mutations.put(PAGES, change.key(), encodePage(document));
            }
        }
        return () -> {};
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        byte[] page = snapshot.getValue(PAGES, document.getKey().toByteArray());
        if (page == null) {
            report.addMissing(document.getKey(), "the page row is absent");
        } else if (!Arrays.equals(page, encodePage(document))) {
            report.addMismatched(document.getKey(), "the text or the chunk list differs");
        } else if (getTextVersion(documentRow) != document.getTextVersion()) {
            report.addMismatched(
                    document.getKey(),
                    "storedTextVersion=" + getTextVersion(documentRow) + " logTextVersion="
                            + document.getTextVersion());
        }
    }

    @Override
    public boolean needsPageText() {
        return true;
    }

    @Override
    public boolean needsPageTextToCompare() {
        return true;
    }

    /** Returns the text of each chunk, or an empty string for one that is absent. It reads each page once. */
    List<ByteString> readChunks(List<ChunkReference> chunks) {
        Map<ByteString, List<Integer>> requestIndexesByDocument = LinkedHashMap.newLinkedHashMap(chunks.size());
        for (int index = 0; index < chunks.size(); index++) {
            requestIndexesByDocument
                    .computeIfAbsent(chunks.get(index).getDocumentKey(), _ -> new ArrayList<>(2))
                    .add(index);
        }
        List<byte[]> keys = new ArrayList<>(requestIndexesByDocument.size());
        requestIndexesByDocument.keySet().forEach(key -> keys.add(key.toByteArray()));
        List<byte @Nullable []> rows = database.getValues(PAGES, keys);
        ByteString[] texts = new ByteString[chunks.size()];
        Arrays.fill(texts, ByteString.EMPTY);
        int rowIndex = 0;
        for (List<Integer> requestIndexes : requestIndexesByDocument.values()) {
            byte[] row = rows.get(rowIndex++);
            if (row != null) {
                readPageChunks(Page.parseRow(row), chunks, requestIndexes, texts);
            }
        }
        return Arrays.asList(texts);
    }

    /** Reads the requested chunks of one page in text order, so that it decompresses each block once. */
    private static void readPageChunks(
            Page page, List<ChunkReference> chunks, List<Integer> requestIndexes, ByteString[] texts) {
        // The high half of an element is the index in the page, and the low half the index in the request.
        long[] indexPairs = new long[requestIndexes.size()];
        for (int pairIndex = 0; pairIndex < indexPairs.length; pairIndex++) {
            int requestIndex = requestIndexes.get(pairIndex);
            long chunkIndex = page.chunks()
                    .findChunk(ChunkHash.fromBytes(chunks.get(requestIndex).getChunkHash()));
            indexPairs[pairIndex] = (chunkIndex << Integer.SIZE) | requestIndex;
        }
        Arrays.sort(indexPairs);
        for (long indexPair : indexPairs) {
            if (indexPair >= 0) {
                byte[] text = page.text().readChunk(page.chunks(), (int) (indexPair >> Integer.SIZE));
                texts[(int) indexPair] = UnsafeByteOperations.unsafeWrap(text);
            }
        }
    }

    private static long getTextVersion(byte[] documentRow) {
        return ByteBuffer.wrap(documentRow).getLong(DocumentRows.PREFIX_BYTES);
    }

    private static byte[] encodePage(Change document) {
        if (!document.hasPageText() || document.getTextVersion() == 0) {
            throw new IllegalStateException("the log sent no text or no text version: documentKey="
                    + KeyRanges.formatKey(document.getKey()) + " version=" + document.getVersion());
        }
        ByteString chunkList = document.getHeader().getChunkList();
        ByteBuffer row = ByteBuffer.allocate(
                Integer.BYTES + chunkList.size() + document.getPageText().size());
        chunkList.copyTo(row.putInt(chunkList.size()));
        document.getPageText().copyTo(row);
        return row.array();
    }
}
