package com.worthwise.store.text;

import com.worthwise.protocol.message.Change;
import com.worthwise.runtime.disk.DatabaseReader;
import com.worthwise.runtime.disk.ValueCache;
import com.worthwise.runtime.disk.WriteBatch;
import com.worthwise.store.ChangeBatch;
import com.worthwise.store.ReplicaHandle;
import com.worthwise.store.Store;
import com.worthwise.store.VerificationReport;
import java.util.concurrent.CompletableFuture;

/** The store of a text replica: its rows, and what keyword search derives from them. */
final class SearchableTextStore implements Store {
    private final ReplicaHandle replica;
    private final TextStore rows;
    private final MetadataBackfill backfill;

    SearchableTextStore(ReplicaHandle replica, ValueCache chunkCache) {
        this.replica = replica;
        rows = new TextStore(replica.getDatabase(), chunkCache, () -> BaseRowEraser.eraseBaseRows(replica));
        backfill = new MetadataBackfill(replica);
    }

    ReplicaHandle getReplica() {
        return replica;
    }

    TextStore getRows() {
        return rows;
    }

    MetadataBackfill getBackfill() {
        return backfill;
    }

    @Override
    public Runnable applyChanges(ChangeBatch batch, WriteBatch mutations) {
        return rows.applyChanges(batch, mutations);
    }

    @Override
    public void compareDocument(
            DatabaseReader snapshot, Change document, byte[] documentRow, VerificationReport report) {
        rows.compareDocument(snapshot, document, documentRow, report);
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return rows.eraseRemovedContent();
    }

    @Override
    public boolean needsPreviousRow(Change first) {
        return rows.needsPreviousRow(first);
    }

    @Override
    public boolean needsPageText() {
        return rows.needsPageText();
    }

    @Override
    public boolean needsPageTextToCompare() {
        return rows.needsPageTextToCompare();
    }
}
