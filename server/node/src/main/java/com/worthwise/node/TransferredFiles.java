package com.worthwise.node;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.transfer.FileTransfers;
import java.util.concurrent.CompletableFuture;

/**
 * The files of exports and of abandoned imports, which can hold what the replicas have erased. An erasure waits until they are
 * released. A running import counts as a part of its replica, which cannot be erased meanwhile.
 */
record TransferredFiles(FileTransfers transfers) implements ErasureTarget {
    @Override
    public String getName() {
        return "file copies";
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return transfers.waitForRunningTransfers();
    }

    @Override
    public void cancelCopy() {
        transfers.closeExports();
    }

    @Override
    public boolean isShared() {
        return true;
    }
}
