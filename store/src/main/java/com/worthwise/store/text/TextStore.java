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
import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.ValueCache;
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
    /** Text by document key and chunk hash. The hash determines the text, so a write invalidates nothing. */
    private final ValueCache chunkCache;

    /** A parsed row of the page table. It shares the bytes of the row. */
    private record Page(ChunkList chunks, PageText text) {
        static Page parseRow(byte[] row) {
            int textStart = Integer.BYTES + ByteBuffer.wrap(row).getInt();
            ByteString bytes = UnsafeByteOperations.unsafeWrap(row);
            return new Page(
                    new ChunkList(bytes.substring(Integer.BYTES, textStart)), new PageText(bytes.substring(textStart)));
        }
    }

    TextStore(DatabaseReader database, ValueCache chunkCache) {
        this.database = database;
        this.chunkCache = chunkCache;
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
                if (!document.hasPageText()) {
                    // The log omits only a text that this replica must have.
                    throw new DiskException(
                            DiskException.Kind.CORRUPT,
                            "no stored page has textVersion=" + document.getTextVersion() + ": documentKey="
                                    + KeyRanges.formatKey(document.getKey()),
                            null);
                }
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

    /** Returns the text of each chunk. That of a chunk which its document no longer has is empty unless it is cached. */
    List<ByteString> readChunks(List<ChunkReference> chunks) {
        List<byte[]> cacheKeys = new ArrayList<>(chunks.size());
        chunks.forEach(chunk -> cacheKeys.add(createCacheKey(chunk)));
        List<byte @Nullable []> cachedTexts = chunkCache.findValues(cacheKeys);
        List<ChunkReference> missingChunks = new ArrayList<>();
        for (int index = 0; index < chunks.size(); index++) {
            if (cachedTexts.get(index) == null) {
                missingChunks.add(chunks.get(index));
            }
        }
        byte[][] storedTexts = readStoredChunks(missingChunks);
        List<ByteString> texts = new ArrayList<>(chunks.size());
        for (int index = 0, storedIndex = 0; index < chunks.size(); index++) {
            byte[] text = cachedTexts.get(index);
            if (text == null) {
                text = storedTexts[storedIndex++];
                if (text.length > 0) {
                    chunkCache.putValue(cacheKeys.get(index), text);
                }
            }
            texts.add(UnsafeByteOperations.unsafeWrap(text));
        }
        return texts;
    }

    private static byte[] createCacheKey(ChunkReference chunk) {
        byte[] key = new byte[ChunkHash.BYTES + chunk.getDocumentKey().size()];
        chunk.getChunkHash().copyTo(key, 0);
        chunk.getDocumentKey().copyTo(key, ChunkHash.BYTES);
        return key;
    }

    /** Returns the text of each chunk, or an empty array for one that is absent. It reads each page once. */
    private byte[][] readStoredChunks(List<ChunkReference> chunks) {
        Map<ByteString, List<Integer>> requestIndexesByDocument = LinkedHashMap.newLinkedHashMap(chunks.size());
        for (int index = 0; index < chunks.size(); index++) {
            requestIndexesByDocument
                    .computeIfAbsent(chunks.get(index).getDocumentKey(), _ -> new ArrayList<>(2))
                    .add(index);
        }
        List<byte[]> keys = new ArrayList<>(requestIndexesByDocument.size());
        requestIndexesByDocument.keySet().forEach(key -> keys.add(key.toByteArray()));
        List<byte @Nullable []> rows = database.getValues(PAGES, keys);
        byte[][] texts = new byte[chunks.size()][];
        Arrays.fill(texts, new byte[0]);
        int rowIndex = 0;
        for (List<Integer> requestIndexes : requestIndexesByDocument.values()) {
            byte[] row = rows.get(rowIndex++);
            if (row != null) {
                readPageChunks(Page.parseRow(row), chunks, requestIndexes, texts);
            }
        }
        return texts;
    }

    /** Reads the requested chunks of one page in text order, so that it decompresses each block once. */
    private static void readPageChunks(
            Page page, List<ChunkReference> chunks, List<Integer> requestIndexes, byte[][] texts) {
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
                texts[(int) indexPair] = page.text().readChunk(page.chunks(), (int) (indexPair >> Integer.SIZE));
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
