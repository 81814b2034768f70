package com.worthwise.protocol.backup;

import com.worthwise.protocol.message.BackupJob;
import com.worthwise.protocol.message.DataBlock;
import com.worthwise.protocol.message.DataObject;
import com.worthwise.protocol.message.KeyRange;
import com.worthwise.protocol.message.ObjectChain;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A partition's leader or a vector replica, as a backup reads it and a restore fills it. Thread-safe, and no method blocks. */
public interface BackupReplica {
    /** Completes once the replica holds everything that an export which starts now must include. */
    CompletableFuture<?> prepareExport();

    /**
     * Opens the rows that follow {@code previous}, or all rows if it is null. Returns nothing if {@code previous} is no prefix
     * of the replica's history. Unlike the other methods, it blocks on the disk.
     */
    Optional<BlockReader> openExport(@Nullable ObjectChain previous);

    /** The same as {@link #openExport} for a new base, while increments continue the chain that it will replace. */
    default Optional<BlockReader> openCatchUp(ObjectChain base) {
        return openExport(base);
    }

    /** Returns the version up to which the blocks of {@code load} are loaded already, or -1 if all are needed. */
    long prepareLoad(BackupJob.Load load);

    /** Loads the next consecutive {@code blocks} of {@code load}. */
    CompletableFuture<?> loadBlocks(BackupJob.Load load, DataObject blocks);

    /** Makes the loaded blocks durable. */
    default CompletableFuture<?> finishLoad() {
        return CompletableFuture.completedFuture(true);
    }

    /** Deletes what loads have kept for {@code range} besides the replica's rows. */
    default CompletableFuture<?> unloadRange(KeyRange range) {
        return CompletableFuture.completedFuture(true);
    }

    /** The blocks of one export. It is for one thread at a time, and blocks on the disk. */
    interface BlockReader extends AutoCloseable {
        /** Returns the next block, of about 256 KiB, or null at the end. */
        @Nullable
        DataBlock readBlock();

        /** Returns the range, the version and the role's own fields of the chain that ends with these blocks. */
        ObjectChain describeChain();

        @Override
        void close();
    }
}
