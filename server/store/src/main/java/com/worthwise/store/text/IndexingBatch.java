package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.worthwise.keyword.IndexedDocument;
import com.worthwise.keyword.KeywordDocument;
import com.worthwise.keyword.PostingsIndex;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.MetadataRow;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.store.AccessTerms;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Updates the postings of one workspace from one snapshot: with its next documents while it is built, then from its queue. */
final class IndexingBatch {
    private static final int PREFETCH_DOCUMENT_COUNT = 128;

    final IndexedWorkspace workspace;
    /** The queue entries that the batch has indexed. */
    final List<KeywordTable.Entry> entries = new ArrayList<>();

    private final PostingsIndex index;
    private final long maxCost;
    private IndexedWorkspace.Progress progress;
    private long cost;
    private boolean lacksMetadata;

    IndexingBatch(IndexedWorkspace workspace, PostingsIndex index, long maxCost) {
        this.workspace = workspace;
        this.index = index;
        this.maxCost = maxCost;
        progress = workspace.progress;
    }

    static IndexedDocument prepareDocument(IndexedWorkspace workspace, KeywordDocument document) {
        MetadataRow metadata = document.metadata();
        return new IndexedDocument(
                workspace.number,
                document,
                AccessTerms.listTerms(
                        metadata.getReadersList(), metadata.getHeader().getAttributesList()));
    }

    /** {@code onIndexedChunks} receives the number of added chunks of each document. */
    void updatePostings(Database database, IntConsumer onIndexedChunks) {
        try (Database.Snapshot snapshot = database.createPrefixSnapshot(workspace.key.toByteArray())) {
            DocumentReader reader = new DocumentReader(
                    snapshot,
                    document -> onIndexedChunks.accept(index.updateDocument(prepareDocument(workspace, document))));
            ByteString buildKey = progress.buildKey();
            if (buildKey == null) {
                readQueue(snapshot, reader);
            } else {
                progress = new IndexedWorkspace.Progress(
                        progress.indexedVersion(), readDocuments(snapshot, buildKey, reader));
            }
            reader.readBatch();
        }
    }

    /** Call it after the refresh of the index. */
    void publishProgress() {
        workspace.progress = progress;
        workspace.queuedCost.addAndGet(
                -entries.stream().mapToLong(KeywordTable.Entry::cost).sum());
    }

    long getCost() {
        return cost;
    }

    /** Returns true if the batch stopped at a row that needs the {@link MetadataBackfill}. */
    boolean lacksMetadata() {
        return lacksMetadata;
    }

    boolean hasRemainder() {
        return cost >= maxCost || lacksMetadata;
    }

    private void readQueue(DatabaseReader snapshot, DocumentReader reader) {
        Set<ByteString> keys = new TreeSet<>(Keys::compareKeys);
        KeywordTable.visitQueue(snapshot, workspace.key, progress.indexedVersion(), entry -> {
            entries.add(entry);
            keys.add(entry.documentKey());
            cost += entry.cost();
            progress = new IndexedWorkspace.Progress(entry.version(), null);
            return cost < maxCost;
        });
        keys.stream().gather(Gatherers.windowFixed(PREFETCH_DOCUMENT_COUNT)).forEach(window -> {
            index.prefetchDocuments(workspace.number, window);
            reader.addDocuments(window, deletedKey -> index.deleteDocument(workspace.number, deletedKey));
        });
    }

    /** Returns the key at which to continue, or null after the last document. */
    private @Nullable ByteString readDocuments(DatabaseReader snapshot, ByteString startKey, DocumentReader reader) {
        try (DatabaseReader.Cursor cursor = DocumentReader.openCursor(snapshot, workspace.key)) {
            cursor.seek(startKey.toByteArray());
            while (cursor.advance()) {
                byte[] row = cursor.getValue();
                lacksMetadata = !TextLayout.hasMetadata(row);
                if (hasRemainder()) {
                    return Keys.removeDocumentId(UnsafeByteOperations.unsafeWrap(cursor.getKey()));
                }
                cost += DocumentReader.estimateCost(row);
                reader.addDocument(cursor.getKey(), row);
            }
        }
        return null;
    }
}
