package com.worthwise.storage.blob;

import com.worthwise.storage.TaskRunner;
import com.worthwise.storage.file.Volume;

/** What the blob files of all databases of a node share. */
public final class BlobContext {
    final Volume volume;
    final TaskRunner tasks;
    final CollectionScheduler scheduler;
    final long minFileBytes;
    /** Less garbage than this in a database is not worth the flush and the new file that a collection causes. */
    final long minGarbageBytes;

    public BlobContext(Volume volume, TaskRunner tasks, long minFileBytes) {
        this.volume = volume;
        this.tasks = tasks;
        this.minFileBytes = minFileBytes;
        minGarbageBytes = minFileBytes / 2;
        scheduler = new CollectionScheduler(tasks);
    }
}
