package com.worthwise.store.text;

import com.google.protobuf.ByteString;
import com.worthwise.keyword.IndexedDocument;
import com.worthwise.keyword.KeywordDocument;
import com.worthwise.keyword.PostingsException;
import com.worthwise.keyword.PostingsIndex;
import com.worthwise.protocol.DocumentText;
import com.worthwise.protocol.Keys;
import com.worthwise.protocol.message.Change;
import com.worthwise.runtime.disk.CheckpointSource;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.DocumentRows;
import com.worthwise.store.ReplicaHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Decides which workspaces of a text replica have postings, and queues their changes. It runs on the replica's loop unless a method says otherwise. */
final class KeywordIndex implements CheckpointSource {
    final ReplicaHandle replica;
    final KeywordContext context;
    final MetadataBackfill backfill;
    final KeywordTable table;
    final KeywordIndexer indexer;
    volatile boolean postingsUsed;

    final WorkspaceDiscovery discovery;
    private boolean closed;

    KeywordIndex(
            ReplicaHandle replica,
            KeywordContext context,
            MetadataBackfill backfill,
            Consumer<PostingsException> onDamage) {
        this.replica = replica;
        this.context = context;
        this.backfill = backfill;
        table = new KeywordTable(replica.getDatabase());
        indexer = new KeywordIndexer(replica, context, table, backfill, onDamage);
        discovery = new WorkspaceDiscovery(replica, context, table, backfill, this::requestPostings);
    }

    void start() {
        if (context.eagerIndexing) {
            discovery.start();
        }
        if (table.mayHavePostings()) {
            indexer.requestCleanup();
        }
        for (IndexedWorkspace workspace : table.getWorkspaces()) {
            if (!workspace.progress.isBuilt() || workspace.queuedCost.get() >= context.scanThreshold) {
                indexer.requestIndexing(workspace);
            }
        }
    }

    /** Gives a workspace postings, unless it has them. Thread-safe. */
    void requestPostings(ByteString workspaceKey) {
        ByteString key = ByteString.copyFrom(workspaceKey.toByteArray());
        replica.getLoop().execute(() -> {
            if (!closed && table.findWorkspace(key) == null) {
                indexer.requestIndexing(table.addWorkspace(key, replica.getAppliedVersion()));
            }
        });
    }

    /** As {@link Store#applyChanges}. */
    Runnable queueChanges(ChangeBatch batch, WriteBatch mutations) {
        for (ByteString workspaceKey : batch.deletedWorkspaceKeys()) {
            if (table.findWorkspace(workspaceKey) != null) {
                KeywordTable.deleteRows(workspaceKey, mutations);
            }
        }
        List<IndexedWorkspace> dueWorkspaces = new ArrayList<>(0);
        for (ChangeBatch.DocumentChange documentChange : batch.changes()) {
            Change change = documentChange.change();
            ByteString workspaceKey = Keys.getWorkspaceKey(change.getKey());
            IndexedWorkspace workspace = table.findWorkspace(workspaceKey);
            int newCost = DocumentReader.estimateCost(change);
            int previousCost = documentChange.replacesDocument() ? 1 + documentChange.getPreviousChunkCount() : 0;
            if (workspace == null || batch.deletedWorkspaceKeys().contains(workspaceKey)) {
                discovery.recordGrowth(workspaceKey, change.getVersion(), newCost - previousCost);
                continue;
            }
            // Until the change is indexed, searches must skip the chunks that it replaces.
            int cost = Math.max(newCost, previousCost);
            KeywordTable.putEntry(
                    mutations,
                    workspaceKey,
                    new KeywordTable.Entry(change.getVersion(), cost, batch.previousFreshness(), change.getKey()));
            if (workspace.queuedCost.addAndGet(cost) >= context.scanThreshold) {
                dueWorkspaces.add(workspace);
            }
        }
        return () -> {
            for (ByteString workspaceKey : batch.deletedWorkspaceKeys()) {
                if (table.removeWorkspace(workspaceKey)) {
                    indexer.requestCleanup();
                }
            }
            dueWorkspaces.forEach(indexer::requestIndexing);
        };
    }

    /** Returns false if the postings should hold the log's {@code document}, which has its text, and do not. Thread-safe. */
    boolean matchesDocument(Change document) {
        ByteString key = document.getKey();
        IndexedWorkspace workspace = table.findWorkspace(Keys.getWorkspaceKey(key));
        if (workspace == null
                || !workspace.progress.isBuilt()
                || document.getVersion() > workspace.progress.indexedVersion()) {
            return true;
        }
        IndexedDocument expected = IndexingBatch.prepareDocument(
                workspace,
                new KeywordDocument(
                        key,
                        document.getVersion(),
                        TextLayout.selectMetadata(document),
                        DocumentText.fromChange(document)));
        if (callIndex(index -> index.matchesDocument(expected))) {
            return true;
        }
        // The postings are read after the snapshot, so they can hold a later change.
        byte[] row = replica.getDatabase().getValue(TextStore.DOCUMENTS, key.toByteArray());
        return row == null || DocumentRows.getVersion(row) != document.getVersion();
    }

    /** Thread-safe. */
    @Override
    public void createCheckpoint(String path) {
        callIndex(index -> {
            index.createCheckpoint(
                    path + "/" + KeywordIndexer.DIRECTORY_NAME,
                    () -> replica.getDatabase().createCheckpoint(path));
            return true;
        });
    }

    /** Thread-safe. */
    @Override
    public long getSizeBytes() {
        return replica.getDatabase().getSizeBytes() + indexer.getSizeBytes();
    }

    /** Returns a number that every stage of a build raises. Thread-safe. */
    long getProgressCount() {
        return backfill.getScannedDocumentCount() + discovery.getPassedRowCount() + indexer.getIndexedChunkCount();
    }

    /** Applies {@code action} to the postings. If they are damaged, it discards them and throws UNAVAILABLE. Thread-safe. */
    <R> R callIndex(Function<PostingsIndex, R> action) {
        try {
            return action.apply(indexer.openIndex());
        } catch (PostingsException e) {
            indexer.reportFailure(e);
            throw new RpcException(RpcStatus.UNAVAILABLE, "the keyword index is unreadable: " + e.getMessage());
        }
    }

    void close() {
        closed = true;
        discovery.close();
        indexer.close();
    }
}
