package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Appends large values to the files of a {@link BlobDirectory} and makes them durable. One thread appends at a time. */
final class BlobLog {
    static final int BUFFER_BYTES = 128 << 10;

    private static final int FILE_COUNT = 16;
    private static final long MAX_FILE_BYTES = 128 << 20;
    /** A large fsync would delay those of the write-ahead log. */
    static final long MAX_UNSYNCED_BYTES = 2 << 20;

    final BlobDirectory directory;

    private final Executor executor;
    private final long minFileBytes;
    private final boolean keepsTail;
    private final Object syncLock = new Object();
    private @Nullable BlobFile activeFile;
    private long activeFileTargetBytes;
    private long nextAddress;
    private volatile @Nullable DiskException syncFailure;

    // The monitor guards these four.
    private final Set<BlobFile> unsyncedFiles = new LinkedHashSet<>();
    private long unsyncedBytes;
    private boolean directoryUnsynced;
    private boolean syncScheduled;

    /** If it {@code keepsTail}, the last values can be written only with later ones, or by {@link #syncFiles}. */
    BlobLog(BlobDirectory directory, Executor executor, long minFileBytes, boolean keepsTail) {
        this.keepsTail = keepsTail;
        this.directory = directory;
        this.executor = executor;
        this.minFileBytes = minFileBytes;
        nextAddress = directory.findUnusedAddress();
    }

    /** Returns the size at which a file is full. It grows with the data, to bound the number of files. */
    long getTargetFileBytes() {
        return Math.clamp(directory.getSizeBytes() / FILE_COUNT, minFileBytes, MAX_FILE_BYTES);
    }

    /** Returns the reference of each value. The values are readable on return. */
    List<BlobReference> appendValues(List<byte[]> values) {
        boolean created = activeFile == null;
        BlobFile file = activeFile == null ? directory.createFile(nextAddress) : activeFile;
        List<BlobReference> references = new ArrayList<>(values.size());
        long address = file.getEndAddress();
        for (byte[] value : values) {
            references.add(new BlobReference(address, value.length, BlobReference.computeChecksum(value)));
            address += value.length;
        }
        // If the write fails, the next one goes to a new file.
        activeFile = null;
        nextAddress = address + 1;
        long byteCount = address - file.getEndAddress();
        file.appendValues(values, byteCount, keepsTail);
        addUnsyncedBytes(file, byteCount, created);
        if (created) {
            activeFileTargetBytes = getTargetFileBytes();
        }
        activeFile = file.sizeBytes < activeFileTargetBytes ? file : null;
        return references;
    }

    /** Makes the next append start a new file. Call it in place of an append. */
    void sealActiveFile() {
        activeFile = null;
    }

    /** Blocks until all appended values are durable. After one failure their content is unknown, so every later call fails. */
    void syncFiles() {
        synchronized (syncLock) {
            List<BlobFile> files;
            boolean syncsDirectory;
            synchronized (this) {
                files = List.copyOf(unsyncedFiles);
                syncsDirectory = directoryUnsynced;
                unsyncedFiles.clear();
                unsyncedBytes = 0;
                directoryUnsynced = false;
                syncScheduled = false;
            }
            for (BlobFile file : files) {
                try {
                    file.writeTail();
                    long sizeBytes = file.writtenBytes;
                    directory.context.syncFile(file.file);
                    file.syncedBytes = sizeBytes;
                    if (syncsDirectory) {
                        directory.volume.syncDirectory(directory.path);
                        syncsDirectory = false;
                    }
                } catch (DiskException e) {
                    // A closed file was replaced by a durable one, or its database is closed.
                    if (directory.isOpen(file)) {
                        syncFailure = e;
                    }
                }
            }
            checkNoSyncFailed();
        }
    }

    void checkNoSyncFailed() {
        DiskException failure = syncFailure;
        if (failure != null) {
            throw new DiskException(DiskException.Kind.IO_ERROR, String.valueOf(failure.getMessage()), failure);
        }
    }

    private void syncInBackground() {
        try {
            syncFiles();
        } catch (DiskException _) {
            // The next write or flush reports it.
        }
    }

    private synchronized void addUnsyncedBytes(BlobFile file, long byteCount, boolean created) {
        unsyncedFiles.add(file);
        unsyncedBytes += byteCount;
        directoryUnsynced |= created;
        if (unsyncedBytes >= MAX_UNSYNCED_BYTES && !syncScheduled) {
            syncScheduled = true;
            executor.execute(this::syncInBackground);
        }
    }
}
