package com.worthwise.node;

import com.worthwise.protocol.backup.BackupJournals;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import java.util.concurrent.CompletableFuture;

/** The files of the backup's journals. The erasure of a replica expires the records of its journal. */
record JournalFiles(BackupJournals journals) implements ErasureTarget {
    @Override
    public String getName() {
        return "the backup's journals";
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return journals.eraseExpiredRecords();
    }

    @Override
    public boolean isShared() {
        return true;
    }
}
