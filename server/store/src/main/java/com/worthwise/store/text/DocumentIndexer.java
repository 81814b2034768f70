package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.keyword.KeywordDocument;
import com.worthwise.protocol.ChunkHash;
import com.worthwise.protocol.ChunkList;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.PageText;
import com.worthwise.protocol.TextDeltas;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.postings.PostingsChanges;
import com.worthwise.store.postings.PostingsCoverage;
import com.worthwise.store.postings.PostingsDatabase;
import io.micrometer.core.instrument.Counter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds the postings of documents to the batch that writes their rows. Of a change, it analyzes only the chunks that are new. */
final class DocumentIndexer {
    private final PostingsDatabase database;
    private final Counter indexedChunks;

    /** The rows that a batch puts into one table. */
    private record BatchRows(Map<ByteBuffer, byte[]> valuesByKey) implements DatabaseReader {
        @Override
        public byte @Nullable [] getValue(Table table, byte[] key) {
            return valuesByKey.get(ByteBuffer.wrap(key));
        }

        @Override
        public List<byte @Nullable []> getValues(Table table, List<byte[]> keys) {
            return keys.stream()
                    .<byte @Nullable []>map(key -> getValue(table, key))
                    .toList();
        }

        @Override
        public Cursor openCursor(Table table, byte[] startKey, byte[] endKey) {
            throw new UnsupportedOperationException("the rows of a batch have no order");
        }
    }

    DocumentIndexer(PostingsDatabase database, Counter indexedChunks) {
        this.database = database;
        this.indexedChunks = indexedChunks;
    }

    /** Indexes a document that has no postings, or whose postings it replaces entirely. Thread-safe. */
    void indexDocument(KeywordDocument document, WriteBatch mutations) {
        indexedChunks.increment(PostingsChanges.putDocument(mutations, document, document.listChunks(), _ -> false, 0));
    }

    /** Indexes the whole documents, in key order, that a copy has put into {@code mutations}. */
    void indexCopiedRows(WriteBatch mutations) {
        List<WriteBatch.Put> documentRows = new ArrayList<>();
        BatchRows textRows = new BatchRows(new HashMap<>());
        for (WriteBatch.Mutation mutation : mutations.getMutations()) {
            if (mutation instanceof WriteBatch.Put put && put.table().equals(TextStore.DOCUMENTS)) {
                documentRows.add(put);
            } else if (mutation instanceof WriteBatch.Put put && put.table().equals(TextStore.TEXTS)) {
                textRows.valuesByKey.put(ByteBuffer.wrap(put.key()), put.value());
            }
        }
        DocumentReader reader = new DocumentReader(textRows, document -> indexDocument(document, mutations));
        for (WriteBatch.Put row : documentRows) {
            ByteString key = UnsafeByteOperations.unsafeWrap(row.key());
            if (!database.getCoverage().coversDocument(key)) {
                break;
            }
            if (!TextLayout.hasMetadata(row.value())) {
                new PostingsCoverage(Keys.removeDocumentId(key)).putRow(mutations);
                break;
            }
            reader.addDocument(row.key(), row.value());
        }
        reader.readBatch();
    }

