package com.worthwise.protocol.backup;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive records of a {@link BackupJournal}, in chunks that move from memory to one file. The file is never synced, and only
 * the file tasks of {@link BackupJournals} write and delete it. The journal's monitor guards all other state.
 */
final class JournalSegment {
    final long afterPosition;
    final List<Chunk> chunks = new ArrayList<>();
    long throughPosition;
    long sizeBytes;

    /** It takes no more records. */
    boolean sealed;

    /** An export has read it to its end. */
    boolean exported;

    /** An erasure waits for its deletion. */
    boolean expired;

    private final BackupJournals owner;
    private final BackupJournal journal;
    private final String path;
    private int submittedCount;
    private volatile @Nullable DiskFile file;
    private volatile boolean discarded;

    JournalSegment(BackupJournals owner, BackupJournal journal, String path, long afterPosition) {
        this.owner = owner;
        this.journal = journal;
        this.path = path;
        this.afterPosition = afterPosition;
    }

    /** Takes the first {@code length} bytes of {@code content}, which end at {@link #throughPosition}. */
    void addChunk(byte[] content, int length) {
        chunks.add(new Chunk(content, length));
        sizeBytes += length;
        owner.memoryBytes.addAndGet(content.length);
        owner.totalBytes.addAndGet(length);
    }

    /** Starts to write the chunks that are only in memory. */
    void writeChunks() {
        while (submittedCount < chunks.size()) {
            owner.submitFileTask(chunks.get(submittedCount++)::writeContent);
        }
    }

    void discardSegment() {
        discarded = true;
        owner.totalBytes.addAndGet(-sizeBytes);
        chunks.subList(submittedCount, chunks.size()).forEach(Chunk::releaseMemory);
        if (submittedCount > 0) {
            owner.submitFileTask(() -> owner.deleteFile(file, path));
        }
    }

    /** Whole records. */
    final class Chunk {
        final long throughPosition = JournalSegment.this.throughPosition;

        private final long offset = sizeBytes;
        private final int length;
        private int checksum;

        /** Null once the chunk is in the file, or discarded. */
        private volatile byte @Nullable [] content;

        private volatile boolean written;

        private Chunk(byte[] content, int length) {
            this.content = content;
            this.length = length;
        }

        /** Thread-safe, and blocks on the disk. */
        ByteBuffer readContent() {
            byte[] inMemory = content;
            if (inMemory != null) {
                return ByteBuffer.wrap(inMemory, 0, length);
            }
            DiskFile source = file;
            if (source == null || !written || discarded) {
                throw new DiskException(DiskException.Kind.CLOSED, "its records were discarded", null);
            }
            byte[] stored = new byte[length];
            if (source.read(offset, ByteBuffer.wrap(stored)) != length || computeChecksum(stored) != checksum) {
                throw new DiskException(
                        DiskException.Kind.CORRUPT, "path=" + path + " is damaged at offset=" + offset, null);
            }
            return ByteBuffer.wrap(stored);
        }

        private void writeContent() {
            byte[] inMemory = content;
            try {
                if (inMemory != null && !discarded) {
                    owner.requireSpace(length);
                    DiskFile target = file;
                    if (target == null) {
                        target = owner.openFile(path);
                        file = target;
                    }
                    checksum = computeChecksum(inMemory);
                    target.write(offset, ByteBuffer.wrap(inMemory, 0, length));
                    written = true;
                }
            } catch (DiskException _) {
                // The replica has the same content, and its own writes report a failing disk.
                journal.stopRecording();
            }
            releaseMemory();
        }

        private void releaseMemory() {
            byte[] inMemory = content;
            if (inMemory != null) {
                content = null;
                owner.memoryBytes.addAndGet(-inMemory.length);
            }
        }

        private int computeChecksum(byte[] bytes) {
            CRC32C crc = new CRC32C();
            crc.update(bytes, 0, length);
            return (int) crc.getValue();
        }
    }
}
