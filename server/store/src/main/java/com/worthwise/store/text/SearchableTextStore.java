package com.worthwise.store.text;

import com.worthwise.keyword.PostingsException;
import com.worthwise.protocol.message.Change;
import com.worthwise.protocol.message.StoreReplicaStatus;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The store of a text replica: its rows, and the {@link KeywordIndex} that is derived from them. */
final class SearchableTextStore implements Store {
    private static final Logger LOGGER = LoggerFactory.getLogger(SearchableTextStore.class);
    /** Bounds the rate of builds if a failure repeats. */
    private static final Duration REBUILD_DELAY = Duration.ofSeconds(1);

    private final ReplicaHandle replica;
    private final KeywordContext context;
    private final TextStore rows;
    private final MetadataBackfill backfill;
    private final CutOverCondition cutOverCondition;
    private volatile KeywordIndex keywordIndex;

    SearchableTextStore(ReplicaHandle replica, ValueCache chunkCache, KeywordContext context) {
        this.replica = replica;
        this.context = context;
        rows = new TextStore(replica.getDatabase(), chunkCache);
        cutOverCondition = new CutOverCondition(context);
        backfill = new MetadataBackfill(replica);
        keywordIndex = new KeywordIndex(replica, context, backfill, this::discardPostings);
        if (keywordIndex.table.getCommitNumber() == 0) {
            // A crash before the first commit can leave segments of which the table, and so an erasure, knows nothing.
            context.environment.getDisk().deletePath(KeywordIndexer.getPath(replica));
        }
        keywordIndex.start();
    }

    TextStore getRows() {
        return rows;
    }

    KeywordIndex getKeywordIndex() {
        return keywordIndex;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        rows.applyChanges(batch, mutations);
        return keywordIndex.queueChanges(batch, mutations);
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        rows.compareDocument(snapshot, document, documentRow, report);
        if (!keywordIndex.matchesDocument(document)) {
            report.addMismatched(document.getKey(), "the keyword postings differ");
        }
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        CompletableFuture<?> baseRows = BaseRowEraser.eraseBaseRows(replica);
        return keywordIndex.table.mayHavePostings()
                ? CompletableFuture.allOf(baseRows, keywordIndex.indexer.eraseRemovedContent())
                : baseRows;
    }

    @Override
    public boolean isReadyForCutOver() {
        if (cutOverCondition.needsPostings()) {
            keywordIndex.discovery.start();
        }
        return cutOverCondition.isSatisfied(keywordIndex.table, replica.getSourceShard());
    }

    @Override
    public void addToStatus(StoreReplicaStatus.Builder status) {
        status.setPostingsUsed(keywordIndex.postingsUsed).setPostingsProgress(keywordIndex.getProgressCount());
    }

    @Override
    public CheckpointSource getFiles(Database database) {
        return keywordIndex;
    }

    @Override
    public boolean needsPreviousRow(Change first) {
        return false;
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
        keywordIndex.close();
    }

    /** After a crash between the two deletions, the table names a commit that is absent, and so this runs again. */
    private void discardPostings(PostingsException failure) {
        // After damage only a search starts a build, because the failure can repeat.
        List<IndexedWorkspace> rebuiltWorkspaces = List.of();
        if (failure.isFormatOutdated()) {
            LOGGER.info("rebuilding a keyword index of an earlier release: replicaId={}", replica.getReplicaId());
            rebuiltWorkspaces = List.copyOf(keywordIndex.table.getWorkspaces());
        } else {
            LOGGER.error("rebuilding a damaged keyword index: replicaId={}", replica.getReplicaId(), failure);
            context.discardedIndexes.increment();
        }
        keywordIndex.close();
        context.environment.getDisk().deletePath(KeywordIndexer.getPath(replica));
        WriteBatch batch = new WriteBatch();
        batch.deleteRange(KeywordTable.TABLE, new byte[0], new byte[0]);
        replica.getDatabase().write(batch);
        keywordIndex = new KeywordIndex(replica, context, backfill, this::discardPostings);
        rebuiltWorkspaces.forEach(workspace -> keywordIndex.requestPostings(workspace.key));
        replica.getLoop().schedule(REBUILD_DELAY, keywordIndex::start);
    }
}
