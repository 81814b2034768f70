package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.analysis.KeywordDocument;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.text.DocumentText;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import com.worthwise.store.postings.PostingsChanges;
import com.worthwise.store.postings.PostingsDatabase;
import com.worthwise.store.postings.PostingsSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The store of a text replica: its rows, and the postings that are written with them. */
final class SearchableTextStore implements Store {
    private final ReplicaHandle replica;
    private final PostingsDatabase database;
    private final TextStore rows;
    private final DocumentIndexer indexer;
    private final PostingsBackfill backfill;

    /** The documents up to this version have no unused text. Confined to the replica's loop. */
    private long erasedVersion;

    SearchableTextStore(ReplicaHandle replica, ValueCache chunkCache, KeywordContext context) {
        this.replica = replica;
        database = (PostingsDatabase) replica.getDatabase();
        rows = new TextStore(database, chunkCache);
        indexer = new DocumentIndexer(database, context.indexedChunks);
        backfill = new PostingsBackfill(replica, context, database, indexer);
        backfill.start();
        new KeywordWarmUp(replica, context, database, rows).startIfDue();
    }

    TextStore getRows() {
        return rows;
    }

    PostingsDatabase getDatabase() {
        return database;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        rows.applyChanges(batch, mutations);
        for (ByteString workspaceKey : batch.deletedWorkspaceKeys()) {
            PostingsChanges.deleteWorkspace(mutations, workspaceKey);
            backfill.recordWorkspaceDeletion(workspaceKey);
        }
        List<ChangeBatch.DocumentChange> coveredChanges =
                new ArrayList<>(batch.changes().size());
        for (ChangeBatch.DocumentChange change : batch.changes()) {
            if (database.getCoverage().coversDocument(change.change().getKey())) {
                coveredChanges.add(change);
            }
            backfill.recordChange(change.change().getKey());
        }
        indexer.indexChanges(coveredChanges, mutations);
        return () -> {};
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        rows.compareDocument(snapshot, document, documentRow, report);
        if (!((PostingsSnapshot) snapshot)
                .matchesDocument(new KeywordDocument(
                        document.getKey(),
                        document.getVersion(),
                        TextLayout.selectMetadata(document),
                        DocumentText.fromChange(document)))) {
            report.addMismatched(document.getKey(), "the keyword postings differ");
        }
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        long startVersion = replica.getAppliedVersion();
        return BaseRowEraser.eraseBaseRows(replica, erasedVersion).thenRun(() -> erasedVersion = startVersion);
    }

    @Override
    public boolean needsPreviousRow(Change first) {
        return false;
    }

    /** A change of the title, or a text that compresses well, has far fewer bytes than its terms. */
    @Override
    public long estimateDerivedBytes(Change change) {
        return PostingsSize.estimateChange(change);
    }

    @Override
    public boolean needsPageText() {
        return true;
    }

    @Override
    public boolean needsPageTextToCompare() {
        return true;
    }

    @Override
    public void close() {
        backfill.close();
    }
}
