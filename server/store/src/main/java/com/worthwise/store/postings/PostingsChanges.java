package com.worthwise.store.postings;

import com.google.protobuf.ByteString;
import com.worthwise.extent.AccessFilter;
import com.worthwise.extent.BatchRouter;
import com.worthwise.extent.DocumentEntry;
import com.worthwise.extent.EntryBuffer;
import com.worthwise.extent.Segment;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Adds changes of the postings to a write batch of a {@link PostingsDatabase}, and routes them to its buffer, which consumes the batch. */
public final class PostingsChanges implements BatchRouter {
    // No database has these tables.
    private static final Table HEADERS = new Table("postings_headers", Table.Layout.QUEUE);
    private static final Table ITEMS = new Table("postings_items", Table.Layout.QUEUE);

    /** Replaces an item in its batch once the buffer has a copy, so that the heap never holds a long document's terms twice. */
    private static final WriteBatch.Mutation ROUTED_ITEM = new WriteBatch.Delete(ITEMS, new byte[0]);

    /** {@code bufferedItems} returns what {@link com.worthwise.extent.LayerSet#findBufferedItem} does for a chunk of the document. */
    record Retitling(TitleChange change, Function<ChunkHash, byte @Nullable []> bufferedItems) {}

    PostingsChanges() {}

    /**
     * Replaces the postings of {@code document}. Of its {@code chunks}, it analyzes those that {@code isIndexed} rejects, and returns their number.
     *
     * @param endedChunkCount about how many indexed chunks this ends
     */
    public static int putDocument(
            WriteBatch batch,
            KeywordDocument document,
            List<KeywordDocument.Chunk> chunks,
            Predicate<KeywordDocument.Chunk> isIndexed,
            int endedChunkCount) {
        return putDocument(batch, document, chunks, isIndexed, endedChunkCount, null);
    }

    /** With {@code retitling}, the indexed chunks have the previous title. Buffered ones are replaced, and the others get one of the {@link TitleChanges}. */
    static int putDocument(
            WriteBatch batch,
            KeywordDocument document,
            List<KeywordDocument.Chunk> chunks,
            Predicate<KeywordDocument.Chunk> isIndexed,
            int endedChunkCount,
            @Nullable Retitling retitling) {
        int analyzedCount = 0;
        byte[] key = document.key().toByteArray();
        List<ChunkHash> inheritedHashes = new ArrayList<>(chunks.size());
        List<byte[]> items = new ArrayList<>();
        for (KeywordDocument.Chunk chunk : chunks) {
            ChunkHash hash = chunk.itemHash();
            boolean indexed = isIndexed.test(chunk);
            byte[] item = indexed && retitling != null ? retitling.bufferedItems.apply(hash) : null;
            if (!indexed) {
                items.add(PostingsItems.createBufferedItem(hash, chunk.analyzeTerms()));
                analyzedCount++;
            } else if (retitling != null && item != null && item.length > 0) {
                items.add(PostingsItems.createBufferedItem(
                        hash, retitling.change.applyToTerms(PostingsItems.getTerms(item))));
            } else {
                inheritedHashes.add(hash);
            }
        }
        if (retitling != null && !inheritedHashes.isEmpty()) {
            putHeader(batch, TitleChanges.createEntry(document.key(), document.version(), retitling.change), 0);
        }
        // The header comes first and lists no new chunk, so it ends an earlier item with that hash and another title.
        putHeader(
                batch,
                DocumentEntry.createHeader(key, document.version(), encodeAccess(document), inheritedHashes),
                endedChunkCount + items.size() - analyzedCount);
        items.forEach(item -> batch.put(ITEMS, key, item));
        return analyzedCount;
    }

    public static void deleteDocument(WriteBatch batch, byte[] documentKey, int chunkCount) {
        putHeader(batch, DocumentEntry.createDeletion(documentKey), chunkCount);
    }

    public static void deleteWorkspace(WriteBatch batch, ByteString workspaceKey) {
        batch.delete(HEADERS, workspaceKey.toByteArray());
    }

    static ByteString encodeAccess(KeywordDocument document) {
        return AccessFilter.encodeAccess(
                document.metadata().getReadersList(),
                document.metadata().getHeader().getAttributesList());
    }

    @Override
    public WriteBatch routeBatch(WriteBatch batch, EntryBuffer buffer, List<Segment> segments) {
        WriteBatch rowMutations = new WriteBatch();
        for (ListIterator<WriteBatch.Mutation> mutations = batch.getMutations().listIterator(); mutations.hasNext(); ) {
            WriteBatch.Mutation mutation = mutations.next();
            switch (mutation) {
                case WriteBatch.Put put when put.table().equals(HEADERS) -> buffer.addHeader(put.key(), put.value());
                case WriteBatch.Put put
                when put.table().equals(ITEMS) -> {
                    buffer.addItem(put.key(), put.value());
                    mutations.set(ROUTED_ITEM);
                }
                case WriteBatch.Delete delete
                when delete.table().equals(HEADERS) -> buffer.deleteWorkspace(delete.key(), segments);
                case WriteBatch.Delete delete when delete.table().equals(ITEMS) -> buffer.countRemovals(1);
                default -> rowMutations.addMutation(mutation);
            }
        }
        return rowMutations;
    }

    private static void putHeader(WriteBatch batch, DocumentEntry header, int endedChunkCount) {
        batch.put(HEADERS, header.key, header.encodeHeader());
        for (int count = 0; count < endedChunkCount; count++) {
            batch.delete(ITEMS, header.key);
        }
    }
}
