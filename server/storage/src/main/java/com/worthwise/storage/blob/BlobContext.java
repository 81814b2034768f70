package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.BufferPool;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.storage.TaskRunner;
import com.worthwise.storage.file.Volume;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** What the blob files of all databases of a node share. */
public final class BlobContext {

    final Volume volume;
    final TaskRunner tasks;
    final CollectionScheduler scheduler;
    final BufferPool tailBuffers;
    final long minFileBytes;
    /** Less garbage than this in a database is not worth the flush and the new file that a collection causes. */
    final long minGarbageBytes;

    private final long maxCachedBytes;
    private final AtomicLong totalFileBytes = new AtomicLong();

    /** The files use the page cache while they total at most {@code maxCachedBytes}. */
    public BlobContext(
            Volume volume, TaskRunner tasks, long minFileBytes, long maxCachedBytes, BufferPool tailBuffers) {
        this.tailBuffers = tailBuffers;
        this.maxCachedBytes = maxCachedBytes;
        this.volume = volume;
        this.tasks = tasks;
        this.minFileBytes = minFileBytes;
        minGarbageBytes = minFileBytes / 2;
        scheduler = new CollectionScheduler(tasks, minGarbageBytes);
    }

    /** Adds {@code byteCount}, which can be negative, to the size of all blob files. */
    void addFileBytes(long byteCount) {
        totalFileBytes.addAndGet(byteCount);
    }

    void readBatch(List<FileRead> reads) {
        if (bypassesPageCache()) {
            volume.readUncached(reads);
        } else {
            volume.readCached(reads);
        }
    }

    void syncFile(DiskFile file) {
        file.sync();
        if (bypassesPageCache()) {
            file.dropCachedPages();
        }
    }

    /** Values that are seldom read again before their eviction would only displace the blocks of rows. */
    private boolean bypassesPageCache() {
        return totalFileBytes.get() > maxCachedBytes;
    }
}
