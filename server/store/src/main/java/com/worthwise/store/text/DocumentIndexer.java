package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.keyword.analysis.Analysis;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.keyword.analysis.TitleChange;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.PreviousDocument;
import com.worthwise.protocol.message.TextDelta;
import com.worthwise.protocol.text.ChunkHash;
import com.worthwise.protocol.text.ChunkList;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.protocol.text.PageText;
import com.worthwise.protocol.text.TextDeltas;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch.DocumentChange;
import com.worthwise.store.postings.PostingsChanges;
import com.worthwise.store.postings.PostingsCoverage;
import com.worthwise.store.postings.PostingsDatabase;
import io.micrometer.core.instrument.Counter;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the postings of documents to the batch that writes their rows. Of a change, it analyzes only the chunks that are new. */
final class DocumentIndexer {
    private static final int MAX_READ_DOCUMENT_COUNT = 32;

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
        indexedChunks.increment(PostingsChanges.putDocument(
                mutations, document, document.listChunks(database.selectAnalysis(document.key())), _ -> false, 0));
    }

    /** Replaces the postings of {@code document} by those of {@link Analysis#EXTENDED}, if they can differ. Thread-safe. */
    void extendDocument(KeywordDocument document, WriteBatch mutations) {
        if (document.dependsOnAnalysis()) {
            List<KeywordDocument.Chunk> chunks = document.listChunks(Analysis.EXTENDED);
            indexedChunks.increment(
                    PostingsChanges.putDocument(mutations, document, chunks, _ -> false, chunks.size()));
        }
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

    /** The database must still have the rows that {@code changes} replace, and their postings. */
    void indexChanges(List<DocumentChange> changes, WriteBatch mutations) {
        List<DocumentChange> lackingText = new ArrayList<>();
        Map<ByteString, Integer> allowedTitleChanges = new HashMap<>(0);
        for (DocumentChange change : changes) {
            if (change.isTombstone()) {
                PostingsChanges.deleteDocument(mutations, change.key(), change.getPreviousChunkCount());
            } else if (!tryIndexChange(change, getCarriedText(change.change()), allowedTitleChanges, mutations)) {
                lackingText.add(change);
            }
        }
        for (int start = 0; start < lackingText.size(); start += MAX_READ_DOCUMENT_COUNT) {
            List<DocumentChange> part =
                    lackingText.subList(start, Math.min(lackingText.size(), start + MAX_READ_DOCUMENT_COUNT));
            Iterator<byte @Nullable []> rows = database.getValues(
                            TextStore.TEXTS,
                            part.stream()
                                    .flatMap(DocumentIndexer::listOmittedRowKeys)
                                    .toList())
                    .iterator();
            part.forEach(change -> tryIndexChange(change, completeText(change, rows), allowedTitleChanges, mutations));
        }
    }

    private static DocumentText getCarriedText(Change change) {
        TextDelta delta = change.hasDelta() ? change.getDelta() : null;
        return new DocumentText(
                new ChunkList(change.getHeader().getChunkList()),
                change.hasPageText() && !omitsLiterals(change) ? new PageText(change.getPageText()) : null,
                delta);
    }

    /** Returns false, and adds nothing, if {@code text} lacks a chunk that must be analyzed. {@code allowedTitleChanges} has the remaining number for each workspace of the batch. */
    private boolean tryIndexChange(
            DocumentChange change,
            DocumentText text,
            Map<ByteString, Integer> allowedTitleChanges,
            WriteBatch mutations) {
        Change next = change.change();
        ChunkList chunkList = text.getChunks();
        KeywordDocument document =
                new KeywordDocument(next.getKey(), next.getVersion(), TextLayout.selectMetadata(next), text);
        Analysis analysis = database.selectAnalysis(document.key());
        List<KeywordDocument.Chunk> chunks = document.listChunks(analysis);
        String previousTitle = findPreviousTitle(change);
        boolean keepsTitle = next.getHeader().getTitle().equals(previousTitle);
        TitleChange titleChange = keepsTitle || previousTitle == null
                ? null
                : tryChangeTitle(document, previousTitle, allowedTitleChanges);
        Set<ChunkHash> indexedHashes =
                (keepsTitle && document.repeatsSameTitle(change.getPreviousChunkCount(), analysis))
                                || titleChange != null
                        ? findIndexedHashes(change, chunkList, chunks)
                        : Set.of();
        int keptCount = 0;

        for (int index = 0; index < chunkList.getChunkCount(); index++) {
            if (indexedHashes.contains(chunkList.getHash(index))) {
                keptCount++;
            } else if (!text.canReadChunk(index)) {
                return false;
            }
        }
        Predicate<KeywordDocument.Chunk> isIndexed = chunk -> indexedHashes.contains(chunk.itemHash());
        int endedCount = change.getPreviousChunkCount() - keptCount;
        indexedChunks.increment(
                titleChange == null || titleChange.isEmpty()
                        ? PostingsChanges.putDocument(mutations, document, chunks, isIndexed, endedCount)
                        : database.putRetitledDocument(
                                mutations, document, chunks, isIndexed, endedCount, titleChange));
        return true;
    }

    /** Returns null if all chunks must be analyzed again. */
    private @Nullable TitleChange tryChangeTitle(
            KeywordDocument document, String previousTitle, Map<ByteString, Integer> allowedTitleChanges) {
        int remainingCount = allowedTitleChanges.compute(
                Keys.getWorkspaceKey(document.key()),
                (workspaceKey, count) -> (count == null ? database.countAllowedTitleChanges(workspaceKey) : count) - 1);
        // The chunks of a document with the hash 0 could precede its title changes in a merge.
        return remainingCount < 0 || Keys.getDocumentHash(document.key()) == 0
                ? null
                : document.compareTitle(previousTitle, database.selectAnalysis(document.key()));
    }

    /** Returns hashes whose postings stay valid. It reads nothing, so it can omit some if the feed does not describe the previous document. */
    private static Set<ChunkHash> findIndexedHashes(
            DocumentChange change, ChunkList chunkList, List<KeywordDocument.Chunk> chunks) {
        if (chunkList.getChunkCount() == 0) {
            return Set.of();
        }
        // The first chunk has more of a long title than the others.
        boolean equalTitles = chunks.size() > 1
                && chunks.getFirst().titleTerms().equals(chunks.getLast().titleTerms());
        TextLayout previous = TextStore.getPreviousLayout(change);
        Change next = change.change();
        if (previous.textVersion() == next.getTextVersion()) {
            return collectHashes(chunkList, _ -> true);
        }
        ChunkList previousChunks = new ChunkList(
                change.previous() == null ? ByteString.EMPTY : change.previous().getChunkList());
        if (previousChunks.getChunkCount() > 0) {
            Set<ChunkHash> hashes = collectHashes(previousChunks, _ -> true);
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
        return collectHashes(chunkList, index -> baseOffsets[index] >= 0);
    }

    /** Returns the hashes of the chunks whose index {@code selected} accepts, in a set without order and without an object for each entry. */
    private static Set<ChunkHash> collectHashes(ChunkList chunks, IntPredicate selected) {
        Set<ChunkHash> hashes = new ObjectOpenHashSet<>(chunks.getChunkCount());
        for (int index = 0; index < chunks.getChunkCount(); index++) {
            if (selected.test(index)) {
                hashes.add(chunks.getHash(index));
            }
        }
        return hashes;
    }

    /** Returns null if it is not known. */
    private static @Nullable String findPreviousTitle(DocumentChange change) {
        byte[] row = change.previousRow();
        PreviousDocument previous = change.previous();
        if (row != null) {
            return TextLayout.hasMetadata(row)
                    ? TextLayout.parseMetadata(row).getHeader().getTitle()
                    : null;
        }
        if (previous != null && previous.getKeepsTitle()) {
            return change.change().getHeader().getTitle();
        }
        return previous != null && previous.hasReplacedTitle() ? previous.getReplacedTitle() : null;
    }

    private static boolean omitsLiterals(Change change) {
        return change.hasDelta() && !change.getDelta().hasLiterals();
    }

    private static Stream<byte[]> listOmittedRowKeys(DocumentChange change) {
        return Stream.concat(
                change.change().hasPageText() ? Stream.empty() : Stream.of(change.key()),
                omitsLiterals(change.change()) ? Stream.of(TextDeltas.createRowKey(change.key())) : Stream.empty());
    }

    /** Returns the whole text of {@code change}. The next {@code rows} are those of its {@link #listOmittedRowKeys}. */
    private DocumentText completeText(DocumentChange change, Iterator<byte @Nullable []> rows) {
        Change next = change.change();
        ByteString base = next.hasPageText()
                ? next.getPageText()
                : DocumentReader.requireRow(
                                BaseRows.joinBase(database, change.key(), DocumentReader.parseRow(rows.next())))
                        .content();
        TextDelta delta = omitsLiterals(next)
                ? DocumentReader.parseRow(rows.next()).parseDelta()
                : next.hasDelta() ? next.getDelta() : null;
        return new DocumentText(new ChunkList(next.getHeader().getChunkList()), new PageText(base), delta);
    }
}
