package com.worthwise.control.state;

import com.worthwise.consensus.RaftGroup;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.Futures;
import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.DiskException;
import java.util.concurrent.CompletableFuture;

/** Erases the obsolete rows of a controller replica, in which earlier releases left document IDs. */
public record ControllerEraser(RaftGroup group, Database database) implements ErasureTarget {
    public static final String NAME = "the controller replica";

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return database.eraseObsoleteData().whenComplete((_, failure) -> {
            if (failure != null && Futures.unwrapFailure(failure) instanceof DiskException diskFailure) {
                group.reportDiskFailure(diskFailure);
            }
        });
    }
}
