package com.worthwise.storage.blob;

import com.worthwise.runtime.disk.DiskException;
import com.worthwise.runtime.disk.DiskFile;
import com.worthwise.runtime.disk.DiskSpace;
import com.worthwise.runtime.disk.FileRead;
import com.worthwise.storage.file.Volume;
import java.nio.ByteBuffer;
import java.util.List;

/** Replaces adjacent blob files by one that holds only their live values. For use by one thread at a time. */
final class BlobPacker {
    private final BlobDirectory directory;
    private final ByteBuffer readBuffer = ByteBuffer.allocate(3 * BlobLog.BUFFER_BYTES);
    private final ByteBuffer writeBuffer = ByteBuffer.allocate(BlobLog.BUFFER_BYTES);
    /** The offset of {@code readBuffer} in the current source. */
    private long readOffset;

    private long unsyncedBytes;

    BlobPacker(BlobDirectory directory) {
        this.directory = directory;
    }

    void packFiles(List<LiveBlobs> sources) {
        List<BlobFile> files = sources.stream().map(source -> source.file).toList();
        if (sources.stream().allMatch(source -> source.getLiveBytes() == 0)) {
            directory.replaceFiles(files, null);
            return;
        }
        String path = Volume.joinPath(directory.path, "packed" + Volume.TEMPORARY_SUFFIX);
        long liveBytes = sources.stream().mapToLong(LiveBlobs::getLiveBytes).sum();
        try (DiskSpace.Reservation space =
                        directory.volume.getSpace().reserveForRewrite(liveBytes, "rewrite blob files");
                DiskFile target = directory.volume.openFile(path)) {
            target.truncate(0);
            BufferedFileWriter writer = new BufferedFileWriter(target, 0, writeBuffer);
            createExtents(sources).writeHeader(writer);
            for (LiveBlobs source : sources) {
                readOffset = 0;
                readBuffer.limit(0);
                source.visitRanges((address, length) -> {
                    copyRange(source.file, address, length, writer);
                    unsyncedBytes += length;
                    if (unsyncedBytes >= BlobLog.MAX_UNSYNCED_BYTES) {
                        unsyncedBytes = 0;
                        space.checkSpace(target.getSizeBytes());
                        directory.context.syncFile(target);
                    }
                });
            }
            writer.flushBuffer();
            directory.context.syncFile(target);
        } catch (DiskException e) {
            directory.volume.deleteTree(path);
            throw e;
        }
        directory.replaceFiles(files, path);
    }

    private static BlobExtents createExtents(List<LiveBlobs> sources) {
        BlobExtents.Builder extents = new BlobExtents.Builder();
        sources.forEach(source -> source.visitRanges(extents));
        return extents.build(sources.getLast().file.getLastSourceAddress());
    }

    /** The checksums stay in the rows, so a value that is damaged before or during the copy is still detected. */
    private void copyRange(BlobFile source, long address, int length, BufferedFileWriter writer) {
        long offset = source.findOffset(address, length);
        long endOffset = offset + length;
        while (offset < endOffset) {
            if (offset >= readOffset + readBuffer.limit()) {
                readOffset = offset;
                directory.context.readBatch(List.of(new FileRead(source.file, offset, readBuffer.clear())));
                if (readBuffer.position() == 0) {
                    throw source.createCorruption("is truncated", address);
                }
                readBuffer.flip();
            }
            int count = (int) (Math.min(endOffset, readOffset + readBuffer.limit()) - offset);
            writer.writeBytes(readBuffer.slice((int) (offset - readOffset), count));
            offset += count;
        }
    }
}
