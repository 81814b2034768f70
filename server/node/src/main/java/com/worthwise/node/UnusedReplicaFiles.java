package com.worthwise.node;

import com.worthwise.protocol.message.KeyRange;
import com.worthwise.routing.erasure.ErasureTarget;
import com.worthwise.runtime.disk.Disk;
import com.worthwise.runtime.rpc.RpcException;
import com.worthwise.runtime.rpc.RpcStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The replicas of a role that the node was restarted without. They may be the last copy, so the node neither opens nor
 * deletes them, and its erasures stay incomplete until an operator acts.
 *
 * @param sharedDirectories hold content of replicas that were deleted, and are deleted once no replica is left
 */
record UnusedReplicaFiles(Disk disk, List<String> replicaDirectories, List<String> sharedDirectories)
        implements ErasureTarget {
    static List<ErasureTarget> findLogFiles(Disk disk) {
        return findFiles(
                disk,
                List.of("raft/state", "raft/damaged", "raft/split", "raft/quarantine"),
                List.of("raft/wal", "raft/wal-spare", "raft/wal-salvage"));
    }

    static List<ErasureTarget> findStoreFiles(Disk disk) {
        return findFiles(disk, List.of("store"), List.of());
    }

    private static List<ErasureTarget> findFiles(
            Disk disk, List<String> replicaDirectories, List<String> sharedDirectories) {
        return areEmpty(disk, replicaDirectories) && areEmpty(disk, sharedDirectories)
                ? List.of()
                : List.of(new UnusedReplicaFiles(disk, replicaDirectories, sharedDirectories));
    }

    private static boolean areEmpty(Disk disk, List<String> directories) {
        return directories.stream().map(disk::listDirectory).allMatch(List::isEmpty);
    }

    @Override
    public String getName() {
        return "directory " + String.join(" or ", replicaDirectories);
    }

    @Override
    public boolean mayHoldKeys(KeyRange range) {
        return true;
    }

    @Override
    public CompletableFuture<?> eraseRemovedContent() {
        if (areEmpty(disk, replicaDirectories)) {
            return CompletableFuture.runAsync(() -> sharedDirectories.forEach(disk::deletePath), Runnable::run);
        }
        return CompletableFuture.failedFuture(new RpcException(
                RpcStatus.REJECTED,
                "it holds replicas of a role that the node lacks: restart the node with that role and drain it"));
    }
}