    /** The database must still have the rows that {@code change} replaces, and their postings. */
    void indexChange(DocumentChange change, WriteBatch mutations) {
        if (change.isTombstone()) {
            PostingsChanges.deleteDocument(mutations, change.key(), change.getPreviousChunkCount());
            return;
        }
        Change next = change.change();
        ChunkList chunkList = new ChunkList(next.getHeader().getChunkList());
        TextDelta delta = next.hasDelta() ? next.getDelta() : null;
        boolean hasBase = next.hasPageText() && (delta == null || delta.hasLiterals());
        KeywordDocument document = new KeywordDocument(
                next.getKey(),
                next.getVersion(),
                TextLayout.selectMetadata(next),
                new DocumentText(chunkList, hasBase ? new PageText(next.getPageText()) : null, delta));
        List<KeywordDocument.Chunk> chunks = document.listChunks();
        Set<ChunkHash> indexedHashes = findIndexedHashes(change, chunkList, chunks);
        int keptCount = 0;
        boolean lacksText = false;
        for (int index = 0; index < chunkList.getChunkCount(); index++) {
            if (indexedHashes.contains(chunkList.getHash(index))) {
                keptCount++;
            } else {
                lacksText |= !document.text().canReadChunk(index);
            }
        }
        if (lacksText) {
            document = new KeywordDocument(
                    next.getKey(), next.getVersion(), document.metadata(), completeText(change, chunkList));
            chunks = document.listChunks();
        }
        indexedChunks.increment(PostingsChanges.putDocument(
                mutations,
                document,
                chunks,
                chunk -> !chunk.hash().isEmpty() && indexedHashes.contains(ChunkHash.fromBytes(chunk.hash())),
                change.getPreviousChunkCount() - keptCount));
    }

    /** Returns hashes whose postings stay valid. It reads nothing, so it can omit some if the feed does not describe the previous document. */
    private static Set<ChunkHash> findIndexedHashes(
            DocumentChange change, ChunkList chunkList, List<KeywordDocument.Chunk> chunks) {
        if (chunkList.getChunkCount() == 0 || !keepsTitle(change)) {
            return Set.of();
        }
        // The first chunk has more of a long title than the others.
        boolean equalTitles = chunks.size() > 1
                && Arrays.equals(chunks.getFirst().title(), chunks.getLast().title());
        TextLayout previous = TextStore.getPreviousLayout(change);
        Change next = change.change();
        if (previous.textVersion() == next.getTextVersion()) {
            return chunkList.collectHashes();
        }
        ChunkList previousChunks = new ChunkList(
                change.previous() == null ? ByteString.EMPTY : change.previous().getChunkList());
        if (previousChunks.getChunkCount() > 0) {
            Set<ChunkHash> hashes = previousChunks.collectHashes();
            if (!equalTitles && !previousChunks.getHash(0).equals(chunkList.getHash(0))) {
                hashes.remove(previousChunks.getHash(0));
                hashes.remove(chunkList.getHash(0));
            }
            return hashes;
        }
        if (!equalTitles
                || !next.hasDelta()
                || previous.baseVersion() != next.getDelta().getBaseVersion()) {
            return Set.of();
        }
        // A delta uses only chunks of its base that every earlier text on that base has.
        int[] baseOffsets = TextDeltas.decodeBaseOffsets(next.getDelta());
        return chunkList.selectChunks(index -> baseOffsets[index] >= 0).collectHashes();
    }

    private static boolean keepsTitle(DocumentChange change) {
        byte[] row = change.previousRow();
        return row == null
                ? change.previous() != null && change.previous().getKeepsTitle()
                : TextLayout.hasMetadata(row)
                        && TextLayout.parseMetadata(row)
                                .getHeader()
                                .getTitle()
                                .equals(change.change().getHeader().getTitle());
    }

    /** Returns the text of {@code change}, with the stored base or delta in place of one that the feed omits. */
    private DocumentText completeText(DocumentChange change, ChunkList chunkList) {
        Change next = change.change();
        ByteString base = next.getPageText();
        if (!next.hasPageText()) {
            TextRow head = DocumentReader.requireRow(BaseRows.findRow(database, change.key()));
            base = DocumentReader.requireRow(BaseRows.joinBase(database, change.key(), head))
                    .content();
        }
        TextDelta delta = next.hasDelta() ? next.getDelta() : null;
        if (delta != null && !delta.hasLiterals()) {
            delta = DocumentReader.requireRow(BaseRows.findRow(database, TextDeltas.createRowKey(change.key())))
                    .parseDelta();
        }
        return new DocumentText(chunkList, new PageText(base), delta);
    }
}
