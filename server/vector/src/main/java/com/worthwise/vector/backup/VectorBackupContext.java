package com.worthwise.vector.backup;

import com.worthwise.protocol.backup.BackupReplica;
import com.worthwise.protocol.message.ShardDescriptor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** What the {@link VectorBackup}s of one node share. Thread-safe. */
public final class VectorBackupContext {
    volatile BiFunction<BackupReplica, ShardDescriptor, CompletableFuture<Boolean>> loader =
            (_, _) -> CompletableFuture.completedFuture(true);

    /** Sets the function that loads a shard's vectors from the cluster's own backup into a replica. */
    public void setLoader(BiFunction<BackupReplica, ShardDescriptor, CompletableFuture<Boolean>> loader) {
        this.loader = loader;
    }
}
