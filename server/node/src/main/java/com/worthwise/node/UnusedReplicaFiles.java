package com.worthwise.node;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.ErasureTarget;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The replicas of a role that the node was restarted without. They may be the last copy, so the node neither opens nor
 * deletes them, and its erasures stay incomplete until an operator acts.
 */
record UnusedReplicaFiles(Disk disk, String directory) implements ErasureTarget {
    static List<ErasureTarget> findFiles(Disk disk, String directory) {
        return disk.listDirectory(directory).isEmpty() ? List.of() : List.of(new UnusedReplicaFiles(disk, directory));
    }

    @Override
    public String getName() {
        return "directory " + directory;
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        return disk.listDirectory(directory).isEmpty()
                ? CompletableFuture.completedFuture(true)
                : CompletableFuture.failedFuture(
                        new RpcException(
                                RpcStatus.REJECTED,
                                "it holds replicas of a role that the node lacks: restart the node with that role and drain it"));
    }
}
