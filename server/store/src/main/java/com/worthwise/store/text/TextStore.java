package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.KeyRanges;
import com.worthwise.protocol.TextDeltas;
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
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The text store of one replica. An apply reads only the small document row, and a search only the page table. A change
 * writes only the rows whose version it changes, so a patch leaves both page rows as they are, and a delta the base.
 *
 * <pre>
 * documents: document key -> row prefix | text version (8 bytes) | base version (8 bytes)
 * pages:     document key -> {@link PageRow} of the base page
 *            document key | 0 -> {@link PageRow} of the delta, if the two versions differ
 * </pre>
 */
final class TextStore implements Store {
    static final Table DOCUMENTS = new Table("documents", Table.Layout.SMALL_VALUES);
    static final Table PAGES = new Table("pages", Table.Layout.LARGE_VALUES);

    private final Supplier<CompletableFuture<?>> baseRowEraser;
    private final DatabaseReader database;
    /** Text by document key and chunk hash. The hash determines the text, so a write invalidates nothing. */
    private final ValueCache chunkCache;

    TextStore(DatabaseReader database, ValueCache chunkCache, Supplier<CompletableFuture<?>> baseRowEraser) {
        this.baseRowEraser = baseRowEraser;
        this.database = database;
        this.chunkCache = chunkCache;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        for (DocumentChange change : batch.changes()) {
            Change document = change.change();
            byte[] previousRow = change.previousRow();
            long previousTextVersion = previousRow == null ? 0 : getTextVersion(previousRow);
            long previousBaseVersion = previousRow == null ? 0 : getBaseVersion(previousRow);
            if (!document.hasDelta() && previousTextVersion != previousBaseVersion) {
                mutations.delete(PAGES, TextDeltas.createRowKey(change.key()));
            }
            if (change.isTombstone()) {
                mutations.delete(DOCUMENTS, change.key());
                mutations.delete(PAGES, change.key());
                continue;
            }
            mutations.put(DOCUMENTS, change.key(), encodeDocumentRow(document));
            if (previousRow == null || previousBaseVersion != TextDeltas.getBaseVersion(document)) {
                requireText(document.hasPageText(), document);
                mutations.put(PAGES, change.key(), PageRow.encodeBaseRow(document));
            }
            if (document.hasDelta() && previousTextVersion != document.getTextVersion()) {
                requireText(document.getDelta().hasLiterals(), document);
                mutations.put(PAGES, TextDeltas.createRowKey(change.key()), PageRow.encodeDeltaRow(document));
            }
        }
        return () -> {};
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        byte[] key = document.getKey().toByteArray();
        byte[] page = snapshot.getValue(PAGES, key);
        byte[] delta = snapshot.getValue(PAGES, TextDeltas.createRowKey(key));
        if (page == null || (delta == null && document.hasDelta())) {
            report.addMissing(document.getKey(), "the page row is absent");
        } else if (document.hasDelta()
                ? !PageRow.isBaseRow(page, document) || !Arrays.equals(delta, PageRow.encodeDeltaRow(document))
                : delta != null || !Arrays.equals(page, PageRow.encodeBaseRow(document))) {
            report.addMismatched(document.getKey(), "the text or the chunk list differs");
        } else if (!Arrays.equals(documentRow, encodeDocumentRow(document))) {
            report.addMismatched(
                    document.getKey(),
                    "storedTextVersion=" + getTextVersion(documentRow) + " logTextVersion=" + document.getTextVersion()
                            + " storedBaseVersion=" + getBaseVersion(documentRow) + " logBaseVersion="
                            + TextDeltas.getBaseVersion(document));
        }
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return baseRowEraser.get();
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
            byte[] key = keys.get(rowIndex);
            byte[] row = rows.get(rowIndex++);
            while (row != null) {
                row = readDocumentChunks(key, PageRow.parseRow(row), chunks, requestIndexes, texts);
            }
        }
        return texts;
    }

    /**
     * Reads the requested chunks from {@code base}, and only the others from the delta. Returns null, or the new base row
     * if chunks are missing and a concurrent write has replaced {@code base}.
     */
    private byte @Nullable [] readDocumentChunks(
            byte[] key, PageRow base, List<ChunkReference> chunks, List<Integer> requestIndexes, byte[][] texts) {
        if (readTextChunks(base.createText(), chunks, requestIndexes, texts)) {
            return null;
        }
        requestIndexes.removeIf(requestIndex -> texts[requestIndex].length > 0);
        byte[] deltaRow = database.getValue(PAGES, TextDeltas.createRowKey(key));
        PageRow delta = deltaRow == null ? null : PageRow.parseRow(deltaRow);
        if (delta != null && delta.baseVersion() == base.baseVersion()) {
            readTextChunks(delta.createText(base), chunks, requestIndexes, texts);
            return null;
        }
        byte[] baseRow = database.getValue(PAGES, key);
        return baseRow == null || PageRow.parseRow(baseRow).baseVersion() == base.baseVersion() ? null : baseRow;
    }

    /** Reads the requested chunks in text order, so that a block is decompressed once. Returns true if it found all. */
    private static boolean readTextChunks(
            DocumentText text, List<ChunkReference> chunks, List<Integer> requestIndexes, byte[][] texts) {
        // The high half of an element is the index in the page, and the low half the index in the request.
        long[] indexPairs = new long[requestIndexes.size()];
        for (int pairIndex = 0; pairIndex < indexPairs.length; pairIndex++) {
            int requestIndex = requestIndexes.get(pairIndex);
            long chunkIndex = text.getChunks()
                    .findChunk(ChunkHash.fromBytes(chunks.get(requestIndex).getChunkHash()));
            indexPairs[pairIndex] = (chunkIndex << Integer.SIZE) | requestIndex;
        }
        Arrays.sort(indexPairs);
        for (long indexPair : indexPairs) {
            if (indexPair >= 0) {
                texts[(int) indexPair] = text.readChunk((int) (indexPair >> Integer.SIZE));
            }
        }
        return indexPairs[0] >= 0;
    }

    static long getTextVersion(byte[] documentRow) {
        return ByteBuffer.wrap(documentRow).getLong(DocumentRows.PREFIX_BYTES);
    }

    static long getBaseVersion(byte[] documentRow) {
        return ByteBuffer.wrap(documentRow).getLong(DocumentRows.PREFIX_BYTES + Long.BYTES);
    }

    private static byte[] encodeDocumentRow(Change document) {
        return DocumentRows.allocateRow(document, 2 * Long.BYTES)
                .putLong(document.getTextVersion())
                .putLong(TextDeltas.getBaseVersion(document))
                .array();
    }

    /** The log omits only text that this replica must have. */
    private static void requireText(boolean present, Change document) {
        if (!present) {
            throw new DiskException(
                    DiskException.Kind.CORRUPT,
                    "no stored page has textVersion=" + document.getTextVersion() + ": documentKey="
                            + KeyRanges.formatKey(document.getKey()),
                    null);
        }
    }
}
