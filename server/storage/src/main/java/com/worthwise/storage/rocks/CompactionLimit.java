package com.worthwise.storage.rocks;

import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.storage.ThreadTaskRunner;
import java.lang.ref.WeakReference;
import java.time.Duration;
import org.rocksdb.Env;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileManager;

/**
 * Makes RocksDB postpone a compaction whose input exceeds the disk's space for rewrites. Thread-safe.
 *
 * <p>RocksDB limits the size of all table files, and keeps a buffer below that limit free of compactions. A flush above the
 * limit would fail the database, so the limit includes a buffer that no flush can exhaust.
 */
final class CompactionLimit {
    private static final long BUFFER_BYTES = 1L << 50;
    private static final Duration UPDATE_INTERVAL = Duration.ofMillis(200);

    final SstFileManager fileManager;
    private final DiskSpace space;

    CompactionLimit(DiskSpace space) {
        this.space = space;
        try {
            fileManager = new SstFileManager(Env.getDefault());
        } catch (RocksDBException e) {
            throw new IllegalStateException("cannot create the file manager of RocksDB", e);
        }
        fileManager.setCompactionBufferSize(BUFFER_BYTES);
        updatePeriodically(new WeakReference<>(this));
    }

    void updateLimit() {
        fileManager.setMaxAllowedSpaceUsage(BUFFER_BYTES + fileManager.getTotalSize() + space.getRewriteBytes());
    }

    private static void updatePeriodically(WeakReference<CompactionLimit> reference) {
        CompactionLimit limit = reference.get();
        if (limit != null) {
            limit.updateLimit();
            ThreadTaskRunner.INSTANCE.schedule(UPDATE_INTERVAL, () -> updatePeriodically(reference));
        }
    }
}
